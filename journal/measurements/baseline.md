# The baseline

The first commit that does the whole job is `f2bda6e96ffc`, tagged `baseline`. Later versions are measured against it, alternately, with:

```sh
make build && go run ./bench/move local --gigabytes 2 --baseline 5s --final 2s
```

That is 16 to 64 shards, 3 replicas (240 PostgreSQL 18.6 instances), 2.04 GB of 3.3 KB text rows, 900 writes/s + 4,500 reads/s through two routers.
The machine was an otherwise idle 32-core AMD EPYC virtual machine with 128 GB and one virtio disk.

| Run | Move | Rate | Write p99 before, during | Read p99 before, during | Longest cut | Slowest write | CPU-s/GB without the load | Checker |
|---|---|---|---|---|---|---|---|---|
| 1 | 52.6 s | 139 GB/h | 8.9, 143 ms | 2.5, 77 ms | 130 ms | 1,350 ms | 289 | pass |
| 2 | 58.4 s | 125 GB/h | 7.9, 71 ms | 2.4, 36 ms | 55 ms | 647 ms | 274 | pass |
| 3 | 57.2 s | 128 GB/h | 7.5, 83 ms | 2.2, 36 ms | 50 ms | 694 ms | 270 | pass |

Phases of run 3: provisioning 13.8 s (outside the clock), preparing 1.0, copying 47.5, reversing 2.9, verification 1.2, cutover 3.3.
Each run wrote about 6.3 bytes per logical byte. Agents peaked at 443 to 492 MB, and routers at 106 MB.

**None of these runs keeps p99 under 10 ms**, so none counts toward the main number yet. What the figures say about where to start:

- The copy runs near the pacer's floor (3 hosts x 8 MB/s), because the commit probe is slow whatever the copy does. Unpaced, 4 to 8 shards copied at 250 MB/s ([backfill-pacing.md](../decisions/backfill-pacing.md)).
- CPU per GB is mostly the cost of a minute of 240 instances and of one quorum commit per tailed change, not of copying.
- The slowest writes come while the 192 new instances are created.

The other scripts at the same size, one run each, on the baseline or on `971cbbd`, all without a violation or a client error:

| Script | Longest cut | Slowest write | Its last commands |
|---|---|---|---|
| `abort-0` | none | 722 ms | abort 0.8 s |
| `abort-50` | 97 ms | 450 ms | abort 1.9 s |
| `abort-100` | 78 ms | 977 ms | abort 3.0 s |
| `rollback` | 90 ms | 835 ms | rollback 1.1 s, second cutover 3.9 s |
| `split` | 79 ms | 791 ms | cutover 4.6 s |
| `second-move` (another machine, at a load average of about 150) | 945 ms | 1,222 ms | retire 4.4 s, 64 to 64 in 206 s |

The same scripts on `74083ba`, on 30 cores of another such machine, also passed with no client error. Their slowest writes were 464, 397, 565, 1,255, 423 and 800 ms.
The 1,255 ms came with a cut of 943 ms in the `rollback` script, whose second cutover took 18 s; its cause was not examined.

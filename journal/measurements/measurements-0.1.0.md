# Measurements of 0.1.0

The manual of 0.1.0 had these figures. The copy, the verification, the applier and parts of the router and of failover have been rewritten since,
so none describes a later version. The commands have their present names, and page names are those of that manual.

## Performance

The main number is the time of a verified move at a p99 under 10 ms. **No current run keeps that limit: the best moved 2 GB from 4 to 8 shards in 24.1 s, or 84 MB/s, at a write p99 of 13.7 ms. Native logical replication is about six times as fast, at a write p99 of seconds.**
testing.md defines each figure. capacity.md has the moves of 200 GB on many machines, and faults.md the failover times.

Runs used PostgreSQL 18, 3 replicas and four otherwise idle 32-core AMD EPYC virtual machines with one disk each: A at `bd9f828`, B at `16ba880`, C at `88d3630`, and D, whose host was busy, at `83c9c9b`. A section is from A unless it says otherwise.
Their disks vary by a factor of 3 between minutes. "Shared" marks figures from ten cores of a machine that was running other work. Run `make postgres build` before each command, and run it as root.

### Targets

| Target | Measured | Result and bottleneck |
|---|---|---|
| Twice the rate of native logical replication | 0.10 to 0.65 times | **Missed**: the throttle, then the disk |
| p99 under 10 ms during a move | Writes 14 to 273 ms (4 to 8 shards), 42 to 389 ms (16 to 64) | **Missed**: commits share one disk and 32 cores with the copy |
| CPU-seconds per GB: 18 (text), 50 (jsonb), 68 (narrow) | 42 to 55, 57 to 80, 164 to 201 | **Missed**: PostgreSQL's share alone is at least 33, 48 and 142 |
| Pause of a range with 16 sources: p50 under 20 ms | 89 to 135 ms; 38 to 89 ms without load; 23 to 29 ms with 4 sources | **Missed**: five serial commits, three of them on 16 or more shards at once |
| Its maximum under 200 ms, no client error | 96, 149 and 247 ms; 255, 377 and 574 ms in runs with a rollback; none | **Missed** in four of six runs |
| Rollback within 10 s | 1.1 to 2.8 s from 64 to 16 shards under load | Met |
| Agent under 512 MB, router under 256 MB, also at ten times the data | 399 MB at 0.5 GB, 448 MB at 5 GB; 85 MB with 1,000 clients | Met, except in one of three unthrottled moves to 64 shards on three agents: 451, 477 and 514 MB |
| Time per GB within 1.2 times from 0.5 to 5 GB | 6.9 to 7.5 s, and 3.2 to 4.7 s | Met: fixed costs dominate the small move |
| The same from 4-to-8 to 16-to-64 shards | 5.1 s and 3.7 to 3.9 s; on D 5.6 s and 6.6 s | Met |
| Busiest of 64 shards within 1.25 times the mean | Writes 1.26 to 1.39, size 1.02 to 1.03 | **Missed** for writes. Sampling noise alone gives 1.16 in runs this short. With 60 s of traffic before the plan it was [1.09 and 1.13](../decisions/load-sampling.md) (shared) |
| Within 15% of the plan; 95% of tenants on one shard | 4 to 15% above it; 99.3% | Met |
| A stream drains 22,000 changes/s, ideally 44,000 or 90% of a bare walsender | 16,000 to 49,000 from one source | **Partly met**: see Streams |
| With 11,000 writes/s on one shard the move finishes, with a lag under 100 ms and half the backfill's rate | Narrow rows on one shard: 49 and 58 ms, 1.16 and 0.60 times | Met there. **Missed** for 3.3 KB rows and for the whole `hot` load, which saturate the machine |
| A backfill of 30 minutes loses no slot, with flat memory | No slot lost through 389 and 128 times `max_slot_wal_keep_size`; the largest agent stayed at 219 to 297 MB from the second minute | Met: one run of `go run ./bench retention --write-rate 750` at `c909c12` (shared) |
| Router: 100,000 prepared reads/s per core | 38,800 | **Missed**: two socket calls per read allow about 75,000 |
| Router: adds under 0.15 ms at p50 and 1 ms at p99; literals within 2 times | 0.28 and 0.70 ms; 1.6 to 1.8 times | **Missed** at p50, where PgBouncer adds 0.17 ms: two wake-ups of an idle core |

### 4 to 8 shards, beside native logical replication

```sh
go run ./bench peer --script move --baseline 5s --final 0s    # and with --gigabytes 4
```

Machine C, incompressible rows, 1,000 writes/s + 5,000 reads/s, alternating with the native runs. The checker passed all moves, with no client error.
The native runs use one filtered subscription for each pair of shards, and have no router, fence, verification or rollback. Their driver is not in this repository;
it sends only single-row statements, and runs without a raised CPU priority.

| | 2 GB | 4 GB | Native, 2 GB |
|---|---|---|---|
| Rate, MB/s | 34, 43, 84 | 61, 45, 52 | 335, 275, 130 |
| Backfill, MB/s | 38, 48, 108 | 71, 51, 61 | |
| Write p99 before, ms | 6.2, 6.7, 6.2 | 7.8, 7.0, 8.7 | 4.8, 4.3, 2.7 |
| Write p99 during | 33, 92, 13.7 | 273, 95, 85 | 3,391, 4,216, 12,809 |
| Read p99 during | 5.6, 23, 4.6 | 6.0, 4.3, 4.1 | 33, 13, 7.6 |
| Write p99 in the worst 10 s | 63, 129, 15 | 443, 139, 124 | |
| Median pause of a range | 26, 29, 23 | 25, 27, 25 | |
| Bytes written per logical byte, the load's included | 21, 16, 12 | 15, 19, 19 | 6.7 |

The machine's host was busy during the first two rounds. Both native runs of 4 GB ended without a result.

With `--script 'throttle --min-rate unlimited; start --wait; verify; cutover'`, two runs of 2 GB on A moved 156 and 153 MB/s, with backfills of 251 and 244 MB/s and a write p99 of 24 and 154 ms.
[journal/decisions/scheduling.md](../decisions/scheduling.md) has what lowered the latency, and six runs on A and B with a write p99 of 7.7 to 39 ms.

#### Roofline

The disk takes 1.15 to 1.44 GB/s of synced writes, and 500 MB/s before a small commit's p99 rises.
Three durable replicas of incompressible rows need at least 3.3 bytes per logical byte (WAL only), and an unthrottled move of 2 GB writes 6.4.
That allows at most 440 MB/s, or 150 MB/s without slowing commits, so twice the native rate exceeds the disk. [journal/decisions/move-speed.md](../decisions/move-speed.md) has the alternatives.

### 16 to 64 shards, beside the baseline

```sh
go run ./bench local --gigabytes 1 --baseline 4s --final 0s    # --binary selects the baseline
```

240 instances, 3.3 KB text rows, 900 writes/s + 4,500 reads/s, default settings, alternating. The checker passed all. The machine's host was busy during the first two pairs.

| | `bd9f828` | [Baseline](baseline.md) |
|---|---|---|
| Time of the move | 24.2, 23.0, 15.9 s | 23.9, 29.0 s |
| Backfill | 119, 142, 154 MB/s | 81, 68 MB/s |
| Write p99 before the move | 9.6, 8.5, 7.5 ms | 8.6, 7.8 ms |
| Write p99 during it | 64, 121, 42 ms | 52, 55 ms |
| Read p99 during it | 15, 14, 13 ms | 25, 23 ms |
| Write p99 in the worst 10 s | 66, 145, 42 ms | 52, 62 ms |
| Longest pause | 149, 247, 96 ms | 55, 122 ms |
| Slowest write | 269, 342, 219 ms | 538, 371 ms |
| CPU-seconds per GB, less the load's rate before the move | 250, 271, 187 | 235, 296 |

On machine B one pair took 26.9 and 25.2 s, with equal backfills and a write p99 of 50 and 69 ms.
On C, without the baseline and with a `rollback` appended to the script, two moves took 19.1 s each at a write p99 of 67 and 70 ms; one on D took 63 s at 389 ms.
So at this size the pairs do not show that the move is faster than the baseline's, and the pauses are longer, because a cut has more ranges.

### CPU without load

```sh
go run ./bench peer --script move --gigabytes 5 --shape text --write-rate 0 --read-rate 0 --baseline 1s --final 0s \
  --script 'throttle --min-rate unlimited; start --wait; verify; cutover'
```

Two runs each on machine C, then one on D; the last two columns are from C. Short runs include the fixed cost of starting processes and streams.

| Shape | Copied | Rate, MB/s | CPU-seconds per GB | PostgreSQL, agents | Bytes written per logical byte |
|---|---|---|---|---|---|
| `text` | 506 MB | 133, 134, 143 | 61, 60, 63 | 43, 11 | 3.7 |
| `text` | 1,012 MB | 198, 193, 179 | 50, 49, 59 | 37, 9 | 4.2 |
| `text` | 5,050 MB | 275, 311, 213 | 42, 43, 55 | 33, 8 | 4.9 |
| `text`, 16 to 64 shards | 4,038 MB | 268, 255, 152 | 68, 72, 127 | 55, 11 | 4.5 |
| `jsonb` | 2,007 MB | 242, 220, 163 | 57, 62, 80 | 48, 9 | 4.6 |
| `narrow` | 725 MB | 50, 76, 64 | 169, 164, 201 | 142, 15 | 13.2 |

### A hot shard

The whole `hot` load (19,250 writes/s + 10,000 reads/s) does not fit on 32 cores: it reaches about two thirds of its write rate before any move, and bare PostgreSQL needs 20 cores for it.
So these runs have the hot shard alone, at its full rate, or all four shards at a third of it.

```sh
PGREKEY_SHARD_CONNECTIONS=112 go run ./bench hot --shards 1 --target-shards 4 --write-rate 11000 --read-rate 2500 --connections 400 \
  --shape narrow --gigabytes 0.3 --baseline 3s --final 0s --script 'start --wait; sleep 8s; verify; cutover'
```

| | Narrow rows, A and B | Text rows, 2 GB | 4 to 16 shards, text, 6,400 + 3,300/s |
|---|---|---|---|
| Result | Passed | **Stopped** after 26 s of the cutover, unchecked | Passed |
| Steady lag, p50 and maximum | 58, 307 ms; 49, 70 ms | 143, 341 ms | 279, 326 ms |
| Backfill | 26 and 76 MB/s | 32 MB/s | 71 MB/s |
| With `--no-whales` | 44 and 66 MB/s | 108 MB/s | |
| Write p99 before, during | 9, 345 ms; 8, 401 ms | 55 ms, 28 s | 8, 320 ms |
| Slowest write | 468 and 496 ms | | 645 ms |

With text rows the hot primary's backends take 13 cores, and the load loses its rate once the move adds to that. Below 100 changes per second and pair of shards,
a source sends only every 240 ms, which is the lag in the last column. The default of 48 connections for each router limits one shard to about 7,000 writes/s through two routers.
[journal/decisions/hot-shard.md](../decisions/hot-shard.md) has the analysis.

### Streams

```sh
go run ./bench stream --shapes jsonb,narrow --writes mix --directions forward,reverse --rows 60000 --backlog 100000
```

Changes drained per second, and in parentheses those of bare walsenders. One run each at `e9eacad`.

| Shape | Forward, one source | Reverse, four sources |
|---|---|---|
| `jsonb` | 29,500 (23,900) | 63,400 (80,800) |
| `narrow` | 48,700 (64,000) | 92,400 (136,200) |

[journal/decisions/parallel-apply.md](../decisions/parallel-apply.md#the-result) has every shape and direction at `6b9752e`. From one source, text rows drain at 18,000 to 42,000, mostly below the target.
Small updates of `jsonb` rows drain at 16,000 to 17,000 (shared), where the walsender is the limit.

### Router

`go run ./bench router --shards 1`, the mean of two runs on machine C. [journal/decisions/router-speed.md](../decisions/router-speed.md#result) also has the multi-shard reads.

| | Router, 1 thread | Router, 4 threads | PgBouncer |
|---|---|---|---|
| Prepared point reads per CPU-second | 38,800 | 24,400 | 17,800 |
| With literals | 22,700 | 14,900 | 18,600 |
| Added p50 and p99 at 5,000 reads/s | 0.28, 0.98 ms | 0.28, 0.70 ms | 0.17, 0.38 ms |

On one shard of machine A, `COPY TO` returns 984,000 rows/s against 1,196,000 directly, and `COPY FROM` loads 217,000 against 295,000. [Four shards](../decisions/copy-through-the-router.md#speed) reach the direct rate (shared).
lookup.md has the cost of lookup indexes.

### Commands

`go run ./bench commands --replicas 1 --shards 2 --target-shards 4`, in seconds, one run each at `f002890` (shared).

| Input | `cluster up` | `plan` | `start` | `verify` | `rollback` | `abort` | `retire` |
|---|---|---|---|---|---|---|---|
| 20 MB | 2.0 | 0.3 | 2.5 | 0.2 | 0.2 | 0.3 | 0.3 |
| `--gigabytes 3` | 1.6 | 0.4 | 9.5 | 2.8 | 0.2 | 3.3 | 2.8 |
| `--tenants 1000000`, unthrottled | 2.5 | 0.7 | 17 | 2.4 | 0.7 | 2.5 | |
| `--tables 1000` | 9.7 | 5.0 | 32 to 40 | 7 to 17 | 0.4 | 9 | 30 |

## Many machines

### Measurements

PostgreSQL 18 with 3 replicas on different virtual machines, `max_wal_size` of 384 MB to 1 GB, and 3.3 KB text rows that take 0.68 of their size on disk.
A host has 4 cores, 16 GB of memory and a 25 GB disk unless stated. The network is tunnels with a round trip of 2 to 3 ms, which cost a core per 200 MB/s.
Machines differ by a factor of 2, and some lose half of their time to other tenants. Each figure is one run, at the commit beside it.

**No run keeps a p99 of 10 ms: in the `full` run below, bare PostgreSQL had 5.6 ms for reads, 21 ms for writes and 15 ms for all requests.**
No run keeps 1.25 times the p99 without a move either.

| `full` | Commit | Move | Planned | Read p99 before, during | Write p99 before, during | Slowest write |
|---|---|---|---|---|---|---|
| Default throttle, 54 hosts | `95993e1` | 332 s, 2.19 TB/h | 193 s | 7.7, 12 ms | 19, 32 ms | 0.85 s |
| `--min-rate 160MB`, 48 hosts | `609199c` | 265 s, 2.74 TB/h | 258 s | 9, 27 ms | 25, 79 ms | 0.51 s |

The three hosts of the largest source have 8 cores. Both runs retired, and the checker found no violation.
The first spent 285 s copying and 37 s verifying and cutting over, at 154 CPU-seconds per GB and 420 MB per agent. Its worst 10 s had a write p99 of 176 ms.
The throttle's latency margin set its speed: the hosts used 1.7 cores on average. The present model, which was fitted to that run, predicts 286 s.
On 48 hosts the disks barely suffice, and `plan` has refused the move.

| Question | Commit | Result |
|---|---|---|
| Lost machines | `64c063e` | A `full` run lost a source primary's machine in the backfill, and a target primary's and the leading controller's in the cutover, and was aborted at 50%. The checker passed, so every acknowledged write was restored |
| Their cost | | Writes waited up to 2.5, 1.7 and 0.2 s, and 4 of 3 million requests failed. The copy took 357 s. While the first controller in the configuration was lost, each request of the command line took 4 s longer |
| One source of 21 GB, five times the others, on 8 cores with 12 GB of memory | `806659c` | 250 to 310 MB/s alone, and 100 MB/s while three other sources used the same 15 hosts; 200 MB/s overall. Verified at 1.4 GB/s |
| Twice the hosts, 28 GB, unthrottled | `2a67f7d` | 110 s on 12 hosts and 70 s on 24, which is 1.58 times. The copy gained 1.74 times; the other 23 and 19 s are mostly fixed, or bound by the largest source |

| 1 GB, controllers with 2 cores | Commit | 16 to 64 shards | 64 to 256 shards |
|---|---|---|---|
| Move on 54 hosts | `87d9ebf` | 12 s | 47 s |
| Median and longest pause of a range | | 103, 113 ms | 242, 442 ms |
| Peak memory of an agent, a router, the leading controller | | 194, 87, 254 MB | 353, 185, 641 MB |
| Their open files, mostly connections | | 154, 666, 471 | 236, 2,038, 1,431 |
| Heartbeats of 3 routers to one shard, on 24 hosts | `95993e1`, `65836d5` | 9 per second | 9 per second |
| Probes that the controllers send between cuts | | 0.16 MB/s | 0.65 MB/s |

These grow no faster than the shard count. Agents share one connection for each pair of hosts.

| Sent by etcd to 8 processes on one machine; 3 runs at `88d3630` | 16 to 64 shards | 64 to 256 shards | Ratio |
|---|---|---|---|
| During the cutover | 0.62 MB in each | 2.0, 2.2, 2.9 MB | 3.2, 3.6, **4.6** |
| Number of cuts | 6 in each | 18, 20, 25 | 3.0, 3.3, 4.2 |
| Between cuts | 5 KB/s | 14 KB/s | 2.6 |
| During the whole move | 2.7 MB in 23 to 26 s | 11 to 12 MB in 133 to 165 s | **4.1 to 4.5**; 3.6 to 3.9 without the rate between cuts |

**A cut costs each process about 13 KB at either size, so etcd's traffic follows the number of cuts.** That is 6 and 17 with batches of full size.
Batches shrink when pauses vary, as they do with 320 servers on 8 cores, down to 32 cuts at any shard count; a failed or lagging shard adds more. Above 21 cuts the ratio exceeds 4.
The members also sent each other 0.1 to 0.2 MB and 1.3 to 1.7 MB, mostly heartbeats and watermarks, which take 25 and 70 KB/s without any cut.

The figures are the sums of `bytes_sent` in `ss -ti` over the members' sockets, sampled every 0.25 s. The 8 processes are 3 controllers, 3 agents and 2 routers.

```sh
taskset -c 0-7 go run ./bench wide --replicas 1 --gigabytes 0.05 --write-rate 50 --read-rate 100 \
  --script 'start --wait; verify; sleep 5s; cutover; sleep 1s'    # and with --shards 16 --target-shards 64
```

| Writes/s + reads/s (3 GB, 45 hosts, 13 routers; `87d9ebf`) | Read p99 before, during | Write p99 before, during | Slowest write | Busy cores of the hot primary's 8, before and during |
|---|---|---|---|---|
| 3,600 + 18,000 | 8, 27 ms | 22, 105 ms | 0.59 s | 3.7, 5.1 |
| The same, and the hot primary is killed (35 hosts; `c909c12`) | 12, 882 ms | 37, 336 ms | 1.8 s; read 2.6 s | 4.0, 4.5 |
| 5,400 + 27,000 | 11, 58 ms | 32, 128 ms | 0.93 s | 4.7, 5.9 |
| 7,200 + 36,000 | 12, 2,291 ms | 35, 466 ms | **2.6 s** | 5.7, 6.4 |

**No load keeps the latency limit.** The hot primary takes 21% of the requests, and its CPU is the limit.
Those runs lack the routers' burst limit, so at the highest load the move's DDL made 600 backends active at once. The limit was measured on one such primary behind 13 routers, in moves that start and abort:

| Busy cores of 8 before the moves | Burst limit | Writes/s + reads/s | Read p99, write p99 | Slowest read | Slowest write |
|---|---|---|---|---|---|
| 5.4 to 5.7 | No (`1edabba`) | 1,500 + 7,500 | 143, 357 ms | 1.5 s | 1.5 s |
| 5.2 to 5.4 | Yes | The same | 29, 83 ms | 0.28 s | 0.29 s |
| 6.0 to 6.1 | No | 1,300 + 6,500 | 476, 1,212 ms | 2.3 s | **2.7 s** |
| 5.1 to 6.0 | Yes, without its last 2 s | The same | 200, 217 ms | 1.1 s | 1.1 s |
| 6.8 | No | 1,650 + 8,250 | 1,176, 4,000 ms | 3.1 s | **6.9 s** |
| 6.8 to 6.9 | Yes; the history was not checked | The same | 3,344, 453 ms | 5.1 s | **2.4 s** |

The machine's speed varied between the pairs. **With up to 75% of its cores busy no write waited 2 s; at 85% the move saturates the primary.** Leave each primary's host about a third of its cores idle before a move.

### The model

`reshard plan` takes each stage's time from whatever needs longest. A machine offers 85% of its cores less those that are busy, and at least 20%.

| Stage | Core-seconds per GB of COPY data | One shard |
|---|---|---|
| Copy | 12 on the source's machine, and 24 on that of each new replica | 250 MB/s out, 50 MB/s in (assumed); `--max-rate` |
| Verification | 3.6 on the machine of each primary | 1.4 GB/s; 16 times `--max-rate`. Its digests take 84 bytes of disk per row |
| Reference tables | | 250 MB/s for all new shards together (assumed) |
| Everything else | 7 s, and 0.07 s for each shard | |

Under the throttle's feedback, a machine's part of the copy takes 1.6 times as long, but no longer than at the minimum rate, whose time the plan also shows. It assumes that disks and network keep up.
The costs are for wide text rows on the machines above. Narrow and `jsonb` rows cost three to four times as much in PostgreSQL, which the model ignores.

**A run that the model was not fitted to took 1.39 times its prediction:** 238 s instead of 171 s, for 15 GB from 6 to 12 shards on 6 hosts, with the default throttle and 300 writes/s + 1,500 reads/s.

### 40 TB from 64 to 256 shards

**Everything here is extrapolated**, by a factor of 200 in size and 50 in load: 180,000 writes/s + 900,000 reads/s, a mean source of 625 GB, and a largest one of 3 TB with 66,000 requests/s.

| Resource | Need | Derivation |
|---|---|---|
| Hosts | 192 with 24 cores; 64 cores for the hot shard's three | One old and four new replicas each. A request costs its primary's host 0.6 ms, so 10 cores on a mean shard and 40 on the hot one |
| Time | 3.9 h | The model: 3.3 h to copy the largest source, and 0.6 h to verify it. It omits the inbox's drain |
| Network | 10 Gbit/s per host | 2.7 bytes sent per byte copied: a mean of 47 MB/s per host, and 250 MB/s from the largest source, besides the application's traffic and WAL |
| Disk | 1.0 TB per host; 2.6 TB beside the largest source | 425 GB for the old replica, and for each new one 106 GB, the inbox and 4 GB of WAL |
| Disk writes | 100 MB/s per host | 4.5 to 6 bytes per byte copied |
| Inbox | 22 GB per new replica | 1.3 changes per write, of an assumed 2 KB each, for 3.3 h |
| Routers | Up to 430 cores | 0.4 ms per request, measured at under 1,000 requests/s per router; batches make a busy one cheaper |
| Connections | `max_connections = 1000`, `--shard-connections 16` | 50 routers with the default of 48 would need 2,400. The hot shard has 330 requests in flight at 5 ms each |
| Heartbeats | 150 commits/s per shard | 3 from each of 50 routers |
| etcd | 60 to 90 MB sent during the cutover, and 0.4 GB for all changes of the move | 0.25 to 0.36 MB, and 1.5 MB, to each of 245 processes |

**The first limit beyond that is the hot shard's primary.** It must serve its traffic, the copy and the verification on one machine until the cutover, and no number of other hosts helps.
The next is the size of the largest source: at 250 MB/s, one of 6 TB makes the move last 8 hours.

## Seeded moves with faults

Measured at commit `83c9c9b` with `go run ./bench faults --moves 102 --parallel 6`, on PostgreSQL 18.6 and one 32-core virtual machine.
All 102 moves (34 aborted, 1,351 faults) finished unaided and passed.

| Wait of a write | Count | p50 | p90 | p99 | Max | Limit |
|---|---|---|---|---|---|---|
| Longest per controller, agent or router fault | 405 | 55 ms | 687 ms | 1.02 s | 1.09 s | 2 s |
| Longest on the shard, per primary crash | 59 | 536 ms | 968 ms | 1.49 s | **1.49 s** | 1 s |
| Longest on the shard, per silent primary or host | 69 | 1.96 s | 2.35 s | 2.94 s | 2.94 s | 3 s |
| Each on other shards meanwhile, without cuts | 8,508 | 2.3 ms | 7.3 ms | 30 ms | 982 ms | p99 10 ms |
| The same, during cuts | 10,350 | 2.3 ms | 6.7 ms | 19 ms | 442 ms | p99 10 ms |

**Four of the 59 crashes exceeded 1 s.** With `--moves 3 --parallel 3 --kinds kill-primary`, 17 crashes took 312 ms at p50 and at most 562 ms.
The clusters compete for the cores. With one, at commit `ac17242` (`--seed 1001 --moves 4 --parallel 1 --kinds kill-primary,pause-primary,pause-host,isolate-host`),
other shards' p99 was 7.6 ms without cuts (557 writes) and 10.0 ms during cuts (704).

## Faults on separate machines

The figures are from 10 virtual machines with PostgreSQL 18: 3 controllers, 6 hosts in 3 domains, and one machine for 2 routers and the load
(200 MB, 200 writes/s + 600 reads/s). Their network runs through tunnels with round trips of up to 3 ms, and their speeds differ by a factor of 2 or more.

Every move finished unaided and passed the checker under these faults:

- Power loss of a domain while provisioning, of each controller, and of all hosts and controllers at once while preparing, copying, rolling back, retiring and aborting.
  Writes resumed 2.2 to 3.5 s after a total power loss, including the restart. If a machine is also missing after a reboot, its shards wait for it.
- A destroyed and replaced host, and the same for a controller.
- Wall clocks stepped by 3 to 6 hours, in opposite directions on different machines.
- Partitions, some one-way, of a host, a domain, the leading controller and the routers; a paused domain; 30 to 50 ms of delay with 3% loss.

| Wait of a write | Cores per host | Count | p50 | Max | Limit | Over it |
|---|---|---|---|---|---|---|
| Primary crashes, no move | 4 | 10 | 0.44 s | 0.58 s | 1 s | 0 |
| Primary's host is cut off, no move | 4 | 11 | 1.9 s | 2.1 s | 3 s | 0 |
| Primary crashes during a move | 8 | 8 | 0.52 s | 0.89 s | 1 s | 0 |
| The same | 4 | 7 | 0.80 s | 2.3 s | 1 s | 3 |
| Primary's host is cut off during a move | 8 | 12 | 1.9 s | 2.4 s | 3 s | 0 |
| The same | 4 | 12 | 2.3 s | 5.7 s | 3 s | 4 |
| Primary goes silent while the leading controller changes | 4 | 8 | 3.3 s | 3.8 s | 3 s | 8 |
| Waits from 0.25 s, in 39 kills and pauses of controllers, agents and routers during cuts | 4 | 84 | 0.93 s | 1.25 s | 2 s | 0 |

The row with a change of the leading controller was measured when only the leader probed. On a local cluster, probing from every controller took it from 3.1 to 4.5 s down to 2.1 to 3.1 s (5 runs each, on a shared machine).
These machines miss a p99 of 10 ms without any fault. With 8 cores per host, the probes' p99 was 29 ms without a move, 33 ms during one, and 49 ms on other shards during a failover.

## A local cluster

PostgreSQL 18 on one 32-core virtual machine with a load average near 100 from other work, data on tmpfs.
faults.md has failover times on separate machines.
The failure times here are from `kill` to the next acknowledged insert through a router, on a cluster of one shard.

| Event | Time |
|---|---|
| Primary killed, 10 runs | 0.22 to 0.32 s |
| Leading controller killed, until the next leads, 5 runs | 0.41 to 0.57 s |
| `cluster up --shards 1` | 2 s |
| `cluster up --shards 80` (240 instances, 5.1 GB) | 9 to 13 s |
| Its `down`, and its restart | 2.4 to 3.6 s, and 5 s |

## Switchover

From the request to the new primary took 0.11 to 0.57 s
in 67 of 68 switchovers under load, and 1.2 s in one, on a local cluster that shared its 32-core machine with other work.

## Placement

These are moves from 16 to 64 shards of 1 replica, with 900 writes per second and one old shard at 4 times the others, on a shared 32-core virtual machine
(`go run ./bench local --replicas 1`, with `--gigabytes`, `--read-rate`, `--baseline` and `--final`; [method](../decisions/load-sampling.md)).
Each figure is the maximum over the mean. Only writes after the plan are counted, and counting alone gives a perfect layout 1.06 to 1.08.

| Data | Traffic before the plan | Writes, predicted | Writes, measured | Size, predicted | Rows, measured | Tenants on one shard |
|---|---|---|---|---|---|---|
| 1 GB | 13 s | 1.16 to 1.17 | 1.22, 1.27, 1.28, 1.30 | 1.03 | 1.03 to 1.04 | 99.3% |
| 2 GB | 63 s | 1.08, 1.08 | 1.09, 1.13 | 1.05, 1.05 | 1.05, 1.03 | 99.2% |

## Lookup indexes

| On 64 shards with 3 replicas | p50 | p99 |
|---|---|---|
| Read by both keys | 0.9 to 1.0 ms | 2.1 to 3.3 ms |
| Read by the old key | 1.7 to 2.1 ms | 5.5 to 6.2 ms |
| The same read as a fan-out | 9.6 to 11.3 ms | 18 to 22 ms |
| Insert without an index, or whose entry exists | 1.4 to 1.6 ms | 3.4 to 5.9 ms |
| Insert that needs a new entry | 3.5 to 4.7 ms | 7.4 to 9.5 ms |
| Insert with an index on `id` | 2.8 to 2.9 ms | 5.5 to 7.2 ms |

Three runs of `go run ./bench lookup --operations 1500`: one client and no other load on the cluster, 100 MB on tmpfs, ten cores of a 32-core machine that was running other work.
The command fails if a read misses a new row or runs on a shard without its rows.

## Routing a statement

The router parses each distinct statement once. Statements that differ only in the integers and strings of their comparisons, `IN` lists
and `VALUES` rows share one plan, unless they have `GROUP BY` or `DISTINCT`.

| One read with both keys, during a move | Time | Allocations |
|---|---|---|
| Cached plan | 0.8 to 1.4 µs | 0 |
| New literals | 5 to 14 µs | 7 |
| New statement | 0.6 to 1 ms | 1,200 |

Measured with `go test ./internal/sql/sqlroute -run '^$' -bench .` on one core of a 32-core AMD EPYC machine that was running other work.

## Migrations

An `ADD COLUMN` blocks its table for 0.1 to 0.2 s with 3 tables, and for 0.4 s with 200 ([method](../decisions/migrations.md#checks)).

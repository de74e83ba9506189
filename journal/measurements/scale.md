# Moves on many machines

## Problem

No move had more than 5 GB or 80 shards, and the deployment benchmark seeded, loaded and checked from one process.

## The benchmark

| Decision | Alternative | Why |
|---|---|---|
| Workers keep their history, and exchange partitions of it | Send it all to one checker | 60 million rows take a minute on 16 cores; memory grows with the load |
| Seeded rows are partitioned by blocks of ids, and inserted rows all go to partition 0 | By the row's number | A list query selects by id, and an insert without a reply has none |
| Histograms, drained every 250 ms | Percentiles from the history | A failed run still has its figures |
| Clock offsets are bounded before and after the run | Trust the wall clocks | They differ by tens of milliseconds. Drift makes the bound 3 to 11 ms, so a stale read by less than that across two load machines goes unseen |

## Every run

All runs together took 859 core-hours. The machines are described in [measurements-0.1.0.md](measurements-0.1.0.md). "Hosts" have 4 cores unless stated. A run passed the checker unless it says otherwise.

| | Commit | Run | Result |
|---|---|---|---|
| 1 | `4e567be` | 10 GB, 12 hosts | 186 s. Every host sat at the floor of 8 MB/s, and the tail alone took 11 to 17 cores |
| 2 | `4e567be` | `wide`, 12 hosts | **Failed**: copying took 79 s, and the reverse streams had not started at the step's timeout of 3 min |
| 3 | `b9e4d66` | `wide`, 24 hosts | 87 s; median pause 234 ms |
| 4 | `b9e4d66` | 16 to 64, 1 GB, on 6 and on 24 hosts | 123 s, and 48 s with a sleep of 25 s; median pauses 275 and 71 ms. A third run, for a CPU profile, was stopped |
| 5 | `4ee6d04` | `full`, minimum rate 80 MB/s | 461 s (copy 390, verification and cutover 62), retired. 139 CPU-s per GB, 9.0 bytes written per byte. The old estimate said 538 s |
| 6 | `4ee6d04` | Large source on 4 cores | **Stopped** at 25 MB/s: with 4 shards the hot one got 57% of the load, which saturated it |
| 7, 8, 9 | `1251810`, `23ab97f`, `f72a7ed` | Large source on 8 cores | **Not run**: twice the seeding's WAL filled the disk behind a slow standby, and once it was stopped for a newer version |
| 10 | `19ec687` | `wide`, 24 hosts | 34 s; median pause 222 ms |
| 11 | `19ec687` | 15 GB, 21 hosts, three machines lost | Aborted at 50%; slowest write 2.5 s, 15 errors. The last two were lost during the abort, later than intended |
| 12 | `23ab97f` | 28 GB on 12 and 24 hosts | 153 s (**stopped before its check**) and 107 s |
| 13 | `f72a7ed` | The same | 88 s on 24 hosts. On 12 a standby was still catching up with the seeding after 5 min, and it was **stopped** |
| 14 | `f72a7ed` | `wide`, 36 hosts | 38 s; median pause 300 ms |
| 15 | `f72a7ed` | `full`, default throttle | **Stopped** after 83 s of copying, at 46 GB. The sources had read 1.2 to 11.9 GB |
| 16 | `806659c` | 16 to 64, 1 GB, 36 hosts | 17 s; median pause 117 ms |
| 17 | `806659c` | 28 GB on 12 and 24 hosts | 162 and 105 s |
| 18 | `806659c` | Large source, 33 GB in all | 128 s; see capacity.md |
| 19 | `806659c` | `full`, minimum rate 100 MB/s, three machines lost | Copy 312 s, verification 53 s, abort 42 s. See below |
| 20 | `c909c12` | Rising load, 3 GB | 22, 33, 42 and 59 s at 1, 2, 4 and 6 times the load. **Stopped, unchecked**, during the move at 8 times. At 6 times a write waited 5.0 s |
| 21 | `c909c12` | 4 times the load, hot primary killed | 56 s; 2 errors |
| 22 | `609199c` | `full`, minimum rate 160 MB/s, 8 cores for the largest source | 265 s, retired. 101 CPU-s per GB, 6.1 bytes written per byte |
| 23 | `609199c` | `wide`, and 16 to 64 with 1 GB, on the same 36 hosts | 41 and 18 s; median pauses 255 and 145 ms |
| 24 | `609199c` | 10 GB on 6 and 12 hosts | 156 and 110 s (planned: 155 and 104). Copying took 115 and 57 s; why the rest took 41 and 53 s was not examined |
| 25 | `33bf758` | 4 to 16, 20 GB, 12 hosts, a third of the load | The default throttle chose about 95 MB/s; the rate was then set by hand. Runs 25 to 28 are one **unchecked** history |
| 26 | `33bf758` | The same, minimum rate 100 MB/s, the hot source's machine cut off and wiped | Writes waited 4.5 s in the failover, and later **37 s**, with over 700 errors |
| 27 | Before `e474fbd` | Gains and read schedules in turn | Inconclusive; **stopped** at 14 GB |
| 28 | Before `e474fbd` | Run 26 with the window of commits | 2.2 s in the failover and 0.58 s afterwards; 10 errors |
| 29 | Before `e474fbd` | 4 to 16, 1 GB, 11 hosts, rising load | 15, 20 and 21 s up to 1,020 + 5,100. Then, **unchecked**: 34 s at 1,260 + 6,300, and **stopped** after 90 s at 1,500 + 7,500, where the hot host was 80% busy before the move and reads waited 7 s |
| 30 | `2a67f7d` | 28 GB on 24 and 12 hosts, unthrottled | 69.5 and 110 s (planned: 64 and 115). Copying took 50 and 87 s, and verification with the cuts 10 and 13 s |
| 31 | `2a67f7d` | `full`, 48 hosts | **Refused** by the plan: 12 disks were up to 2 GB short |
| 32 | `95993e1` | `full`, default throttle, 54 hosts, 8 cores for the largest source | 332 s (planned: 193), retired |
| 33 | `95993e1` | `wide`, and 16 to 64 with 1 GB, on 24 hosts | 105 and 16 s; median pauses 233 and 85 ms. Preparing took 57 s, with two changes of leader, one needless election and a write of 1.8 s |
| 34 | `65836d5` | `wide`, 24 hosts | 71 s, of which preparing took 33; median pause 288 ms |
| 35 | `64c063e` | `full`, default throttle, three machines destroyed and replaced | Copy 357 s, verification 35 s, abort 26 s; 4 errors. It was verified after 405 s, and the plan said 286 |
| 36 | `87d9ebf` | Rising load, 3 GB, 45 hosts | 25, 35 and 72 s at 4, 6 and 8 times the load. **Failed**: at 8 times, 41 writes waited over 2 s. There was no other violation |
| 37 | `87d9ebf` | `wide`, and 16 to 64 with 1 GB, on 54 hosts | 47 and 12 s; median pauses 242 and 103 ms, which is **2.3 times** |

Runs 38 to 55 are under [A busy primary](#a-busy-primary). From run 16 on, the seeding writes no full-page images, so a promoted standby has no hint bits.

### Run 19

The benchmark's own check failed because its join wrote the bodies to temporary files and filled a disk. Repeated by hand on the workers' histories with more `work_mem`, it reported 3 lost rows.
All three were the keys of failed list queries within 4 ids of a partition's boundary, reported by the partition that does not scan them: a bug of the partitioning, fixed in `53355c4`.
One unpartitioned checker then passed all 3.3 million requests and 60 million rows, with a clock uncertainty of 27 ms. Two more hosts had been lost by then, unplanned.

90 s after the first loss, the shard that had failed over committed almost nothing for 33 s. Its new primary's host was sending 225 MB/s, about the link's limit: the backfill at its forced rate,
two base backups, and WAL for the only standby, with a checkpoint every 7 s, probably from the hint bits that the backfill set. The blocked requests took all of the load generators' connections,
so every shard's latency rose. Run 26 showed that the hint bits were the cause, and not the base backups; [backfill-pacing.md](../decisions/backfill-pacing.md#a-window-of-commits) has the fix.

## A busy primary

In run 36, 613 sessions of the hot primary waited for a table lock just before its stream began, and the backlog lasted 15 s.
These runs repeat that with one source of 0.35 GB on 8 cores, five more hosts, one controller, and 13 routers on two load machines:

```sh
bin/deployment full --shards 1 --target-shards 4 --gigabytes 0.35 --largest-shard-factor 2 --write-rate 1300 --read-rate 6500 --baseline 0s \
  --script 'sleep 5s; sleep 8s; start --wait; abort; cleanup --yes; sleep 8s; start --wait; ...'
```

There are five reads for each write. The same load took 4.5 to 6.3 of the primary's cores at different times, so compare runs by their busy cores before each move.
The builds with a burst limit are `1edabba` plus that change; the final one is that of `8470c3d`. No run had another violation than slow writes.

| | Build | Writes/s | Moves | Busy cores | Read p99, write p99 (ms) | Slowest read, write (s) | Writes over 2 s |
|---|---|---|---|---|---|---|---|
| 38 | `576ed10` | 1,500 | 1 | 6.5 | 759, 1,212 | 2.4, 2.6 | **8** |
| 39 | `1edabba`; a load machine lost half its time to other tenants, and was then replaced | 1,350 | 2 | 5.9 to 6.1 | 1,076, 4,375 | 2.8, 6.7 | **6,987** |
| 40 | `1edabba`, `--shard-connections 12` | 1,500 | 2 | 6.1 to 6.3 | 1,450, 190 | 3.7, 0.75 | 0 |
| 41 | `1edabba` | 1,500 | 2 | 6.6 | 798, 1,717 | 2.8, 5.6 | **508** |
| 42 | Burst limit A | 1,500 | 2 | 6.3 to 6.9 | 790, 1,379 | 2.1, 3.7 | **37** |
| 43 | Burst limit B | 1,500 | 2 | 6.7 to 6.8 | 1,034, 3,278 | 2.4, 6.3 | **16,848** |
| 44 | `1edabba` | 1,300 | 2 | 6.0 to 6.1 | 476, 1,212 | 2.3, 2.7 | **67** |
| 45 | `576ed10` | 1,300 | 3 | 5.9 to 6.3 | 453, 1,076 | 2.4, 3.3 | **65** |
| 46 | Burst limit C | 1,300 | 3 | 5.1 to 6.0 | 200, 217 | 1.1, 1.1 | 0 |
| 47 | `1edabba`, `--shard-connections 18` | 1,300 | 3 | 5.0 to 5.9 | 179, 166 | 0.74, 0.62 | 0 |
| 48 | Final | 1,300 | 3 | 4.9 to 5.1 | 70, 95 | 0.46, 0.41 | 0 |
| 49 | `1edabba` | 1,300 | 3 | 4.5 to 6.2 | 58, 378 | 1.1, 1.3 | 0 |
| 50 | Final | 1,500 | 2 | 5.2 to 5.4 | 29, 83 | 0.28, 0.29 | 0 |
| 51 | `1edabba` | 1,500 | 2 | 5.4 to 5.7 | 143, 357 | 1.5, 1.5 | 0 |
| 54 | Final | 1,650 | 2 | 6.8 to 6.9 | 3,344, 453 | 5.1, **2.4** | **Stopped before its check** |
| 55 | `1edabba` | 1,650 | 2 | 6.8 | 1,176, 4,000 | 3.1, 6.9 | **23,436** |

In runs 42, 43 and 54, the start of the load alone made writes wait over 2 s, while the routers opened 600 connections.

**Autovacuum is not the cause.** Run 38 had no autovacuum during its backlog, and `1edabba`, which cancels one before its DDL, failed like `576ed10` (runs 44 and 45).

**Nor are handshakes, but the number of backends in use is.** The second move of run 41 failed with all 637 backends already open.
In run 38, one trigger's DDL raised the backends in use from about 15 to 400, and the user CPU from about 40% to between 50 and 70% for seconds. They waited for commits and for `LockManager`, and for table locks only briefly.
A lower `--shard-connections` alone removed the slow writes (runs 40 and 47). Each DDL statement invalidates the plans of every backend, which would explain that CPU; it was not profiled.
The DDL's next lock then waits behind slow transactions and times out, which adds more stalls.

| Option | Result |
|---|---|
| Bound the rate of handshakes | Not built, since open connections do the same harm |
| A lower default limit | Works, but a shard with two routers needs all 48 ([hot-shard.md](../decisions/hot-shard.md)), and with 12 the reads fell behind |
| A: in the phases with DDL, 12 plus 1.5 times the mean usage, with a sample weight of 0.05. A wait of 0.75 s restores the full limit | The backlog raised the mean, and so the limit, within seconds |
| B: twice the mean and at least 16, with a weight of 0.01 | Waits of 0.75 s restored the full limit during the backlog. Most slow writes came in an abort that followed `reversing`, which has no limit |
| C: B, but a read must wait 3 s | Passed. The pools still filled when the abort ended |
| **Final: C, and for 2 s after the move's end** | Chosen. The 2 s were not measured apart. A to C differ from it in a few lines, and were not committed |

The limit favors writes: near saturation the reads take the backlog (run 54). It also delays a sudden need for more connections during the copy, by up to 1.25 s for writes and 3.5 s for reads.
Retiring has the limit too, but was not measured, and run 36 itself was not repeated.

## A check of the model

15 GB from 6 to 12 shards on the same six hosts, with the final build, the default throttle and 300 + 1,500 requests per second. The model was not fitted to this run.

| | Result |
|---|---|
| 52 | **Refused** by the plan: with a `max_wal_size` of 1 GB, four disks were under 1 GB short |
| 53 | With 384 MB: **238 s (planned: 171)**. Copying took 211 s, and verification with the cuts 22 s. The hosts used 2.5 cores on average, and the move 158 CPU-s per GB, where the model has 91 |

## What was fixed

| Symptom | Cause | Change | Gain |
|---|---|---|---|
| Run 2 | Three quorum commits per pair of shards to start a stream, and a poll per pair and second | One commit for all waiting sources; 8 polls per source and second, and two more after each discovered change of stage | Reversing from over 66 s to 7 s, together with twice the hosts and batched tail commits; not measured apart |
| 2.5 busy cores per host in run 3 without any copying | Each standby connected to its primary twice a second until its slot was synchronized; ticket polls at 20 Hz on every primary | A kept connection; slow polls unless a shard has both owned and follower rows | Not measured apart: run 10 also has the larger batches of cuts |
| The largest source's hosts had no room for their share of new replicas | Placement counted replicas | A limit per host from its free space | `full` fits on 48 disks of 25 GB |
| Median pause 2.6 times that of 16 sources | A batch grew to 46 new shards | At most 16 | 1.8 times (run 23), on other machines; some of that is a slower run at 16 sources |
| The hot source's host bounds both speed and latency | It got as many new replicas as any other | Up to a tenth of the hosts get fewer, and stay underused after the move | Twice the hosts gain 1.58 instead of 1.4 to 1.5 times; on other machines, and together with the read schedule |
| Run 33 | The controller prepared 256 shards at once on 2 cores | 8 for each core (run 34), then 32 | Preparing from 57 s to 33 s, and to 19 s on more hosts; no change of leader |
| etcd sent 60 MB in the cutover to 64 shards and 610 MB in that to 256, and 0.12 and 0.41 MB/s between cuts (runs 33 and 34) | Each cut sent the whole map three times, and each read fetched every key | See [map-storage.md](../decisions/map-storage.md) | On one machine, from 16 and 184 MB to 0.62 and 2.2 MB; not repeated on many |

## Left as it is

- **The latency limit.** The default margin gives 1.6 to 1.7 times the p99. The rate that would keep 1.25 times misses the 10 minutes, and bare PostgreSQL misses 10 ms anyway.
- **Doubling the hosts gains 1.58 times.** About 20 s of each move are planning, preparing, verifying and cutting.
- **A primary near saturation** (runs 20, 29 and 54). With 85% of its cores busy, the move's own work saturates it, and nothing makes the move wait for a quieter moment.
  The 5.0 s of run 20 did not recur at that load, so their cause is unproven.
- **The pause at 64 sources** was 1.8 times that at 16 in run 23, and 2.3 to 3.4 times in runs 33, 34 and 37. It stayed near 250 ms, while that at 16 fell. Freeze and close wait for the slowest of 64 shards.
- A replica group's members are the same three hosts for many shards, so a failover moves all of a lost host's primaries to two hosts.

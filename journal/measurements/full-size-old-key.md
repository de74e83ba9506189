# The full-size move under statements with only the old key

## Question

Where does the time of `bench full --separate-hosts --old-key-only` go: 200 GB from 16 to 64 shards with 3 replicas and default settings?
How far is it from the hardware's limit, and does the application notice it? One machine cannot hold the data or separate the move's load from the serving primaries.

## Machines

88 virtual machines with 492 cores and a round trip of 2 ms: one with 4 cores for each old replica, 32 with 8 cores for the new ones, 3 controllers, 4 routers and one for the load of 900 writes/s + 4,500 reads/s.
PostgreSQL 18 and 25984a00, with a profiler's listener and a log of the throttle added. The script was `run`, **once**, without `retire`.
The small disks needed `--ignore-disk-space`, `--disk-reserve 1GB`, and a `max_wal_size` of 1 GB on the old hosts and 400 MB on the new ones.

**The machines were uneven.** During the copy, other tenants stole 15% of the new hosts' CPU time, and 56 and 66% on two of them. Two old primaries lost about 65% from the plan on, but not during the baselines.
One new host's disk stalled, so two new shards failed over. No fault was injected.

## Where the time goes

**202 GB took 419 s, against a limit of about 60 s.** The clock omits 26 s for the start of the empty servers. At 16df62f, with both keys and about 10% steal, the same move took 282 s.

The limit assumes that the verification overlaps the copy. Each new host must receive 15.8 GB of rows and WAL. With all of them sending and receiving at once on 8 connections, a link carried 279 MB/s on average, which gives 57 s.
The slowest link (136 MB/s) would need 116 s for an equal share. Today's 140 CPU-s/GB would need 63 s of the hosts' 448 cores. Disks wrote at least 1 GB/s, and four sources sent 277 to 684 MB/s.

| Phase | Seconds | Half, 90% and all finished after, s | Machines until the 90%: computing, stolen, on disk, idle | Network of a machine, MB/s | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|
| Plan | 19 | | Leader 19, 1, 0, 81% | Leader receives 51 | Not examined | |
| Preparation | 10 | | New hosts 6, 6, 0, 88% | 1 | Not examined | |
| Copy and indexes | 268 | Bytes: 67, 144, 219 (99%). Sources: 167, 224, 250 | New hosts 33, 19, 4, 44%. Scanned standbys 30, 12, 1, 57% | A new host receives 98 and sends 58. A source sends 79 | **The sources' budget of unconfirmed rows.** 49 of the new primaries' 107 busy sessions waited for a standby to confirm rows, and 9 ran `COPY` | More work: the largest source. A slower machine: one with 52% steal. **Repeated scans: 358 GB were read** |
| Reverse streams, and the cutover's start | 15 | | New hosts 12, 6, 0, 82% | 1 | For 2 s or more, an old primary with 73% steal | |
| Verification | 63 | Shards: 9, 26, 56 | New hosts 30, 9, 2, 59%. Scanned standbys 36, 11, 1, 52% | A new host receives 29 | The sources' CPU, with 2.5 to 3.4 busy sessions on 4 cores. They scanned little in the first 10 s | More work: the largest source, at 0.35 GB/s. A slower machine: one with 38% steal, at 0.19 GB/s |
| Cuts | 43 | Ranges: 31, 41, 43 | New hosts 15, 9, 1, 76%. Old primaries 27, 16, 1, 57% (whole phase) | 1 to 2 | 22 cuts in turn. The median pause was 408 ms, and the longest 1,964 ms | Slower machines: the two old primaries were last in most `freeze` and `close` steps. One `close` timed out, and the next cut ended 8 s later |

The shares are from each machine's `/proc/stat`, and the waits from `pg_stat_activity`, once a second. For the copy, they end at 90% of the bytes. The second standby of every source was about 90% idle in all phases.

| p50 / p99, ms | Direct | Through routers, before | Plan | Copy | Verification | Cuts | Whole move | 30 s after the last cut |
|---|---|---|---|---|---|---|---|---|
| Reads | 3.4 / 14 | 5.7 / 17 | 5.6 / 254 | 6.2 / 131 | 5.8 / 76 | 11 / 462 | 6.5 / 217 | 17 / 149 |
| Writes | 8.3 / 47 | 11 / 46 | 11 / 541 | 13 / 339 | 12 / 249 | 18 / 648 | 13 / 386 | 27 / 298 |

The p99 is far above 1.25 times that without a move, but this run cannot show the move's part: it rose with the steal on the old primaries, before any row was copied. With the cuts, the median of reads tripled.

**The checker found no lost, duplicated or stale row and no client error in 3,054,761 requests, but failed the run for 250 writes that waited over 2 s,** up to 5.5 s.
They came in the copy, while an old primary lost 75% and a router 46% of its CPU time; around the cut that timed out; and in a queue of about 10 s at the last cut.
A failback of a new shard ended the checker's first attempt. The second had 3 s more of load, whose slowest write took 2.3 s.

## The gaps, largest first

1. **The slowest destination holds each source's whole budget.** In the first minute a source was permitted 200 MB/s or more, and sent about 100, with 0.2 busy sessions.
   In goroutine dumps of two sources, all readers waited for `backfill.BudgetBytes` (96 MB). 195 and 296 batches held it while they waited for their destination's own budget, and only 66 and 87 calls were in flight.
   The largest source (23.5 GB) sent 127 MB/s even when it was nearly alone, with 58% of its CPU idle. I infer the same cause, but have no dump of that period.
2. **A few suspensions cost almost a second scan.** 15 of the 64 destinations were suspended in the first 100 s, 310 times over all sources, because a call took over 3 s.
   Most sources then read 80 to 90% of their rows again, after their first pass. The last 10% of the bytes and the indexes took 124 s. The status named no host, and advised to start the standbys.
3. **The verification begins after the copy, and reads one standby of each source.** For its last 22 s, two of the 80 hosts scanned.
4. **Each cut waits for the slowest old primary,** and moves at most 64 of the 1,024 ranges.
5. **After the cutover, point reads by the old key run on many shards.** 593 backends of the new primaries were busy at a time, of which 561 waited for a router, 358 of them in a point read.
   In two routers' dumps, the largest group of running statements waited for the reports of all their shards, in `checkSnapshots`. The routers were 34% busy, and the new hosts 25%.
6. **The throttle's feedback never lowered the copy's rate, unlike at 16df62f.** The rate stayed at 615 MB/s, because the largest source reached under half of it.
   The others got that rate times their share of its remaining bytes, which fell to 62 MB/s and limited about 14 sources for 70 s. The status called that `latency`. It delayed their second scans, but did not set the end.

The machines mostly waited, so the coordination must change. My expectation from the earlier run, that the throttle's feedback would be the largest gap, was wrong.

## Set-up

- The default `max_wal_size` follows the disk's size, and was 16 GB with 24 GB free. I lowered it during the seeding.
- The largest primary's disk stalled for 3 s in the seeding's `VACUUM`. The shard failed over, which ended the benchmark. All rows were present, so I repeated the `VACUUM`, and the next run continued on that cluster.

## Second run

### Question

What do the changes of the throttle, the copy, the verification, the pools and the statements by the old key gain at full size, and where does the time go now?

# The full-size move under statements with only the old key

## Question

Where does the time of `bench full --separate-hosts --old-key-only` go: 200 GB from 16 to 64 shards with 3 replicas and default settings?
How far is it from the hardware's limit, and does the application notice it? One machine cannot hold the data or separate the move's load from the serving primaries.
The first run took 419 s, and a [second one](#second-run), after the changes that it led to, 189 s.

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

### Machines

The same numbers, sizes and settings, on other virtual machines with a round trip of 3 ms, at 1a948768 with the same instrumentation. Failbacks were off. The script ran **once**, and then once more with a limited host.
That build lacks three later fixes: its routers' [warm-up panicked](../bugs/warm-up-panics-in-probe-selection.md) before the cuts, its [spilled rows were paced only once](../bugs/spill-ignores-max-rate.md), and its [searches had no limit](../bugs/searches-fill-pool-of-locked-shard.md).

**These machines were better, so not all of the gain is the code's.** The plan was not optimized, and yet took 8 s instead of 19. No change was measured alone.

| | First run | Second run | With a limited host |
|---|---|---|---|
| Steal in the copy: all new hosts; the worst two | 15%; 66 and 56% | 9%; 43 and 22% | 10%; 38 and 32% |
| Steal in the copy: the worst old primary | About 65% | 24% | 13% |
| A new host's link, MB/s: mean; slowest | 279; 136 | 316; 103 | Not measured again |
| Failovers of new shards | 2 | 0 | 0 |
| **Seconds; limit** | **419; 60** | **189; 51** | **197; 51** |
| Copy and indexes, verification, cuts, other phases, s | 268, 63, 43, 44 | 124, 35, 13, 17 | 132, 26, 24, 15 |
| GB read for 202; suspensions | 358; 310 | 202; 0 | 202; 0 |
| Checker | 250 writes over 2 s | Passed | 36 writes over 2 s |

### Where the time goes

**202 GB took 189 s, which is 3.7 times the limit of 51 s, instead of 7 times.** The clock omits 18 s for the start of the empty servers.
The limit is counted as before: 15.8 GB at 316 MB/s take 50 s, and 113 CPU-s/GB take 51 s of 448 cores. The slowest link would need 153 s for an equal share, at the rate that it had before the move.

| Phase | Seconds | Half, 90% and all finished after, s | Machines until the 90%: computing, stolen, on disk, idle | Network of a machine, MB/s | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|
| Plan | 8 | | Leader 29, 26, 0, 45% | Leader receives 109 | Not examined | |
| Preparation | 4 | | New hosts 10, 4, 0, 86% | 2 | Not examined | |
| Copy and indexes | 124 | Bytes: 34, 62, 85 (99%). Sources' reading: 60, 63, 85. Last row: 112. New shards' indexes: 116, 117, 120 | New hosts 56, 11, 4, 28%. Scanned standbys 48, 10, 1, 41% | A new host receives 247 and sends 157. A source sends 185 | The new shards. 150 of their primaries' 258 busy sessions waited for a standby to confirm rows, and 16 ran `COPY` | More work: the largest source. **A slower machine: a new host with 43% steal and the slowest link. Waiting for others: all indexes** |
| Reverse streams, and the cutover's start | 4 | | New hosts 13, 5, 0, 82% | 1 to 3 | Not examined | |
| Verification | 35 | Shards: 6, 18, 30 | New hosts 32, 7, 1, 59%. First standbys 37, 3, 1, 60%. Second standbys 22, 12, 1, 64% | A new host receives 42 | The scans' CPU: 36 of the sources' 47 busy sessions computed, and 9 waited for a disk | More work: the largest source, whose second standby had 29% steal |
| Cuts | 13 | Ranges: 8, 12, 13 | New hosts 13, 7, 1, 79%. Old primaries 22, 4, 0, 73%. Routers 28, 23, 0, 49% (whole phase) | 2 | 19 cuts in turn. The median pause was 147 ms, and the longest 356 ms | No tail |

| p50 / p99, ms | Direct | Through routers, before | Plan | Copy | Verification | Cuts | Whole move | 30 s after the last cut |
|---|---|---|---|---|---|---|---|---|
| Reads | 2.8 / 10 | 6.6 / 31 | 9.9 / 44 | 6.5 / 47 | 6.6 / 40 | 14 / 179 | 6.7 / 64 | 10 / 106 |
| Writes | 7.7 / 35 | 12 / 80 | 16 / 108 | 13 / 112 | 13 / 95 | 21 / 206 | 13 / 122 | 16 / 187 |
| Reads, with a limited host | 3.3 / 21 | 6.2 / 39 | 7.5 / 24 | 5.9 / 31 | 4.8 / 19 | 10 / 178 | 6.0 / 46 | 9.2 / 129 |
| Writes, with a limited host | 7.9 / 61 | 11 / 90 | 12 / 64 | 11 / 74 | 9.6 / 49 | 16 / 196 | 12 / 85 | 15 / 156 |

**The checker passed: no lost, duplicated or stale row and no client error in 1,702,182 requests. The slowest write took 803 ms.**

**The latency limit does not hold.** The move's p99 was 2.1 and 1.5 times that before it. With the limited host it was 1.2 and 0.9 times, but the routers lost 24% to steal in that baseline, and the p99 of all requests was far above 10 ms.
The copy's effect is within the noise: its worst 5 s (681 ms for reads) came when it had almost ended, and the largest source's primary and two routers lost 44 to 49%. The rise from the first cut on appeared in both passes.

### What the changes did

- **Copy.** It ran at 3.0 GB/s for the first minute, instead of 1.6, and read each row once. Each source spilled up to 1.2 to 1.5 GB, and released it. The fullest old host kept 6 GB free.
  Alone, the largest source sent 485 MB/s at 82% CPU, instead of 127.
- **Throttle.** The status named `latency` in 3% of the sources' samples, and `shards` in the others.
- **Verification.** Both standbys scanned. Ordinary sources took 18 to 20 s instead of 25 to 34, and the largest 30 s instead of about 55.
- **Statements by the old key.** After the last cut, 112 backends of the new primaries were busy instead of 593, and 7 of them in point reads instead of 358. The median of reads was 1.6 times that before the move, instead of 3.

### A limited host

One new host's agent and servers were restricted to 3 of its 8 cores. **The move took 1.04 times as long, against a target of 1.5, but this is weak evidence.**
The kernel and the network were not restricted, so the host was still 54% busy, instead of 62%. Its shards finished their indexes last, 4 to 5 s after the median. The last rows, at second 118, went to a shard with a standby on the host with the most steal.

**The checker found no wrong row and no client error in 1,740,057 requests, but failed this pass for 36 writes that waited over 2 s,** up to 3.5 s. They came 32 s after the last cut, while four other new hosts lost 50 to 74% to steal.
Within 4 s, the busy backends of the new primaries rose from 120 to 1,540. Over 1,300 of them waited for a router, in point reads and lists. The routers were at most 36% busy.

### What stands in the way of twice the limit

That would be 102 s. In the order of their cost:

1. **The phases run in turn: 77 s pass without a row being copied.** These are the verification (35), the cuts (13), the indexes and inboxes (12), and the other phases (17). In the verification and the cuts, the new hosts were 70 and 79% idle.
   Even a copy at 3.0 GB/s to its end would give 144 s. The verification [cannot overlap the copy](../decisions/verification-on-idle-cores.md) as it is designed, although the limit assumes so.
2. **One slow new host holds all shards for 27 s.** At second 85 the sources had read everything, and 1.8 GB were spilled. The status named two shards, which both had a replica on that host, and they took 50 to 110 MB/s until second 112.
   No shard began its indexes earlier, because a pass ends only when its spilled rows are loaded. The new hosts were 74% idle from second 85 on. Ending the pass for each destination alone would not end the move earlier: the slow host's replicas would have to be moved or bypassed.
   The status names a slow shard's primary, so it did not name that host for the shard that had only a standby there.
3. **The largest source gets no larger share, which costs about 18 s.** It has twice the rows, but sent 193 MB/s beside the others' 185. They ended at second 63, and it at 85. The throttle's shares would favor it, but they did not bind.
4. **The rate of 3.0 GB/s is near the links' limit.** The new hosts received 78% of what their links carried alone, and were 28% idle. At most 17 s can be gained here.

For the latency, the obstacle is that **a statement by the old key on many shards waits for the slowest, and holds a backend on each.** After the last cut, 81 of the 112 busy backends waited for a router in a list.
The queue of the second pass suggests that slow hosts then delay all requests. That cause is inferred from the wait events, without a dump of the routers.

# The one-machine targets after the rewrite of the data path

Every run is from an otherwise idle 32-core virtual machine with one disk, on PostgreSQL 18. Each group of runs had a new machine, and no configuration ran more than three times.
"Noisy" marks a run whose cores waited over 40 s in all for the host's. The second figure of a pair is the write p99 during the move.

## 64 to 256 shards never left the copy

At `55fefd6`, with one replica and 0.3 GB, the lag rose for all 72 s until I stopped the run. The agents used 7.2 cores.
With a quarter of the shard pairs an agent already had 423 MB, at a constant `GOMEMLIMIT` of 400 MiB, so I infer that the collector ran continuously; I did not profile the large run.
The limit now follows the live memory, a call no longer has a goroutine that watches its primary, and a barrier polls 2 loading destinations every 20 ms instead of all.
Together, **not measured apart**: 0.2 GB moved in 82 s, with a copy of 24 s, 3.5 cores for the agents and a peak of 642 MB in one.

**A second run (noisy), with verification behind the copy, was stopped after 120 s.** The copy took 41 s and the reverse streams 30 s. For the last 31 s the verification
did not start; the reason at the end was a source that had 1.7 MB of WAL left to decode. Ten requests failed, a write waited 2.6 s, and an agent had 729 MB.
The first run waited 15 s at the same point, with a lag of up to 14.7 s.

**A hold could stop its own stream.** A recheck's hold released nothing until the WAL was decoded up to its snapshot. If those changes exceeded the tail's budget, which is 1 MB with
107 primaries on a host, decoding waited for a release until the hold's 10 s timeout, and the next recheck repeated that. Such a hold now ends, and takes a new snapshot after the backlog.
A test reproduces this. That it caused the waits above is an inference: none of the following runs waited at that point.

| 0.2 GB, one replica; one run each | Copy, reverse streams, verification, s | Slowest write in `preparing`, in the move, s | Holds |
|---|---|---|---|
| `7121548`, profiled; finished in 110 s without errors | 42, 26, 14 | 2.0, 2.0 | |
| Three changes (below), an eighth of the budget, profiled (noisy); stopped in the cutover | 42, 24, 25 | 0.7, 2.7 | 7 blocked by the budget among 297; longest 6.5 s |
| Also the hold's fix (noisy); finished in 117 s without errors | 36, 32, 20 | 0.4, 0.6 | 3 among 238; longest 3.3 s |
| The two kept changes, and agents with 16 threads instead of 4 (3 to 6 cores of steal time); stopped in the copy | over 104 | 2.5, 3.7 | |

- **Kept:** new shards for at most half of the cores create their tables while the fence is installed. The fence refused 746, 1,375 and 3,920 attempts to write, instead of 7,549.
- **Dropped, as the reverse streams were no faster:** a backoff of a barrier's polls, and a progress report outside the mover's mutex, for which about 500 calls had waited in each agent.

**Still open.** The reverse streams make four calls for each of 16,384 pairs, beside the verification, with 10,000 backends and about 24 cores busy. The sampled backends that were not idle
mostly waited for their client, and agents did not answer within 1 s; I suspect their [CPU weight](../decisions/scheduling.md). A stalled agent also holds the table lock that sets a replica identity
until the 1.5 s idle timeout, and a write waited 2.0 s there. In the last run the backfills continued without a slow destination 4,929 times.
A run that is stopped counts errors in its last seconds only (14 and 8 here), so the ten above were probably cancelled requests.

## A range's pause: 50 ms at 16 sources, 100 ms at 64

A cut is five consecutive durable commits. At the 3 to 4 ms of a write without a move that is 20 ms, and cuts with 1 to 4 sources take 18 to 33 ms.
With 240 servers the disk did 11,000 flushes/s during the cutover, and an ordinary write took 7 ms.

| 16 to 64 shards, 900 writes/s | Median pause, ms | Freeze, drain, prepare, close, decide, open | Cutover, s | Its write p99, ms |
|---|---|---|---|---|
| Before | 102, 92 | 19, 18, 10, 13, 4, 9 | 2.5, 2.0 | 91, 95 |
| A barrier flushes only its own destinations, and sequences advance during the drain | 72, 62 | 20, 12, 1, 14, 4, 11 | 2.0, 1.8 | 76, 61 |
| **Also at most 4 new shards in a cut, not 16** (both noisy) | 45, 59 | 12, 9, 1, 10, 3, 6 | 3.6, 3.9 | 40, 43 |

The flush accounts for the drain's 6 ms, and the sequences for the 9 ms of `prepare`. A rollback keeps 16 shards, because it took 2.2 instead of 1.5 s.
The second row gave 106 ms at 64 sources with one replica: 37 to freeze and 29 to close. The third reached no cut there.
I suspected a quadratic `set_mode`, a wrong guess: it takes 2 ms for 256 of 4,096 ranges, but 64 of them share ten idle cores.

## `peer` at 120 MB/s under 10 ms: missed

120 MB/s over the whole move needs a copy at about 190 MB/s, or 1.3 GB/s of tables and WAL. Small commits slow down from 0.5 GB/s ([move-speed.md](../decisions/move-speed.md)).
In a default run the disk wrote 576 MB/s with 4,600 flushes/s while 55% of the cores were idle, so the throttle finds that limit.
The write p99 is 6 to 8 ms without a move and 9.0 to 9.3 with the streams alone.

| Design | MB/s at ms |
|---|---|
| Default feedback, `55fefd6` | 46 at 12.1 |
| Also eviction of the loaded pages from the page cache | 42 at 13.6 |
| Also verification behind the copy (noisy) | 50 at 21.5 |
| That, with a floor of 55 MB/s for each host (noisy) | 92 at 178 |
| No throttle, `55fefd6` | 147 at 616 |

The application's shape has 8.1 to 10.6 ms without a move. It moved 2 GB at 31 MB/s and 20.3 ms (`55fefd6`), 1 GB at 21 and 55 (noisy), and 0.3 GB to 16 shards twice at 18, with 24.5 and 26.8.
The runs that tested the plan's duration also had 28 at 20 and 23 at 24 with narrow rows, 28 at 249 with the application's shape (noisy), and 71 at 26 with compressible text.
The benchmark's written bytes, which are sums of `/proc/PID/io`, exceed the disk's on this kernel: 914 against those 576 MB/s.

## 11,000 writes/s and 55,000 reads/s on one shard: missed

The load queues before the move starts, and also without routers (write p99 of 86 and 767 ms). Backends take 10 cores, routers 5 and the generator 6, and the profile is flat, led by wake-ups.

| Configuration | Median write before, ms | Lag while streaming, p50 | Result |
|---|---|---|---|
| 2 routers, `55fefd6` | 575 | 60 ms | Finished in 65 s; writes waited 20 s |
| 3 routers, and read batches that grow under overload (noisy) | 856 | 101 ms | Stopped in the verification after 51 s; 937 errors |
| 5,000 reads/s, 2 routers | 4.3 | 143 ms | Finished in 30 s; writes waited 2.2 s |
| 5,000 reads/s, 4 routers for twice the connections | 13.5 | 245 ms | Stopped after 19 s of cutover, whose freezes timed out; 730 errors |

I expected the connections to be the limit, and more made it worse. I did not capture the errors' text.

## A busy primary, and its failure

One source to 4 shards, with the primary pinned to 4 cores and everything else to the others. Its postmaster was killed between verification and cutover; its successor was not pinned.

| Writes + reads per second | Busy before, in the copy | Write p99 before, in the copy, in the verification | Slowest write of the move | Failover: slowest read, write; errors |
|---|---|---|---|---|
| 1,000 + 5,000 | 51%, 61% | 5.4, 52, 9.9 | 120 ms | 752, 687 ms; 4 |
| 1,700 + 8,500 | 81%, 92% | 11.3, 89, 198 | 310 ms | 882, 830 ms; 41 |

Both passed the checker, and both miss the latency limit. No second design was tried.

## A source larger than its memory

2 GB to 4 shards, unthrottled, with a cgroup of 768 MB for each source replica: 66 MB/s, and 75 in the copy. The one disk was 94% busy, reading 184 and writing 772 MB/s.
500 MB/s would need 3.5 GB/s of writes, so this shows the machine's limit and not a source's.

## The fence

Routed over direct backend CPU, two runs: `INSERT` 1.50 and 1.44, `UPDATE` 1.40 and 1.41, `DELETE` 1.30 and 1.32. During a move: 1.59 and 1.69, 1.68 and 1.75, 1.69 and 1.68.

## Balance

With the application's shape, the busiest of 16 shards had 1.08 times the mean write transactions, and of 8 shards 1.04. Writes to the parent table were not counted apart.
After a few seconds of traffic, the busiest of 64 had 1.36 and 1.41. A plan now waits for 256 writes for each new shard, which gave 1.17 in one run with more data and a longer count (1.09 from counting alone, against 1.10 and 1.14).
The wait is bounded by the data's size, since a small move is cheaper to repeat than to wait for.

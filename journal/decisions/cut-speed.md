# The size and order of cuts

## Problem

A cutover always took 32 cuts, each followed by a delay as long as its pause: 3 to 7 s whatever the traffic. One unhealthy new shard stopped all cuts behind it.

A write waits only for the cut of its own range, so the number of delayed writes does not depend on the size of a batch.
The size decides how many cuts there are, how many writes are held at once, and for how many transactions and shards a cut waits.

## Changes

| Change | Gain by itself |
|---|---|
| Batches grow fourfold up to 1/4 of the ranges, while rate × share × pause is at most 32 writes; they halve after a slow cut | 6 cuts instead of 32 |
| The checks of the next batch run during the delay, and no delay follows the last cut | One probe for each cut; not measured alone |
| A follower's probe runs `set_mode` on no range | Its first call took 3.2 ms of CPU and later ones 0.6 to 1.1 ms (`log_statement_stats`); the gain in the pause was not measured alone |
| A rollback probes owners and followers in one round | One quorum commit for each cut |
| The schema is dumped while the new shards start | The dump was 0.43 of 1.27 s of `preparing`, but the runs below show only 0.1 s |
| `plan` reads past WAL instead of waiting | No 0.5 s wait, but 0.3 to 0.4 s of reading on the busy machine |
| Commands poll every 10 ms at first, instead of every 50 ms | 20 ms on average, by calculation |

Not built:

- Closing each owner right after its own drain. A closed range refuses reads and cannot thaw itself, so one blocked freeze would stop reads for 0.6 s.
- Probing the next batch during a cut. The steps were bound by CPU, so it would lengthen the pause.
- Merging the removal of a cut with the record of the next. It saves one of three map updates, outside the pause.

## Measurements

`bench/move` with 3 replicas on tmpfs, 50 to 100 MB, one run each. They had 10 cores of a virtual machine whose other 22 had a load average of 70 to 110,
and a read took 1.2 to 2.5 ms at p50 without a move. Take them as upper bounds. "Fixed" is commit ec3465b.

| Shards, writes + reads per second | Batches | Cutover, second cutover | Rollback | Pause p50, maximum | Requests over 10 ms in the cutovers (idle streams) |
|---|---|---|---|---|---|
| 16 to 16, 100 + 200 | Fixed | 3.97, 3.31 s | 0.80 s | 33, 71 ms | 15%, 8% (3%) |
| 16 to 16, 100 + 200 | Adaptive | 0.81, 0.79 s | 0.61 s | 46, 58 ms | 25%, 31% (4%) |
| 16 to 64, 100 + 200 | Adaptive | 1.20 s | 1.04 s | 78, 118 ms | 35% (7%) |
| 4 to 8, 1,000 + 1,000 | Adaptive | 1.05, 0.45 s | 0.39 s | 27, 141 ms | 58%, 6% (0.5%) |

On a real disk, with the cores saturated: 16 to 16 at 900 + 900 paused 107 ms at p50 and 293 ms at most, and 4 to 8 at 1,000 + 5,000 paused 157 and 271 ms.

The trade-off is real: larger batches made the cutover 4 to 5 times shorter and delayed about half as many requests in all, but lengthened the median pause by 13 ms.
The targets of 20 ms at p50 and 1% of requests were not met in any of these runs. With 2 sources and 1 replica, pauses were 10 to 16 ms.
At 16 sources each step took 10 to 15 ms, against 3 to 5 ms on two shards, which suggests that 16 quorum commits at once are bound by the cores.
The first cutover under load was much worse than the second. I suspect new connections and cold caches on the new shards, and did not confirm it.

Other commands in the same runs:

| Seconds | 4 to 8 | 16 to 16 | 16 to 64 |
|---|---|---|---|
| `cluster up` | 2.2 | | 3.9 |
| `plan` | 0.45 | 0.59 | 0.61 |
| `preparing`, `reversing` | 0.8, 1.4 | 1.1, 1.9 | 2.6, 4.0 |
| `abort` or `retire` after a full cutover | 1.16 (abort) | 1.46 (retire) | 3.11 (abort, after the rollback) |
| `cleanup` | 0.24 | 0.46 | 0.97 |

`reversing` was the largest fixed cost in these runs.

## Many tables and much data

`bench/commands --replicas 1 --shards 2 --target-shards 4` on tmpfs, with a load average of 20 to 70, so compare CPU times. No command has a fixed wait,
and none grew faster than the data or the number of tenants. Several grew with the number of tables, or its square.

| Change | Measured | Before | After |
|---|---|---|---|
| The map's tables, keys and sequences are stored compressed, and decoded only when they change | 1,000 tables: CPU-seconds of the Go processes in a cutover | 15 to 17 | 0.9, 1.5 |
| | median pause of a range | 106, 165 ms | 17, 28 ms |
| A restricted DDL operation frees its plans | Backend's ms for each of the first and of the last 500 of 2,000 | 3.1, 8.8 | 2.7, 2.2 |
| The indexes of 64 partitions are attached in one operation | 1,000 partitions: CPU-seconds of PostgreSQL in `start` | 145, 141 | 106 |
| Verification skips empty tables and prepares no statement | 1,000 tables: CPU-seconds of PostgreSQL | 28, 29 | 15, 17 |
| | of the agents | 17, 17 | 6, 9 |
| The definitions, which each router reads every 5 s, list no user function | 3,000 tables | 806 ms | 162 ms |
| Preflight finds the constraints of domains by their index | 3,000 tables | 9,032 ms | 137 ms |
| The sequences' query avoids the wrong index of `pg_depend` | 3,000 tables, no statistics yet | 4,715 ms | 97 ms |

The map's schema could also have its own etcd key. That would save its compressed bytes in each update, but every read, watch and compare-and-set would have to pair two keys. It was built later, for another reason: see [map-storage.md](map-storage.md).

What remains is linear in the tables. The largest part is one restricted operation of 4 to 6 ms for each index and each table with a lookup index: with 3,000 tables, 44 of a new shard's 70 s of statements in `start`.
Batching them needs the tables' sizes, since a large index should keep its own transaction. With 3,000 tables the closed layout also exceeded its 5 s for the removal of the move's objects, so that timeout now grows with the tables.

## The cut of 943 ms

Its cause is not known. With 240 servers and 5,400 requests per second on 10 cores, two cuts took 742 and 834 ms, of which the drain was 582 and 446 ms,
and probes timed out on single streams around them. A stream that passes the probe can thus still stall, and only the deadline of 1 s bounds that.
The controller now logs each step's time and its slowest shard.

## Unhealthy targets

The probe is the health check, because it tests what a cut needs: a primary, a quorum and both streams. The agents' reports only spare the first failed probe.
When an old shard's stream fails the probe, any follower can be the cause. All new shards of the batch are then deferred, and retried one at a time, the least recent failure first.
A freeze that a transaction blocks defers nothing, because the routers roll that transaction back only after three such cuts of its ranges.
A rollback ignores the agents' reports, so it still meets a changed schema on a shard with a stopped stream in its usual order.

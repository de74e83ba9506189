# Waiting for a core

**Problem.** A move raised the write p99 from 7 to 41 ms at any rate of the copy, and the `hot` load queued for seconds while six of 32 cores were idle.
Two earlier searches had blamed the disk, the fence, the routers' admission and the garbage collector ([backfill-pacing.md](backfill-pacing.md), [hot-shard.md](hot-shard.md)).

**How it was found.** A goroutine dump showed 215 runnable goroutines in the two routers, which used 3.2 cores. `/proc/PID/task/*/schedstat` then gave the time that threads wait for a core:

| Under the `hot` load | Running, in cores | Waiting |
|---|---|---|
| 315 backends | 10.4 | 18.6 |
| 2 routers | 3.2 | 41.1 |
| Load generator | 2.1 | 20.6 |

Linux divides busy cores equally among sessions (autogroups) unless a cgroup controls the CPU, and every PostgreSQL process calls `setsid`. All threads of a router together had the weight of one backend.
That also explains an earlier null result: `SCHED_BATCH` and `nice` act only within a session.

## Options

`peer` with 1.5 GB on an idle 32-core virtual machine, two runs each, in two rounds. The priorities were set from outside the processes.

| Each row adds to the second | Write p99, ms | Read p99, ms | Backfill, MB/s |
|---|---|---|---|
| No change | 21.0, 18.2 | 10.4, 7.0 | 81, 106 |
| **Routers, controllers and the generator at a raised session priority** | 13.0, 12.0 | 5.0, 4.7 | 91, 112 |
| The sources' WAL senders and receivers too, and routers with 4 threads | 21.4, 11.6 | 4.3, 3.7 | 69, 66 |
| That, and a lowered priority for the copy's processes | 17.3, 12.4 | 4.3, 4.5 | 75, 91 |
| That, and the idle I/O class for the new shards | 13.2, 14.4 | 4.7, 3.6 | 97, 65 |
| Instead of the I/O class, `wal_init_zero = on` | 14.0, 46.0 | 4.1, 4.3 | 61, 32 |

Only the second row is built. A process raises its priority only if it leads its session, since otherwise it would change a user's shell.
It needs root or `LimitNICE`. Lowering the backends instead needs no privilege, but Linux allows that ten times per second for the whole machine.

**A wrong guess: the agent too.** It also has many threads, and its tail is on the path of a cut. With its priority raised (`0fa0402`) the write p99 was higher in three of three adjacent pairs:
25.0 against 19.5 ms, 12.4 against 11.1 ms and, from 16 to 64 shards, 62 against 48 ms. With 11,000 narrow writes/s on one shard the lag was about 500 ms, against 42 ms without it on another machine.
Probably an agent that preempts the walsender for every message slows it. The agent keeps the ordinary priority.

**Threads.** At the raised priority two routers used 6.1 cores with 32 threads each, 3.7 with 4 and 2.6 with 2, at a read p99 of 9, 11 and 22 ms under the saturating `hot` load.
A local cluster now gives each process an eighth of the cores. [router-speed.md](router-speed.md) had rejected fewer threads for their latency on busy cores, which was this same starvation.

## The benchmark's own errors

Both changes lower the measured latency without changing the product, so figures from before `0fa0402` are comparable only when the old binary runs under the new benchmark. So does the generator's priority.

| Change | Reason | Effect by itself |
|---|---|---|
| The generator ends each wait in `nanosleep` | Go's timers fire up to 1 ms late, which counted as latency and sent requests in bursts | Not measured alone. With the next row, the write p99 without a move went from 6.6 to 7.0 ms to 5.3 to 6.9 ms |
| Every replica takes a checkpoint after the seeding | A database in service writes into recycled WAL segments. Only the primaries had any | 16 kB and `fdatasync` take 0.28 ms in a recycled file and 0.49 to 0.56 ms in a new one |

The recycled segments last only as long as the seeding's WAL beyond `wal_keep_size`, so a small data set or a high write rate still measures new files.
An agent could write segments in advance for serving shards. That is not built: it doubles their WAL writes until recycling starts, and the failover code reads that directory.

## Writeback and cache

`backend_flush_after = 256kB` applied to every backend. Under 11,000 writes/s, up to 14 of a shard's backends waited in `DataFileFlush` for scattered pages that they had evicted, and so did the reverse applier.
It now applies only to the loader and to replay, and a local instance may have 1 GB of shared buffers, as the peer's have.

| One shard, 11,000 writes/s, 1 GB, one run each on a shared machine | Backfill | `verify` | `cutover` | Lag in the cutover, p50 |
|---|---|---|---|---|
| A faster background writer, the setting on all of pgrekey's sessions, 256 MB | 27 MB/s | 17.6 s | Stopped after 96 s | 4.7 s |
| Neither, no setting at all, 1 GB | 75 MB/s | 2.5 s | 30 s | 0.18 s |

The background writer was a wrong guess: it wrote the same hot pages again and again. The changes were not measured apart.
Without the setting on the standbys, `peer` had a write p99 of 22.6 ms against 25.0 ms, which is within the noise, so they keep it for long moves.

## The margin

With all of the above, a margin of 1 ms gave a write p99 of 10.2, 19.5 and 11.1 ms at backfills of 93 to 111 MB/s. 500 µs gave 11.1 ms at 56 MB/s, and 700 µs gave 8.3 ms at 135 MB/s in a quieter minute.
The default is 700 µs, on that thin evidence. The five round trips of the workload's transactions set the p99: they are 15% of the writes, and their median is 5.3 to 6.6 ms.

## The result

`peer` with 2 GB and default settings, on machine A at `bd9f828` and machine B at `16ba880`. Three later runs on a third machine were worse ([measurements-0.1.0.md](../measurements/measurements-0.1.0.md)).
The machines and the commits both differ, so that neither shows nor excludes a regression.

| | Machine A | Machine B | Native, A | Native, B |
|---|---|---|---|---|
| Rate, MB/s | 33, 64, 55 | 91, 78, 53 | 135, 371, 239 | 406, 317 |
| Backfill, MB/s | 37, 77, 64 | 114, 109, 64 | | |
| Write p99 before, ms | 6.2, 7.4, 6.4 | 4.2, 5.4, 6.7 | 2.7, 2.3, 2.8 | 2.0, 2.3 |
| Write p99 during | 38.5, 10.0, 29.7 | 7.7, 10.8, 11.8 | 12,115, 2,931, 5,671 | 2,506, 3,819 |
| Read p99 during | 6.8, 4.4, 4.1 | 2.3, 3.5, 4.0 | 8.0, 18.5, 12.6 | 9.4, 15.8 |
| Write p99 in the worst 10 s | 153, 11.0, 45.9 | 7.7, 12.1, 12.4 | | |
| Median pause of a range | 26, 26, 25 | 22, 33, 29 | | |
| Bytes written per logical byte, the load's included | 23, 14, 15 | 15, 13, 16 | 6.7 | 6.7 |

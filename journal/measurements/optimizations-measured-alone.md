# Optimizations measured alone

Other entries name changes whose gain was measured only together with others, or not at all. [server-defaults.md](../decisions/server-defaults.md) measures three more.

The machine had 32 cores and a load average of 50 to 380 from other work. Counts and bytes tolerate that. Durations show only a direction.

## In a move

An uncommitted build had a switch and a counter for each change. Unless a row says otherwise, the move was
`bench local --shards 4 --target-shards 2 --replicas 1 --gigabytes 0.3 --shape narrow --write-rate 1200 --read-rate 300 --script run`, on tmpfs.
The runs with 16 sources had 0.06 GB. Both runs of a pair started together, and the lists are in the order of the pairs.
The seven changes marked † were switched off in the same runs. Each affects another step or counter.

| Change | Figure | With | Without |
|---|---|---|---|
| Send intervals | Tail commits per second | 81, 61 | 152, 70 |
| Send times that all sources share † | The same | 81, 61, 80, 74 | 101, 59, 83, 77 |
| | The same, 16 sources | 73, 85, 70 | 76, 84, 75 |
| Four parts of the digests are compared at once † | Seconds, summed over the shards | 7.4, 14.6, 9.4, 9.4 | 8.8, 23.2, 13.2, 11.9 |
| The cutover's catalog queries run once during the copy † | The first drift check, ms | 287, 536, 761, 378 | 673, 1,166, 784, 526 |
| All sources are described at once † | Seconds | 0.33, 1.5, 0.89, 1.2 | 0.46, 1.9, 1.9, 1.6 |
| Worker sessions open in parallel † | The longest wait for them, ms | 251, 716, 123, 167 | 201, 1,066, 483, 900 |
| Tables are created while the old shards are fenced † | Both steps, ms | 433, 1,153, 874, 819 | 378, 771, 1,123, 1,732 |
| **Deleted:** warm connections wait for 1 s † | The routers' handshakes in the copy's first second | 12, 12, 13, 10 | 17, 13, 13, 14 |
| A Unix socket without TLS (0.5 GB of `random-text`, 50 writes/s) | The agents' CPU-s | 11.6, 14.0, 11.1 | 14.5, 14.7, 18.2 |
| `GOGC = 400`, against 100 (the same move) | The agents' CPU-s | 11.6, 14.0, 11.1 | 11.9, 13.9, 19.3 |
| | Garbage collections | 21, 22, 20 | 79, 94, 110 |
| A pause after a short read from the walsender (`bench stream`, 200,000 narrow changes) | Thousands of `read` calls | 4.7, 4.7, 3.2 | 32, 48, 111 |
| | The agents' CPU-s | 10.0, 7.8, 6.0 | 9.7, 7.4, 7.6 |

- The delay of the warm connections saved 3 handshakes, while the agents made 21 to 57. `warmDialConcurrency` already bounds them.
- The overlap of tables and fences is within the noise of the pairs. Timed separately in one run, the steps took 691 and 501 ms, and together 691.
  In that run the worker sessions took 1,463 ms in sum, and 263 ms in parallel.
- I expected shared send times to save most commits. They saved about 4%, probably because overloaded senders miss the window of 3 ms.
- The agents' CPU time includes their idle work, so a run that happened to last longer exaggerates a gain, as in the third pair.
- The pause saved CPU time only in the last pair, when the machine was least busy.

These need no second run, because one run counts both the requests and the work:

| Change | Requests | Work |
|---|---|---|
| One control commit for all waiting sources | 1.6 to 1.9 calls with 16 sources, 1.1 with 4 | 1 commit |
| A scan commits a barrier every 250 ms | 41 or 42 chunks of `random-text` | 23 to 27 commits |
| The next batch is checked during the delay between cuts | Mean delays of 64, 81, 79 and 59 ms | At most 3 ms of them remained |
| A request takes a released or a new connection, whichever is first | Median handshakes of 52, 136, 49 and 98 ms | Median waits of 23, 25, 18 and 39 ms |

The early dump lasts a minute instead of 10 s. That saves one dump, 0.2 to 2.3 s in these runs, if the servers need over 10 s to start.

## Without a move

| Change | Figure | With | Without |
|---|---|---|---|
| `wal_init_zero = off` | MB written to new WAL segments by one load (`pg_stat_io`) | 228 | 463 |
| `backend_flush_after = 256kB` for a load | The next checkpoint's sync, ms; 300,000 rows of 500 bytes, 16 MB of buffers | 3, 5, 5 | 136, 184, 138 |
| A second checkpoint before a switchover | Pages left for the next checkpoint, under 6,600 updates/s | 4,248, 2,233, 5,870, 4,424 | 9,253, 5,042, 5,346, 4,983 |
| A large message is allocated once | kB and allocations for one of 64 kB | 74, 3 | 262, 11 |
| The load generator ends a wait in `nanosleep` | Median lateness of 1,000 waits, µs | 84 | 523 |
| 8 polls for each source and second | Polls of 256 destinations in 10 simulated seconds | 80 | 2,560 |
| A busy source keeps the short send interval for 2 s | Changes that get the long one, with a simulated stall of 250 ms every 5 s | 0% | 10% |
| The burst limit lasts 2 s beyond a move | Connections in use 1 s after an abort, with a simulated backlog of 100 requests | 16 | 48 |

The three simulations show that the mechanism acts, not what it does to latency.

## On idle virtual machines

| Change | Figure | With | Without |
|---|---|---|---|
| `jit = off` (version 15, 5 million rows) | ms for 20 rows with a costly subquery that never runs | 0.8, 0.6, 0.4 | 870, 89, 86 |
| | ms for a grouped sum of all rows | 329, 285, 321 | 309, 307, 332 |
| A base backup pauses while it reads a primary (0.9 GB, 500 updates/s, one machine) | p99 before and during it, ms | 3.7, 3.7; 5.3, 5.7; 11.1, 11.6 | 4.0, 4.4; 9.7, 12.4; 6.6, 6.9 |
| | Seconds | 8.0, 9.0, 10.5 | 8.0, 8.4, 8.0 |
| An attached shard's agent is on its primary's machine (1.5 GB from 1 to 3 shards on 6 machines) | MB sent by the serving primary's machine, and by the new ones; one run | 42; 3,669 | 106; 3,978 |
| | Seconds of the move, not alternated | 30, 31, 32 | 28, 27, 26 |

The backup's pause gains little beyond the noise. The agent's placement saves traffic, but no time; I did not record which agents the runs without it chose.

## Still not measured

- Three changes of [separate-machines.md](separate-machines.md): the paced growth of a pool, the vacuum's distance by `max_wal_size`, and the spread of replication links, whose one run showed no gain.
- The three changes for 256 shards in [one-machine.md](one-machine.md).

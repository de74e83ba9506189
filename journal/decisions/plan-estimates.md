# The plan's estimates of disk and duration

**Disk.** The copy's bytes say little about the disk: they omit indexes and compression. The plan divides the sources' size on disk by each target's share instead,
which overstates a bloated source. The inbox is bounded by the WAL that the sources write during the copy, at the rate measured while planning.

**Duration.** A trial load would change the cluster, which `plan` must not do, so the costs are constants. The run numbers are those of [scale.md](../measurements/scale.md).

| Model | Commit | Predicted, measured |
|---|---|---|
| The slowest of 100 MB/s per source, 50 MB/s per target and 2 MB/s per core, all assumed | `4e567be` | 538, 461 s (run 5); 309, 153 s and 162, 107 s (run 12) |
| Work per machine over all of its cores, fitted to the hot host in runs 5 and 12 | `806659c` | 177, 162 s and 109, 105 s (run 17); 240, 128 s (run 18). Its costs included the hot shard's traffic, so it doubled the time of other hosts |
| **Work per machine over its idle cores**, fitted to the hot and the ordinary hosts of run 19 | `609199c` | 258, 265 s (run 22). It was landed before that run, and not changed afterwards |
| The same, with the default throttle | `95993e1` | 193, 332 s (run 32): **42% too low**. The hosts used 1.7 of 4 cores |
| **The same, and 1.6 times as long a copy under feedback** | `64c063e` | Fitted to run 32, and to run 25, whose rate would have given 1.5 times its estimate. The only later `full` run lost a machine: 286, about 408 s (run 35) |

The 50 MB/s per target is still an assumption. Near a shard's saturation the model is a lower bound: the moves of runs 20, 29 and 36 took up to four times its estimate, which is why the plan also shows the time at the floor.

## After the rewrite of the data path

That model predicted 176 s for a move of 68 s on separate machines, because it charged the reads to the busy primaries. On [one machine](../measurements/one-machine.md) it predicted 23 for 41 to 49 s, and 30 for 82 s with 320 shards.
The new one reads standbys, and has costs for rows, for a disk that is shared with a primary, and for primaries that share a machine. Its 28 MB/s for a new shard is the limit of one network's links.

| Shared disk | Predicted, measured seconds of runs that it was not fitted to |
|---|---|
| 210 MB/s of tables, indexes and digests | Narrow rows 27, 17 (**59% too high**); the application's shape 36, 47; `jsonb` to 64 shards 29, 39 |
| **170 MB/s of `COPY` data**, which is what the throttle paces | Narrow rows 14, 13.3; the application's shape 28, 21.7; compressible text 27, 14.3 (**89% too high**, probably because it ignores compression) |

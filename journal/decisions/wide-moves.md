# Fewer calls, commits and cuts in a wide move

## Problem

`bench wide --gigabytes 0.2 --replicas 1` took 107 to 133 s on a disk, against a target of 25 s.

## Where the time goes

These figures are from 16 to 64 shards, 50 MB and 200 writes/s, on a machine with a load average above 100. So they count work, and not seconds.

| Method | Result |
|---|---|
| `log_statement_stats` on every server | A new shard spends 2.4 CPU-seconds on statements. No statement has more than 7% of that: they are catalog queries in cold backends, DDL, the routers' warm-up, and about 0.5 s a minute of polls |
| `log_connections` | About 55 new connections to each new shard |
| The tracepoint `ext4_sync_file_enter` | A new shard syncs its WAL 37 times in `preparing`, 145 in `copying`, 54 in `reversing`, 50 in the verification and 123 before and during the cuts |
| `perf record` | PostgreSQL has two thirds of the CPU time, and the kernel over half of all |

The guess that the calls between pairs of shards dominate was wrong at this width. The fixed work of each shard does, and it has no single cause.

## Changes

| Change | Gain by itself |
|---|---|
| The new shards of one late report of an agent are deferred together | One late report would give each of that host's 85 new shards its own cut. Found by reading |
| `OpenStream` waits up to 2 s for its applier, and commits nothing before the first generation. A new generation skips one `OpenStream` | From 6,377 to 4,096 calls, which is 3 for each forward and 1 for each reverse stream |
| A first generation without ranges begins in the stage `streaming` | From 2,048 to 1,024 `FinishCopy` calls. A reverse stream needs one commit of its destination instead of four, and no barrier |
| The barriers that end a copy are aligned to an interval | Not measured alone |
| A pass waits while destinations keep joining | Not measured alone. It avoids a second pass when 256 appliers need over 3 s to start |
| Idle watermarks alone are committed at most every 30 ms for each source, up to 2 s | By calculation, at most 0.5 instead of 2 commits a second on an idle new shard with 64 sources |
| A managed primary without a spare slot is not polled | 4 statements a second and two connections for each primary; 79 of a new shard's 2,400 CPU-ms |
| Concurrent digests share a commit, and reading an absent progress commits nothing | Two commits fewer for each shard and verification. The sharing was not measured alone |
| A small table of digests is deleted, not truncated | The truncation changed the catalog, so the cuts described each shard again: about 45 CPU-ms for each |
| A new shard gets its tables and its fence in one step | One connection and one barrier fewer for each; not measured |

With all of them and the larger batches below, 16 to 64 shards took 10 cuts instead of 21, and a new shard synced its WAL 38 times instead of 123 from the end of `reversing` to the last cut, without the verification.
Those are single runs on the busy machine.

**Larger batches lost.** Commit `0d170292` gave a batch one new shard for every two sources, so 64 to 256 shards needed at most 11 cuts instead of 32.
In [the benchmark](../measurements/wide-on-one-disk.md) the cuts took 3 to 8 s less, but the median pause rose from 103 ms to 216 and 251, so the rule was removed.

Asynchronous commits during the preparation of a new shard were tried and removed: it synced its WAL 35 times instead of 37, probably because the WAL writer flushes anyway while the step takes seconds.

## Not built

- Calls merged by host. The calls to start a move still grow with the pairs of shards, so the limit of 4.5 times for 4 times the width is not met.
- Pipelined cuts, and a cheaper repeated verification.
- Catalog checks that run once for all new shards that were created from one dump.

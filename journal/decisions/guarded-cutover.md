# A cutover stops on evidence that a busy machine cannot produce

## Problem

With a deliberately poor key, sysbench's p99 rose from 19 to 197 ms at 50%, and the next cutover ran anyway. The routers had one histogram for each kind of request, which names no statement and cannot tell a slow layout from a slow machine.

## Decision

During a move each router counts durations and errors by fingerprint, in three groups: before the first cut, only on old shards, and with a new shard. The leader collects them in the background, and a cutover reads the newest verdict before each cut.

| Option | Result |
|---|---|
| Compare the p99 before and after | Not built. One failover or one cut decides a p99, and a machine that gets busier looks like a poor key |
| Compare only the same statement on both layouts | Not built. A poor key turns statements into fan-outs, and none of those stays on the old shards. They use the other statements' slowdown instead |
| Medians in 6 consecutive intervals, against both references | Chosen. A fault or a cold cache would have to last over 40 s and still be present |
| Wait after each cut by default | Rejected: it would add minutes to the main number. `--hold` asks for it |

The factor of 5 is a judgment, not a measurement: it is half of the slowdown in the trial, and meant to be above what a lookup and a two-phase commit add on a healthy key. So the guard misses a threefold slowdown, one that only affects the tail, and statements that run less than once a second.

On a machine with several times more runnable processes than cores, a read by a lookup index took 11.3 ms at 100% instead of 1.2 ms before the first cut, and a hold rolled back for it. That is why the default never judges latency without a control: on the unmoved ranges the same read pays for the lookup too.
A test seemed to find a failing statement only at its fourth step, and the collector's timeout of 0.5 s was blamed. That guess was wrong: the test had already cut over. The resulting change stays, because it spares the routers a TLS handshake for each report, and a paused router no longer empties the short intervals of a hold.

A request with one statement reuses the clock readings of the request histogram. Counting costs 17 ns (`BenchmarkMeter_RecordExecution`, one core), plus one map lookup for each target. Outside a move it costs a few loads of a nil pointer.

## Mirrored reads

A repetition needs the route of the finished move, with its lookups, but a new shard refuses ranges that it does not own. The first version removed the assertion from the rewritten text. It failed with `PR001`, because the deparser does not keep that text. The route now has a variant without the assertion, which only a session without a client asks for.

The command repeats requests of 5 s, so the shard map has no state for it, and the mirroring ends with the command.

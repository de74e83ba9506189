# Applying one shard's changes in parallel

**Problem.** In the reverse direction every new shard feeds the hot old shard, whose one session applied 13,600 to 14,200 small updates of 3.3 KB rows per second
(10,900 to 11,400 from a single source). A hot shard writes 11,000, so a backlog hardly shrank. The floor is 22,000 and the target 44,000.

| Option | Judgement |
|---|---|
| One session per group of sources, each with its sources' watermarks | Trivially exact, but no help when one source dominates. Not built. |
| A watermark per source and hash of the row | Exact, but a quorum commit per session, a second kind of watermark in every recovery rule, and no answer for the inbox. Not built. |
| Two-phase commit over the sessions | Needs `max_prepared_transactions` on attached shards, and sessions that wait for each other's unique values deadlock unseen. Not built. |
| Workers commit asynchronously, the watermark commits last, and a crash is repaired by repetition | Chosen. One quorum commit, no new durable state, and the inbox gets it too. |

Repeating changes was already harmless for tables with a key, because a resumed copy needs that. Keyless tables stay in the watermark's transaction.
Coalescing leaves one change per row, so rows need no hashing: each worker takes a slice. Deletes commit before any write starts, since keys such as 1 and 1.0 differ in their bytes but are one row.
`TestWorkflow_AppliesInParallel` fails watermark commits after the workers' own. Two things remain:

- While a row is parked, everything is applied on one session, through the parked table.
- Rows ahead of the watermark are not covered by the timeline check. That matters only if the applier crashes in that window and the source then loses released commits, which synchronous failover excludes. Verification would find it.

## Each change by itself

`bench/stream --shapes text --writes small --rows 60000 --backlog 60000` on tmpfs, one run each, on ten reserved cores of a heavily shared machine.
The bare single walsender varied from 23,000 to 53,000 between these runs, so only the first step is beyond doubt. Compare within a group only.

| Group | Version | `reverse` /s | `reverse-single` /s | Agent µs per change |
|---|---|---|---|---|
| 1 | One session | 14,221 | 10,945 | 87, 112 |
| 1 | Workers (e2807d4) | 22,134 | 20,704 | 78, 96 |
| 2 | Batched reads of the walsender (db76aed) | 26,053 | 21,245 | 74, 95 |
| 2 | Requests of 8 MB instead of 2, send times (c4d9969, 744c6f0) | 33,028 | 26,818 | 64, 75 |
| 3 | Before the row parser | 43,188 | 27,210 | 52, 79 |
| 3 | Row messages parsed without a copy | 46,312 | 33,206 | 42, 61 |
| 3 | Upper bound of omitting unchanged values | 44,853 | 25,343 | 33, 50 |

Batched reads were expected to speed up the walsender itself. These runs do not show that; their gain is within the noise.

**Omitting unchanged inline values is not built.** The last row drops every large value of an update without any check, which no exact method can beat.
It saved a fifth of the agent's CPU and no time. An exact method needs the previous bytes of each row in the reader, and must forget them whenever a range moves.
The walsender would still produce the value. Out-of-line values are omitted by PostgreSQL already.

## The result

An otherwise idle 32-core machine, on disk, `--rows 60000 --backlog 70000`, two runs at 6b9752e and its parent. Thousands of changes per second, and in parentheses the bare walsender's.
A drain lasts only 1 to 3 s here, and the bare figure varies by up to 70% between the runs. The jsonb and narrow figures are one run on the shared machine, with backlogs of 60,000 and 50,000, since the time limit ended both runs before them.

| Shape | Writes | `forward` | `reverse` | `reverse-single` |
|---|---|---|---|---|
| text | small | 23, 22 (27, 23) | 41, 40 (54, 69) | 18, 23 (21, 33) |
| text | mix | 31, 30 (50, 39) | 52, 53 (56, 96) | 30, 31 (28, 51) |
| random-text | small | 42, 30 (45, 54) | 81, 96 (75, 107) | 25, 33 (46, 61) |
| random-text | mix | 30, 32 (51, 54) | 52, 48 (103, 102) | 26, 33 (50, 49) |
| jsonb | small | 16 (16) | 29 (32) | 17 (18) |
| jsonb | mix | 24 (25) | 38 (39) | 25 (28) |
| narrow | small | 31 (47) | 53 (96) | 35 (59) |
| narrow | mix | 37 (59) | 73 (110) | 47 (60) |

The floor is missed where one walsender is below it (small updates of inline jsonb, once of text). Only several slots per source could change that.
From a single source the target is mostly missed. The likely reason is that one request is in flight per pair, so its transfer does not overlap with the previous one's apply.

# Finding the written keys without changing the source

## Problem

A layout that balances only bytes keeps the hot shard: in the benchmark's traffic the three whales have 6% of the rows, and 16% (16 shards) or 43% (4 shards) of the writes.
Planned from bytes, the busiest of 64 new shards had 2.0 times the mean load. The planner may change nothing and should take about a second.

## Options

| Source of the signal | Verdict |
|---|---|
| A temporary logical slot | Not built. Exact, but creating it waits for every open writer, pgoutput needs a publication, and one second has only 900 writes: 14 for each of 64 shards |
| `pg_walinspect` | Not built. It is an extension, so installing it is a change |
| `pg_stat_user_tables` for a shard's rate | Not built. Backends flush it at most once a second |
| The transaction id counter for a shard's rate | Chosen. Exact at any instant. It includes lease heartbeats, 3 per second for each router |
| Rows with a recent `xmin` for the keys | Chosen. It sees the past, so half a second of planning observes half a minute of writes |

A row shows only its last write. A long window therefore counts a hot row once, and a short one is noisy.

## Estimators

Simulated without PostgreSQL: the load generator's key distribution, row ages from a replayed history, the real `placement.Balance`, 8 seeds.
Each figure is the mean over seeds of the true load's maximum over its mean. The window has 512 transactions for each new shard.

| Estimator | 16 to 64, 5 GB, 60 s of history | 2 GB, 5 s | 2 GB, 60 s | 2 GB, 600 s | 4 to 16, 19,000 writes/s |
|---|---|---|---|---|---|
| Bytes only | 2.11 | 2.04 | 2.16 | 2.13 | 2.79 |
| Count in the window | 1.23 | 1.37 | 1.30 | 1.36 | 1.11 |
| A window for each id, to its 32nd write (commit 143ad93) | 1.23 | 1.34 | 1.28 | 1.35 | 1.10 |
| A window for each tenant, to its 256th write | 1.24 | 1.32 | 1.29 | 1.34 | 1.12 |
| Weight 1 / (age + window/32) | 1.28 | 1.45 | 1.23 | 1.25 | 1.16 |
| **Weight 1 / (age + window/8)** | 1.22 | 1.34 | 1.22 | 1.26 | 1.11 |

I expected a window for each id to win, and wrote it first. It is no better than counting, because an account has 32 rows and its load is one hot row among them.
A window of 2,048 for each shard was much worse after a long history (1.61 to 1.75 for all but the steepest weight), and one of 128 was a little worse in most cases.

Each transaction's weight is divided by the number of ids that it wrote, so that the last chunk of a bulk load does not count as traffic.

## On PostgreSQL

A throwaway test started 16 (then 4) servers, seeded 2 GB of the `text` shape with `test/workload`, sent 900 single-row updates per second with the generator's key distribution
straight to the shards, and planned three times at each point. It scored each layout against a million fresh draws of that distribution. The results are in `docs/preflight.md`:
1.15 to 1.19 after 45 s of traffic, 1.22 to 1.45 after 5 s, and about 2 without. 4 to 16 after 5 s gave 1.07 to 1.21.

## What is still wrong

- The plan predicts 1.00, so the prediction is 7% to 45% too low. Packing fits the sample's noise. Scoring on a held-out half would be honest, but would halve the sample.
- Only `plan`'s own accuracy was measured, not a move's, and not at a size where the sample is a tiny share of the pages.
- A shard's rate comes from about 25 transactions at this load. The noise averages out when the key changes, and not in a split on the same key.

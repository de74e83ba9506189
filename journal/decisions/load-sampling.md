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
straight to the shards, and planned three times at each point. It scored each layout against a million fresh draws of that distribution. The results are in [measurements-0.1.0.md](../measurements/measurements-0.1.0.md#placement):
1.15 to 1.19 after 45 s of traffic, 1.22 to 1.45 after 5 s, and about 2 without. 4 to 16 after 5 s gave 1.07 to 1.21.

## Second design: the physical log

In real moves the `xmin` sample gave 1.23 to 1.39 where it predicted 1.00. There were four causes.

| Cause | Size | Remedy |
|---|---|---|
| The prediction scored the sample that the layout was fitted to | All of the gap to 1.00 | Add the sampling error |
| Few writes. The benchmark has 13 s of traffic before the plan: 180 writes for each of 64 shards | 1.17 expected even from exact counts | None: it is a property of the benchmark. 63 s gives 1.08 |
| A row shows only its last write, so a longer history did not help (1.22 above), and one hot row was invisible | The rest | Count writes in the log |
| The benchmark's own count of about 30,000 writes, which included those that the plan had seen | 1.06 to 1.11 for a perfect layout | It now counts later writes only, and prints this floor |

The `xmin` sample also fails at scale: of 40 TB it reads one page in 20,000, so it finds the working set and not the traffic.

| Exact source | Verdict |
|---|---|
| A temporary logical slot | Not built. It sees only the future, so `start` would wait 60 s for what the past already has |
| `START_REPLICATION PHYSICAL` from an earlier position | Not built. It only reads forward, and the position that gives enough transactions is unknown |
| `pg_waldump` | Not built. It needs the files, and a program of the server's major version |
| **`pg_read_binary_file` on `pg_wal`, backward in 1 MB chunks** | Chosen. It needs a privilege that hosted services withhold, so the `xmin` sample remains for them |

A heap record has a tuple address and no key. `wal.History` follows each address through later updates to the row's present version, and one query by `ctid` returns the keys.
That query must use a snapshot from before the end of the log was read. Otherwise the hottest rows have moved again, and exactly those are lost.
A transaction is attributed to its first surviving row, because in the example schema the last one is an invoice line, which the next write of a hot invoice deletes.

The rate is that of the newest 90% of the sampled transactions, so that the seeding before an idle gap does not lower it. It needs no waiting, which takes 0.5 s out of every `start`.
My first version also took the WAL rate from that interval, and a finished bulk load then inflated the disk estimate by 28%. A source with fewer than 64 transactions now uses the planning time.

## The prediction

Scoring a held-out half would halve the sample, and would count the noise twice. Instead each observation carries its variance (its weight squared, less for an exhaustive sample,
more for rows that share a page), and the prediction is the expected maximum of normal variables with each shard's estimate and variance.
`TestPredict_ExpectsTheMaximumOfUnseenWrites` compares it with 300,000 unseen writes, on 32 shards, as the mean of 8 plans:

| Sampled writes | Predicted | Measured |
|---|---|---|
| 2,000 | 1.262 | 1.259 |
| 30,000 | 1.067 | 1.086, which includes the noise of the unseen writes |

[measurements-0.1.0.md](../measurements/measurements-0.1.0.md#placement) has the real moves.

## Shrinking the counts

I expected regression to the mean to matter: packing fills a busy tenant's shard with the tenants that were written least, and most of those were only unlucky.
Commit 577dc44 replaces each small count by its posterior mean under a fitted mixture. It gains too little to keep.
These are means of 20 simulated plans for 64 shards, scored on 60,000 later writes of the generator:

| Sampled writes | Predicted | Counts | Shrunk counts |
|---|---|---|---|
| 11,000 | 1.184 | 1.216 | 1.209 |
| 54,000 | 1.083 | 1.137 | 1.129 |

## What is still wrong

- A transaction counts once, whatever its size, and rows that are inserted and soon deleted (a queue) have no key.
- A whale's ranges go to whichever shards they fill best, which is more shards than its load needs. A statement with only its tenant reads all of them.
- After only 13 s of traffic, four moves measured 1.22 to 1.30 where the plan predicted 1.17. A simulation with the generator's own mix and a similar count gives 1.22, so about 0.05 is unexplained.
  Two moves to 16 shards after 500 writes measured 1.36 and 1.38 against 1.17, with 1.14 to 1.17 from counting alone.

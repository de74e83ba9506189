# Reads by the old key of a customer on many shards

**Problem.** At 100% of its cutover, `bench unchanged` serves 8,000 of 12,000 requests/s, and nobody had profiled it.

## Where the time goes

25984a00, 0.36 GB, 4 to 16 shards without standbys, all ranges cut, one kind of request at a time. The eight cores were shared, so the
microseconds are two to three times those of an idle machine. The idle cluster's CPU time is subtracted. One run of each.

| Request | Share of the reads | Statements on shards | Backends, µs | Routers, µs |
|---|---|---|---|---|
| Point read by both keys, for comparison | | 1 | 360 | 260 |
| Small customer: point read or join | 48% | A lookup unless it is cached, and a probe | 650 to 750 | 380 |
| Small customer: list | 9% | Up to two lookups, and the read | 1,500 | 430 |
| Whale: point read or join, mostly cached | 36% | 1. By counting, a miss has about 8, one after another | 1,000 to 1,100 | 500 |
| Whale: list | 6% | A lookup, and about 15 reads with reports | 15,000 to 16,000 | 2,500 |

One shard's 880 µs for a whale's list, from `track_functions` and `perf`:

| Part | µs |
|---|---|
| `check_column_types`, in each planning. The range condition never gets a generic plan | 203 |
| The other plan checks; the rest of the planning | 24; about 130 |
| `report_commits`, most of which is the flush of its message | 164 |
| `assert_readable`, of which the postmaster check is 65 | 117 |
| The request for the report, the executor, sockets and TLS | About 240 |

**Roofline.** No index says which shards have a range of `id`, so a whale's list needs them all: 640 lists/s are 10,000 statements/s, as many as all other reads together.
A whale's point read needs one statement. At full size each router has 130,000 locations to learn, and the recent rows change every 3 s.

## Changes

| Change | Reason |
|---|---|
| A read with literals or a range parameter compares its column types in a separate statement, between its Bind and its Execute | That statement has no parameter, so only DDL makes a shard plan it again. Point reads and reads that can keep a snapshot are unchanged |
| **Read-ahead.** After a read has searched three shards, the router lists that customer's rows among the 512 keys on each side, on the row's shard | A customer with 2% of the rows gets about 20 locations for each miss. No request waits for it, and it evicts no location that a request has used |
| **Sequence classes.** Without a location, the first probe goes to the shard that last had a nearby value with the same residue | Each shard [issues its own residues](sequence-classes.md), so this predicts rows that were inserted after the cut, for any number of shards |
| **Search.** From 6 candidates on, a session without connections asks all of them at once for the key, without a fence or a report, and probes the first that has it | Two round trips instead of half as many as there are shards. Beyond 20 shards it replaces the fan-out, which held a backend on every shard until the slowest had answered |
| If the cached location has no row, the fan-out follows at once | An absent row cost every probe and the fan-out, each time |

The hints only order the probes, whose proof is unchanged. `TestLocationHints_SaveProbes` and `unknown-location-probes-many-shards` count the statements.

## Measured

The same cluster, a new router for each run, alternating. The machine's load was 150 to 250, with up to 10% steal time. The figures include the idle cluster's CPU time.

| Backend µs for each request | Before | After |
|---|---|---|
| A whale's list at 80/s, with only the separate check | 23,144, 23,302, 20,377 | 19,917, 21,082, 21,114 |
| A whale's point read at 400/s, seconds 2 to 8 of a router, with all hints but the search | 2,639, 2,406, 2,330 | 1,819, 1,370, 1,231 |
| The search alone, added to those | 1,819, 1,370, 1,231 | 1,584, 1,624, 1,232 |
| The p99 of those runs in ms, mostly from the machine's load | 107, 72, 61 | 43, 49, 23 |

The lists gain about 10%, which is within the noise; `check_column_types` had 23% of their profile. The other hints were not measured separately, and this load has no new or absent rows.
The search costs as much CPU time as the probes that it replaces. It was not measured beyond 16 shards.

## Not built

| Option | Verdict |
|---|---|
| Generic plans for lists | A whale is the value for which a generic plan chooses the wrong index |
| The check of column types in an array literal of a domain, which runs only at parse analysis | It can precede the lock of a table in a subquery, and saves nothing for literals |
| No lookup if the cached one has every shard | A whale usually lacks one or two, and the lookup is 3% of its list |
| The shard omits a report that equals the router's guess | It would save about 100 of the 880 µs, but the router would learn of a partial commit only after the slowest shard's first row |

## What stands in the way

- A whale's list still costs each shard its planning, report and assertion.
- The cache has a million locations. For a whale with more active rows than that, each older row costs a search of all its shards, unless the move has `--lookup id`.
- The p99 of 10 ms has not been shown, nor 2.5 times a direct client's CPU for a point read.

# The lookup index

## Problem

After a move, a statement by the old key ran on every new shard: 9.6 ms at the median and 18 ms at p99 on 64 idle shards, and 64 shard queries for one answer.
Whatever replaces the fan-out must never miss a row, whichever way the row got its value.

## Index or cache

`bench/lookup`: 4 to 64 shards with 3 replicas, 100 MB on tmpfs, one client, 1,500 reads of random customers after as many for warm-up. Ten reserved cores of a shared machine.

| Read by the old key | p50 | p99 | New rows missed |
|---|---|---|---|
| Fan-out (four runs) | 8.7 to 11.3 ms | 15.9 to 21.5 ms | 0 |
| Index (three runs) | 1.66, 1.70, 2.06 ms | 5.5, 6.2, 6.1 ms | 0 of 200 |
| Cache with a fan-out on a miss (commit cc2fcc6) | 0.86 ms | 15.6 ms | **198 of 200** |
| For comparison, both keys | 0.84 to 0.95 ms | 2.1 to 3.3 ms | |

The cache saves a round trip on a hit, but its p99 is the fan-out's as long as over 1% of reads miss, and each router warms up on its own. It is also wrong in two ways:

- A row that another router adds on a further shard is invisible for as long as the value is cached.
- It learns from the rows of one statement. A statement with another condition, or with a limit, sees only some of the value's shards, and an aggregate returns a row from every shard.

Can it be made right? The second defect needs a probe by the value alone. The first needs every write with a new pair of value and shard to invalidate all routers before it commits,
so writes would wait for the slowest router or for a lease, and the writer still has to know that its pair is new, which is the receipt table below. That is the index with worse availability.
One case is right without this: for a unique column, a hit that returns the row is complete. It does not help the old key. The index won, and nothing is cached on the read side.

## Who makes the entries

| Option | Verdict |
|---|---|
| The router derives entries from the statement | It cannot see defaults, sequences, triggers, cascades or `INSERT ... SELECT`, and other clients bypass it. Not built. |
| A trigger refuses a row without an entry and names it; the router adds it and retries | Never converges for `id`: each retry draws a new value. Not built. |
| Entry and row in one two-phase commit | More commits than needed. A superset only needs an order. Not built. |
| **A trigger reports entries as INFO messages; the router stores them before `COMMIT`** | Chosen. No statement is analyzed, and a path that forgets the hook fails instead of losing an entry. |

The knowledge that an entry exists is a receipt on the row's own shard, not a cache in the router: the database can check it, and it is warm on every router from the first cut on.

| Autocommit insert, same runs | p50 | p99 |
|---|---|---|
| No index | 1.51, 1.56, 1.55 ms | 4.6, 5.9, 3.9 ms |
| Entry exists | 1.40, 1.49, 1.45 ms | 3.7, 4.9, 3.4 ms |
| New entry: refused, then repeated in a transaction | 3.51, 3.72, 4.67 ms | 7.4, 8.3, 9.5 ms |
| Index on `id`: a transaction from the start, and no receipt | 2.77, 2.93, 2.87 ms | 6.5, 7.2, 5.5 ms |

Skipping the first attempt gains 0.7 to 1.8 ms (the last two rows). The insert with an existing entry looks faster than the one without an index, probably because it follows another insert on the same shard; the trigger's cost is below this noise.

## Rows that arrive by a stream

The old layout does not maintain the new layout's index. Otherwise a dead new shard would block writes before the first cut and after a rollback, which is when the old layout is the way out.
So the index is complete only for the ranges that its layout owns, and the applier's rows are queued by the trigger and flushed inside the cut, after the drain. Removing that flush fails `TestLookup_NeverMissesARow` at once.

The backfill does not fire the trigger. One scan of distinct values per table runs with the deferred DDL. It took 0.27 CPU-seconds on all 8 new shards of a 1 GB move that used 86, or 0.3%, so piggybacking on `COPY` had nothing left to gain.

Whole moves, `bench/move local --shards 4 --target-shards 8 --gigabytes 1` under 300 writes/s and 600 reads/s, unthrottled, on the same ten cores:

| Version | Without the index | With it |
|---|---|---|
| Each cut flushes its followers' backfill; 32 cuts | 11.7 s | 13.0, 13.1 s, of which the cutover grew by 0.7 s |
| One flush at the end of the copy; fewer and larger cuts | 10.5, 11.0, 11.0 s | 9.6, 10.5, 9.8 s |

The first version missed the goal of 5%. The two changes arrived together, so their separate gains are unknown. In the second, the cost is below the noise of the shared machine; the index cannot make a move faster.
The median write pause was 19 to 26 ms without it and 25 to 31 ms with it. An index on `id` was not measured in a large move.

## Wrong guesses

- **A queued entry can count as a receipt, since its range is closed.** True in a first move. In a second one the old shard also owns rows with the same value and the same old range, and their insert would have trusted an entry that was not stored. Receipts are written by the flush.
- **The fence covers stale routers.** A lookup skips shards, and a skipped shard refuses nothing. While the old layout owns a range, an old shard is always in the route. After a complete cutover none is, so a router that missed a rollback
  would miss the old layout's new rows. The first rollback cut therefore raises the epoch of every new shard. Always asking an old shard would have cost one more query until retirement.
- **A lookup before the read is enough.** It is for rows that stay on their shard. A key update can move a row between the two, so the lookup is repeated when a shard reports a row move that the router had not seen before the lookup.
  Repeating it whenever a shard had ever had a row move, the first version, doubled the lookups for good.
- **One shard is enough for `SERIALIZABLE`.** Two transactions that both find no row for a value, on different shards, could both insert one.

## Garbage

Deleting an entry safely needs its receipt revoked, all writers and snapshots that saw the receipt ended, and a search for its value on a column that may have no index. Entries are instead left until the next move rebuilds the index.
For the old key they are bounded by the customers' accounts. For `id` on a table that deletes as fast as it inserts they are not bounded, and a collector would be needed.

# Sequence values near the current ones

## Problem

With an interval of 10^12 values for each shard, a move made ids jump to 2×10^12. That overflowed `integer` columns which the catalogs do not connect to the sequence
(foreign keys, triggers, `nextval('name'::text)`), and `lpad(..., 8)` silently gave equal codes. After a rollback, later rows had lower ids.
An `integer` sequence had 2.1 million values on each of 256 shards, and no refill.

Identity columns and triggers call PostgreSQL's own `nextval`, so a shard can only issue an arithmetic progression.

## Options

| Option | Verdict |
|---|---|
| Small blocks, bounded by `MAXVALUE` and refilled online | The first plan. It failed on plain PostgreSQL 18: an `ALTER SEQUENCE` sent 0.2 s into an `INSERT` of 3 million rows waited 944 ms for it, until the `INSERT` had failed at the end of its block of 1 million. Any open transaction that has called `nextval` blocks the refill in that way, and a streamed `COPY` cannot be repeated |
| Blocks that hold any bulk statement | 256 blocks of 10 million exceed `integer` |
| Blocks without `MAXVALUE`, changed by `setval` | No lock, but a late refill runs into another shard's block |
| Residue classes with a new modulus for each layout | The old classes must be capped first. If one shard or the controller fails between the steps, the others run out |
| Generations that alternate between even and odd values | No cap, but half of the values are always lost |
| **Residue classes modulo powers of two, with buddy allocation** | Chosen. Shrinking is always safe, taking a free class is safe above the highest issued value, and no intermediate state ends |

The classes are stored only on the shards, under a round number. In the map, 500 sequences on 320 shards would be 160,000 entries that every router decodes.

## Measurements

The growth factor is the advance of the highest value for each inserted row; one server has 1. One local cluster, 10,000 rows a second for 12 s in each state:

| State | Growth factor |
|---|---|
| 2 shards | 1.01 |
| Cut over to 5; after the retirement | 1.67; 1.71 |
| After a second move to 3 shards was cut over and aborted | 1.74 |
| All rows on one of the 5 | 2.01 |

Five equally busy shards cannot do better than 8/5. In the planner's test, 256 shards have 1.00 under equal load, 1.98 with one shard at 4 times the others,
and 2.00 with all load on one, after at most 33 rounds. A single statement is not rebalanced: its values grow by its shard's stride.

The step of a cut that advances the followers took 3.6 to 5.6 ms with 2 sequences, and 8.7 to 15.4 ms with 501, of pauses of 16 to 30 ms. With 501 sequences the phase `preparing` took 4.1 s instead of 0.4 s.
The machine was overloaded (load 37 on 32 cores).

## Wrong guesses

- `setval` looked like the way to advance a follower without a lock. If other sessions pass its value first, it moves the sequence backward. Followers call `nextval` instead
  (3.9 million calls a second), and try the lock only for long distances.
- A changed `INCREMENT` looked invisible. Hibernate is known to compare it with its mapping at startup (not tested here), so routers show the declared one.
- `SELECT nextval(...)` ran on any old shard without an assertion. With reused classes, a stale router would have issued another shard's values from a retired one.
- `abort` was to restore an attached shard's own intervals. That returns a shard to values below those of its rows, so only `detach` does.

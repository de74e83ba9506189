# Migrations during a copy and a verification

**Problem.** With a migration every 10 minutes, a move of hours never ended: DDL was refused during the copy, restarted a verification, and voided a finished one.

## The catalog version

| Option | Result |
|---|---|
| The proposal carries each shard's versions, and the resolver updates the map | Misses DDL that changes catalog rows but no definition, such as `SET STATISTICS`, which has no proposal. Constraint exemptions would need a second mechanism |
| Read the version before and after the migration | Hides direct DDL between the two readings |
| **The shard stores an alias from the hash inside the transaction to the version outside it** | Holds whether the transaction commits or not. The outside is read last, so it has any direct DDL that the inside has |

A verification hashes the columns that existed when it began. A column that is added meanwhile is first compared by the next one.

## The copy

New shards have no indexes, foreign keys or triggers until their rows are loaded.

| Option | Result |
|---|---|
| Replay the whole migration after the index builds | A new enum label or reference column is needed at once |
| Run it unchanged on all shards | A foreign key finds no unique index. A partition gets no indexes, which leaves its table's index invalid |
| **Run it without foreign keys, and append what the old shards gained to the pending statements** | Any other difference between the changed objects of the layouts is refused |

The first version also built concurrent indexes on the new shards. There `IF NOT EXISTS` would create an index whose name a pending statement needs, so those are deferred too.

A migration restarts the streams, which would repeat an index build or the copy of a table without a key from its start.

| Option during those stages, and while the new shards are prepared | Result |
|---|---|
| Refuse with `0A000` | The first design. A deployment fails, and no migration tool repeats that error |
| Cancel the index build | A build that is longer than the time between two migrations never ends. Not built |
| Defer the migration on the new shards | Reference writes need their new columns at once. Not built |
| **Wait without locks, as DDL waits for an index build on one server** | The migration is late by the rest of the stage |

An endurance run also got `0A000` for a plain `ADD COLUMN`: the index builds had begun during the migration, and their indexes counted as its effects. That is now `55P03`.

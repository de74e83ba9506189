# Constraints that refuse a replicated row

## Problem

`session_replication_role = replica` disables triggers and foreign keys, but not checks or domains. A row that a client committed in another `TimeZone`,
or an update of a row that predates a `NOT VALID` domain constraint, stopped the reverse stream and so blocked the rollback.

## Options

Only the last was built, so the others have no figures.

| Option | Why not |
|---|---|
| Refuse such constraints | `CHECK (created_at <= now())` and `NOT VALID` are ordinary. |
| Log the writer's settings and apply under them | It covers neither the role, the time, a replaced function, nor the rows of the backfill. |
| Leave unchanged columns out of the update | An insert and a recopy still fail. |
| Drop and add the constraint in each failing transaction | An exclusive lock on a serving table, through a quorum commit, up to every 30 ms. |
| Replace every doubtful constraint on all shards at the start | It changes constraints that would never have failed, and leaves all of them `NOT VALID` on attached shards. |
| **Replace a constraint on one shard when it first refuses a row** | Chosen: one short lock for each constraint that fails, and nothing otherwise. |

The end of the move restores the definition. `VALIDATE CONSTRAINT` would read the whole table and refuse the same row,
so a superuser sets `convalidated`, as the source has it for the same rows. Without a superuser the constraint stays `NOT VALID`, and is enforced as before.

An index, a generated column and a partition key have a result that is stored, so no exemption helps. PostgreSQL requires `IMMUTABLE` functions there.
The plan refuses those whose body shows that they are not. That is a pattern match, which can miss a dependency.

A migration's new index or partition can refuse a row version that is still in a stream. Draining the streams first would wait for the migration's own locks.
So the applier finds such rows by bisection, and leaves them parked until the next change replaces them.

## Wrong guesses

- That restoring the text restores the digest. `value IN ('a', 'b')` on a `varchar` can be deparsed differently after it is parsed again. So `pgrekey.digest_override` outlives the move.
- That an override can stand for the digest of a whole domain or table. Later DDL on that object would make it stale, so each constraint now has its own digest.
- That a new partition copies its parent's constraint. The copy is validated even if the parent's is not, and a migration was refused until the override covered both forms.

**SQL functions.** The planner parses a SQL function's body to inline it, also in the unused branch of the exemption. So a body without schema names still failed in the applier, and its rows stayed parked
(`search-path-check-in-new-table-blocks-cutover`). The exemption now calls an `IMMUTABLE` function, which removes that branch first. An index or a generated column cannot be exempted, so a migration during a move refuses such a function there.

# Follower rows raised errors

Found by an independent tester (a model).

**How it showed.** Between cuts, `WHERE total / quantity > 10` failed with `22012` for a value that an acknowledged `UPDATE` had replaced.
A migration that deleted a duplicate and then created a unique index failed with `23505`.

**Cause.** PostgreSQL evaluates a scan's conditions in the order of their cost, so the client's preceded the follower filter. DDL sees every row, and follower rows lack uncommitted writes.

**Fix.** If a condition applies a function, a cast or an arithmetic operator to a column, or the statement reads a view, the filter is one call that declares almost no cost, and so comes first.
The violation of DDL on a shard with follower rows becomes `0A000` if its transaction has written.

Waiting for the streams and repeating the statement was rejected: it cannot cover the transaction's own writes, nor a result that is partly sent.
`CASE WHEN filter THEN condition END` would lose the indexes on expressions.

For committed writes, DDL now does that: after a violation on a shard with follower rows it releases its locks, waits up to 5 s for a barrier in every stream, and runs again. A timeout gives `55P03`.
`CREATE INDEX CONCURRENTLY` waits first. So a real violation can cost a second run (`unique-index-fails-on-lagging-follower-row`).

**Not fixed:** a row-level security policy, and the condition of a role that may not read the key, still see follower rows.

**Failed attempt for policies.** With the early filter declared `LEAKPROOF` and used for every table with row-level security, `policy-fails-on-lagging-follower-row` passed. But a role could then call the function on a column of hidden rows,
and its errors showed their values (`invalid input syntax for type bigint: "hidden-value"`) and their ranges. A safe version needs checks of the argument types and of the bitmap's length, a fixed `search_path`, and a superuser. That was not built.

**Cost.** Between cuts, such a statement calls a PL/pgSQL function for every scanned row instead of every matching one. Not measured.

**Tests:** `deleted-follower-row-raises-error`, `unique-index-fails-on-follower-rows`, `TestRun_ConditionRaisesNoErrorForAFollowerRow`.

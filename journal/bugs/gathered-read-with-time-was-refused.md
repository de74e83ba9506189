# A gathered read with `now()` was refused above `READ COMMITTED`

Found by an independent tester (a model). It got `0A000`, although it was a single statement.

**Cause.** Its two steps ran in a transaction block to share their time, and such a block must stay on one shard at those levels.

**Fix.** If no code of the statement needs a shard's own time, the router decides the time before the first step. Neither step then needs a block.

**Cost.** None. Such a read also saves its `BEGIN` and `COMMIT` at `READ COMMITTED`.

**Test:** `repeatable-read-statement-with-now-is-refused`.

# A repeated migration stored the rows of other shards

Found by an independent tester (a model).

**How it showed.** A restore lost a migration that created a sharded table and inserted rows. The operator repeated it on that shard, as the manual says, and each fan-out then returned the other shards' rows twice.

**Cause.** The table got its fence only from `cluster acknowledge`, which checked no row.

**Fix.** That command first counts the misplaced rows of each table without a row trigger, by the trigger's own condition. It refuses, and prints the `DELETE` that removes them.
It does not delete them itself, because only the operator knows that the other shards have them.

**Cost.** One scan of each table that the lost migrations created.

**Test:** `repeated-migration-duplicates-inserted-rows`, which now also runs that `DELETE`.

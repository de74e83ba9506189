# A repeated migration stored the rows of other shards

Found by an independent tester (a model).

**How it showed.** A restore lost a migration that created a sharded table and inserted rows. The operator repeated it on that shard, as the manual says, and each fan-out then returned the other shards' rows twice.

**Cause.** The table got its fence only from `cluster acknowledge`, which checked no row.

**Fix.** That command first counts the misplaced rows of each table without a row trigger, by the trigger's own condition. It refuses, and prints one statement that removes them from all tables. The first version named one table at a time, which a foreign key made fail, as a second tester found.
It does not delete them itself, because only the operator knows that the other shards have them.

**Cost.** One scan of each table that the lost migrations created.

**Tests:** `repeated-migration-duplicates-inserted-rows` and `acknowledge-remedy-fails-on-foreign-key`, which also run that statement.

# An update across partitions fired triggers that the router ignored

Found by an independent tester (a model).

**How it showed.** An `INSERT` trigger of a partitioned reference table updated a sharded table on one shard only. An exception handler in such a trigger of a sharded
table caught the router's lock timeout, which lost its write. A row of a reference table with an `ON UPDATE CASCADE` from a sharded table failed with a false `23503`.

**Cause.** PostgreSQL runs such an update as a delete and an insert, with their row triggers. The router looked only at the triggers for `UPDATE`.
The copies of a reference table repeat it as a delete and an insert, without `ON UPDATE` actions.

**Fix.** Every update of a partitioned table gets those effects of these triggers that refuse nothing: handlers, unknown code, the overrides and wrappers of the time, and the use of sharded tables.
All effects would refuse updates that move no row, because the map lacks the partition keys. The false violation is now `0A000` with a remedy.

Such updates later also got the triggers' notifications, and the refusal of a shard's own time on several shards (`transaction-id.md`).

**Not fixed:** a deferred foreign key still reports `23503`, at the commit.

**Cost.** Updates of a partitioned table with such a trigger are treated like its inserts. Not measured.

**Tests:** `reference-partition-move-*`, `partition-move-trigger-stores-shard-time`, `partition-move-handler-catches-lock-timeout`.

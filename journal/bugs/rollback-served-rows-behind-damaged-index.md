# A rollback served the rows that a damaged index had hidden from the stream

Found by an independent tester (a model).

**How it showed.** An old shard's primary key had the order of an earlier collation. A row that was deleted after the cutover was served again after `rollback`: 3,000 rows instead of 2,999.

**Cause.** The applier ignored a delete that found no row of a table with a key, and replaced such an update by an insert. A rollback verifies only the ranges that a stream has reported.

**Fix.** On an old shard, a change whose source had the row before its batch must find that row. Otherwise the applier reports its range, as for a table without a key, and the rollback verifies it and names `REINDEX`.
The cut reads those reports again after its drain. `attach` and `plan` also look up 200 sampled rows of each table, which refuses widespread damage before the copy.

**Limit.** Only a key with a column of variable length is treated so, which includes every type with a collation but `name`. A repeated batch also finds no rows, so reporting every table would make each crash of an agent delay a rollback by a verification.
An index on integers that a disk has damaged is still found only by `verify`, `abort` and `retire`.

**Rejected.** Repeating the change by a sequential scan: a repeated batch would scan the table once for each row. Proving the order in `plan`: it reads each whole index, and misses a change during the move.

**Cost.** None for statements. With such a key, a rollback's write pause has one more query on the old shards, and a repeated batch of deletes makes the next cut wait for a verification.

**Tests:** `collation-change-during-move-revives-row-in-rollback`, `misordered-index-revives-row-in-rollback`.

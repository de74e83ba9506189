# A lagging eviction of 0.1.0 deleted a row during an aborted rollback

Found by reading the code (a model).

**How it showed.** Right after an upgrade between cuts, the [delete of a key update of 0.1.0](eviction-was-replicated.md) arrived while a rollback had closed its range.
The cut was aborted, and the shard served the range again without the row. The test uses a direct delete in place of that key update.

**Cause.** The applier ignores changes only to the ranges that its fence serves, and a rollback does not wait for the forward streams.

**Fix.** While a stream can carry such a delete, the applier fails a transaction that changes a range which the map assigns to its shard and the fence has closed. It is repeated after the decision.

**Cost.** Until a verification has drained the streams, a rollback can restart a new shard's applier.

**Test:** `TestWorkflow_IgnoresAnEvictionDuringAnAbortedRollback`.

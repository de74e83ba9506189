# A cancellation undid the previous statement on one shard

Found by an independent tester (a model).

**How it showed.** `pg_cancel_backend` reached a shard in the first microseconds of a transaction's third update of two shards. Every statement and the `COMMIT` succeeded, and that shard lacked the second update.

**Cause.** A statement's batch begins with the `RELEASE` of the previous statement's retry savepoint, and all had one name. The cancellation failed that step and passed for a lock timeout, so the undo returned to the previous statement's savepoint.
A refusal or a timeout of another shard had the same effect. The savepoints of a migration's steps and of advisory locks reused their names too.

**Fix.** All of them are numbered. An undo without its own savepoint fails, and the client gets `40001`. A write whose attempt has failed and was not undone now also keeps the transaction from continuing until a `ROLLBACK TO`; no case of that was seen.
Counting the batch's completed steps would have fixed only the one caller.

**Cost.** None for statements outside a transaction block. From the ninth savepoint on a shard, a statement that has one makes the backend parse two utility commands, in the same round trip. That was not measured.

**Tests:** `cancel-undoes-previous-statement` and `TestRun_TransactionEqualsOneServerAfterEachFailedStep`. The savepoints of migrations and advisory locks were changed by reading.

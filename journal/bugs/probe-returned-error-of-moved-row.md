# A probe returned an error that an outdated version of a moved row caused

Found by an independent tester (a model), by reading. After an acknowledged deposit, a withdrawal by the old key failed with `23514` on the earlier balance.

**Cause.** A key update had committed on the row's new shard, and was still prepared on the former one. A probing write skipped the check for prepared transactions, because it waits for their row locks.
But PostgreSQL evaluates the assignments and the constraints before it waits. A probing read had the check, and used it only for a success.

**Fix.** Every probe has the check. If it finds a prepared transaction, an error is no answer, and the statement is repeated on its ordinary route.
In an open transaction that needs a savepoint, which a probe now has unless the previous statement has locked its row.

Repeating every failed probe needs no check, but would double each wait for `lock_timeout`. Without the savepoint, any prepared transaction on the shard would turn an application's own error into `40001`.

**The first version stored a write twice.** It repeated the probe after any error of the batch. The next tester (a model) made the router refuse a large reply for memory after the commit, and that `08007` was repeated too.
Now only the shard's own non-fatal error at or before the statement's step, which proves that it had no effect, allows the repetition.

**Cost.** Not measured: a probing write runs one more prepared statement in the same round trip, and some probes in a transaction get a savepoint. A statement with the new key, and a point read, pay nothing.

**Tests:** `probe-returns-error-of-moved-row`, `probe-repeats-committed-write`.

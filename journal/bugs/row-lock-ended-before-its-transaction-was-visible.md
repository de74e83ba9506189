# A row lock ended before its transaction was visible

**Found by** an independent tester (a model).

**How it showed.** Four clients locked a customer's row `FOR UPDATE`, read an invoice on another shard, and stored its amount plus 1. 400 commits gave 304 to 321, without an error.

**Cause.** Each part of a commit on several shards releases its locks when it commits. The next holder of the lock read a shard whose part was still prepared.
An `UPDATE` or a unique insert that serves as a lock had the same window, also outside a transaction block.

**Fix.** After a write or a row lock on one shard, a session's next statement on each other shard waits for the prepared transactions that the two have in common.
[lock-dependencies.md](../decisions/lock-dependencies.md) has the options and the cost.

A second tester found that a later fetch of a `FOR UPDATE` portal was not counted as a lock. It now is.

**Test.** `row-lock-is-released-before-commit-is-visible`, `later-fetch-of-locking-portal-misses-commit` and `TestRun_LockHolderSeesWholeTransaction`.

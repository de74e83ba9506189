# A row lock ended before its transaction was visible

**Found by** an independent tester (a model).

**How it showed.** Four clients locked a customer's row `FOR UPDATE`, read an invoice on another shard, and stored its amount plus 1. 400 commits gave 304 to 321, without an error.

**Cause.** Each part of a commit on several shards releases its locks when it commits. The next holder of the lock read a shard whose part was still prepared.
An `UPDATE` or a unique insert that serves as a lock had the same window, also outside a transaction block.

**Fix.** After a write or a row lock on one shard, a session's next statement on each other shard waits for the prepared transactions that the two have in common.
[lock-dependencies.md](../decisions/lock-dependencies.md) has the options and the cost.

A second tester found that a later fetch of a `FOR UPDATE` portal was not counted as a lock. Nor was the violation of a deferred unique constraint. Both now are.
That tester also showed two stalls that the fix had added while a coordinator was down: of any session that had ever written on it, and of a read on a pinned shard, which lacked a savepoint and so never asked the other shards.

**Test.** `row-lock-is-released-before-commit-is-visible`, `later-fetch-of-locking-portal-misses-commit`, `deferred-unique-violation-precedes-its-transaction`, `set-constraints-after-lock-misses-commit`,
`earlier-write-blocks-reads-of-healthy-shard`, `undecided-transaction-fails-transactions-of-healthy-shards`, `TestRun_SilentCoordinatorHoldsOnlyLaterLockHolders` and `TestRun_LockHolderSeesWholeTransaction`.

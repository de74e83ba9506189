# An advisory lock after the last write had no mirror

**Found by** an independent tester (a model).

**How it showed.** A transaction wrote on one shard, took `pg_advisory_xact_lock`, and committed while the lock's connection ended. The next holder missed the row, and a seat was booked twice.

**Cause.** The two levels of locks had different rules. A transaction-level lock got its mirror with each later statement, and at the commit only if there were several participants.
So it had none if no statement followed on that shard, or if a `ROLLBACK TO` had undone those that did. Its wait also followed the snapshot of a `REPEATABLE READ` transaction.

**Fix.** The rules of [session-level locks](session-advisory-lock-ended-before-commit.md) now apply to all, and the others are deleted. Neither rule depends on what the transaction did earlier:
the commit takes every mirror on every participant before its proof, and each statement waits for them before its snapshot.
The commit of a transaction that has only read now needs the proof too.

**Not fixed.** A session that has released the lock again no longer waits: `released-lock-does-not-wait-for-earlier-commit`.
A wait on all shards at each grant would make every lock depend on every shard. A wait for released locks at each shard's next statement would also wait for later holders, in an order that can deadlock with their commits. Neither was built.

**Cost** (not measured). Sessions without a lock pay nothing. Under a transaction-level lock, a statement has three or four steps instead of one, in the same round trip, and a commit on one shard has one more round trip.

**Tests.** `late-lock-has-no-mirror`, `TestRun_NextAdvisoryLockHolderWaitsForCommitInEveryOrder` and `TestRun_HolderOfSilentlyLostAdvisoryLockCannotCommit`.

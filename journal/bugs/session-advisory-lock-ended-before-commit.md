# A session-level advisory lock ended before its holder's commit

**Found by** an independent tester (a model).

**How it showed.** A router was killed during the `COMMIT` of a client that held `pg_advisory_lock`. The next holder read a counter twice, and got two values.

**Cause.** The lock has its own connection, which closed before the other shard had committed. Only transaction-level locks had [mirrors](timers-belonged-to-connections.md).

**Fix.** The commit takes a mirror of each session-level lock on its shards, in a round trip of its own, so no shard can commit without it. A statement under such a lock waits for an earlier mirror
and releases it at once, before its transaction's snapshot. Taking the mirror with the statement was rejected: a lock that is released inside the transaction would keep blocking its next holder.

At first only the latest 16 locks of each level had a mirror (`seventeenth-advisory-lock-ends-before-commit-in-router-crash`). Now all have one.
Each statement therefore takes time in proportion to the session's locks, and each lock needs an entry in the lock table of every shard that the session uses, the first of which has two. Not measured.

**Cost** (not measured). Under a session-level lock, a statement has three or four more steps and joins no read batch. A commit takes one more round trip, and a single write two.

**Tests.** `session-advisory-lock-ends-before-commit-in-router-crash` and `TestRun_SessionAdvisoryLockOutlastsItsConnection`.

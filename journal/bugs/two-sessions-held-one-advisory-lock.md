# Two sessions held one advisory lock after a failed link

**Found by** an independent tester (a model).

**How it showed.** The link between a router and the first shard's primary failed, or the router missed that shard's failover. A second session got the lock, and the first then overwrote its update on another shard.

**Cause.** The router took the absence of input on the lock's socket for a proof. The server drops such a session after 20 s, and a new primary has no locks, but neither reaches the router.

**Fix.** A holder's commit first takes the lock's mirrors on its shards. It then needs a reply on the lock's own connection and that shard's read lease, or the session ends with `57P01`.
That now also holds for transaction-level locks, for participants that joined without a statement, and for locking reads that commit by themselves. Other statements need the lease and a reply from the last second.
The lease alone, which the tester proposed, does not suffice: it is renewed on another connection as soon as the link is back.

A reviewer (a model) then found by reading that the last statement of an implicit transaction still committed by itself, without that proof, under a transaction-level lock.
It now has a separate commit too, which costs it a round trip. `implicit-transaction-commits-after-lost-lock` shows it.

**Cost** (not measured). Only holders pay: one round trip to the first shard for each commit and at most one in each second, and one more to the participants of a commit on several shards under a transaction-level lock.
A holder's statements on any shard now wait while the first shard cannot commit, and its session ends after 10 s of that.

**Test.** `partition-gives-advisory-lock-to-two-sessions`, `stale-router-keeps-advisory-lock-after-failover` and `TestRun_HolderOfSilentlyLostAdvisoryLockCannotCommit`.

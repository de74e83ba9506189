# An advisory lock after the last write does not protect the commit

Found by an independent tester (a model). **Open.**

**How it shows.** A transaction inserts on one shard, takes `pg_advisory_xact_lock`, and commits. If the lock's shard crashes during that commit, the next holder misses the row, and one seat is booked twice (3 of 3 runs).
If the router is killed instead, the next holder counts 0 and then 1 under its lock (3 of 3).

**Cause, by reading.** `proveLocksForCommit` takes the mirrors of a transaction's locks only if it has several participants. A single one can also have joined before the lock.

**Untried fix.** Take every mirror that a participant lacks. A mirror that `ROLLBACK TO` has released may have the same gap.

**Test:** `late-lock-has-no-mirror`, an expected failure.

# A write committed after its session had lost an advisory lock

Found by an independent tester (a model).

**How it showed.** The first shard failed over during a slow autocommit write under `pg_advisory_lock`. A second job got the lock, and both wrote their invoice.

**Cause.** The lock was checked only before each statement. The commit took the lock's mirror, which stops only holders that come later.

**Fix.** The commit checks the lock after it has taken the mirror.

**Cost.** One system call for each such commit.

**Test:** `write-commits-after-session-advisory-lock-is-lost`.

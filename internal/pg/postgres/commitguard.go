package postgres

// CommitLockClass is the class of the advisory locks of CommitGuard. The object is the backend's process ID.
const CommitLockClass = "1380339268"

// CommitGuard must be the last statement before a commit that another session may try to interrupt.
//
// A signal that reaches the wait for synchronous replication exposes a commit that
// a failover can lose. The guard's lock is held from before the commit until after
// that wait, and a session signals another only while it holds the same lock.
const CommitGuard = "SELECT " + CommitGuardCall

// CommitGuardCall is the expression of CommitGuard.
const CommitGuardCall = "pg_catalog.pg_advisory_xact_lock_shared(" + CommitLockClass + ", pg_catalog.pg_backend_pid())"

package postgres

// CommitLockClass is the class of the advisory locks of CommitGuard. The object is the backend's process ID.
const CommitLockClass = "1380339268"

// CommitGuard must be the last statement before a commit that follows the application's code, or that another session may interrupt.
//
// A signal that reaches the wait for synchronous replication exposes a commit that
// a failover can lose. The guard's lock is held from before the commit until after
// that wait, and a session signals another only while it holds the same lock.
const CommitGuard = "SELECT " + CommitGuardCall

// CommitGuardCall is the expression of CommitGuard. It also restores synchronous_commit, which a trigger can have disabled,
// and client_min_messages, whose highest value hides the warning of ErrCommitNotReplicated.
const CommitGuardCall = "pg_catalog.pg_advisory_xact_lock_shared(" + CommitLockClass + ", CASE WHEN " +
	"(pg_catalog.current_setting('synchronous_commit') IN ('on', 'remote_apply') OR " +
	"pg_catalog.set_config('synchronous_commit', 'on', true) IS NOT NULL) AND " +
	"(pg_catalog.current_setting('client_min_messages') <> 'error' OR " +
	"pg_catalog.set_config('client_min_messages', 'warning', true) IS NOT NULL) THEN pg_catalog.pg_backend_pid() END)"

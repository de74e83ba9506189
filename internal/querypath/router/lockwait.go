package router

import "errors"

// isBlockingSQL returns whether another session waits for a lock of this one. pg_blocking_pids would lock every partition for each waiter.
const isBlockingSQL = `WITH lock AS MATERIALIZED (
	SELECT ROW(locktype, database, relation, page, tuple, virtualxid, transactionid, classid, objid, objsubid)::pg_catalog.text AS tag,
		pid, granted FROM pg_catalog.pg_locks)
SELECT EXISTS (SELECT tag FROM lock WHERE NOT granted INTERSECT SELECT tag FROM lock WHERE pid = pg_catalog.pg_backend_pid())`

// maxLockWaitSavepointCount stays below the 64 subtransactions from which every snapshot of the server becomes slower.
const maxLockWaitSavepointCount = 32

// canRepeatLockWait reports whether the statement of e on the pinned p gets a savepoint for repeatUnlessBlocking.
func canRepeatLockWait(e *execution, p *participant) bool {
	tx := p.shards.transaction
	return e.takesLock && len(tx.Pinned) > 1 && !tx.Effective.HasLockTimeout && p.savepointCount < maxLockWaitSavepointCount
}

// repeatUnlessBlocking makes errSuspectedDeadlock transient if no session waits for the transaction, which then is in no cycle.
// It follows the undo of the attempt that returned err.
func (tx *transaction) repeatUnlessBlocking(err error) error {
	if !errors.Is(err, errSuspectedDeadlock) || !tx.canContinue() {
		return err
	}
	for _, p := range tx.Pinned {
		if values, queryErr := p.connection.Query(isBlockingSQL); queryErr != nil || values[0] != "f" {
			return err
		}
	}
	return &transientError{cause: errors.New("the statement waits for a lock")}
}

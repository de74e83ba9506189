package pool

import (
	"fmt"
	"time"
)

const (
	// commitLockClass is the class of the advisory locks of CommitGuard. The object is the backend's process ID.
	commitLockClass = "1380339268"
	// cancelInterval spaces repeated signals: the server ignores one that arrives between two messages.
	cancelInterval = 100 * time.Millisecond
)

// CommitGuard must be the last statement of a batch that commits a write at its Sync.
//
// A cancel signal that reaches the wait for synchronous replication exposes a
// commit that a failover can lose. The guard's lock is held from before the
// commit until after that wait, and CancelStatement signals only while it holds
// the same lock. So the batch stays cancelable without a second round trip.
const CommitGuard = "SELECT pg_catalog.pg_advisory_xact_lock_shared(" + commitLockClass + ", pg_catalog.pg_backend_pid())"

// CancelStatement cancels the running batch, repeatedly until isFinished is
// closed, unless the batch has passed CommitGuard. The holder must not send
// another batch before this call returns. If a signal may still arrive after
// that, the connection is closed.
func (c *Connection) CancelStatement(isFinished <-chan struct{}) error {
	control, err := c.owner.dial()
	if err != nil {
		return err
	}
	defer control.close()
	sql := fmt.Sprintf("SELECT CASE WHEN pg_catalog.pg_try_advisory_xact_lock(%s, %d) THEN pg_catalog.pg_cancel_backend(%[2]d) END", commitLockClass, c.processID)
	for delay := time.Duration(0); ; delay = cancelInterval {
		select {
		case <-isFinished:
			return nil
		case <-time.After(delay):
		}
		if _, err := control.queryWithTimeout(sql); err != nil {
			if control.isClosed.Load() {
				c.Interrupt()
			}
			return err
		}
	}
}

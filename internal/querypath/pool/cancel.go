package pool

import (
	"fmt"
	"time"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// cancelInterval spaces repeated signals: the server ignores one that arrives between two messages.
const cancelInterval = 100 * time.Millisecond

// CancelStatement cancels the running batch, repeatedly until isFinished is
// closed, unless the batch has passed postgres.CommitGuard. The holder must not send
// another batch before this call returns. If a signal may still arrive after
// that, or none can be sent, the connection is closed.
func (c *Connection) CancelStatement(isFinished <-chan struct{}) error {
	control, err := c.owner.dialServer(internalSessionSettings)
	if err != nil {
		c.interruptUnlessFinished(isFinished)
		return err
	}
	defer control.close()
	// Only the role of the login may signal its backends, and it can have another as its default.
	sql := fmt.Sprintf("SET ROLE NONE; "+
		"SELECT CASE WHEN pg_catalog.pg_try_advisory_xact_lock(%s, %d) THEN pg_catalog.pg_cancel_backend(%[2]d) END",
		postgres.CommitLockClass, c.processID)
	for delay := time.Duration(0); ; delay = cancelInterval {
		select {
		case <-isFinished:
			return nil
		case <-time.After(delay):
		}
		if _, err := control.queryWithTimeout(sql); err != nil {
			if c.interruptUnlessFinished(isFinished); control.isClosed.Load() {
				c.Interrupt()
			}
			return err
		}
	}
}

// interruptUnlessFinished replaces a signal that cannot be sent. The server then ends the statement, but no commit.
func (c *Connection) interruptUnlessFinished(isFinished <-chan struct{}) {
	select {
	case <-isFinished:
	default:
		c.Interrupt()
	}
}

// GetProcessID returns the process ID of the connection's backend.
func (c *Connection) GetProcessID() uint32 { return c.processID }

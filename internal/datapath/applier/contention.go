package applier

import (
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// The application's writers share unique indexes with the applier, and park follower rows (fence/follower.sql).
// They must not depend on its progress, so it never keeps its row locks while it waits.
const (
	// applyLockTimeout is below deadlock_timeout, so that the applier, which repeats its transaction, is the victim of a deadlock.
	applyLockTimeout = "200ms"
	// limitIdleTimeSQL releases the row locks of an agent that is suspended in the middle of a transaction.
	limitIdleTimeSQL = "SET LOCAL idle_in_transaction_session_timeout = '1s'"
	// maxConflictCount bounds the repetitions of a transaction. The explicit check of a parked row misses a writer's uncommitted row.
	maxConflictCount = 8
	// unparkInterval bounds the time until the applier finds a parked row that no change has led it to.
	unparkInterval = time.Second
)

func isLockFailure(err error) bool {
	const codeDeadlockDetected = "40P01"
	return postgres.IsLockTimeout(err) || postgres.GetSQLState(err) == codeDeadlockDetected
}

// stopIdleTimer precedes the encoding of statements with byteCount bytes of parameters. The server counts a session as idle until it has
// read a whole message, so limitIdleTimeSQL would limit the transfer of a large value. A Flush is short, and has no response.
func (s *session) stopIdleTimer(byteCount int) error {
	const minByteCount = 256 << 10
	if byteCount < minByteCount {
		return nil
	}
	frontend := s.conn.PgConn().Frontend()
	frontend.Send(&pgproto3.Flush{})
	return frontend.Flush()
}

package postgres

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
)

// SnapshotColumns is the select list for Snapshot.ListScanTargets. It is valid on a primary only: a standby omits its running transactions.
const SnapshotColumns = "xid(pg_snapshot_xmax(pg_current_snapshot())), ARRAY(SELECT xid(pg_snapshot_xip(pg_current_snapshot())))"

// Snapshot is the set of transactions that had ended at some instant.
type Snapshot struct {
	// endID is the first ID from which none had ended, and runningIDs has the earlier exceptions.
	endID      uint32
	runningIDs []uint32
}

// ListScanTargets returns the destinations of SnapshotColumns.
func (s *Snapshot) ListScanTargets() []any { return []any{&s.endID, &s.runningIDs} }

// Contains reports whether the top-level transaction had ended. IDs are compared modulo 2^32.
func (s *Snapshot) Contains(transactionID uint32) bool {
	return transactionID-s.endID >= 1<<31 && !slices.Contains(s.runningIDs, transactionID)
}

// WaitForTransactions assigns a transaction ID, and returns it when every transaction with a lower one has ended. It blocks none.
func WaitForTransactions(ctx context.Context, conn *pgx.Conn) (transactionID uint64, err error) {
	err = conn.QueryRow(ctx, "SELECT pg_current_xact_id()::text::bigint").Scan(&transactionID)
	for hasEnded := false; err == nil && !hasEnded; {
		err = conn.QueryRow(ctx, "SELECT pg_snapshot_xmin(pg_current_snapshot())::text::bigint >= $1", transactionID).Scan(&hasEnded)
		if err == nil && !hasEnded {
			err = timeutil.Sleep(ctx, writerPollInterval)
		}
	}
	return transactionID, err
}

// CloseReaders closes connections that have written nothing, and so have nothing to lose. It skips nil.
func CloseReaders(ctx context.Context, conns ...*pgx.Conn) {
	for _, conn := range conns {
		if conn != nil {
			_ = conn.Close(ctx)
		}
	}
}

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

// unfinishedCommitsSQL returns the lowest running transaction ID, and those of $1, or else of all running ones, that can be committing.
// One that waits for a lock has not written its commit record.
const unfinishedCommitsSQL = `WITH locks AS MATERIALIZED (SELECT * FROM pg_locks)
	SELECT pg_snapshot_xmin(pg_current_snapshot())::text::bigint, ARRAY(
		SELECT id::text::bigint FROM pg_snapshot_xip(pg_current_snapshot()) AS id
		WHERE coalesce(id::text::bigint = ANY ($1), true) AND NOT EXISTS (
			SELECT FROM locks AS own JOIN locks AS awaited USING (virtualtransaction)
			WHERE own.transactionid = xid(id) AND own.mode = 'ExclusiveLock' AND own.granted AND NOT awaited.granted))`

// WaitForCommits returns when every transaction that has already written its commit record is visible. It blocks none.
// Every transaction with an ID below the result has then ended.
func WaitForCommits(ctx context.Context, conn *pgx.Conn) (transactionID uint64, err error) {
	// A snapshot lists only the transactions below the last one that has ended.
	if _, err := conn.Exec(ctx, "SELECT pg_current_xact_id()"); err != nil {
		return 0, err
	}
	for awaitedIDs := []int64(nil); ; {
		if err := conn.QueryRow(ctx, unfinishedCommitsSQL, awaitedIDs).Scan(&transactionID, &awaitedIDs); err != nil || len(awaitedIDs) == 0 {
			return transactionID, err
		}
		if err := timeutil.Sleep(ctx, writerPollInterval); err != nil {
			return 0, err
		}
	}
}

// CloseReaders closes connections that have written nothing, and so have nothing to lose. It skips nil.
func CloseReaders(ctx context.Context, conns ...*pgx.Conn) {
	for _, conn := range conns {
		if conn != nil {
			_ = conn.Close(ctx)
		}
	}
}

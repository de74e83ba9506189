package postgres

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
)

const (
	writerPollInterval = 10 * time.Millisecond
	writerTimeout      = 5 * time.Second
)

// writersQuery selects those of the transactions $1, or of all if it is NULL, that hold a write lock on a table,
// and one of their processes.
// A vacuum holds that lock on indexes only.
const writersQuery = `SELECT array_agg(DISTINCT virtualtransaction), coalesce(min(pid), 0) FROM pg_locks JOIN pg_class
	ON pg_class.oid = relation
	WHERE relkind IN ('r', 'p') AND mode = 'RowExclusiveLock' AND pid <> pg_backend_pid()
	AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND ($1::text[] IS NULL OR virtualtransaction = ANY ($1))`

// WaitForWriters returns when the transactions that are writing in the database of conn at the call have ended or are prepared.
// It blocks none of them, and fails after writerTimeout.
func WaitForWriters(ctx context.Context, conn *pgx.Conn) error {
	var transactionIDs []string
	for deadline := time.Now().Add(writerTimeout); ; {
		var processID int
		if err := conn.QueryRow(ctx, writersQuery, transactionIDs).Scan(&transactionIDs, &processID); err != nil || len(transactionIDs) == 0 {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the writing transaction of backend %d has not ended within %s", processID, writerTimeout)
		}
		if err := timeutil.Sleep(ctx, writerPollInterval); err != nil {
			return err
		}
	}
}

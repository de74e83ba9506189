package endurance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/test/faults"
)

// batchSchema creates the table of the long transaction. Each attempt has its own batch_id.
const batchSchema = `
CREATE TABLE batch_rows (
    customer_id bigint, tenant_id bigint, account_id bigint, batch_id bigint,
    PRIMARY KEY (customer_id, tenant_id, account_id, batch_id)
);`

const (
	batchRowInterval = 100 * time.Millisecond
	retryInterval    = time.Second
	// retryTimeout bounds the attempts at a migration, and those at the long transaction.
	retryTimeout = 2 * time.Minute
)

// retryOnRouter calls attempt with a new connection until it succeeds. It starts no attempt after timeout.
func (b *benchmark) retryOnRouter(ctx context.Context, name string, timeout time.Duration, attempt func(*pgx.Conn) error) error {
	for deadline, lastMessage := time.Now().Add(timeout), ""; ; {
		conn, err := pgx.Connect(ctx, b.cluster.RouterDSNs[0])
		if err == nil {
			err = attempt(conn)
			_ = conn.Close(ctx) // The outcome is known.
		}
		if err == nil || time.Now().After(deadline) || timeutil.Sleep(ctx, retryInterval) != nil {
			return err
		}
		if err.Error() != lastMessage {
			lastMessage = err.Error()
			reportProgress("blocked: %s is repeated after: %v", name, err)
		}
	}
}

// runLongTransaction writes rows for every new shard to the hot source.
func (b *benchmark) runLongTransaction(ctx context.Context) error {
	if err := b.waitForEvent(ctx, transactionStart); err != nil {
		return err
	}
	duration, customerID := b.scaleDuration(eventShare), b.cluster.Dataset.FindCustomer(0, 1)
	b.isTransactionOpen.Store(true)
	defer b.isTransactionOpen.Store(false)
	reportProgress("event: a transaction writes for %s", duration)
	defer reportProgress("event: the long transaction has ended")
	return b.retryOnRouter(ctx, "the long transaction", duration+retryTimeout, func(conn *pgx.Conn) error {
		b.transactionID, b.transactionRowCount = b.transactionID+1, 0
		return pgx.BeginFunc(ctx, conn, func(transaction pgx.Tx) (err error) {
			for startTime := time.Now(); err == nil && time.Since(startTime) < duration; b.transactionRowCount++ {
				_, err = transaction.Exec(ctx, "INSERT INTO batch_rows VALUES ($1, $2, 1, $3)", customerID, b.transactionRowCount, b.transactionID)
				err = errors.Join(err, timeutil.Sleep(ctx, batchRowInterval))
			}
			return err
		})
	})
}

func (b *benchmark) checkLongTransaction(ctx context.Context, dsns []string) error {
	tenantIDs, err := faults.QueryColumn[int64](ctx, dsns, "SELECT tenant_id FROM public.batch_rows WHERE batch_id = $1", b.transactionID)
	distinctCount := len(slices.Compact(slices.Sorted(slices.Values(tenantIDs))))
	if err == nil && (distinctCount != len(tenantIDs) || int64(distinctCount) != b.transactionRowCount) {
		return fmt.Errorf("the long transaction has %d rows, %d of them distinct; expected %d",
			len(tenantIDs), distinctCount, b.transactionRowCount)
	}
	return err
}

// runMigrations adds a column to the busiest table at each interval, until the move has ended.
func (b *benchmark) runMigrations(ctx context.Context) error {
	interval := b.scaleDuration(eventShare)
	for dueTime := b.startTime.Add(interval); !b.hasMoveEnded.Load() && timeutil.Sleep(ctx, retryInterval) == nil; {
		if time.Now().Before(dueTime) {
			continue
		}
		dueTime = time.Now().Add(interval)
		if err := b.runMigration(ctx); err != nil && ctx.Err() == nil {
			b.violations.addViolation("migration", "it did not commit within %s: %v", retryTimeout, err)
		}
	}
	return nil
}

func (b *benchmark) runMigration(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	startTime, number := time.Now(), b.migrationCount+1
	err := b.retryOnRouter(ctx, fmt.Sprint("migration ", number), retryTimeout, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, fmt.Sprintf("ALTER TABLE invoices ADD COLUMN IF NOT EXISTS added_%d integer NOT NULL DEFAULT %[1]d", number))
		return err
	})
	if err == nil {
		b.migrationCount = number
		reportProgress("event: migration %d took %.1f s", number, time.Since(startTime).Seconds())
	}
	return err
}

func (b *benchmark) checkMigrations(ctx context.Context, dsns []string) error {
	query := "SELECT id FROM public.invoices WHERE false"
	for index := range b.migrationCount {
		query += fmt.Sprintf(" OR added_%d IS DISTINCT FROM %[1]d", index+1)
	}
	ids, err := faults.QueryColumn[int64](ctx, dsns, query+" LIMIT 1")
	if len(ids) > 0 {
		return fmt.Errorf("the invoices %v lack the default of an added column", ids)
	}
	return err
}

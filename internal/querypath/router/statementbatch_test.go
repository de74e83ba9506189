package router_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_StatementBatch(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 1, targetShardCount, router.Options{}, `CREATE TABLE accounts (customer_id bigint, tenant_id bigint,
		total int CHECK (total >= 0), PRIMARY KEY (customer_id, tenant_id))`)
	c.startMove()
	tenantIDs := c.listTenants(2)
	tenantID, frozenTenantID := tenantIDs[0], tenantIDs[1]
	conn, holder := c.openConnection(), c.openConnection()
	executeSQL(t, conn, "INSERT INTO accounts VALUES (1, $1, 0), (1, $2, 0)", tenantID, frozenTenantID)
	// runPipeline returns the count of the tenant's reviews, and its total after adding amount.
	runPipeline := func(tenantID int64, amount, code int) (values [2]int, err error) {
		batch := &pgx.Batch{}
		batch.Queue("SELECT count(*) FROM reviews WHERE customer_id = 1 AND tenant_id = $1", tenantID).
			QueryRow(func(row pgx.Row) error { return row.Scan(&values[0]) })
		batch.Queue("UPDATE accounts SET total = total + $2 WHERE customer_id = 1 AND tenant_id = $1", tenantID, amount)
		batch.Queue("INSERT INTO codes VALUES ($2, 1, $1)", tenantID, code)
		batch.Queue("SELECT total FROM accounts WHERE customer_id = 1 AND tenant_id = $1", tenantID).
			QueryRow(func(row pgx.Row) error { return row.Scan(&values[1]) })
		err = conn.SendBatch(t.Context(), batch).Close()
		return values, err
	}
	executeSQL(t, conn, "INSERT INTO reviews VALUES (1, $1), (1, $2)", tenantID, frozenTenantID)
	startPipeline := func(tenantID int64, code, expectedTotal int) <-chan error {
		return startAsync(func() error {
			values, err := runPipeline(tenantID, 1, code)
			if err == nil && values != [2]int{1, expectedTotal} {
				t.Errorf("the pipeline returned %v; expected 1 and %d", values, expectedTotal)
			}
			return err
		})
	}

	t.Run("the first read shares the transaction of the writes", func(t *testing.T) {
		executeSQL(t, holder, "BEGIN; SELECT FROM accounts FOR UPDATE")
		result := startPipeline(tenantID, 1, 1)
		c.waitForBackend(c.view.GetState().Map.Current.Shards[0],
			"wait_event_type = 'Lock' AND pid IN (SELECT pid FROM pg_locks WHERE relation = 'public.reviews'::regclass)")
		executeSQL(t, holder, "COMMIT")
		require.NoError(t, <-result)
	})

	t.Run("an error follows the earlier replies and undoes the writes", func(t *testing.T) {
		values, err := runPipeline(tenantID, 1, 1)
		requireCode(t, "23505", err)
		require.Equal(t, [2]int{1, 0}, values)
		_, err = runPipeline(tenantID, -2, 2)
		requireCode(t, "23514", err)
		require.NoError(t, <-startPipeline(tenantID, 2, 2))
	})

	t.Run("a freeze holds the pipeline", func(t *testing.T) {
		cut := c.freezeTenant(frozenTenantID)
		result := startPipeline(frozenTenantID, 3, 1)
		requireHeld(t, result)
		cut.abortCut()
		require.NoError(t, <-result)
		require.Equal(t, []int{1, 2, 3}, queryColumn[int](t, conn, "SELECT code FROM codes ORDER BY code"))
	})
}

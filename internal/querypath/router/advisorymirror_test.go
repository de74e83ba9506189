package router_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_AdvisoryLockOutlastsItsConnection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})
	first, second, customerID := c.openConnection(), c.openConnection(), c.findCustomer(1)
	executeSQL(t, first, "INSERT INTO items (id, customer_id, tenant_id) VALUES (1, $1, 1), (2, $1, 1)", customerID)
	shards := c.view.GetState().Map.Current.Shards

	// Shared locks do not block each other, and a cursor does not block its own transaction.
	executeSQL(t, second, "BEGIN; SELECT pg_advisory_xact_lock_shared(8);"+formatAddition(customerID, 0))
	runScript(t, first, slices.Concat(buildQueries("BEGIN; SELECT pg_advisory_xact_lock_shared(8); SELECT pg_advisory_xact_lock(9)"), script{
		&pgproto3.Parse{Query: fmt.Sprint("SELECT id FROM items WHERE customer_id = ", customerID)}, &pgproto3.Bind{DestinationPortal: "p"},
		&pgproto3.Execute{Portal: "p", MaxRows: 1}, &pgproto3.Sync{},
	}, buildQueries("DELETE FROM items WHERE id = 2", "COMMIT")))
	executeSQL(t, second, "COMMIT")
	require.Equal(t, []int{1}, queryColumn[int](t, second, "SELECT id FROM items"))

	executeSQL(t, first, "BEGIN; SELECT pg_advisory_xact_lock(7);"+formatAddition(customerID, 1))
	c.setShardStandbyNames(shards[1], "missing")
	commit := executeAsync(t, first, "COMMIT")
	c.waitForBackend(shards[1], "wait_event = 'SyncRep' AND query = 'COMMIT'")
	executeSQL(t, c.admins[shards[0]], "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND objid = 7")
	executeSQL(t, second, "BEGIN; SELECT pg_advisory_xact_lock(7)")
	var total int
	read := startAsync(func() error { return second.QueryRow(t.Context(), readSQL, 1, customerID, 1).Scan(&total) })
	requireHeld(t, read)
	c.setShardStandbyNames(shards[1], "")
	require.NoError(t, <-commit)
	require.NoError(t, <-read)
	require.Equal(t, 1, total)
}

func TestRun_SessionAdvisoryLockOutlastsItsConnection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})
	first, second, customerID := c.openConnection(), c.openConnection(), c.findCustomer(1)
	executeSQL(t, first, "INSERT INTO items (id, customer_id, tenant_id) VALUES (1, $1, 1)", customerID)
	shards := c.view.GetState().Map.Current.Shards

	// A lock that is released inside a transaction does not block its next holder.
	executeSQL(t, first, "BEGIN; SELECT pg_advisory_lock(7);"+formatAddition(customerID, 0)+"SELECT pg_advisory_unlock(7)")
	executeSQL(t, second, "SELECT pg_advisory_lock(7); TABLE items; SELECT pg_advisory_unlock(7)")
	executeSQL(t, first, "SELECT pg_advisory_lock(7); COMMIT")

	c.setShardStandbyNames(shards[1], "missing")
	write := executeAsync(t, first, formatAddition(customerID, 1))
	c.waitForBackend(shards[1], "wait_event = 'SyncRep' AND query = 'COMMIT'")
	executeSQL(t, c.admins[shards[0]], "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND objid = 7")
	executeSQL(t, second, "SELECT pg_advisory_lock(7)")
	executeSQL(t, second, "BEGIN ISOLATION LEVEL REPEATABLE READ")
	var total int
	read := startAsync(func() error { return second.QueryRow(t.Context(), readSQL, 1, customerID, 1).Scan(&total) })
	requireHeld(t, read)
	c.setShardStandbyNames(shards[1], "")
	require.NoError(t, <-write)
	require.NoError(t, <-read)
	require.Equal(t, 1, total)
}

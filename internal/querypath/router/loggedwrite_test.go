package router_test

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// The UPDATE gets a transaction ID before it waits for the row. It then writes no WAL, so its commit does not wait for the standbys.
func TestRun_ShutdownExposesNoDeletionToAnUpdate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0, router.Options{MaxHeldRequestCount: -1})
	conn, writer := c.openConnection(), c.servers[0].Connect(t)
	executeSQL(t, conn, insertSQL, 1, 1, 1)
	executeSQL(t, conn, "INSERT INTO items VALUES (1, 1, 1) ON CONFLICT (id, customer_id, tenant_id) DO UPDATE SET total = 1 WHERE false")
	executeSQL(t, writer, "VACUUM") // Otherwise the UPDATE writes WAL by pruning a page of a system catalog.
	// The UPDATE is sent only within the lease. This answer waits for a heartbeat, so a whole lease remains.
	executeSQL(t, conn, "SELECT nextval('tickets')")
	c.setStandbyNames("missing") // Its checkpoint precedes the DELETE, so that a hint bit of the UPDATE logs no page image.
	executeSQL(t, writer, "BEGIN; DELETE FROM public.items")
	result := executeAsync(t, conn, "UPDATE items SET total = 2 WHERE id = 1 AND customer_id = 1")
	c.waitForBackend(onlyShard, "wait_event = 'transactionid'")
	commitResult := executeAsync(t, writer, "COMMIT")
	c.waitForBackend(onlyShard, fmt.Sprint("wait_event = 'SyncRep' AND pid = ", writer.PgConn().PID()))
	c.servers[0].Instance.FindPostmaster().Signal(syscall.SIGTERM)
	c.waitForBackend(onlyShard, "pg_read_file('postmaster.pid') LIKE '%stopping%'")
	require.NoError(t, syscall.Kill(int(writer.PgConn().PID()), syscall.SIGTERM))
	require.Error(t, <-commitResult)
	require.Regexp(t, "SQLSTATE (40001|08007)", <-result)
}

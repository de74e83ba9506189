package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// The stream is inserting a row that its owner has already deleted. Only the unique index can see it.
func TestRun_IgnoresAStaleFollowerRowInFlight(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2, router.Options{})
	c.startMove()
	tenantIDs := c.listTenants(3)
	movedTenantID, tenantID, otherTenantID := tenantIDs[0], tenantIDs[1], tenantIDs[2]
	c.freezeTenant(movedTenantID).commitCut()
	shard, writer, applier := c.view.GetState().Map.Current.Shards[0], c.openConnection(), c.servers[0].Connect(t)
	executeSQL(t, applier, "SET session_replication_role = replica")

	const insertCodeSQL = "INSERT INTO codes VALUES ($1, 1, $2)"
	lockRange := func(id int, tenantID int64) string {
		return fmt.Sprintf("INSERT INTO items (id, customer_id, tenant_id) VALUES (%d, 1, %d)", id, tenantID)
	}
	for code, scenario := range []struct{ prologue, statement string }{
		{"", insertCodeSQL},
		{"", insertCodeSQL + " ON CONFLICT DO NOTHING"},
		{"", insertCodeSQL + " ON CONFLICT (code) DO UPDATE SET customer_id = 1 WHERE false"},
		{"BEGIN; " + lockRange(3, tenantID), insertCodeSQL},
		{"BEGIN ISOLATION LEVEL REPEATABLE READ; " + lockRange(4, tenantID), insertCodeSQL},
		{"BEGIN ISOLATION LEVEL REPEATABLE READ; " + lockRange(5, otherTenantID), insertCodeSQL},
	} {
		_, err := writer.Exec(t.Context(), scenario.prologue, pgx.QueryExecModeSimpleProtocol)
		require.NoError(t, err)
		executeSQL(t, applier, fmt.Sprintf("BEGIN; INSERT INTO public.codes VALUES (%d, 1, %d)", code, movedTenantID))
		result := executeAsync(t, writer, scenario.statement, code, tenantID)
		c.waitForBackend(shard, "wait_event = 'transactionid'")
		executeSQL(t, applier, "COMMIT")
		if strings.Contains(scenario.prologue, "REPEATABLE READ") { // That snapshot cannot see the row, so only the stream can remove it.
			requireHeld(t, result)
			executeSQL(t, applier, "DELETE FROM public.codes WHERE tenant_id = $1", movedTenantID)
		}
		require.NoError(t, <-result, scenario)
		executeSQL(t, writer, "COMMIT")
		require.Equal(t, []int64{tenantID}, queryColumn[int64](t, applier, "SELECT tenant_id FROM public.codes WHERE code = $1", code), scenario)

		requireCode(t, "23505", tryExecute(t, writer, insertCodeSQL, code, tenantID))
	}
}

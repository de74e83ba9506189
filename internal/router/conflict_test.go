package router_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/router"
)

// serveTickets acts as the shard's agent until result arrives: at each ticket it calls catchUp and then confirms.
func (c *cluster) serveTickets(shard string, result <-chan error, catchUp func()) error {
	for {
		ticket, _, err := fence.FindWaitingTicket(c.t.Context(), c.admins[shard])
		require.NoError(c.t, err)
		if ticket != 0 {
			catchUp()
			require.NoError(c.t, fence.ConfirmTicket(c.t.Context(), c.admins[shard], ticket))
		}
		select {
		case err := <-result:
			return err
		case <-time.After(time.Millisecond):
		}
	}
}

// The stream is inserting a row that its owner has already deleted. Only the unique index can see it.
func TestRun_IgnoresAStaleFollowerRowInFlight(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2, router.Options{})
	c.startMove()
	tenantIDs := c.listTenants(3)
	movedTenantID, tenantID, otherTenantID := tenantIDs[0], tenantIDs[1], tenantIDs[2]
	c.freezeTenant(movedTenantID).commit()
	shard, writer, applier := c.view.GetState().Map.Current.Shards[0], c.connect(), c.servers[0].Connect(t)
	execute(t, applier, "SET session_replication_role = replica")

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
		execute(t, applier, fmt.Sprintf("BEGIN; INSERT INTO public.codes VALUES (%d, 1, %d)", code, movedTenantID))
		result := executeAsync(t, writer, scenario.statement, code, tenantID)
		c.waitForBackend(shard, "wait_event IN ('transactionid', 'PgSleep')")
		execute(t, applier, "COMMIT")
		require.NoError(t, c.serveTickets(shard, result, func() { execute(t, applier, "DELETE FROM public.codes WHERE tenant_id = $1", movedTenantID) }), scenario)
		execute(t, writer, "COMMIT")
		require.Equal(t, []int64{tenantID}, queryColumn[int64](t, applier, "SELECT tenant_id FROM public.codes WHERE code = $1", code), scenario)

		// A conflict that outlasts the barrier is real.
		requireCode(t, "23505", c.serveTickets(shard, executeAsync(t, writer, insertCodeSQL, code, tenantID), func() {}))
	}
}

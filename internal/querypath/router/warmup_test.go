package router_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// TestRun_PlansStatementsBeforeCut also checks that the warm-up executes no sample, and parses under the session's settings.
func TestRun_PlansStatementsBeforeCut(t *testing.T) {
	t.Parallel()
	const ticketSQL = `INSERT INTO items (id, customer_id, tenant_id, body)
		VALUES (nextval('tickets'), $1, $2, extract(month FROM '01/02/2020'::date)::text)`
	c := startCluster(t, 1, 2, router.Options{})
	conn, tenantID := c.openConnection(), c.listTenants(1)[0]
	executeSQL(t, conn, "SET DateStyle = 'ISO, DMY'")
	c.startMove()
	executeSQL(t, conn, ticketSQL, 1, tenantID)
	for _, shard := range c.target.Shards {
		c.waitForBackend(shard, "(SELECT count(*) FROM pg_stat_activity WHERE query = 'ROLLBACK' AND state = 'idle') >= 3")
		require.Equal(t, []bool{false},
			queryColumn[bool](t, c.admins[shard], "SELECT is_called OR EXISTS (SELECT FROM public.items) FROM public.tickets"))
	}

	c.freezeTenant(tenantID).commitCut()
	executeSQL(t, conn, "BEGIN")
	executeSQL(t, conn, ticketSQL, 2, tenantID)
	// The first execution on the new shard is the seventh Bind of its connection.
	require.Equal(t, []int{7},
		queryColumn[int](t, conn, "SELECT generic_plans + custom_plans FROM pg_prepared_statements WHERE statement LIKE 'INSERT%'"))
	// The warm-up and the INSERT have each bound its relation check once.
	require.Equal(t, []int{2}, queryColumn[int](t, conn,
		"SELECT generic_plans + custom_plans FROM pg_prepared_statements WHERE statement LIKE 'SELECT WHERE pgrekey.check_relations%tickets%'"))
	require.Equal(t, []string{"2"}, queryColumn[string](t, conn, "SELECT body FROM items WHERE customer_id = 2 AND tenant_id = $1", tenantID))
}

package router_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/router"
)

// The fence's check of follower rows cannot see a row that a stream has not committed yet, but the unique index waits for it.
func TestRun_RepeatsAWriteThatConflictedWithARowInFlight(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2, router.Options{})
	c.startMove()
	shard, writer := c.view.GetState().Map.Current.Shards[0], c.connect()
	inserter, deleter := c.servers[0].Connect(t), c.servers[0].Connect(t)
	execute(t, inserter, "BEGIN; INSERT INTO public.items (id, customer_id, tenant_id) VALUES (1, 1, 1)")
	result := executeAsync(t, writer, insertSQL, 1, 1, 1)
	c.waitForBackend(shard, "wait_event = 'transactionid'")
	deletion := executeAsync(t, deleter, "BEGIN; LOCK TABLE public.items; DELETE FROM public.items; COMMIT")
	c.waitForBackend(shard, "wait_event = 'relation'")
	execute(t, inserter, "COMMIT")
	require.NoError(t, <-deletion)
	require.NoError(t, <-result)

	// A real violation is reported as such, also where the statement cannot be repeated.
	requireCode(t, "23505", tryExecute(t, writer, insertSQL, 1, 1, 1))
	for _, tenantID := range c.listTenants(2) {
		execute(t, writer, "BEGIN")
		execute(t, writer, insertSQL, 2, 1, tenantID)
		requireCode(t, "23505", tryExecute(t, writer, insertSQL, 1, 1, 1))
		execute(t, writer, "ROLLBACK")
	}
}

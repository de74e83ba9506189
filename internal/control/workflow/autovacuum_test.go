package workflow_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// The autovacuum of a large table takes hours. This one would take minutes, and starts again after each cancellation.
func TestWorkflow_DoesNotWaitForAnAutovacuum(t *testing.T) {
	t.Parallel()
	f := newMigrationFixture(t)
	f.writeToOldShards(`ALTER TABLE visits SET (fillfactor = 10, autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1);
		INSERT INTO visits SELECT customer_id, tenant_id, 'deleted' FROM visits, generate_series(1, 1000); DELETE FROM visits WHERE page = 'deleted'`)
	admin := f.servers[f.layouts[0][0]].Connect(t)
	f.executeSQL(admin, "ALTER SYSTEM SET autovacuum_naptime = 1")
	f.executeSQL(admin, "SELECT pg_reload_conf()")
	waitForAutovacuum := func() {
		f.waitUntil("an autovacuum runs", func(*workflow.Status) bool {
			return len(f.queryTexts(admin, "SELECT phase FROM pg_stat_progress_vacuum WHERE relid = 'public.visits'::regclass")) > 0
		})
	}

	waitForAutovacuum()
	f.run("ALTER TABLE visits ADD rank integer")
	waitForAutovacuum()
	f.startMove()
	f.waitUntilStreaming()
	waitForAutovacuum()
	f.runRequest(shardmap.CommandAbort, 0)
	require.Equal(t, []string{"0"}, f.queryTexts(admin, "SELECT pg_stat_get_autovacuum_count('public.visits'::regclass)::text"))
}

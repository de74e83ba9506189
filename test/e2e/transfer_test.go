package e2e_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
)

// One generator, whose statements have only the old key, runs from before the first move until after the retirement.
func TestMove_OldKeyApplicationWithTransfers(t *testing.T) {
	f := startFixture(t, oldShardCount, workload.ShapeNarrow, workload.AccountSchema)
	require.NoError(t, workload.SeedAccounts(f.ctx, f.getClusterStatus().Routers[0].DSN))
	require.NoError(t, f.StartLoad(f.ctx, workload.Config{WriteRate: 60, ReadRate: 120, TransferRate: 40, IsOldKeyOnly: true}))
	f.runScript("sleep 1s; start --wait; verify; cutover --percent 50; sleep 2s; cutover; sleep 1s; abort; cleanup --yes")
	f.runScript("run; sleep 1s; retire --yes; cleanup --yes")
	require.Equal(t, tempcluster.PhaseRetired, f.getMoveStatus().Phase)
	f.requireMatch(tempcluster.LayoutCurrent, newShardCount)

	// Transactions were prepared, or the test proves nothing about them.
	decisionCounts := queryColumn[int](f, f.connectPrimaries(tempcluster.LayoutCurrent),
		"SELECT n_tup_ins FROM pg_stat_all_tables WHERE relid = 'pgrekey.commit_decision'::regclass")
	require.NotEqual(t, make([]int, newShardCount), decisionCounts)
	t.Logf("%d transfers; decisions by new shard: %v", len(f.Transfers), decisionCounts)
}

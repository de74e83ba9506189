package e2e_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
)

// The checker fails the test for any client error, and for a write that waits over tempcluster.WriteWaitLimit.
func TestCut_AllRangesAtOnceUnderTransfers(t *testing.T) {
	f := startFixture(t, oldShardCount, workload.ShapeNarrow, workload.AccountSchema, workload.SingleCutSchema)
	require.NoError(t, workload.SeedAccounts(f.ctx, f.getClusterStatus().Routers[0].DSN))
	require.NoError(t, f.StartLoad(f.ctx, workload.Config{WriteRate: 60, ReadRate: 60, TransferRate: 100}))
	f.runScript("start --wait")
	require.ErrorContains(t, f.tryScript("cutover --percent 50"), `policy "any_account"`)
	f.runScript("cutover; rollback; cutover; rollback; cutover")

	// The last cut has opened every range.
	versions := queryColumn[int64](f, f.connectPrimaries(tempcluster.LayoutTarget), "SELECT DISTINCT version FROM pgrekey.range_state")
	require.Len(t, versions, newShardCount)
	require.Subset(t, versions[:1], versions)
	f.requireMatch(tempcluster.LayoutTarget, newShardCount)
}

package upgrade_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/test/harness"
)

// The deleted row stands in for one that a key update of the first release has removed from a follower.
func TestUpgrade_VerifiesFollowerRowsBeforeTheNextCut(t *testing.T) {
	f := startFixture(t, harness.FirstRelease, 1)
	f.StopLoad()
	f.runCommands(startMove+" --wait", "reshard cutover")
	dsns, err := f.ListPrimaryDSNs(f.ctx, tempcluster.LayoutCurrent)
	require.NoError(t, err)
	_, err = f.executeOnShard(dsns[0], `SET session_replication_role = replica; SET pgrekey.is_routed = on;
		DELETE FROM public.invoices WHERE ctid = (SELECT min(ctid) FROM public.invoices)`)
	require.NoError(t, err)
	time.Sleep(soakDuration) // The first release discards that change.
	f.Cluster = f.WithBinary(binaryPath)
	f.runCommands("cluster down", "cluster up")
	_, err = f.RunCommand(f.ctx, "reshard", "rollback")
	require.ErrorContains(t, err, "missing from the old layout")
	f.runCommands("reshard resync", "reshard rollback", "reshard cutover")
}

package replica

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

func TestDataFiles_MarkForeignWAL(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	require.NoError(t, server.Instance.Stop(t.Context()))
	files := &dataFiles{shard: "shard1_000", instance: server.Instance}
	requireForeignWAL := func(isExpected bool, description string) {
		t.Helper()
		_, err := files.markForeignWAL()
		require.NoError(t, err)
		require.Equal(t, isExpected, files.hasForeignWAL(), description)
		require.NoError(t, files.adoptWAL())
	}
	requireForeignWAL(true, "a primary that no agent promoted")
	require.NoError(t, files.setMarker(promotedMarker, true))
	require.NoError(t, files.recordSystemID())
	requireForeignWAL(false, "an elected primary")
	require.NoError(t, files.getDataDirectory().AssignSystemID())
	requireForeignWAL(true, "the primary of another cluster")
	requireForeignWAL(false, "the same after its election")
	require.NoError(t, server.Instance.WriteDataFile("postmaster.opts", `/usr/bin/postgres "-D" "data"`))
	requireForeignWAL(true, "an elected primary that pg_ctl started")
	require.NoError(t, os.Remove(server.Instance.GetDataPath("postmaster.opts")))
	require.NoError(t, files.setMarker(promotedMarker, false))
	require.NoError(t, server.Instance.WriteDataFile("backup_label", ""))
	requireForeignWAL(false, "a base backup of a primary")

	for shard, isOwn := range map[string]bool{"shard1_000": true, "shard1_001": false} {
		names := "ANY 1 (" + formatStandbyName(shard, 1, 2) + ")"
		require.NoError(t, server.Instance.WriteConfiguration(map[string]string{"synchronous_standby_names": names}))
		require.Equal(t, isOwn, files.hasCompleteData(), shard)
	}
}

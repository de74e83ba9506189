package replica

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

func TestDataFiles_MarkForeignWAL(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	require.NoError(t, server.Instance.Stop(t.Context()))
	files := &dataFiles{shard: "shard1_000", instance: server.Instance}
	requireForeignWAL := func(isExpected bool, description string) {
		t.Helper()
		_, err := files.markForeignWAL(true)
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

func TestDataFiles_MarkForeignWAL_InterruptedStartAfterUpgrade(t *testing.T) {
	t.Parallel()
	instance := postgrestest.StartServer(t).Instance
	require.NoError(t, instance.Stop(t.Context()))
	command, err := instance.CreateCommand(t.Context(), "pg_resetwal") // It clears wal_log_hints in the control file.
	require.NoError(t, err)
	command.Args = append(command.Args, filepath.Join(command.Directory, postgres.DataDirectoryName))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	files := &dataFiles{shard: "shard1_000", instance: instance}
	require.NoError(t, files.setMarker(promotedMarker, true))
	requireForeignWAL := func(isExpected bool, lastArgument, description string) {
		t.Helper()
		require.NoError(t, instance.WriteDataFile("postmaster.opts", `/usr/bin/postgres "--cluster_name=shard" `+lastArgument))
		isMarked, err := files.markForeignWAL(true)
		require.NoError(t, err)
		require.Equal(t, isExpected, isMarked, description)
	}
	requireForeignWAL(false, "", "a primary of an earlier release")
	for range 2 {
		requireForeignWAL(false, postgres.StartMarkerArgument, "the same after a start that did not reach the control file")
	}
	require.NoError(t, files.adoptWAL())
	requireForeignWAL(true, postgres.StartMarkerArgument, "pg_resetwal after the next promotion")
}

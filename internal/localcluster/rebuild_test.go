package localcluster_test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/postgres/postgrestest"
)

// A rewind or a base backup copies this setting of the primary, with which the copy streams but never accepts connections.
const holdCopiesStatement = "ALTER SYSTEM SET hot_standby = off"

// failOverDivergedPrimary is replaceDivergedPrimary for a healthy cluster, and returns the replicas by their new roles.
func (c *testCluster) failOverDivergedPrimary() (former, successor, standby testReplica) {
	c.t.Helper()
	former, standbys := c.getReplicas()
	if c.replaceDivergedPrimary(former) != standbys[0].DSN {
		slices.Reverse(standbys)
	}
	return former, standbys[0], standbys[1]
}

// failOverWithLaggingStandby leaves acknowledged rows on former and successor only. former has diverged, and only successor is online.
func (c *testCluster) failOverWithLaggingStandby() (former, successor, lagging testReplica) {
	c.t.Helper()
	former, standbys := c.getReplicas()
	successor, lagging = standbys[0], standbys[1]
	lagging.execute("ALTER SYSTEM SET primary_slot_name = 'missing'", "SELECT pg_reload_conf()")
	former.waitUntilTrue("SELECT count(*) = 1 FROM pg_replication_slots WHERE active")
	c.insertRows(5)
	require.Equal(c.t, successor.DSN, c.replaceDivergedPrimary(former))
	lagging.takeOffline()
	lagging.writeManualSettings("")
	return former, successor, lagging
}

// writeManualSettings replaces the settings of ALTER SYSTEM in an offline replica.
func (r testReplica) writeManualSettings(content string) {
	r.t.Helper()
	require.NoError(r.t, os.WriteFile(r.instance.GetDataPath("postgresql.auto.conf"), []byte(content), 0o600))
}

func (r testReplica) restartWithEmptyDisk() {
	r.t.Helper()
	r.takeOffline()
	require.NoError(r.t, os.RemoveAll(r.instance.Directory))
	r.bringOnline()
}

func TestFailover_PrimaryDiskIsLostWhileTheSecondCopyIsRebuilt(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		manualSettings string
		isInterrupted  bool
	}{
		"after a divergence":         {},
		"after failed starts":        {manualSettings: "max_connections = invalid"},
		"before the backup finishes": {manualSettings: "max_connections = invalid", isInterrupted: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			rebuilt, primary, lagging := cluster.failOverWithLaggingStandby()
			rebuilt.writeManualSettings(testCase.manualSettings)
			if testCase.isInterrupted {
				// A base backup begins with a checkpoint. After this one, the checkpointer holds no lock.
				primary.execute("CHECKPOINT")
				primary.waitUntilTrue("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'CheckpointerMain')")
				sendSignal(t, syscall.SIGSTOP, requireValue[int](t, primary.DSN, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"))
				rebuilt.bringOnline()
				primary.waitUntilTrue("SELECT EXISTS (SELECT FROM pg_stat_progress_basebackup)")
			} else {
				primary.execute(holdCopiesStatement)
				rebuilt.bringOnline()
				primary.waitUntilTrue("SELECT EXISTS (SELECT FROM pg_stat_replication WHERE state = 'streaming' AND application_name LIKE 'shard%')")
			}

			rebuilt.takeOffline()
			rebuilt.writeManualSettings("")
			primary.restartWithEmptyDisk()
			rebuilt.bringOnline()
			lagging.bringOnline()
			cluster.requireConsistency()
		})
	}
}

// The agent is interrupted before or after it has renamed the old data, so the base backup first starts without a primary.
func TestFailover_PrimaryDiskIsLostWhileASyncedCopyIsInstalled(t *testing.T) {
	t.Parallel()
	for name, isOldDataRenamed := range map[string]bool{"before the rename": false, "after the rename": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			rebuilt, primary, lagging := cluster.failOverWithLaggingStandby()
			rebuilt.instance.Installation = postgrestest.FindInstallation(t)
			command, err := rebuilt.instance.CreateCommand(t.Context(), "pg_basebackup")
			require.NoError(t, err)
			connector, err := postgres.NewConnector(cluster.loadNode().Credentials)
			require.NoError(t, err)
			connector.AddConnection(command.Cmd, primary.Address, postgres.MaintenanceDatabase)
			require.NoError(t, command.Execute("--pgdata", filepath.Join(command.Directory, "synced_copy"), "--checkpoint=fast", "--status-interval=1", "--no-sync"))
			if isOldDataRenamed {
				require.NoError(t, os.Rename(rebuilt.instance.GetDataPath(), filepath.Join(rebuilt.instance.Directory, "staging")))
			}
			primary.restartWithEmptyDisk()
			rebuilt.bringOnline()
			lagging.bringOnline()
			cluster.requireConsistency()
			require.NoDirExists(t, filepath.Join(rebuilt.instance.Directory, "synced_copy"))
		})
	}
}

func TestFailover_PrimaryDiskIsLostDuringARewind(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	rewound, primary, _ := cluster.failOverDivergedPrimary()
	primary.execute(holdCopiesStatement)
	rewound.bringOnline()
	primary.waitUntilTrue("SELECT EXISTS (SELECT FROM pg_stat_replication WHERE application_name LIKE '%_incomplete')")
	cluster.insertRows(5)
	primary.restartWithEmptyDisk()
	cluster.requireConsistency()
}

// The base backup needs space beside the old data, which has the second copy of some rows.
func TestFailover_DivergedReplicaRestoresWritesWithoutTheLaggingStandby(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	diverged, primary, lagging := cluster.failOverWithLaggingStandby()
	sparsePath := primary.instance.GetDataPath("base", "1", "sparse")
	require.NoError(t, os.WriteFile(sparsePath, nil, 0o600))
	require.NoError(t, os.Truncate(sparsePath, 15e12))
	diverged.bringOnline()
	cluster.waitForLog(diverged.Host, "a base backup needs 15 TB")
	require.Equal(t, len(cluster.acknowledgedIDs), requireValue[int](t, diverged.DSN, "SELECT count(*) FROM items WHERE id = ANY ($1)", cluster.acknowledgedIDs))

	require.NoError(t, os.Remove(sparsePath))
	cluster.insertRows(1)
	lagging.bringOnline()
	cluster.requireConsistency()
	require.Zero(t, cluster.countLogLines(diverged.Host, "rewinding"))
	require.NoDirExists(t, diverged.instance.Directory+"/staging")
}

func TestFailover_BothStandbysNeedABaseBackup(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--postgres-setting", "wal_keep_size=0", "--postgres-setting", "max_slot_wal_keep_size=8MB")
	primary, standbys := cluster.getReplicas()
	cluster.insertRows(5)
	for _, standby := range standbys {
		standby.takeOffline()
	}
	for range 6 {
		primary.execute("SELECT pg_switch_wal()", "CHECKPOINT")
	}
	for _, standby := range standbys {
		standby.bringOnline()
	}
	for _, standby := range standbys {
		cluster.waitForLog(standby.Host, "no longer has the WAL")
	}
	cluster.requireConsistency()
}

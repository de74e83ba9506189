package localcluster_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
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
	lagging.executeSQL("ALTER SYSTEM SET primary_slot_name = 'missing'", "SELECT pg_reload_conf()")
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

func (c *testCluster) getAgentPID(host string) int {
	c.t.Helper()
	agents := c.getStatus().Agents
	return agents[slices.IndexFunc(agents, func(agent clusterstatus.Node) bool { return agent.Name == host })].PID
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
				// Reading this file blocks the backup.
				require.NoError(t, syscall.Mkfifo(primary.instance.GetDataPath("blocking_file"), 0o644))
				rebuilt.bringOnline()
				primary.waitUntilTrue("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE query LIKE 'SELECT pg_read_binary_file%')")
			} else {
				primary.executeSQL(holdCopiesStatement)
				rebuilt.bringOnline()
				// A running base backup also streams, so the copied setting must be in the data directory first.
				require.Eventually(t, func() bool {
					settings, _ := os.ReadFile(rebuilt.instance.GetDataPath("postgresql.auto.conf")) // It is missing during the installation.
					return strings.Contains(string(settings), "hot_standby")
				}, 2*time.Minute, 10*time.Millisecond)
				primary.waitUntilTrue("SELECT EXISTS (SELECT FROM pg_stat_replication WHERE state = 'streaming' AND application_name LIKE 'shard%')")
			}

			rebuilt.agentPID = cluster.getAgentPID(rebuilt.Host)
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
			require.NoError(t, command.Execute("--pgdata", filepath.Join(command.Directory, "synced_copy"),
				"--checkpoint=fast", "--status-interval=1", "--no-sync"))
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
	primary.executeSQL(holdCopiesStatement)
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
	require.Equal(t, len(cluster.acknowledgedIDs), requireValue[int](t, diverged.DSN, "SELECT count(*) FROM items WHERE id = ANY ($1)",
		cluster.acknowledgedIDs))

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
		primary.executeSQL("SELECT pg_switch_wal()", "CHECKPOINT")
	}
	for _, standby := range standbys {
		standby.bringOnline()
	}
	for _, standby := range standbys {
		cluster.waitForLog(standby.Host, "no longer has the WAL")
	}
	cluster.requireConsistency()
}

// The replay of the copy waits until hold_replay is removed, so its slot survives only if its agent receives the WAL.
func TestRebuild_OutlastsTheRetentionAndSurvivesFaultsDuringItsReplay(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--postgres-setting", "wal_keep_size=0", "--postgres-setting", "max_slot_wal_keep_size=16MB")
	primary, standbys := cluster.getReplicas()
	rebuilt := standbys[0]
	require.NoError(t, primary.instance.WriteDataFile("hold_replay", ""))
	primary.executeSQL("ALTER SYSTEM SET restore_command = 'while [ -e hold_replay ]; do sleep 0.1; done; exit 1'")
	rebuilt.restartWithEmptyDisk()
	waitUntil(t, "the copy has started", func() bool { return rebuilt.instance.FindPostmasterPID() != 0 })
	primary.executeSQL("ALTER SYSTEM RESET restore_command")
	for _, isPrimaryKilled := range []bool{true, false, false} {
		for range 6 {
			primary.executeSQL("SELECT pg_switch_wal()", "CHECKPOINT")
			cluster.insertRows(1)
			primary.waitUntilTrue(`SELECT EXISTS (SELECT FROM pg_stat_replication
				WHERE application_name LIKE '%_incomplete' AND pg_current_wal_lsn() - flush_lsn < 1e5)`)
		}
		status := cluster.getStatus()
		if isPrimaryKilled {
			sendSignal(t, syscall.SIGKILL, primary.PID)
			cluster.waitForNewTerm(status.Shards[0].Term)
			if !requireValue[bool](t, standbys[1].DSN, "SELECT pg_is_in_recovery()") {
				primary = standbys[1]
			}
			continue
		}
		rebuilt.agentPID = cluster.getAgentPID(rebuilt.Host)
		rebuilt.takeOffline()
		rebuilt.bringOnline()
	}
	require.NoError(t, os.Remove(rebuilt.instance.GetDataPath("hold_replay")))
	cluster.requireConsistency()
	require.Equal(t, 2, cluster.countLogLines(rebuilt.Host, "copying the primary")+cluster.countLogLines(rebuilt.Host, "rewinding"))
}

// Like a host without power, a paused one leaves its connections open.
func TestStandby_RetainsNoRowVersionsWhileItsHostIsSilent(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--postgres-setting", "wal_sender_timeout=1h")
	primary, standbys := cluster.getReplicas()
	primary.waitUntilTrue("SELECT count(xmin) = 2 FROM pg_replication_slots")
	standbys[0].signalHost(syscall.SIGSTOP)
	primary.executeSQL("SELECT pg_logical_emit_message(true, 'test', repeat('x', 1000000)) FROM generate_series(1, 40)") // Fills the socket.
	primary.waitUntilTrue("SELECT count(xmin) = 1 AND count(restart_lsn) = 2 FROM pg_replication_slots")
	standbys[0].signalHost(syscall.SIGCONT)
	primary.waitUntilTrue("SELECT count(xmin) = 2 FROM pg_replication_slots")
	cluster.requireConsistency()
}

func TestRebuild_RetainsNoRowVersionsOnThePrimary(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	primary, standbys := cluster.getReplicas()
	primary.waitUntilTrue("SELECT count(xmin) = 2 FROM pg_replication_slots")
	// Reading this file blocks the backup.
	require.NoError(t, syscall.Mkfifo(primary.instance.GetDataPath("blocking_file"), 0o644))
	standbys[0].restartWithEmptyDisk()
	primary.waitUntilTrue("SELECT EXISTS (SELECT FROM pg_stat_replication WHERE application_name LIKE '%_incomplete' AND state = 'streaming')")
	require.True(t, requireValue[bool](t, primary.DSN, `SELECT xmin IS NULL
		FROM pg_replication_slots JOIN pg_stat_replication ON pid = active_pid WHERE application_name LIKE '%_incomplete'`))
	require.NoError(t, primary.instance.Kill()) // The blocked read would delay the shutdown.
}

// A connection that reads nothing stands for one that the standby's host had before a power loss.
func TestStandby_TakesItsSlotFromASenderWithAFullSocket(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	primary, standbys := cluster.getReplicas()
	standbys[0].takeOffline()
	primary.waitUntilTrue("SELECT count(*) = 1 FROM pg_replication_slots WHERE NOT active")
	slotName := requireValue[string](t, primary.DSN, "SELECT slot_name FROM pg_replication_slots WHERE NOT active")
	conn, err := pgconn.Connect(t.Context(), primary.DSN+"&replication=true")
	require.NoError(t, err)
	defer conn.Close(t.Context())
	system, err := pglogrepl.IdentifySystem(t.Context(), conn)
	require.NoError(t, err)
	options := pglogrepl.StartReplicationOptions{Mode: pglogrepl.PhysicalReplication}
	require.NoError(t, pglogrepl.StartReplication(t.Context(), conn, slotName, system.XLogPos, options))
	primary.executeSQL("SELECT pg_logical_emit_message(true, 'test', repeat('x', 1000000)) FROM generate_series(1, 40)")
	standbys[0].bringOnline()
	cluster.requireConsistency()
	require.Zero(t, cluster.countLogLines(standbys[0].Host, "the standby does not stream"))
}

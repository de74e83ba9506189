package localcluster_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func (c *testCluster) waitForNewTerm(previousTerm int64) {
	c.t.Helper()
	c.waitForStatus("an election has finished", func(status *clusterstatus.Status) bool {
		return status.Shards[0].Term > previousTerm && !status.Shards[0].IsElecting
	})
}

func TestFailover_PrimaryCrashes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	stopWriters := cluster.startWriters()
	for range 4 {
		primary, _ := cluster.getReplicas()
		term := cluster.getStatus().Shards[0].Term
		sendSignal(t, syscall.SIGKILL, primary.PID)
		cluster.waitForNewTerm(term)
		cluster.insertRows(3)
	}
	stopWriters()
	cluster.requireConsistency()
}

func TestFailover_PrimaryHostIsSilent(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	stopWriters := cluster.startWriters()
	primary, _ := cluster.getReplicas()
	term := cluster.getStatus().Shards[0].Term
	primary.signalHost(syscall.SIGSTOP)
	cluster.waitForNewTerm(term)
	cluster.insertRows(3)

	// Without its agent, the old primary continues to run, but it can acknowledge nothing.
	primary.signalInstance(syscall.SIGCONT)
	_, err := queryValue[int64](primary.DSN, time.Second, "INSERT INTO items VALUES (-1) RETURNING id")
	require.ErrorIs(t, err, context.DeadlineExceeded)
	requireValue[string](t, primary.DSN+"&synchronous_commit=local", "SELECT pg_logical_emit_message(true, 'diverge', '')::text")
	sendSignal(t, syscall.SIGCONT, primary.agentPID)
	cluster.waitForLog(primary.Host, "rewinding")
	stopWriters()
	cluster.requireConsistency()
	require.Zero(t, requireValue[int](t, primary.DSN, "SELECT count(*) FROM items WHERE id = -1"))
	require.Equal(t, 1, cluster.countLogLines(primary.Host, "rewinding")+cluster.countLogLines(primary.Host, "copying"), "the rewind suffices")
}

func TestFailover_OnlyPostmasterIsPaused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	primary, _ := cluster.getReplicas()
	cluster.insertRows(3)
	term := cluster.getStatus().Shards[0].Term
	sendSignal(t, syscall.SIGSTOP, primary.PID)
	cluster.waitForNewTerm(term)
	cluster.requireConsistency()
}

// A smart shutdown waits for the routers' sessions, whose statements fail meanwhile.
func TestFailover_PrimaryIsShuttingDown(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	primary, _ := cluster.getReplicas()
	cluster.insertRows(3)
	term := cluster.getStatus().Shards[0].Term
	sendSignal(t, syscall.SIGTERM, primary.PID)
	cluster.waitForNewTerm(term)
	cluster.requireConsistency()
}

func TestFailover_PausedAgentsCauseNoElection(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	primary, standbys := cluster.getReplicas()
	before := cluster.getStatus().Shards[0]
	sendSignal(t, syscall.SIGSTOP, primary.agentPID, standbys[0].agentPID)
	time.Sleep(3 * time.Second) // Twice the silence that starts an election.
	cluster.insertRows(3)
	sendSignal(t, syscall.SIGCONT, primary.agentPID, standbys[0].agentPID)
	require.Equal(t, before, cluster.waitUntilHealthy().Shards[0])
}

// A commit whose wait for the standbys is canceled is visible on the primary, but a failover loses it.
func TestFailover_CanceledCommitIsNeitherAcknowledgedNorRead(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.insertRows(3)
	primary, standbys := cluster.getReplicas()
	writer, reader := openConnection(t, cluster.routerDSN), openConnection(t, cluster.routerDSN)
	_, err := writer.Exec(t.Context(), "SET synchronous_commit = off")
	require.Error(t, err)
	for _, statement := range []string{"BEGIN", "INSERT INTO items VALUES (-1)"} {
		_, err = writer.Exec(t.Context(), statement)
		require.NoError(t, err)
	}
	standbys[0].takeOffline()
	standbys[1].takeOffline()

	commitResult := make(chan error, 1)
	go func() {
		_, err := writer.Exec(t.Context(), "COMMIT")
		commitResult <- err
	}()
	for range 10 {
		time.Sleep(30 * time.Millisecond)
		require.NoError(t, writer.PgConn().CancelRequest(t.Context()))
	}
	readCtx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var rowCount int
	if reader.QueryRow(readCtx, "SELECT count(*) FROM items WHERE id = -1").Scan(&rowCount) == nil && rowCount > 0 {
		cluster.acknowledgedIDs = append(cluster.acknowledgedIDs, -1)
	}

	primary.takeOffline()
	require.Error(t, <-commitResult)
	standbys[0].bringOnline()
	standbys[1].bringOnline()
	cluster.insertRows(3)
	primary.bringOnline()
	cluster.requireConsistency()
	require.Zero(t, requireValue[int](t, cluster.routerDSN, "SELECT count(*) FROM items WHERE id = -1"))
}

func TestFailover_StaleStandbyAloneIsNotPromoted(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	primary, standbys := cluster.getReplicas()
	standbys[1].takeOffline()
	cluster.insertRows(20)
	primary.takeOffline()
	standbys[0].takeOffline()
	standbys[1].bringOnline()
	waitUntil(t, "the stale standby runs", func() bool {
		_, err := queryValue[int](standbys[1].DSN, waitTimeout, "SELECT 1")
		return err == nil
	})
	require.False(t, cluster.tryInsert(4*time.Second))
	require.True(t, requireValue[bool](t, standbys[1].DSN, "SELECT pg_is_in_recovery()"))

	standbys[0].bringOnline()
	cluster.insertRows(1)
	require.GreaterOrEqual(t, requireValue[int](t, cluster.routerDSN, "SELECT count(*) FROM items"), 21)
	primary.bringOnline()
	cluster.requireConsistency()
}

func TestFailover_DiskIsWiped(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	stopWriters := cluster.startWriters()
	for _, isPrimaryWiped := range []bool{false, true} {
		cluster.insertRows(3)
		wiped, standbys := cluster.getReplicas()
		if !isPrimaryWiped {
			wiped = standbys[0]
		}
		wiped.restartWithEmptyDisk()
	}
	stopWriters()
	cluster.requireConsistency()
}

func TestFailover_OldDisksAfterFullRestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	primary, _ := cluster.getReplicas()
	cluster.stopCluster()
	restorePrimary := copyDirectory(t, primary.instance.Directory)
	restoreController := copyDirectory(t, cluster.directory+"/nodes/controller0")
	cluster.startCluster()
	cluster.insertRows(20)
	term := cluster.getStatus().Shards[0].Term
	cluster.stopCluster()
	restorePrimary()
	restoreController()
	cluster.startCluster()
	newPrimary, _ := cluster.getReplicas()
	require.NotEqual(t, primary.Host, newPrimary.Host)
	require.Greater(t, cluster.getStatus().Shards[0].Term, term)
	cluster.requireConsistency()
}

// The primary's old disk and the stale standby are a majority, but only the absent standby has the rows.
func TestFailover_OldDiskAndStaleStandbyAreNoQuorum(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	primary, standbys := cluster.getReplicas()
	standbys[1].takeOffline()
	primary.signalHost(syscall.SIGSTOP)
	restorePrimary := copyDirectory(t, primary.instance.Directory)
	primary.signalHost(syscall.SIGCONT)
	cluster.insertRows(19)
	store, newerLSN := cluster.openStore(), requireValue[uint64](t, primary.DSN, "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint")
	cluster.insertRows(1)
	waitUntil(t, "the controller knows that a quorum has the rows", func() bool {
		stored, err := store.RaiseWatermarks(t.Context(), etcdstore.Watermarks{"shard1_000": {}})
		return err == nil && stored["shard1_000"].LSN >= newerLSN
	})
	primary.takeOffline()
	standbys[0].takeOffline()
	restorePrimary()
	primary.bringOnline()
	standbys[1].bringOnline()
	cluster.waitForLog("controller*", "a disk is old")
	require.True(t, cluster.getStatus().Shards[0].IsElecting)
	standbys[0].bringOnline()
	cluster.requireConsistency()
}

func TestFailover_StandbyMissesRemovedWAL(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--postgres-setting", "wal_keep_size=0", "--postgres-setting", "max_slot_wal_keep_size=8MB")
	primary, standbys := cluster.getReplicas()
	standbys[0].takeOffline()
	for range 6 {
		cluster.insertRows(1)
		_, err := openConnection(t, primary.DSN).Exec(t.Context(), "SELECT pg_switch_wal(); CHECKPOINT")
		require.NoError(t, err)
	}
	standbys[0].bringOnline()
	cluster.waitForLog(standbys[0].Host, "no longer has the WAL")
	cluster.requireConsistency()
}

func TestFailover_LogicalSlotSurvives(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	primary, standbys := cluster.getReplicas()
	if requireValue[int](t, primary.DSN, "SELECT current_setting('server_version_num')::integer") < 170000 {
		t.Skip("failover slots need PostgreSQL 17")
	}
	requireValue[string](t, primary.DSN, "SELECT slot_name FROM pg_create_logical_replication_slot('tail', 'pgoutput', failover => true)")
	waitForSynchronizedSlot := func(source, standby testReplica) {
		waitUntil(t, standby.Host+" has the slot", func() bool {
			requireValue[string](t, source.DSN, "SELECT pg_replication_slot_advance('tail', pg_log_standby_snapshot())::text")
			requireValue[bool](t, standby.DSN, "SELECT pg_reload_conf()") // It wakes the synchronization worker.
			return requireValue[bool](t, standby.DSN, "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE synced AND NOT temporary)")
		})
	}
	waitForSynchronizedSlot(primary, standbys[0])
	waitForSynchronizedSlot(primary, standbys[1])
	primary.takeOffline()
	cluster.insertRows(1)
	primary.bringOnline()
	newPrimary, _ := cluster.getReplicas()
	require.NotEqual(t, primary.Host, newPrimary.Host)
	require.Zero(t, requireValue[int](t, primary.DSN, "SELECT count(*) FROM pg_replication_slots WHERE NOT synced"))
	waitForSynchronizedSlot(newPrimary, primary)
}

// An abandoned promotion uses up a timeline that no other replica has heard of.
func TestFailover_SkipsAllocatedTimelines(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	store := cluster.openStore()
	for _, lastTimeline := range []uint32{4, 9} {
		primary, _ := cluster.getReplicas()
		_, err := store.UpdateGroup(t.Context(), "shard1_000", func(group *shardmap.Group) error {
			group.LastTimeline = lastTimeline
			return nil
		})
		require.NoError(t, err)
		cluster.requireFailover(primary)
		cluster.requireConsistency()
		primary, _ = cluster.getReplicas()
		timeline := requireValue[uint32](t, primary.DSN, "SELECT ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::integer")
		require.Greater(t, timeline, lastTimeline)
	}
	cluster.stopCluster()
	cluster.startCluster()
	cluster.requireConsistency()
	require.Equal(t, 2, cluster.countLogLines("host*", "copying the primary"), "only the first standbys need a base backup")
}

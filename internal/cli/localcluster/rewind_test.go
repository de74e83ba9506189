package localcluster_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
)

// replaceDivergedPrimary leaves primary offline with a WAL record that no standby has, and returns its successor.
func (c *testCluster) replaceDivergedPrimary(primary testReplica) (successorDSN string) {
	c.t.Helper()
	// What follows fits into one segment.
	primary.executeSQL("SELECT pg_switch_wal()")
	c.insertRows(1)
	term := c.getStatus().Shards[0].Term
	sendSignal(c.t, syscall.SIGSTOP, requireValue[[]int](c.t, primary.DSN, "SELECT array_agg(pid) FROM pg_stat_replication")...)
	primary.executeSQL("SET synchronous_commit = local", "INSERT INTO items VALUES (-1)")
	primary.takeOffline()
	c.waitForNewTerm(term)
	replicas := c.getStatus().Shards[0].Replicas
	return replicas[slices.IndexFunc(replicas, func(replica clusterstatus.Replica) bool { return replica.Role == clusterstatus.RolePrimary })].DSN
}

// pg_rewind deletes the WAL between the common checkpoint's redo position and its record, unless the primary has it too.
func TestFailover_RewindKeepsTheWALOfALongCheckpoint(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--postgres-setting", "wal_keep_size=0")
	primary, _ := cluster.getReplicas()
	// A spread checkpoint sleeps for 100 ms after each of these pages.
	primary.executeSQL("CREATE TABLE pages WITH (fillfactor = 10, autovacuum_enabled = off) AS SELECT repeat('x', " +
		"500) FROM generate_series(1, 2000)")
	checkpointResult := make(chan error, 1)
	go func() {
		_, err := queryValue[string](primary.DSN, waitTimeout, "SELECT pg_backup_start('spread')::text")
		checkpointResult <- err
	}()
	primary.waitUntilTrue("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'CheckpointWriteDelay')")
	for range 3 {
		cluster.insertRows(1)
		primary.executeSQL("SELECT pg_switch_wal()")
	}
	primary.executeSQL("ALTER SYSTEM SET checkpoint_completion_target = 0", "SELECT pg_reload_conf()")
	require.NoError(t, <-checkpointResult)

	cluster.replaceDivergedPrimary(primary)
	primary.bringOnline()
	cluster.requireConsistency()
	require.Positive(t, cluster.countLogLines(primary.Host, "rewinding"))
	require.Zero(t, cluster.countLogLines(primary.Host, "copying the primary"))
}

// pg_rewind succeeds even if the primary has removed the WAL that follows the fork.
func TestFailover_FormerPrimaryMissesRemovedWAL(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--postgres-setting", "wal_keep_size=0", "--postgres-setting", "max_slot_wal_keep_size=8MB")
	primary, _ := cluster.getReplicas()
	successorDSN := cluster.replaceDivergedPrimary(primary)
	forkName := requireValue[string](t, successorDSN, "SELECT pg_walfile_name(pg_current_wal_lsn())")
	successor := openConnection(t, successorDSN)
	waitUntil(t, "the new primary has removed the segment of the fork", func() bool {
		cluster.insertRows(1)
		_, err := successor.Exec(t.Context(), "SELECT pg_switch_wal(); CHECKPOINT")
		require.NoError(t, err)
		return !requireValue[bool](t, successorDSN, "SELECT EXISTS (SELECT FROM pg_ls_waldir() WHERE name = $1)", forkName)
	})
	primary.bringOnline()
	cluster.requireConsistency()
	require.Zero(t, cluster.countLogLines(primary.Host, "rewinding"))
}

func TestFailover_AbsentReplicasRetainWALButNoRowVersions(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--postgres-setting", "wal_keep_size=0")
	former, successor, standby := cluster.failOverDivergedPrimary()
	successor.waitUntilTrue("SELECT count(xmin) = 1 FROM pg_replication_slots")
	standby.takeOffline()
	for range 6 {
		successor.executeSQL("SELECT pg_switch_wal()", "CHECKPOINT")
	}
	successor.waitUntilTrue("SELECT count(xmin) = 0 AND count(restart_lsn) = 2 FROM pg_replication_slots")
	standby.bringOnline()
	cluster.insertRows(1)
	former.bringOnline()
	cluster.requireConsistency()
	require.Equal(t, 2, cluster.countLogLines("host*", "copying the primary"), "only the first standbys need a base backup")
}

// The absent standby has every commit of the former primary, so writes need not wait for a base backup.
func TestFailover_RewindsWhileACaughtUpStandbyIsAbsent(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	rewound, _, standby := cluster.failOverDivergedPrimary()
	store := cluster.openStore()
	waitUntil(t, "the watermark is on the new timeline", func() bool {
		watermark, err := store.LoadWatermark(t.Context(), "shard1_000")
		return err == nil && watermark.Timeline > 1
	})
	standby.takeOffline()
	rewound.bringOnline()
	cluster.insertRows(1)
	require.Zero(t, cluster.countLogLines(rewound.Host, "copying the primary"))
	standby.bringOnline()
	cluster.requireConsistency()
}

// A replica votes without data until its rewind has reached consistency, so it must not be the only standby with a commit.
func TestFailover_IncompleteCopyAcknowledgesNoCommit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	rewound, successor, standby := cluster.failOverDivergedPrimary()
	successor.executeSQL(holdCopiesStatement)
	rewound.bringOnline()
	successor.waitUntilTrue("SELECT count(*) = 2 FROM pg_stat_replication WHERE state = 'streaming' AND flush_lsn IS NOT NULL")
	successor.executeSQL("ALTER SYSTEM RESET hot_standby")
	standby.takeOffline()
	require.False(t, cluster.tryInsert(2*time.Second), "only the incomplete copy can have acknowledged the insert")

	// Its vote differs from that of an empty disk.
	store := cluster.openStore()
	sendSignal(t, syscall.SIGKILL, successor.PID)
	waitUntil(t, "the incomplete copy has voted", func() bool {
		state, err := store.LoadState(t.Context())
		if err != nil {
			return false
		}
		group := state.Groups["shard1_000"]
		index := group.FindReplicaIndex(rewound.Host)
		if group.Election == nil || group.Election.Votes[index] == nil {
			return false
		}
		require.Zero(t, group.Election.Votes[index].Position)
		require.True(t, group.Election.Votes[index].IsRewinding)
		return true
	})
	standby.bringOnline()
	cluster.requireConsistency()
}

// The rewound replica answers no probe and has no usable data, but the other standby has every commit that it acknowledged.
func TestFailover_PrimaryHostFailsDuringRewind(t *testing.T) {
	t.Parallel()
	for name, isStopped := range map[string]bool{"the rewound instance is starting": false, "the rewound instance is stopped": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			rewound, successor, _ := cluster.failOverDivergedPrimary()
			successor.executeSQL(holdCopiesStatement)
			rewound.bringOnline()
			successor.waitUntilTrue("SELECT count(*) = 2 FROM pg_stat_replication WHERE state = 'streaming' AND flush_lsn IS NOT NULL")
			successor.executeSQL("ALTER SYSTEM RESET hot_standby")
			cluster.insertRows(5)
			term := cluster.getStatus().Shards[0].Term
			successor.takeOffline()
			if isStopped {
				require.NoError(t, rewound.instance.Kill())
			}
			cluster.waitForNewTerm(term)
			cluster.insertRows(1)
			successor.bringOnline()
			cluster.requireConsistency()
			store := cluster.openStore()
			waitUntil(t, "the end of each rewind is recorded", func() bool {
				state, err := store.LoadState(t.Context())
				return err == nil && len(state.Groups["shard1_000"].RewindingIndexes) == 0
			})
		})
	}
}

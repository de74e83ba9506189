package localcluster_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (r testReplica) executeSQL(statements ...string) {
	r.t.Helper()
	conn := openConnection(r.t, r.DSN)
	for _, statement := range statements {
		_, err := conn.Exec(r.t.Context(), statement)
		require.NoError(r.t, err, statement)
	}
}

func (r testReplica) waitUntilTrue(query string) {
	r.t.Helper()
	waitUntil(r.t, query+" on "+r.Host, func() bool { return requireValue[bool](r.t, r.DSN, query) })
}

// pauseIdleStartupProcess stops the process while it waits for WAL, when it holds no lock, and returns its pid.
func (r testReplica) pauseIdleStartupProcess() int {
	r.t.Helper()
	pid := requireValue[int](r.t, r.DSN, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'")
	waitUntil(r.t, "the startup process is paused", func() bool {
		sendSignal(r.t, syscall.SIGSTOP, pid)
		isIdle, _ := queryValue[bool](r.DSN, 5*time.Second, "SELECT wait_event = 'RecoveryWalStream' FROM pg_stat_activity WHERE pid = $1", pid)
		if !isIdle {
			sendSignal(r.t, syscall.SIGCONT, pid)
		}
		return isIdle
	})
	return pid
}

// A startup process that finds its WAL receiver gone can sleep before it reads the last WAL that was received.
// The long retry interval stands for a process that the scheduler does not run.
func TestFailover_VoteIncludesWALThatASleepingStandbyHasNotReplayed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	primary, standbys := cluster.getReplicas()
	var startupPIDs []int
	for _, standby := range standbys {
		// The sleep follows only an earlier failure to read WAL.
		pid := requireValue[int](t, standby.DSN, "SELECT pid FROM pg_stat_wal_receiver")
		sendSignal(t, syscall.SIGTERM, pid)
		waitUntil(t, "the standby streams again", func() bool {
			return requireValue[bool](t, standby.DSN, "SELECT EXISTS (SELECT FROM pg_stat_wal_receiver WHERE pid <> $1 AND status = 'streaming')",
				pid)
		})
		standby.executeSQL("ALTER SYSTEM SET wal_retrieve_retry_interval = '1h'", "SELECT pg_reload_conf()")
		standby.waitUntilTrue("SELECT current_setting('wal_retrieve_retry_interval') = '1h'")
		startupPIDs = append(startupPIDs, standby.pauseIdleStartupProcess())
	}
	// The primary's flush position can lie within a record, which no vote reaches. This message ends at a known position after the commits.
	cluster.insertRows(3)
	commitLSN := requireValue[uint64](t, primary.DSN, "SELECT (pg_logical_emit_message(true, 'test', '') - '0/0')::bigint")
	for _, standby := range standbys {
		waitUntil(t, "the standby has received the rows", func() bool {
			return requireValue[bool](t, standby.DSN, "SELECT pg_last_wal_receive_lsn() - '0/0' >= $1::bigint", commitLSN)
		})
	}
	term := cluster.getStatus().Shards[0].Term
	primary.takeOffline()
	for index, standby := range standbys {
		standby.waitUntilTrue("SELECT current_setting('primary_conninfo') = '' AND NOT EXISTS (SELECT FROM pg_stat_wal_receiver)")
		sendSignal(t, syscall.SIGCONT, startupPIDs[index])
	}
	cluster.waitForNewTerm(term)

	state, err := cluster.openStore().LoadState(t.Context())
	require.NoError(t, err)
	require.Greater(t, state.Groups["shard1_000"].TimelineStart.LSN, commitLSN, "the winner's vote lacks an acknowledged commit")
}

func TestFailover_DoesNotWaitForBlockedOrPausedReplay(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--postgres-setting", "max_standby_streaming_delay=-1", "--postgres-setting", "max_standby_archive_delay=-1")
	primary, standbys := cluster.getReplicas()
	standbys[0].executeSQL("BEGIN", "TABLE items")
	standbys[1].executeSQL("SELECT pg_wal_replay_pause()", "SET application_name = pgrekey_bulk_read", "BEGIN", "TABLE items")
	primary.executeSQL("BEGIN", "LOCK items", "SELECT pg_logical_emit_message(true, 'test', '')", "COMMIT")
	standbys[0].waitUntilTrue("SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)")
	cluster.insertRows(5)
	primary.takeOffline()
	cluster.insertRows(1)
	primary.bringOnline()
	cluster.requireConsistency()
}

// The lagging standby replays nothing until the new primary is lost too. Only it has the last rows of both primaries.
func TestFailover_DoesNotWaitForAReplayBacklog(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	former, standbys := cluster.getReplicas()
	successor, lagging := standbys[0], standbys[1]
	startupPID := lagging.pauseIdleStartupProcess()
	successor.executeSQL("ALTER SYSTEM SET primary_slot_name = 'missing'", "SELECT pg_reload_conf()")
	former.waitUntilTrue("SELECT count(*) = 1 FROM pg_replication_slots WHERE active")
	for _, primary := range []testReplica{former, successor} {
		for range 3 {
			cluster.insertRows(2)
			primary.executeSQL("SELECT pg_switch_wal()")
		}
		cluster.insertRows(2)
		primary.takeOffline()
	}
	require.NoError(t, os.RemoveAll(successor.instance.Directory))
	successor.bringOnline()
	former.bringOnline()
	sendSignal(t, syscall.SIGCONT, startupPID)
	cluster.requireConsistency()
	require.Equal(t, 1, cluster.countLogLines(lagging.Host, "copying the primary")+cluster.countLogLines(lagging.Host, "rewinding"))
}

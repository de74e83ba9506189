package faults_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/test/faults"
)

// replacePrimary stops the primary of shard until another replica has replaced it.
func (f *fixture) replacePrimary(shard string) {
	f.t.Helper()
	previous := f.getPrimary(shard)
	restart := f.stopInstance(previous)
	defer restart()
	f.waitUntil(shard+" has another primary", func() bool { return f.getGroup(shard).HasPrimary() && f.getPrimary(shard) != previous })
}

// tryStatement reports whether sql succeeded within timeout and addressed a row.
func (f *fixture) tryStatement(conn *pgx.Conn, sql string, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(f.ctx, timeout)
	defer cancel()
	tag, err := conn.Exec(ctx, sql)
	f.t.Logf("%s: %s, %v", sql, tag, err)
	return err == nil && tag.RowsAffected() > 0
}

func TestFailover_KeepsWhatWasAcknowledgedOrReadWithoutStandbys(t *testing.T) {
	runScenario(t, faults.ClusterOptions{}, func(f *fixture) {
		const cancelledID, asynchronousID = 1, 2
		primary := f.connectPrimary(f.shardA)
		writer, asynchronousWriter, reader :=
			f.openConnection(f.RouterDSNs[0]), f.openConnection(f.RouterDSNs[0]), f.openConnection(f.RouterDSNs[1])
		selectRecord := fmt.Sprintf("SELECT id FROM records WHERE customer_id = %d AND id = %d", f.customerA, cancelledID)
		f.executeSQL(reader, selectRecord)
		f.tryStatement(asynchronousWriter, "SET synchronous_commit = off", waitTimeout)
		f.executeSQL(writer, "BEGIN")
		f.executeSQL(writer, f.formatInsert(cancelledID))

		reconnectStandbys := f.requireFault(f.DropPackets(f.GetReplicationLink(f.shardA)))
		commitResult := make(chan error, 1)
		go func() {
			_, err := writer.Exec(f.ctx, "COMMIT")
			commitResult <- err
		}()
		f.waitUntilCommitWaits(primary)
		require.NoError(t, writer.PgConn().CancelRequest(f.ctx))
		isRead := f.tryStatement(reader, selectRecord, 300*time.Millisecond)
		isAcknowledged := f.tryStatement(asynchronousWriter, f.formatInsert(asynchronousID), time.Second)
		f.replacePrimary(f.shardA)
		reconnectStandbys()
		commitErr := <-commitResult
		t.Logf("COMMIT: %v", commitErr)

		f.waitUntilHealthy()
		primary = f.connectPrimary(f.shardA)
		isStored := func(id int64) bool {
			return f.queryInteger(primary, "SELECT count(*) FROM public.records WHERE id = $1", id) > 0
		}
		require.False(t, isStored(cancelledID), "the standbys received the commit, so the scenario tested nothing")
		require.Error(t, commitErr, "an acknowledged commit is lost")
		require.False(t, isRead, "a row that was read is lost")
		require.True(t, isStored(asynchronousID) || !isAcknowledged, "an acknowledged asynchronous commit is lost")
	})
}

func TestFailover_DoesNotPromoteAStaleStandbyThatIsAlone(t *testing.T) {
	runScenario(t, faults.ClusterOptions{}, func(f *fixture) {
		instances, conn := f.ListInstances(f.shardA), f.openConnection(f.RouterDSNs[0])
		restartStaleStandby := f.stopInstance(instances[2])
		for id := range int64(100) {
			f.executeSQL(conn, f.formatInsert(id))
			f.totals[id] = 0
		}
		restartStandby, restartPrimary := f.stopInstance(instances[1]), f.stopInstance(instances[0])
		timeline := f.getGroup(f.shardA).LastTimeline
		restartStaleStandby()
		require.False(t, f.tryStatement(conn, fmt.Sprintf("SELECT count(*) FROM records WHERE customer_id = %d", f.customerA), 10*time.Second))
		require.Equal(t, timeline, f.getGroup(f.shardA).LastTimeline, "a replica was told to promote itself")

		restartStandby()
		f.waitUntil("the standby with the rows is the primary", func() bool {
			return f.getGroup(f.shardA).HasPrimary() && f.getPrimary(f.shardA) == instances[1]
		})
		require.EqualValues(t, len(f.totals),
			f.queryInteger(f.openConnection(f.RouterDSNs[0]), "SELECT count(*) FROM records WHERE customer_id = $1",
				f.customerA))
		restartPrimary()
		f.requireMatch()
	})
}

// failOverLosingARow replaces the primary of shard A while it has a commit that only its decoder has seen.
func (f *fixture) failOverLosingARow(id int64) {
	f.t.Helper()
	writer, observer := f.connectPrimary(f.shardA), f.connectPrimary(f.shardA)
	reconnectStandbys := f.requireFault(f.DropPackets(f.GetReplicationLink(f.shardA)))
	defer reconnectStandbys()
	go func() { _, _ = writer.Exec(f.ctx, f.formatInsert(id)) }() // The primary crashes before it replies.
	f.waitUntilCommitWaits(observer)
	f.waitForDuration(200 * time.Millisecond)
	f.replacePrimary(f.shardA)
}

// failBack makes original the primary again, by keeping the newest WAL from the third replica.
func (f *fixture) failBack(original faults.Instance) {
	f.t.Helper()
	f.waitUntilHealthy()
	link := f.GetReplicationLink(f.shardA)
	link.To = f.ListOtherNodes(append(f.ListControllers(), append(f.ListRouters(), original.Host, link.From[0])...)...)
	reconnectStandby := f.requireFault(f.DropPackets(link))
	defer reconnectStandby()
	f.waitForDuration(soakDuration)
	f.replacePrimary(f.shardA)
	require.Equal(f.t, original, f.getPrimary(f.shardA))
}

func TestFailover_OfASourceDuringTheMove(t *testing.T) {
	t.Parallel()
	t.Run("while streaming", func(t *testing.T) {
		runLoadedScenario(t, func(f *fixture) {
			original := f.getPrimary(f.shardA)
			f.runScript("start --wait")
			f.failOverLosingARow(1)
			f.runScript("cutover --percent 50")
			f.failBack(original)
			f.requireMatchAfterCutoverAndAbort()
		})
	})
	t.Run("just after the slot is created", func(t *testing.T) {
		runLoadedScenario(t, func(f *fixture) {
			original, observer := f.getPrimary(f.shardA), f.connectPrimary(f.shardA)
			waitForStart := f.startScript("start --wait")
			f.waitUntil("the slot exists", func() bool {
				return f.queryInteger(observer, "SELECT count(confirmed_flush_lsn) FROM pg_replication_slots") > 0
			})
			f.failOverLosingARow(1)
			waitForStart()
			f.failBack(original)
			f.requireMatchAfterCutoverAndAbort()
		})
	})
	t.Run("with one standby dead", func(t *testing.T) {
		runLoadedScenario(t, func(f *fixture) {
			f.runScript("start --wait")
			instances, term := f.ListInstances(f.shardA), f.getGroup(f.shardA).Term
			// The standby's agent also runs streams, so only its instance is cut off, and restarts in vain.
			link := f.GetReplicationLink(f.shardA)
			link.To = []string{instances[2].Host}
			reconnectStandby := f.requireFault(f.DropPackets(link))
			f.runScript("cutover --percent 50")
			restartStandby := f.stopInstance(instances[2])
			reconnectStandby()
			f.requireFault(faults.Kill(f.SelectPostmaster(instances[0])))
			f.waitUntil("the two other replicas have elected a primary", func() bool {
				return f.getGroup(f.shardA).Term > term && f.getGroup(f.shardA).HasPrimary()
			})
			f.executeSQL(f.openConnection(f.RouterDSNs[0]), "SELECT count(*) FROM records WHERE customer_id = $1", f.customerA)
			restartStandby()
			f.requireMatchAfterCutoverAndAbort()
		})
	})
}

// A crash while a standby receives the first segment of a timeline again leaves its WAL in this state.
func TestFailover_StandbyRejoinsWhenItsWALEndsBeforeConsistency(t *testing.T) {
	runScenario(t, faults.ClusterOptions{}, func(f *fixture) {
		standby, primary := f.ListInstances(f.shardA)[2], f.connectPrimary(f.shardA)
		f.executeSQL(primary, "SELECT pg_switch_wal()")
		require.NoError(t, f.copyRecords(primary, 0, 1000))
		var segmentName string
		var offset int
		require.NoError(t, primary.QueryRow(f.ctx, "SELECT * FROM pg_walfile_name_offset(pg_current_wal_lsn())").Scan(&segmentName, &offset))
		require.NoError(t, f.copyRecords(primary, 1000, 1000))
		endLSN := f.queryInteger(primary, "SELECT (pg_current_wal_lsn() - '0/0')::bigint")
		f.waitUntil("the standbys have replayed the records", func() bool {
			return f.queryInteger(primary, "SELECT count(*) FROM pg_stat_replication WHERE replay_lsn - '0/0' >= $1", endLSN) == 2
		})

		// A clean shutdown advances the minimum recovery point to the end of the replay.
		restart := f.requireFault(faults.Pause(faults.SelectNode(standby.Host)))
		postmasters, err := faults.ListProcesses(f.SelectPostmaster(standby))
		require.NoError(t, err)
		directory, err := postmasters[0].Cwd()
		require.NoError(t, err)
		require.NoError(t, syscall.Kill(postmasters[0].PID, syscall.SIGINT))
		f.waitUntil("the standby has stopped", func() bool {
			processes, _ := faults.ListProcesses(f.SelectInstance(standby))
			return len(processes) == 0
		})
		path := filepath.Join(directory, "pg_wal", segmentName)
		segment, err := os.ReadFile(path)
		require.NoError(t, err)
		clear(segment[offset:])
		require.NoError(t, os.WriteFile(path, segment, 0o600))
		restart()
		f.requireMatch()
	})
}

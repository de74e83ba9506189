package faults_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/test/faults"
)

// repeatInBackground calls write with 0, 1, 2 and so on, until stop is called. write may change f.totals.
func (f *fixture) repeatInBackground(interval time.Duration, write func(round int64) error) (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	wait := f.runInBackground(func() (err error) {
		for round := int64(0); err == nil && timeutil.Sleep(ctx, interval) == nil; round++ {
			err = write(round)
		}
		return err
	})
	return func() {
		cancel()
		wait()
	}
}

func TestStream_InterleavedCommitsAndCopySurviveAgentCrashes(t *testing.T) {
	const copiedRowCount = 10_000
	runLoadedScenario(t, func(f *fixture) {
		first, second := f.connectPrimary(f.shardA), f.connectPrimary(f.shardA)
		stopWrites := f.repeatInBackground(300*time.Millisecond, func(round int64) error {
			id := round * (copiedRowCount + 2)
			_, firstErr := first.Exec(f.ctx, "BEGIN; "+f.formatInsert(id))
			_, secondErr := second.Exec(f.ctx, f.formatInsert(id+1))
			time.Sleep(50 * time.Millisecond)
			_, commitErr := first.Exec(f.ctx, "COMMIT")
			f.totals[id], f.totals[id+1] = 0, 0
			return errors.Join(firstErr, secondErr, commitErr, f.copyRecords(first, id+2, copiedRowCount))
		})
		var waits []func() func()
		for _, failpoint := range []string{"snapshot-taken", "generation-begun", "chunk-committed"} {
			waits = append(waits, f.armFailpoint(failpoint, faults.ActionKill))
		}
		waitForStart := f.startScript("start --wait")
		for _, waitUntilReached := range waits {
			waitUntilReached()
		}
		random := rand.New(rand.NewPCG(1, 0))
		for range 12 {
			f.waitForDuration(time.Duration(random.Int64N(int64(time.Second))))
			agent := faults.SelectNode(f.ListHosts()[random.IntN(len(f.ListHosts()))])
			f.waitUntil("the agent runs and is killed", func() bool {
				_, err := faults.Kill(agent)
				return err == nil
			})
		}
		waitForStart()
		stopWrites()
		f.requireMatchAfterCutoverAndAbort()
	})
}

func TestStream_SnapshotAndVerificationWithDelayedStandbys(t *testing.T) {
	const standbyDelay = 2 * time.Second
	runLoadedScenario(t, func(f *fixture) {
		f.runScript("start --wait")
		writer, observer := f.connectPrimary(f.shardA), f.connectPrimary(f.shardA)
		generation, term := f.waitForSource(f.shardA).Generation, f.getGroup(f.shardA).Term
		removeDelay := f.requireFault(f.DelayPackets(standbyDelay, f.GetReplicationLink(f.shardA)))
		stopWrites := f.repeatInBackground(0, func(id int64) error {
			startTime := time.Now()
			_, err := writer.Exec(f.ctx, f.formatInsert(id))
			if f.totals[id] = 0; id == 0 && time.Since(startTime) < standbyDelay {
				return errors.New("the standbys are not delayed")
			}
			return err
		})
		f.waitUntilCommitWaits(observer)
		f.runScript("verify")
		require.NoError(t, f.client.ResynchronizeRows(f.ctx, workflow.ResyncRequest{Sources: []string{f.shardA}}))
		f.waitUntil("the source streams from a new snapshot", func() bool {
			source := f.getSource(f.shardA)
			return source.Generation > generation && source.State == workflow.StateStreaming
		})
		f.runScript("verify")
		stopWrites()
		removeDelay()
		require.Equal(t, term, f.getGroup(f.shardA).Term, "slow standbys caused an election")
		f.requireMatchAfterCutoverAndAbort()
	})
}

// With $PGREKEY_TEST_FULL_SIZE, each transaction has 5 million rows.
func TestStream_LargeTransactionsNeedBoundedMemoryAndHoldNoWrites(t *testing.T) {
	const maxAgentBytes = 512 << 20
	rowCount := 300_000
	if isFullSize {
		rowCount = 5_000_000
	}
	runScenario(t, faults.ClusterOptions{}, func(f *fixture) {
		writer := f.connectPrimary(f.shardA)
		require.NoError(t, f.copyRecords(writer, 0, rowCount))
		f.startLoad()
		f.runScript("start --wait; verify")
		prober, startTime := f.StartProber(f.ctx).AddOtherKinds(f.ctx), history.GetTime()

		f.executeSQL(writer, "BEGIN; UPDATE public.records SET total = total + 1000; ROLLBACK")
		f.executeSQL(writer, "BEGIN; UPDATE public.records SET total = total + 1")
		waitForCutover := f.startScript("cutover")
		f.waitUntil("the open transaction blocks a cut", func() bool { return f.getStatus().BlockedReason != "" })
		f.executeSQL(writer, "COMMIT")
		for id := range f.totals {
			f.totals[id]++
		}
		waitForCutover()

		probes := prober.Stop()
		wait, _ := faults.FindLongestWait(probes, startTime, history.GetTime(), func(faults.Probe) bool { return true })
		require.LessOrEqual(t, wait, tempcluster.WriteWaitLimit)
		for _, host := range f.ListHosts() {
			agents, err := faults.ListProcesses(faults.SelectNode(host))
			require.NoError(t, err)
			status, err := agents[0].NewStatus()
			require.NoError(t, err)
			t.Logf("%s: the agent's peak memory is %d MB; writes waited %s", host, status.VmHWM>>20, wait)
			require.Less(t, status.VmHWM, uint64(maxAgentBytes))
		}
		f.requireMatch(probes...)
		f.startLoad()
		f.requireMatchAfterCutoverAndAbort()
	})
}

// runWithSmallSlotLimit is runScenario with slots that retain at most 64 MB, some records, and load.
func runWithSmallSlotLimit(t *testing.T, scenario func(*fixture)) {
	t.Helper()
	options := faults.ClusterOptions{
		ExtraArguments: []string{"--postgres-setting", "max_slot_wal_keep_size=64MB", "--postgres-setting", "wal_keep_size=0"},
	}
	runScenario(t, options, func(f *fixture) {
		require.NoError(t, f.copyRecords(f.connectPrimary(f.shardA), 0, 3000))
		f.startLoad()
		scenario(f)
	})
}

// writeTenMegabytes updates 100 of the records on the primary of conn, deletes 5, and checkpoints.
func (f *fixture) writeTenMegabytes(conn *pgx.Conn) {
	f.t.Helper()
	listIDs := func(statement string, rowCount int) []int64 {
		rows, _ := conn.Query(f.ctx, statement+" WHERE id IN (SELECT id FROM public.records ORDER BY id LIMIT $1) RETURNING id", rowCount)
		ids, err := pgx.CollectRows(rows, pgx.RowTo[int64])
		require.NoError(f.t, err)
		require.Len(f.t, ids, rowCount)
		return ids
	}
	for _, id := range listIDs("UPDATE public.records SET total = total + 1, body = repeat('x', 100000)", 100) {
		f.totals[id]++
	}
	for _, id := range listIDs("DELETE FROM public.records", 5) {
		delete(f.totals, id)
	}
	f.executeSQL(conn, "CHECKPOINT")
}

// loseSlot writes 500 MB on shard while its agent is stopped, and waits for the resynchronization.
func (f *fixture) loseSlot(shard string) {
	f.t.Helper()
	conn, generation := f.connectPrimary(shard), f.waitForSource(shard).Generation
	resumeAgent := f.requireFault(faults.Pause(faults.SelectNode(f.getPrimary(shard).Host)))
	for range 50 {
		f.writeTenMegabytes(conn)
	}
	require.EqualValues(f.t, 1,
		f.queryInteger(conn, "SELECT count(*) FROM pg_replication_slots WHERE slot_type = 'logical' AND wal_status = 'lost'"))
	resumeAgent()
	f.waitUntil("the stream has a new generation", func() bool { return f.getSource(shard).Generation > generation })
}

func TestStream_SlotLimit(t *testing.T) {
	t.Parallel()
	t.Run("the slot survives a stalled copy", func(t *testing.T) {
		runWithSmallSlotLimit(t, func(f *fixture) {
			f.runScript("start; pause")
			f.waitUntil("the copy has begun", func() bool { return f.getSource(f.shardA).State == workflow.StateCopying })
			conn := f.connectPrimary(f.shardA)
			for range 20 {
				f.writeTenMegabytes(conn)
				f.waitUntil("the inboxes have the writes", func() bool { return f.getSource(f.shardA).RetainedWALBytes < 40<<20 })
			}
			require.Equal(t, workflow.StateCopying, f.waitForSource(f.shardA).State)
			f.runScript("resume; start --wait")
			require.EqualValues(t, 1, f.waitForSource(f.shardA).Generation)
			f.requireMatchAfterCutoverAndAbort()
		})
	})
	t.Run("a lost forward slot is resynchronized", func(t *testing.T) {
		runWithSmallSlotLimit(t, func(f *fixture) {
			f.runScript("start --wait; verify")
			f.loseSlot(f.shardA)
			f.requireMatchAfterCutoverAndAbort()
		})
	})
	t.Run("a lost reverse slot is resynchronized", func(t *testing.T) {
		runWithSmallSlotLimit(t, func(f *fixture) {
			f.runScript("run")
			f.loseSlot(f.listNewShards()[0])
			f.requireMatchAfterCutoverAndAbort()
		})
	})
}

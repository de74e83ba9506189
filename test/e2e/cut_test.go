package e2e_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/process"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/test/harness"
)

// requireRetryableError requires an error after which the client knows that nothing was committed.
func requireRetryableError(t *testing.T, err error) {
	t.Helper()
	var serverError *pgconn.PgError
	require.ErrorAs(t, err, &serverError)
	require.Equal(t, "40001", serverError.Code, serverError.Error())
}

func TestCut_OpenTransactionCommitsOnTheNewShardOrFails(t *testing.T) {
	t.Parallel()
	for _, openDuration := range []time.Duration{500 * time.Millisecond, 10 * time.Second} {
		t.Run(openDuration.String(), func(t *testing.T) {
			f := startLoadedFixture(t)
			f.runScript("start --wait; verify")
			conn, primaries := f.connectRouter(0), f.connectPrimaries(tempcluster.LayoutCurrent)
			transaction, err := conn.Begin(f.ctx)
			require.NoError(t, err)
			id := f.insertDocument(conn, 1, "open during the cut")

			cutover := f.startScript("cutover")
			f.waitUntilFreezeBlocks(primaries)
			f.waitForDuration(openDuration)
			if err := transaction.Commit(f.ctx); err != nil {
				requireRetryableError(t, err)
				delete(f.documents, id)
			}
			require.NoError(t, <-cutover)
			f.requireMatchAfterCutoverAndAbort()
		})
	}
}

func TestCut_SlowAutocommitStatementCommitsOnTheNewShardOrFails(t *testing.T) {
	f := startLoadedFixture(t)
	conn := f.connectRouter(0)
	id := f.insertDocument(conn, 1, "updated during the cut")
	f.runScript("start --wait; verify")
	primaries := f.connectPrimaries(tempcluster.LayoutCurrent)
	result := make(chan error, 1)
	go func() {
		_, err := conn.Exec(f.ctx, "UPDATE documents SET total = total + 1 + length(pg_sleep(6)::text)"+documentCondition,
			f.documents[id].listKeyArguments()...)
		result <- err
	}()
	f.waitUntil("the statement runs", func() bool {
		return len(queryColumn[int32](f, primaries, "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'")) > 0
	})

	f.runScript("cutover")
	if err := <-result; err != nil {
		requireRetryableError(t, err)
	} else {
		f.recordIncrements(id, 1)
	}
	f.requireMatchAfterCutoverAndAbort()
}

// stallStream pauses the walsender of the move's slot on primary, at a moment when it holds no lock.
func (f *fixture) stallStream(primary *pgx.Conn) (resume func()) {
	f.t.Helper()
	primaries := []*pgx.Conn{primary}
	f.waitUntil("the walsender is paused while it waits", func() bool {
		pids := queryColumn[int](f, primaries, `SELECT active_pid FROM pg_replication_slots
			WHERE slot_name LIKE 'pgrekey\_%' AND slot_type = 'logical' AND active AND NOT temporary`)
		if len(pids) != 1 {
			return false
		}
		var err error
		resume, err = harness.PauseProcess(pids[0])
		require.NoError(f.t, err)
		f.t.Cleanup(resume)
		f.waitForDuration(20 * time.Millisecond)
		if len(queryColumn[int](f, primaries, "SELECT pid FROM pg_stat_activity WHERE pid = $1 AND wait_event_type = 'Client'", pids[0])) == 1 {
			return true
		}
		resume()
		return false
	})
	return resume
}

// restartAgent kills the agent that runs the primary of shard, and waits for its replacement.
func (f *fixture) restartAgent(shard tempcluster.Shard) {
	f.t.Helper()
	agentPID := process.ReadParentPID(shard.GetPrimary().PID)
	agentIndex := slices.IndexFunc(f.getClusterStatus().Agents, func(agent tempcluster.Node) bool { return agent.PID == agentPID })
	require.GreaterOrEqual(f.t, agentIndex, 0, "the parent %d of the primary of %s is not an agent", agentPID, shard.Name)
	require.NoError(f.t, harness.KillProcess(agentPID))
	f.waitUntil("the agent has restarted", func() bool {
		status, err := f.GetClusterStatus(f.ctx)
		return err == nil && status.Agents[agentIndex].PID > 0 && status.Agents[agentIndex].PID != agentPID
	})
}

func TestCut_WaitsForAStalledSourceWithoutFreezing(t *testing.T) {
	f := startLoadedFixture(t)
	f.runScript("start --wait; verify")
	stalledShard := f.getClusterStatus().ListShards(tempcluster.LayoutCurrent)[1]
	primaries := f.connectPrimaries(tempcluster.LayoutCurrent)
	const fenceQuery = "SELECT concat_ws(' ', range_index, mode, version) FROM pgrekey.range_state ORDER BY range_index"
	fences := queryColumn[string](f, primaries, fenceQuery)

	resumeStream := f.stallStream(primaries[1])
	f.insertDocument(f.connectRouter(0), f.Dataset.FindCustomer(1, 1), "written behind the stalled stream")
	f.restartAgent(stalledShard)
	cutover := f.startScript("cutover")
	f.waitUntil("the status names "+stalledShard.Name, func() bool {
		return strings.Contains(f.getMoveStatus().BlockedReason, stalledShard.Name)
	})
	f.waitForDuration(3 * soakDuration)
	require.Empty(t, cutover, "cutover returned while a source was stalled")
	require.Zero(t, f.getMoveStatus().MovedRangeCount)
	require.Equal(t, fences, queryColumn[string](f, primaries, fenceQuery))

	resumeStream()
	require.NoError(t, <-cutover)
	f.requireMatchAfterCutoverAndAbort()
}

func TestCut_ProceedsWithAnIdleSourceAndReleasesItsWAL(t *testing.T) {
	const maxRetainedBytes = 16 << 20
	f := startFixture(t, oldShardCount, workload.ShapeText)
	idlePrimary := f.connectPrimaries(tempcluster.LayoutCurrent)[1]
	f.executeSQL(idlePrimary, "CREATE DATABASE unrelated")
	unrelatedConfig := idlePrimary.Config()
	unrelatedConfig.Database = "unrelated"
	unrelated, err := pgx.ConnectConfig(f.ctx, unrelatedConfig)
	require.NoError(t, err)
	defer unrelated.Close(f.ctx)

	f.runScript("start --wait; verify")
	f.insertDocument(f.connectRouter(0), f.Dataset.FindCustomer(0, 1), "written to the other source")
	f.executeSQL(unrelated, "CREATE TABLE public.events AS SELECT repeat('x', 1000) FROM generate_series(1, 64000)")
	f.waitUntil("the slot has released the WAL of the unrelated table", func() bool {
		// A slot's restart_lsn advances to a record of the running transactions, which a checkpoint writes.
		f.executeSQL(idlePrimary, "CHECKPOINT")
		retainedBytes := queryColumn[int64](f, []*pgx.Conn{idlePrimary},
			"SELECT (pg_current_wal_lsn() - restart_lsn)::bigint FROM pg_replication_slots WHERE slot_type = 'logical'")
		return slices.Max(retainedBytes) < maxRetainedBytes
	})
	f.waitUntil("the status reports the released WAL", func() bool {
		sources := f.getMoveStatus().Sources
		return len(sources) > 0 && !slices.ContainsFunc(sources, func(source tempcluster.SourceStatus) bool {
			return source.RetainedWALBytes >= maxRetainedBytes
		})
	})
	f.requireMatchAfterCutoverAndAbort()
}

func TestCut_ChangesDoNotEchoBetweenTheLayouts(t *testing.T) {
	const incrementCount = 1000
	f := startFixture(t, oldShardCount, workload.ShapeText)
	conn := f.connectRouter(0)
	ids := f.insertDocuments(conn)
	f.runScript("start --wait; verify; cutover --percent 50")
	unmovedIDs, movedIDs := f.partitionByOwner(conn, ids)
	require.NotEmpty(t, unmovedIDs)
	require.NotEmpty(t, movedIDs)
	for range incrementCount {
		f.incrementDocument(conn, unmovedIDs[0])
		f.incrementDocument(conn, movedIDs[0])
	}

	primaries := slices.Concat(f.connectPrimaries(tempcluster.LayoutCurrent), f.connectPrimaries(tempcluster.LayoutTarget))
	const tupleQuery = "SELECT concat_ws(' ', id, xmin, ctid) FROM public.documents WHERE total = $1 ORDER BY id"
	var tuples []string
	f.waitUntil("both layouts have both totals", func() bool {
		tuples = queryColumn[string](f, primaries, tupleQuery, incrementCount)
		return len(tuples) == 4
	})
	f.waitForDuration(2 * soakDuration)
	require.Equal(t, tuples, queryColumn[string](f, primaries, tupleQuery, incrementCount), "a row was rewritten without a client's write")

	f.runScript("abort")
	f.requireMatch(tempcluster.LayoutCurrent, oldShardCount)
	f.runScript("start --wait; verify")
	f.requireMatchAfterCutoverAndAbort()
}

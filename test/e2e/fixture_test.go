package e2e_test

import (
	"context"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/checker"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/test/harness"
)

const (
	oldShardCount = 2
	newShardCount = 3
	datasetBytes  = 20e6

	waitTimeout  = 90 * time.Second
	pollInterval = 100 * time.Millisecond
	// soakDuration is the time under load between two steps, so that each state receives requests.
	soakDuration = time.Second
)

// testLoad has far more statements without both keys than real traffic, so that every phase sees some.
var testLoad = workload.Config{WriteRate: 150, ReadRate: 300, OldKeyShare: 0.04, NewKeyShare: 0.04, NoKeyShare: 0.04}

// fixture is one cluster. The load generator uses the example schema, and scenarios use the table documents.
type fixture struct {
	*tempcluster.Testbed
	t   *testing.T
	ctx context.Context
	// documents is the test's own record of its acknowledged writes, by id.
	documents map[int64]document
	// expectsSlowWrites makes requireMatch log a violation of the limit on a write's wait.
	expectsSlowWrites bool
}

// startFixture marks t as parallel and calls createFixture.
func startFixture(t *testing.T, shardCount int, shape workload.Shape, extraSchemas ...string) *fixture {
	t.Helper()
	t.Parallel()
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
	return createFixture(t, shardCount, shape, extraSchemas...)
}

// createFixture returns a seeded cluster without load. If the test fails and $PGREKEY_TEST_KEEP is set, the cluster keeps running.
func createFixture(t *testing.T, shardCount int, shape workload.Shape, extraSchemas ...string) *fixture {
	t.Helper()
	shorttest.SkipServerTest(t)
	ctx, cancel := context.WithTimeout(interruptContext, *testTimeout)

	options := tempcluster.ClusterOptions{
		Binary: binaryPath, ShardCount: shardCount, ExtraSchema: documentSchema + strings.Join(extraSchemas, ""),
	}
	byteCount := min(datasetBytes, 20_000*shape.GetRowBytes())
	testbed, err := tempcluster.CreateTestbed(options, shape, byteCount)
	t.Cleanup(cancel)
	require.NoError(t, err)
	t.Cleanup(func() {
		cancel()
		if t.Failed() && os.Getenv("PGREKEY_TEST_KEEP") != "" {
			t.Logf("stop the cluster with `pgrekey cluster down --data-dir %s`", testbed.DataDirectory)
			return
		}
		harness.DestroyTestbed(t, testbed)
	})
	require.NoError(t, testbed.Start(ctx))
	require.NoError(t, testbed.SeedDataset(ctx))
	return &fixture{Testbed: testbed, t: t, ctx: ctx, documents: map[int64]document{}}
}

// startLoadedFixture is startFixture for the usual cluster, under load.
func startLoadedFixture(t *testing.T) *fixture {
	t.Helper()
	f := startFixture(t, oldShardCount, workload.ShapeText)
	f.startLoad()
	return f
}

func (f *fixture) startLoad() {
	f.t.Helper()
	require.NoError(f.t, f.StartLoad(f.ctx, testLoad))
	f.waitForDuration(soakDuration)
}

func (f *fixture) waitForDuration(duration time.Duration) {
	f.t.Helper()
	require.NoError(f.t, timeutil.Sleep(f.ctx, duration))
}

// tryScript runs the steps of an experiment.ParseScript script until one fails. Any goroutine may call it.
func (f *fixture) tryScript(script string) error {
	steps, err := experiment.ParseScript(script, newShardCount)
	for _, step := range steps {
		if len(step.Arguments) == 0 {
			err = timeutil.Sleep(f.ctx, step.Delay)
		} else {
			_, err = f.RunCommand(f.ctx, step.Arguments...)
		}
		if err != nil {
			break
		}
	}
	return err
}

func (f *fixture) runScript(script string) {
	f.t.Helper()
	require.NoError(f.t, f.tryScript(script))
}

// startScript runs script in the background. The channel receives its result.
func (f *fixture) startScript(script string) <-chan error {
	result := make(chan error, 1)
	go func() { result <- f.tryScript(script) }()
	return result
}

func (f *fixture) getMoveStatus() *tempcluster.MoveStatus {
	f.t.Helper()
	status, err := f.GetMoveStatus(f.ctx)
	require.NoError(f.t, err)
	return status
}

func (f *fixture) getClusterStatus() *tempcluster.ClusterStatus {
	f.t.Helper()
	status, err := f.GetClusterStatus(f.ctx)
	require.NoError(f.t, err)
	return status
}

// waitUntil polls condition on the test's goroutine.
func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); f.waitForDuration(pollInterval) {
		if time.Now().After(deadline) {
			f.t.Fatalf("timed out after %s waiting until %s; the move's status is %+v", waitTimeout, description, f.getMoveStatus())
		}
	}
}

func (f *fixture) waitUntilStreaming() {
	f.t.Helper()
	f.waitUntil("the move is streaming", func() bool { return f.getMoveStatus().Phase == tempcluster.PhaseStreaming })
}

func (f *fixture) listPrimaryDSNs(layout string) []string {
	f.t.Helper()
	dsns, err := f.ListPrimaryDSNs(f.ctx, layout)
	require.NoError(f.t, err)
	return dsns
}

func (f *fixture) openConnection(dsn string) *pgx.Conn {
	f.t.Helper()
	conn, err := pgx.Connect(f.ctx, dsn)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = conn.PgConn().Conn().Close() })
	return conn
}

func (f *fixture) connectRouter(routerIndex int) *pgx.Conn {
	f.t.Helper()
	return f.openConnection(f.getClusterStatus().Routers[routerIndex].DSN)
}

func (f *fixture) connectPrimaries(layout string) (conns []*pgx.Conn) {
	f.t.Helper()
	for _, dsn := range f.listPrimaryDSNs(layout) {
		conns = append(conns, f.openConnection(dsn))
	}
	return conns
}

// executeSQL runs sql and returns the number of rows that it affected.
func (f *fixture) executeSQL(conn *pgx.Conn, sql string, arguments ...any) int64 {
	f.t.Helper()
	tag, err := conn.Exec(f.ctx, sql, arguments...)
	require.NoError(f.t, err, sql)
	return tag.RowsAffected()
}

// corruptShards runs sql on each of primaries with the fence's triggers disabled, and returns the number of affected rows.
func (f *fixture) corruptShards(primaries []*pgx.Conn, sql string, arguments ...any) (rowCount int64) {
	f.t.Helper()
	for _, conn := range primaries {
		f.executeSQL(conn, "SET session_replication_role = replica; SET pgrekey.is_routed = on")
		rowCount += f.executeSQL(conn, sql, arguments...)
	}
	return rowCount
}

// queryColumn returns the single column of the results of sql on all of conns.
func queryColumn[Value any](f *fixture, conns []*pgx.Conn, sql string, arguments ...any) (values []Value) {
	f.t.Helper()
	for _, conn := range conns {
		rows, _ := conn.Query(f.ctx, sql, arguments...)
		shardValues, err := pgx.CollectRows(rows, pgx.RowTo[Value])
		require.NoError(f.t, err, sql)
		values = append(values, shardValues...)
	}
	return values
}

// requireMatch stops the load. It requires that the layout owns every row, that its rows equal the
// clients' records, that every reply was linearizable, and that no request failed and no write waited over 2 s.
func (f *fixture) requireMatch(layout string, shardCount int) {
	f.t.Helper()
	f.waitForDuration(soakDuration)
	dsns, err := f.ListOwnerDSNs(f.ctx)
	require.NoError(f.t, err)
	require.Equal(f.t, f.listPrimaryDSNs(layout), dsns)
	require.Len(f.t, dsns, shardCount)
	report, err := f.CheckHistory(f.ctx, dsns)
	require.NoError(f.t, err)
	if f.expectsSlowWrites && report.MaxWriteWait > tempcluster.WriteWaitLimit {
		f.t.Logf("expected failure, which the README lists as a known issue: %s", report)
		delete(report.Violations, checker.SlowWrite)
	}
	require.True(f.t, report.HasPassed(), report.String())
	f.t.Logf("%s; longest write wait %s", report, report.MaxWriteWait)
	require.ElementsMatch(f.t, f.listExpectedDocuments(), f.readDocuments(layout))
}

// requireMatchAfterCutoverAndAbort finishes the cutover, checks the new shards, aborts under load, and checks the old shards.
func (f *fixture) requireMatchAfterCutoverAndAbort() {
	f.t.Helper()
	f.runScript("cutover")
	f.requireMatch(tempcluster.LayoutTarget, newShardCount)
	f.startLoad()
	f.runScript("abort")
	require.Equal(f.t, tempcluster.PhaseAborted, f.getMoveStatus().Phase)
	f.requireMatch(tempcluster.LayoutCurrent, oldShardCount)
}

// checkData stops the load and checks the replies and the rows at dsns, but not the errors and waits.
func (f *fixture) checkData(dsns []string) *checker.Report {
	f.t.Helper()
	f.StopLoad()
	report, err := checker.CheckHistory(f.ctx, checker.Options{
		History: f.History, Seed: f.Dataset, Storage: checker.Shards(dsns), AllowErrors: true,
	})
	require.NoError(f.t, err)
	return report
}

// waitUntilFollowersMatch stops the load and waits until the streams have brought layout up to date.
func (f *fixture) waitUntilFollowersMatch(layout string) {
	f.t.Helper()
	dsns := f.listPrimaryDSNs(layout)
	f.waitUntil("the rows of the "+layout+" layout match the history", func() bool { return f.checkData(dsns).HasPassed() })
}

// waitUntilFreezeBlocks waits until a cut waits for the range lock of an open transaction on one of primaries.
func (f *fixture) waitUntilFreezeBlocks(primaries []*pgx.Conn) {
	f.t.Helper()
	f.waitUntil("a freeze waits for the open transaction", func() bool {
		return slices.Contains(queryColumn[bool](f, primaries, `SELECT true FROM pg_locks
			WHERE locktype = 'advisory' AND NOT granted AND waitstart < clock_timestamp() - interval '20 ms'`), true)
	})
}

func formatInteger(value int64) string { return strconv.FormatInt(value, 10) }

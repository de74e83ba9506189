// Package upgrade_test opens clusters that an earlier release left with the program of the work tree.
package upgrade_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/test/harness"
)

const (
	testTimeout  = 5 * time.Minute
	datasetBytes = 4e6
	// soakDuration is the time under load before and after each step.
	soakDuration = 500 * time.Millisecond
	startMove    = "reshard start --shards 3 --key " + workload.NewKey
)

var (
	// binaryPath is $PGREKEY_TEST_BINARY, or a build of the work tree.
	binaryPath string
	// clusterSlots has one element for each running cluster.
	clusterSlots = make(chan struct{}, harness.CountConcurrentClusters())
	testLoad     = workload.Config{WriteRate: 100, ReadRate: 200, OldKeyShare: 0.04, NewKeyShare: 0.04, NoKeyShare: 0.04}
)

func TestMain(m *testing.M) {
	harness.RunWithBinary(context.Background(), os.Getenv("PGREKEY_TEST_BINARY"), nil, func(path string) {
		binaryPath = path
		m.Run()
	})
}

// fixture is a seeded cluster under load, which an earlier release runs until the call of upgradeCluster.
type fixture struct {
	*tempcluster.Testbed
	t   *testing.T
	ctx context.Context
}

func startFixture(t *testing.T, release string, replicaCount int) *fixture {
	t.Parallel()
	options := tempcluster.ClusterOptions{Binary: harness.BuildRelease(t, release), ShardCount: 2, ReplicaCount: replicaCount, RouterCount: 1}
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
	testbed, err := tempcluster.CreateTestbed(options, workload.ShapeText, datasetBytes)
	require.NoError(t, err)
	t.Cleanup(func() { harness.DestroyTestbed(t, testbed) })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	require.NoError(t, testbed.Start(ctx))
	require.NoError(t, testbed.SeedDataset(ctx))
	require.NoError(t, testbed.StartLoad(ctx, testLoad))
	return &fixture{Testbed: testbed, t: t, ctx: ctx}
}

func (f *fixture) runCommands(commandLines ...string) {
	f.t.Helper()
	for _, commandLine := range commandLines {
		_, err := f.RunCommand(f.ctx, strings.Fields(commandLine)...)
		require.NoError(f.t, err)
	}
}

// upgradeCluster follows the steps in CHANGELOG.md, and returns the status of the move afterwards.
func (f *fixture) upgradeCluster() *tempcluster.MoveStatus {
	f.t.Helper()
	time.Sleep(soakDuration)
	f.StopLoad()
	f.Cluster = f.WithBinary(binaryPath)
	f.runCommands("cluster down", "cluster up")
	require.NoError(f.t, f.StartLoad(f.ctx, testLoad))
	time.Sleep(soakDuration)
	status, err := f.GetMoveStatus(f.ctx)
	require.NoError(f.t, err)
	return status
}

// requireHistory requires that no request failed, that all replies of both releases were linearizable, and that the rows match them.
func (f *fixture) requireHistory() {
	f.t.Helper()
	time.Sleep(soakDuration)
	dsns, err := f.ListOwnerDSNs(f.ctx)
	require.NoError(f.t, err)
	report, err := f.CheckHistory(f.ctx, dsns)
	require.NoError(f.t, err)
	require.True(f.t, report.HasPassed(), report.String())
	require.Zero(f.t, f.countIdentityIndexes(dsns[0]))
}

// countIdentityIndexes counts the indexes that a move of the first release builds.
func (f *fixture) countIdentityIndexes(dsn string) int64 {
	count, err := f.executeOnShard(dsn, "SELECT FROM pg_class WHERE starts_with(relname, 'pgrekey_identity_')")
	require.NoError(f.t, err)
	return count
}

// endings has the commands that end a move, by name.
var endings = map[string][]string{"retire": {"reshard cutover", "reshard retire --yes"}, "abort": {"reshard abort"}}

// selectEndings divides the endings between the two builds of format version 5, whose moves store the same.
func selectEndings(release string) map[string][]string {
	if name, isDivided := map[string]string{"0.5.0-pre": "abort", "0.5.0": "retire"}[release]; isDivided {
		return map[string][]string{name: endings[name]}
	}
	return endings
}

func TestUpgrade_DuringTheCopy(t *testing.T) {
	t.Parallel()
	harness.RunForEachRelease(t, testUpgradeDuringCopy)
}

func testUpgradeDuringCopy(t *testing.T, release string) {
	t.Parallel()
	for name, ending := range selectEndings(release) {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, release, 1)
			f.requireRowsOnOwners(0, `CREATE FUNCTION public.read_time() RETURNS time LANGUAGE sql AS 'SELECT LOCALTIME';
				CREATE POLICY recent ON public.invoices USING (now() > '2000-01-01')`)
			f.runCommands("reshard throttle --min-rate 100kB/s --max-rate 100kB/s", startMove)
			_, err := f.WaitForMoveStatus(f.ctx, func(status *tempcluster.MoveStatus) bool { return status.CopiedBytes > 0 })
			require.NoError(t, err)
			f.runCommands("reshard pause")
			require.Equal(t, "copying", f.upgradeCluster().Phase)
			if name == "retire" {
				f.runCommands("reshard throttle --reset", "reshard resume", startMove+" --wait")
			}
			f.runCommands(ending...)
			f.requireHistory()
			f.requireRowsOnOwners(2, `SELECT FROM (SELECT qual FROM pg_policies UNION ALL SELECT prosrc FROM pg_proc WHERE proname = 'read_time'
				) AS code WHERE qual ~ 'pgrekey.transaction_time'`)
		})
	}
}

func (f *fixture) requireRowsOnOwners(expectedRowCount int64, sql string) {
	dsns, err := f.ListOwnerDSNs(f.ctx)
	require.NoError(f.t, err)
	for _, dsn := range dsns {
		rowCount, err := f.executeOnShard(dsn, sql)
		require.NoError(f.t, err)
		require.Equal(f.t, expectedRowCount, rowCount, sql)
	}
}

// A new shard gets the application's triggers after its copy, but its fence depends on them.
func TestUpgrade_FencesNewShardsForDeferredTriggers(t *testing.T) {
	f := startFixture(t, harness.FirstRelease, 1)
	oldDSNs, err := f.ListPrimaryDSNs(f.ctx, tempcluster.LayoutCurrent)
	require.NoError(t, err)
	for _, dsn := range oldDSNs {
		_, err := f.executeOnShard(dsn, `CREATE FUNCTION public.keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
			CREATE TRIGGER keep_row BEFORE INSERT ON public.invoices FOR EACH ROW EXECUTE FUNCTION public.keep_row()`)
		require.NoError(t, err)
	}
	f.runCommands("reshard throttle --min-rate 100kB/s --max-rate 100kB/s", startMove)
	_, err = f.WaitForMoveStatus(f.ctx, func(status *tempcluster.MoveStatus) bool { return status.CopiedBytes > 0 })
	require.NoError(t, err)
	f.runCommands("reshard pause")
	require.Equal(t, "copying", f.upgradeCluster().Phase)

	newDSNs, err := f.ListPrimaryDSNs(f.ctx, tempcluster.LayoutTarget)
	require.NoError(t, err)
	require.Len(t, newDSNs, 3)
	for _, dsn := range append(oldDSNs, newDSNs...) {
		triggerCount, err := f.executeOnShard(dsn,
			"SELECT FROM pg_trigger WHERE tgrelid = 'public.invoices'::regclass AND tgname = '!pgrekey_check_row_moved'")
		require.NoError(t, err)
		require.EqualValues(t, 1, triggerCount)
	}
}

func TestUpgrade_AtHalfOfTheCutover(t *testing.T) {
	t.Parallel()
	harness.RunForEachRelease(t, testUpgradeBetweenCuts)
}

func testUpgradeBetweenCuts(t *testing.T, release string) {
	t.Parallel()
	for name, ending := range selectEndings(release) {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, release, 3)
			f.runCommands(startMove+" --wait", "reshard cutover --percent 50")
			f.markFunctions()
			status := f.upgradeCluster()
			f.requireNoMarkedFunction()
			require.InDelta(t, status.RangeCount/2, status.MovedRangeCount, 1)
			f.runCommands(ending...)
			f.requireHistory()
		})
	}
}

// runOnAllShards returns the total number of rows of sql on the shards of both layouts.
func (f *fixture) runOnAllShards(sql string) (totalRowCount int64) {
	oldDSNs, err := f.ListPrimaryDSNs(f.ctx, tempcluster.LayoutCurrent)
	require.NoError(f.t, err)
	newDSNs, err := f.ListPrimaryDSNs(f.ctx, tempcluster.LayoutTarget)
	require.NoError(f.t, err)
	for _, dsn := range append(oldDSNs, newDSNs...) {
		rowCount, err := f.executeOnShard(dsn, sql)
		require.NoError(f.t, err)
		totalRowCount += rowCount
	}
	return totalRowCount
}

// markFunctions gives each function of schema pgrekey a cost that CREATE OR REPLACE resets.
func (f *fixture) markFunctions() {
	require.Positive(f.t, f.runOnAllShards("UPDATE pg_proc SET procost = 101 WHERE pronamespace = 'pgrekey'::regnamespace"))
}

// requireNoMarkedFunction omits two functions that format version 2 added, and that have not changed since.
func (f *fixture) requireNoMarkedFunction() {
	require.Zero(f.t, f.runOnAllShards(`SELECT FROM pg_proc WHERE pronamespace = 'pgrekey'::regnamespace AND procost = 101
		AND proname !~ '^check_writer$|^log_identity_'`))
}

func TestUpgrade_WithoutAMove(t *testing.T) {
	t.Parallel()
	harness.RunForEachRelease(t, testUpgradeWithoutMove)
}

func testUpgradeWithoutMove(t *testing.T, release string) {
	f := startFixture(t, release, 1)
	paths, err := filepath.Glob(filepath.Join(f.DataDirectory, "*.yaml"))
	require.NoError(t, err)
	originalFiles := map[string][]byte{}
	for _, path := range paths {
		originalFiles[path], err = os.ReadFile(path)
		require.NoError(t, err)
	}
	f.upgradeCluster()
	f.runCommands(startMove+" --wait", "reshard cutover", "reshard retire --yes")
	f.requireHistory()

	f.runCommands("cluster down")
	earlierRelease := f.WithBinary(harness.BuildRelease(t, release))
	if release == harness.FirstRelease {
		_, err = earlierRelease.RunCommand(f.ctx, "cluster", "up")
		require.ErrorContains(t, err, ".yaml has format version 2, but this pgrekey reads version 1")
	}

	// Every release refuses the map.
	for path, content := range originalFiles {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	_, err = earlierRelease.RunCommand(f.ctx, "cluster", "up")
	require.ErrorContains(t, err, fmt.Sprintf("has format version %d, but this pgrekey reads version", shardmap.FormatVersion))
}

// executeOnShard runs sql at dsn, and returns the number of rows of its last statement.
func (f *fixture) executeOnShard(dsn, sql string) (int64, error) {
	conn, err := pgx.Connect(f.ctx, dsn)
	if err != nil {
		return 0, err
	}
	defer conn.Close(f.ctx)
	tag, err := conn.Exec(f.ctx, sql)
	return tag.RowsAffected(), err
}

func TestUpgrade_SurvivesACrashAndKeepsEarlierDrift(t *testing.T) {
	t.Parallel()
	harness.RunForEachRelease(t, testInterruptedUpgrade)
}

func testInterruptedUpgrade(t *testing.T, release string) {
	f := startFixture(t, release, 1)
	f.runCommands(startMove+" --wait", "reshard cutover --percent 50")
	f.StopLoad()
	dsns, err := f.ListPrimaryDSNs(f.ctx, tempcluster.LayoutCurrent)
	require.NoError(t, err)
	require.Equal(t, release == harness.FirstRelease, f.countIdentityIndexes(dsns[0]) > 0)
	executeSQL := func(sql string) {
		_, err := f.executeOnShard(dsns[0], sql)
		require.NoError(t, err)
	}
	executeSQL("CREATE INDEX direct_index ON public.invoices (total)")
	// The lock outlasts the restart, and stops the upgrade between the triggers of two tables.
	executeSQL("BEGIN; LOCK public.invoices IN ROW SHARE MODE; PREPARE TRANSACTION 'blocker'")
	f.Cluster = f.WithBinary(binaryPath)
	f.runCommands("cluster down")
	started := make(chan error, 1)
	go func() {
		_, err := f.RunCommand(f.ctx, "cluster", "up")
		started <- err
	}()
	require.Eventually(t, func() bool {
		rowCount, _ := f.executeOnShard(dsns[0], fmt.Sprint("SELECT FROM pgrekey.shard_state WHERE format_version = ", fence.FormatVersion))
		return rowCount == 1
	}, testTimeout, 50*time.Millisecond)
	status, err := f.GetClusterStatus(f.ctx)
	require.NoError(t, err)
	for _, controller := range status.Controllers {
		require.NoError(t, harness.KillProcess(controller.PID))
	}
	executeSQL("ROLLBACK PREPARED 'blocker'")
	t.Log("the interrupted start:", <-started)
	f.runCommands("cluster up")

	_, err = f.RunCommand(f.ctx, "reshard", "verify")
	require.ErrorContains(t, err, `"direct_index" was created`)
	executeSQL("DROP INDEX public.direct_index")
	f.runCommands(endings["retire"]...)
	f.requireHistory()
}

// Package drivers_test keeps one connection of each driver busy through a whole move.
package drivers_test

import (
	"context"
	_ "embed"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/test/harness"
)

const (
	oldShardCount, newShardCount = 2, 3
	testTimeout                  = 8 * time.Minute
	// roundInterval limits the rounds of the quick drivers.
	roundInterval = 50 * time.Millisecond
	// reportSuffix is the part of a report that is the same in every round.
	reportSuffix = "|sad,happy|2020-01-01 09:00:00+09|23505|57014"
	moveScript   = "start --wait; cutover --percent 50; cutover; rollback; cutover; retire --yes; cleanup --yes"
)

//go:embed testdata/schema.sql
var schemaSQL string

// runRound runs one round on a connection that has TLS, search_path app and time zone Asia/Tokyo.
//
// A round inserts a note whose customer and tenant are round, inserts it again, lists the notes of
// the driver's account, and cancels a statement. It reports the number of notes, the moods and the
// time of one, and the two SQLSTATE values. The statements are prepared in the first round.
type runRound func(round int) (report string, err error)

// environment is what a driver connects to.
type environment struct {
	t            *testing.T
	ctx          context.Context
	dsn          string
	installation *postgres.Installation
}

var drivers = []struct {
	name string
	// start returns nil if the driver is not installed.
	start func(e *environment, accountID int) runRound
}{
	{"pgx", startPgx}, {"GORM", startGORM}, {"psql", startPsql}, {"psycopg", startPsycopg}, {"node-postgres",
		startNodePostgres}, {"JDBC", startJDBC},
}

func TestDrivers_KeepOneConnectionThroughAMove(t *testing.T) {
	shorttest.SkipServerTest(t)
	binary, err := harness.BuildBinary(t.Context(), t.TempDir())
	require.NoError(t, err)
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		cluster, e := startCluster(t, binary)
		rounds := map[string]runRound{"key parameter types": startKeyTypeCheck(e, len(drivers))}
		for accountID, driver := range drivers {
			if run := driver.start(e, accountID); run != nil {
				rounds[driver.name] = run
				continue
			}
			t.Run(driver.name, func(t *testing.T) {
				require.Empty(t, os.Getenv("PGREKEY_TEST_ALL_DRIVERS"), "%s is not installed", driver.name)
				t.Skipf("%s is not installed; .ci/run installs it", driver.name)
			})
		}
		steps, err := experiment.ParseScript("sleep 0s;"+moveScript, newShardCount)
		require.NoError(t, err)
		roundCounts := map[string]*int{}
		for name := range rounds {
			roundCounts[name] = new(int)
		}
		for _, step := range steps {
			var isStepDone atomic.Bool
			var group errgroup.Group
			for name, run := range rounds {
				group.Go(func() error { return repeatRounds(name, run, roundCounts[name], &isStepDone) })
			}
			if step.Arguments != nil {
				_, err = cluster.RunCommand(e.ctx, step.Arguments...)
			}
			isStepDone.Store(true)
			require.NoError(t, group.Wait(), step.Text)
			require.NoError(t, err)
		}
	})
}

// repeatRounds returns after a round that began when the step was done.
func repeatRounds(name string, run runRound, roundCount *int, isStepDone *atomic.Bool) error {
	for isLast := false; !isLast; time.Sleep(roundInterval) {
		isLast = isStepDone.Load()
		*roundCount++
		report, err := run(*roundCount)
		if err != nil {
			return fmt.Errorf("round %d of %s: %w", *roundCount, name, err)
		}
		if expected := fmt.Sprint(*roundCount, reportSuffix); report != expected {
			return fmt.Errorf("%s reported %q instead of %q", name, report, expected)
		}
	}
	return nil
}

func startCluster(t *testing.T, binary string) (*tempcluster.Cluster, *environment) {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	t.Cleanup(cancel)
	installation := postgrestest.FindInstallation(t)
	cluster, dsn := startTempCluster(ctx, t, tempcluster.ClusterOptions{
		Binary: binary, ShardCount: oldShardCount, ReplicaCount: 1, RouterCount: 1, Schema: schemaSQL,
		Environment: []string{postgres.BinDirectoryVariable + "=" + installation.BinDirectory},
	})
	e := &environment{t: t, ctx: ctx, dsn: dsn, installation: installation}
	require.Contains(t, e.openConnection().PgConn().ParameterStatus("server_version"), fmt.Sprint(installation.MajorVersion, "."))
	return cluster, e
}

// startTempCluster starts a cluster that is destroyed when the test ends, and returns the DSN of its first router.
func startTempCluster(ctx context.Context, t *testing.T, options tempcluster.ClusterOptions) (*tempcluster.Cluster, string) {
	cluster, err := tempcluster.CreateCluster(options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			harness.SaveLogs(t, cluster)
		}
		require.NoError(t, cluster.Destroy())
	})
	require.NoError(t, cluster.Start(ctx))
	status, err := cluster.GetClusterStatus(ctx)
	require.NoError(t, err)
	return cluster, status.Routers[0].DSN + "?sslmode=require"
}

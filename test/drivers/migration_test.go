package drivers_test

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"
	"github.com/stretchr/testify/require"
	gormpostgres "gorm.io/driver/postgres"
	"gorm.io/gorm"
	"gorm.io/gorm/logger"

	"github.com/pgrekey/pgrekey/internal/base/shorttest"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/test/harness"
)

// rankedOwnerCount is a number of owners that has rows on every shard and in each half of the ranges.
const rankedOwnerCount = 24

// acknowledgedValues has, by a query for the rows with the ids $1, the value of each id.
type acknowledgedValues map[string]map[int64]int64

// migrationTools each add the column NAME_rank with the default 7 to invoices, and create the table NAME_reminders.
var migrationTools = []struct {
	name string
	// migrate returns false if the tool is not installed.
	migrate func(*environment) bool
	// nextScript runs after the migration.
	nextScript string
}{
	{"alembic", func(e *environment) bool {
		return e.runPython("alembic", "-c", "testdata/alembic/alembic.ini", "upgrade", "head")
	}, "cutover --percent 50"},
	{"gorm", migrateWithGORM, "cutover"},
	{"django", func(e *environment) bool {
		return e.runPython("django", "migrate", "--pythonpath", "testdata/django", "--settings", "settings")
	}, "verify"},
}

// runPython runs a module as a program, and returns false if it is not installed.
func (e *environment) runPython(module string, arguments ...string) bool {
	if exec.CommandContext(e.ctx, debianPython, "-c", "import psycopg2, "+module).Run() != nil {
		return false
	}
	command := exec.CommandContext(e.ctx, debianPython, append([]string{"-B", "-m", module}, arguments...)...)
	command.Env = e.listVariables()
	output, err := command.CombinedOutput()
	require.NoError(e.t, err, string(output))
	return true
}

func migrateWithGORM(e *environment) bool {
	type invoice struct {
		ID       int64
		GormRank int32 `gorm:"not null;default:7;index"`
	}
	type gormReminder struct {
		ID                              int64
		CustomerID, TenantID, AccountID int64 `gorm:"not null"`
	}
	config, err := pgx.ParseConfig(e.dsn)
	require.NoError(e.t, err)
	pool := stdlib.OpenDB(*config)
	defer pool.Close()
	db, err := gorm.Open(gormpostgres.New(gormpostgres.Config{Conn: pool}), &gorm.Config{Logger: logger.Discard})
	require.NoError(e.t, err)
	require.NoError(e.t, db.AutoMigrate(&invoice{}, &gormReminder{}))
	return true
}

func TestMigrationTools_AddAColumnDuringAMove(t *testing.T) {
	shorttest.SkipServerTest(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	t.Cleanup(cancel)
	binary, err := harness.BuildBinary(ctx, t.TempDir())
	require.NoError(t, err)
	testbed, err := tempcluster.CreateTestbed(tempcluster.ClusterOptions{Binary: binary, ShardCount: oldShardCount, ReplicaCount: 1},
		workload.ShapeText, 5e6)
	require.NoError(t, err)
	t.Cleanup(func() { harness.DestroyTestbed(t, testbed) })
	require.NoError(t, testbed.Start(ctx))
	require.NoError(t, testbed.SeedDataset(ctx))
	status, err := testbed.GetClusterStatus(ctx)
	require.NoError(t, err)
	// The tools use one router, and the test's statements the other.
	e := &environment{t: t, ctx: ctx, dsn: status.Routers[0].DSN + "?sslmode=require"}
	client := connectTo(e, status.Routers[1].DSN)
	runScript := func(script string) {
		steps, err := experiment.ParseScript(script, newShardCount)
		require.NoError(t, err)
		for _, step := range steps {
			_, err := testbed.RunCommand(ctx, step.Arguments...)
			require.NoError(t, err)
		}
	}
	require.NoError(t, testbed.StartLoad(ctx, workload.Config{
		WriteRate: 150, ReadRate: 300, OldKeyShare: 0.04, NewKeyShare: 0.04, NoKeyShare: 0.04,
	}))
	runScript("start --wait")

	expected := acknowledgedValues{}
	for _, tool := range migrationTools {
		if tool.migrate(e) {
			require.True(t, tool.migrate(e), "the second run has nothing to do")
			writeNewObjects(e, client, tool.name, expected)
		} else {
			require.Empty(t, os.Getenv("PGREKEY_TEST_ALL_DRIVERS"), "%s is not installed; .ci/run installs it", tool.name)
		}
		runScript(tool.nextScript)
	}
	requireOwnersMatch(e, testbed, expected)
	runScript("abort")
	requireOwnersMatch(e, testbed, expected)
}

func connectTo(e *environment, dsn string) *pgx.Conn {
	conn, err := pgx.Connect(e.ctx, dsn)
	require.NoError(e.t, err)
	e.t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return conn
}

// writeNewObjects sets the new column in one invoice of each of several owners, and inserts a reminder for each.
func writeNewObjects(e *environment, client *pgx.Conn, toolName string, expected acknowledgedValues) {
	rows, _ := client.Query(e.ctx, fmt.Sprintf("SELECT id, customer_id, tenant_id, "+
		"account_id FROM invoices WHERE %s_rank = 7 ORDER BY md5(id::text) LIMIT %d", toolName, rankedOwnerCount))
	invoices, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) ([]any, error) { return row.Values() })
	require.NoError(e.t, err)
	require.Len(e.t, invoices, rankedOwnerCount)
	ranks, customers := map[int64]int64{}, map[int64]int64{}
	for index, keys := range invoices {
		var reminderID int64
		require.NoError(e.t, client.QueryRow(e.ctx, "INSERT INTO "+toolName+
			"_reminders (customer_id, tenant_id, account_id) VALUES ($1, $2, $3) RETURNING id", keys[1:]...).Scan(&reminderID))
		_, err := client.Exec(e.ctx, fmt.Sprintf("UPDATE invoices SET %s_rank = %d WHERE id = $1 AND customer_id = $2 AND "+
			"tenant_id = $3 AND account_id = $4", toolName, 100+index), keys...)
		require.NoError(e.t, err)
		require.NotContains(e.t, customers, reminderID, "two shards issued the same id")
		ranks[keys[0].(int64)], customers[reminderID] = int64(100+index), keys[1].(int64)
	}
	expected["SELECT id, "+toolName+"_rank FROM public.invoices WHERE id = ANY ($1)"] = ranks
	expected["SELECT id, customer_id FROM public."+toolName+"_reminders WHERE id = ANY ($1)"] = customers
}

// requireOwnersMatch stops the load.
// It requires that no request failed or waited over 2 s, and that the owning layout has every acknowledged value.
func requireOwnersMatch(e *environment, testbed *tempcluster.Testbed, expected acknowledgedValues) {
	dsns, err := testbed.ListOwnerDSNs(e.ctx)
	require.NoError(e.t, err)
	report, err := testbed.CheckHistory(e.ctx, dsns)
	require.NoError(e.t, err)
	require.True(e.t, report.HasPassed(), report.String())
	e.t.Logf("%s; longest write wait %s", report, report.MaxWriteWait)
	for query, expectedValues := range expected {
		actualValues := map[int64]int64{}
		for _, dsn := range dsns {
			var id, value int64
			rows, _ := connectTo(e, dsn).Query(e.ctx, query, slices.Collect(maps.Keys(expectedValues)))
			_, err := pgx.ForEachRow(rows, []any{&id, &value}, func() error { actualValues[id] = value; return nil })
			require.NoError(e.t, err)
		}
		if strings.Contains(query, "invoices") { // The history check accounts for those that the load has deleted.
			maps.DeleteFunc(expectedValues, func(id, _ int64) bool { _, exists := actualValues[id]; return !exists })
		}
		require.NotEmpty(e.t, actualValues)
		require.Equal(e.t, expectedValues, actualValues, query)
	}
}

package faults_test

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/control/api"
	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/test/faults"
	"github.com/pgrekey/pgrekey/test/harness"
)

const (
	testTimeout     = 6 * time.Minute
	fullSizeTimeout = 30 * time.Minute
	waitTimeout     = 90 * time.Second
	// soakDuration is the time under load between two steps, so that each state receives requests.
	soakDuration = time.Second
)

// isFullSize selects the sizes of the long set.
var isFullSize = os.Getenv("PGREKEY_TEST_FULL_SIZE") != ""

// recordSchema has the table that scenarios write by hand. Its bodies are not compressed, so their size is that of their WAL.
const recordSchema = `
CREATE TABLE records (
    customer_id bigint NOT NULL,
    tenant_id bigint NOT NULL,
    account_id bigint NOT NULL,
    id bigint NOT NULL,
    total bigint NOT NULL DEFAULT 0,
    body text NOT NULL DEFAULT '',
    PRIMARY KEY (customer_id, tenant_id, account_id, id)
);
ALTER TABLE records ALTER body SET STORAGE EXTERNAL;`

// recordTenantCount is a number of tenants that has records on every new shard.
const recordTenantCount = 97

// fixture is the cluster of one sandbox.
type fixture struct {
	*faults.Cluster
	t      *testing.T
	ctx    context.Context
	client *api.Client
	// shardA is the first old shard, and customerA one of its customers.
	shardA    string
	customerA int64
	// totals is the test's own record of its acknowledged writes to records, by id.
	totals map[int64]int64
}

// runScenario calls scenario in a sandbox, with a seeded cluster that has no load yet.
func runScenario(t *testing.T, options faults.ClusterOptions, scenario func(*fixture)) {
	t.Helper()
	runInSandbox(t, func() {
		timeout := testTimeout
		if isFullSize {
			timeout = fullSizeTimeout
		}
		ctx, cancel := context.WithTimeout(interruptContext, timeout)
		defer cancel()
		options.Binary, options.ExtraSchema, options.DatasetBytes =
			os.Getenv(binaryVariable), recordSchema+options.ExtraSchema, cmp.Or(options.DatasetBytes, 20e6)
		outputDirectory := harness.CreateEvidenceDirectory(t)
		cluster, err := faults.StartCluster(ctx, options)
		if cluster != nil {
			defer cluster.Close()
			defer func() {
				if t.Failed() {
					t.Log(cluster.FormatLogTails())
					require.NoError(t, cluster.SaveLogs(outputDirectory))
					cluster.StopLoad()
					require.NoError(t, cluster.History.Save(filepath.Join(outputDirectory, "history")))
				}
			}()
		}
		require.NoError(t, err)
		scenario(&fixture{
			Cluster: cluster, t: t, ctx: ctx, client: api.NewClient(cluster.Config.BuildClient()), totals: map[int64]int64{},
			shardA: cluster.View.GetState().Map.Current.Shards[0], customerA: cluster.Dataset.FindCustomer(0, 1),
		})
	})
}

// runLoadedScenario is runScenario for the usual cluster, under load.
func runLoadedScenario(t *testing.T, scenario func(*fixture)) {
	t.Helper()
	runScenario(t, faults.ClusterOptions{}, func(f *fixture) {
		f.startLoad()
		scenario(f)
	})
}

func (f *fixture) startLoad() {
	f.t.Helper()
	require.NoError(f.t, f.StartLoads(f.ctx))
	f.waitForDuration(soakDuration)
}

func (f *fixture) waitForDuration(duration time.Duration) {
	f.t.Helper()
	require.NoError(f.t, timeutil.Sleep(f.ctx, duration))
}

func (f *fixture) runScript(script string) {
	f.t.Helper()
	require.NoError(f.t, f.RunScript(f.ctx, script))
}

// runInBackground returns a function that waits for task and requires its success.
func (f *fixture) runInBackground(task func() error) (wait func()) {
	result := make(chan error, 1)
	go func() { result <- task() }()
	return func() {
		f.t.Helper()
		require.NoError(f.t, <-result)
	}
}

func (f *fixture) startScript(script string) (wait func()) {
	return f.runInBackground(func() error { return f.RunScript(f.ctx, script) })
}

// requireFault takes the result of an injection, and returns a function that heals the fault.
func (f *fixture) requireFault(heal faults.Heal, err error) func() {
	f.t.Helper()
	require.NoError(f.t, err)
	return func() { require.NoError(f.t, heal()) }
}

// armFailpoint returns a function that waits until a process has reached the failpoint.
func (f *fixture) armFailpoint(name string, action faults.Action) (waitUntilReached func() (heal func())) {
	f.t.Helper()
	failpoint, err := f.ArmFailpoint(name, action)
	require.NoError(f.t, err)
	return func() func() {
		ctx, cancel := context.WithTimeout(f.ctx, waitTimeout)
		defer cancel()
		return f.requireFault(failpoint.WaitUntilReached(ctx))
	}
}

// stopInstance crashes instance, and keeps its agent from restarting it until restart is called.
func (f *fixture) stopInstance(instance faults.Instance) (restart func()) {
	f.t.Helper()
	restart = f.requireFault(faults.Pause(faults.SelectNode(instance.Host)))
	f.requireFault(faults.Kill(f.SelectInstance(instance)))
	return restart
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); f.waitForDuration(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("timed out after %s waiting until %s; the move's status is %+v", waitTimeout, description, f.getStatus())
		}
	}
}

func (f *fixture) waitUntilHealthy() {
	f.t.Helper()
	require.NoError(f.t, f.WaitUntilHealthy(f.ctx))
}

func (f *fixture) getStatus() *workflow.Status {
	f.t.Helper()
	status, err := f.client.GetStatus(f.ctx)
	require.NoError(f.t, err)
	return status
}

// getSource returns the status of the stream of shard, or the zero value.
func (f *fixture) getSource(shard string) workflow.SourceStatus {
	f.t.Helper()
	sources := f.getStatus().Sources
	if index := slices.IndexFunc(sources, func(source workflow.SourceStatus) bool { return source.Shard == shard }); index >= 0 {
		return sources[index]
	}
	return workflow.SourceStatus{}
}

// waitForSource is getSource for a running stream, whose agent can answer too late for one status.
func (f *fixture) waitForSource(shard string) (source workflow.SourceStatus) {
	f.t.Helper()
	f.waitUntil("the agent of "+shard+" reports its stream", func() bool {
		source = f.getSource(shard)
		return source.Generation > 0
	})
	return source
}

func (f *fixture) getGroup(shard string) *shardmap.Group   { return f.View.GetState().Groups[shard] }
func (f *fixture) getPrimary(shard string) faults.Instance { return f.ListInstances(shard)[0] }

func (f *fixture) listNewShards() []string { return f.View.GetState().Map.Move.Target.Shards }

func (f *fixture) openConnection(dsn string) *pgx.Conn {
	f.t.Helper()
	conn, err := pgx.Connect(f.ctx, dsn)
	require.NoError(f.t, err)
	return conn
}

// connectPrimary connects as the administrator, without a router. The fence treats the session's writes like a router's.
func (f *fixture) connectPrimary(shard string) *pgx.Conn {
	f.t.Helper()
	status, err := f.GetClusterStatus(f.ctx)
	require.NoError(f.t, err)
	return f.openConnection(
		status.Shards[slices.IndexFunc(status.Shards, func(candidate tempcluster.Shard) bool { return candidate.Name == shard })].GetPrimary().DSN +
			"&pgrekey.is_routed=on")
}

func (f *fixture) executeSQL(conn *pgx.Conn, sql string, arguments ...any) {
	f.t.Helper()
	_, err := conn.Exec(f.ctx, sql, arguments...)
	require.NoError(f.t, err, sql)
}

func (f *fixture) queryInteger(conn *pgx.Conn, sql string, arguments ...any) (value int64) {
	f.t.Helper()
	require.NoError(f.t, conn.QueryRow(f.ctx, sql, arguments...).Scan(&value), sql)
	return value
}

// waitUntilCommitWaits returns when a statement on records has committed on the primary of conn, and waits for a standby.
func (f *fixture) waitUntilCommitWaits(conn *pgx.Conn) {
	f.t.Helper()
	f.waitUntil("a commit waits for the standbys", func() bool {
		return f.queryInteger(conn, `SELECT count(*) FROM pg_stat_activity JOIN pg_locks USING (pid)
			WHERE wait_event = 'SyncRep' AND relation = 'public.records'::regclass`) > 0
	})
}

// formatInsert returns a statement that inserts the record id on shard A, with the total 0.
func (f *fixture) formatInsert(id int64) string {
	return fmt.Sprintf("INSERT INTO public.records (customer_id, tenant_id, account_id, id) VALUES (%d, %d, 1, %d)",
		f.customerA, id%recordTenantCount, id)
}

// copyRecords inserts count records from firstID on, with the total 0. conn is the primary of shard A.
func (f *fixture) copyRecords(conn *pgx.Conn, firstID int64, count int) error {
	_, err := conn.CopyFrom(f.ctx, pgx.Identifier{"public", "records"}, []string{"customer_id", "tenant_id", "account_id", "id"},
		pgx.CopyFromSlice(count, func(index int) ([]any, error) {
			id := firstID + int64(index)
			return []any{f.customerA, id % recordTenantCount, int64(1), id}, nil
		}))
	for index := 0; err == nil && index < count; index++ {
		f.totals[firstID+int64(index)] = 0
	}
	return err
}

// requireMatch stops the load, and requires that the owning layout has exactly the clients' acknowledged writes.
func (f *fixture) requireMatch(probes ...faults.Probe) {
	f.t.Helper()
	f.waitUntilHealthy()
	f.waitForDuration(soakDuration)
	report, err := f.CheckRows(f.ctx, probes)
	require.NoError(f.t, err)
	require.True(f.t, report.HasPassed(), report.String())
	dsns, err := f.ListOwnerDSNs(f.ctx)
	require.NoError(f.t, err)
	rows, err := faults.QueryColumn[[2]int64](f.ctx, dsns, "SELECT ARRAY[id, total] FROM public.records")
	require.NoError(f.t, err)
	storedIDs := make(map[int64]bool, len(rows))
	for _, row := range rows {
		if total, isExpected := f.totals[row[0]]; !isExpected || total != row[1] || storedIDs[row[0]] {
			f.t.Fatalf("record %d is stored with the total %d; expected: %t, with the total %d; duplicated: %t",
				row[0], row[1], isExpected, total, storedIDs[row[0]])
		}
		storedIDs[row[0]] = true
	}
	require.Equal(f.t, len(f.totals), len(rows), "acknowledged records are lost")
}

// requireMatchAfterCutoverAndAbort finishes the cutover, checks the new shards, aborts under load, and checks the old shards.
func (f *fixture) requireMatchAfterCutoverAndAbort() {
	f.t.Helper()
	f.runScript("cutover")
	f.requireMatch()
	f.startLoad()
	f.runScript("abort")
	f.requireMatch()
}

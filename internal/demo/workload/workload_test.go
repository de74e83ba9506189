package workload_test

import (
	"fmt"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/checker"
	"github.com/pgrekey/pgrekey/internal/demo/example"
	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// database is one plain PostgreSQL server with a seeded dataset, which is the reference for a correct cluster.
type database struct {
	conn    *pgx.Conn
	dsn     string
	dataset *workload.Dataset
}

func startDatabase(t *testing.T, shape workload.Shape, shardCount int) *database {
	t.Helper()
	server := postgrestest.StartServer(t)
	user := url.UserPassword(server.Credentials.AdministratorUser, server.Credentials.AdministratorPassword)
	d := &database{
		conn: server.Connect(t), dsn: fmt.Sprintf("postgres://%s@%s/%s?sslmode=require", user, server.Address, postgrestest.Database),
	}
	_, err := d.conn.Exec(t.Context(), "SET search_path = public; "+example.Schema)
	require.NoError(t, err)
	d.dataset, err = workload.NewDataset(shape, 6000*shape.GetRowBytes(), shardCount)
	require.NoError(t, err)
	require.NoError(t, d.dataset.Seed(t.Context(), slices.Repeat([]string{d.dsn}, shardCount)))
	return d
}

// runLoad calls poll repeatedly under load, until the load has inserted insertCount rows that still exist.
func (d *database) runLoad(t *testing.T, insertCount int, poll func()) history.History {
	t.Helper()
	generator, err := workload.StartGenerator(t.Context(), workload.Config{
		DSNs: []string{d.dsn}, Dataset: d.dataset, WriteRate: 1500, ReadRate: 1500, ConnectionCount: 4,
		OldKeyShare: 0.1, NewKeyShare: 0.1, NoKeyShare: 0.1,
	})
	require.NoError(t, err)
	defer generator.Stop()
	for rowCount, deadline := 0, time.Now().Add(2*time.Minute); rowCount < insertCount; time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the load inserted %d rows; expected %d", rowCount, insertCount)
		poll()
		require.NoError(t, d.conn.QueryRow(t.Context(), "SELECT count(*) FROM invoices WHERE id > 0").Scan(&rowCount))
	}
	return generator.Stop()
}

func (d *database) checkHistory(t *testing.T, operations history.History, allowErrors bool) *checker.Report {
	t.Helper()
	report, err := checker.CheckHistory(t.Context(), checker.Options{
		History: operations, Seed: d.dataset, Storage: checker.Shards{d.dsn}, AllowErrors: allowErrors,
	})
	require.NoError(t, err)
	return report
}

func TestGenerator_PassesTheCheckerOnOneServer(t *testing.T) {
	t.Parallel()
	for _, shape := range workload.Shapes {
		t.Run(string(shape), func(t *testing.T) {
			t.Parallel()
			d := startDatabase(t, shape, 2)
			operations := d.runLoad(t, 150, func() {})
			report := d.checkHistory(t, operations, false)
			require.True(t, report.HasPassed(), report.String())
			for kind := range history.KindCount {
				require.True(t, slices.ContainsFunc(operations, func(operation history.Operation) bool {
					return operation.Kind == kind && len(operation.Rows) > 0
				}), "no %s returned a row", kind)
			}

			_, err := d.conn.Exec(t.Context(), "UPDATE invoice_lines SET amount = -amount WHERE id = (SELECT max(id) FROM invoice_lines)")
			require.NoError(t, err)
			require.Equal(t, []checker.ViolationKind{checker.CorruptRow}, d.checkHistory(t, operations, false).ListViolationKinds())
		})
	}
}

func TestCheck_PartitionsFindWhatOneCheckerFinds(t *testing.T) {
	t.Parallel()
	d := startDatabase(t, workload.ShapeNarrow, 2)
	operations := d.runLoad(t, 150, func() {})
	checkPartitions := func() *checker.Report {
		merged := &checker.Report{}
		for index := range 3 {
			partition := checker.Partition{Index: index, Count: 3}
			report, err := checker.CheckHistory(t.Context(), checker.Options{
				History: partition.SelectOperations(operations), Seed: d.dataset, Partition: partition, AllowErrors: true,
				Storage: checker.PartitionedShards{Shards: checker.Shards{d.dsn}, Partition: partition},
			})
			require.NoError(t, err)
			merged.Merge(report)
		}
		return merged
	}
	// A list query for both sides of the boundary between two partitions, before the load.
	list := history.Operation{
		Kind: history.KindList, Scope: history.ScopeNoKey, Key: d.dataset.GetKey(-4091), SendTime: 1, ReplyTime: 2, IntendedTime: 1,
	}
	for id := list.Key.ID; len(list.Rows) < history.ListLimit; id-- {
		list.Rows = append(list.Rows, history.Observation{Number: id, ID: id, Value: history.Value{Version: 1, Total: -id}})
	}
	failedList := list
	failedList.Outcome, failedList.Rows = history.OutcomeFailed, nil
	operations = append(operations, failedList, list)
	require.Equal(t, d.checkHistory(t, operations, true).String(), checkPartitions().String())
	require.True(t, checkPartitions().HasPassed())

	operations[len(operations)-1].Rows = slices.Concat(list.Rows[1:8], list.Rows[9:])
	_, err := d.conn.Exec(t.Context(), "UPDATE invoices SET total = -total WHERE id % 100 = 0; DELETE FROM invoices WHERE id % 100 IN (1, -1)")
	require.NoError(t, err)
	expected, merged := d.checkHistory(t, operations, true), checkPartitions()
	require.Subset(t, merged.ListViolationKinds(), []checker.ViolationKind{checker.CorruptRow, checker.LostRow, checker.NotLinearizable})
	for kind, finding := range expected.Violations {
		require.Equal(t, finding.Count, merged.Violations[kind].Count, kind)
	}
}

func TestDatasetOptions_CreateDataset_SmallCustomers(t *testing.T) {
	t.Parallel()
	dataset, err := workload.DatasetOptions{Shape: workload.ShapeApplication, ByteCount: 1, ShardCount: 4, HasSmallCustomers: true}.CreateDataset()
	require.NoError(t, err)
	rowCounts := map[int64]int{}
	for id := -dataset.CountRows(); id < 0; id++ {
		rowCounts[dataset.GetKey(id).CustomerID]++
	}
	customerCounts := map[int]int{}
	for _, rowCount := range rowCounts {
		customerCounts[rowCount]++
	}
	require.Equal(t, map[int]int{2: 47 * 32, 64: 3}, customerCounts, "the number of customers, by their row count")
}

func TestDatasetOptions_CreateDataset(t *testing.T) {
	t.Parallel()
	dataset, err := workload.DatasetOptions{Shape: workload.ShapeText, ByteCount: 1e9, ShardCount: 4, LargestShardFactor: 5}.CreateDataset()
	require.NoError(t, err)
	var rowCounts [4]float64
	for id := -dataset.CountRows(); id < 0; id++ {
		rowCounts[dataset.FindShardIndex(dataset.GetKey(id).CustomerID)]++
	}
	for _, rowCount := range rowCounts[1:] {
		require.InEpsilon(t, 5, rowCounts[0]/rowCount, 0.1)
	}
}

func TestGenerator_RecordsUnknownOutcomesAndReconnects(t *testing.T) {
	t.Parallel()
	d := startDatabase(t, workload.ShapeNarrow, 1)
	operations := d.runLoad(t, 300, func() {
		_, err := d.conn.Exec(t.Context(), `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
			WHERE backend_type = 'client backend' AND pid <> pg_backend_pid() AND backend_start < now() - interval '200 ms'`)
		require.NoError(t, err)
	})
	report := d.checkHistory(t, operations, true)
	require.True(t, report.HasPassed(), report.String())
	require.Positive(t, report.UnknownCount)
	require.Positive(t, report.FailedCount)
}

func TestGenerator_MakesOneShardFourTimesAsHot(t *testing.T) {
	t.Parallel()
	const shardCount = 4
	d := startDatabase(t, workload.ShapeNarrow, shardCount)
	operations := d.runLoad(t, 300, func() {})
	hotCount := 0
	for _, operation := range operations {
		if d.dataset.FindShardIndex(operation.Key.CustomerID) == 0 {
			hotCount++
		}
	}
	require.InDelta(t, 4, float64(hotCount)*(shardCount-1)/float64(len(operations)-hotCount), 1.2)
}

package e2e_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/test/harness"
)

// Each insert needs a new entry, so every crash meets entries that are being stored.
func TestLookup_FindsEveryRowAfterFailoversOfIndexShards(t *testing.T) {
	f := startFixture(t, 1, workload.ShapeText, "CREATE TABLE orders (customer_id bigint, tenant_id bigint, account_id bigint);")
	f.runScript("run")
	ctx, stopWriters := context.WithCancel(f.ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWriters()
	var lastCustomerID, committedCount atomic.Int64
	for writerIndex := range 4 {
		writer, reader := f.connectRouter(writerIndex%2), f.connectRouter(1-writerIndex%2)
		writers.Go(func() {
			for ctx.Err() == nil {
				customerID := lastCustomerID.Add(1)
				if _, err := writer.Exec(f.ctx, "INSERT INTO orders VALUES ($1, $1, 1)", customerID); err != nil {
					continue // The crash ended the transaction, or left its outcome unknown.
				}
				if tag, err := reader.Exec(f.ctx, "SELECT FROM orders WHERE customer_id = $1", customerID); err == nil {
					assert.EqualValues(t, 1, tag.RowsAffected(), "customer %d", customerID)
					committedCount.Add(1)
				}
			}
		})
	}
	waitForCommits := func() {
		expectedCount := committedCount.Load() + 50
		f.waitUntil("the writers commit", func() bool { return committedCount.Load() >= expectedCount })
	}
	for _, shard := range f.getClusterStatus().ListShards(tempcluster.LayoutTarget) {
		waitForCommits()
		require.NoError(t, harness.KillProcess(shard.GetPrimary().PID))
	}
	waitForCommits()
	stopWriters()
	writers.Wait()

	// This includes the rows whose commit had an unknown outcome.
	reader := f.connectRouter(0)
	for _, customerID := range queryColumn[int64](f, f.connectPrimaries(tempcluster.LayoutTarget), "SELECT customer_id FROM public.orders") {
		require.EqualValues(t, 1, f.executeSQL(reader, "SELECT FROM orders WHERE customer_id = $1", customerID), "customer %d", customerID)
	}
}

// Both routers get only statements by the old key. Most customers are new to them, and each whale is on several shards.
func TestLookup_OldKeyHistoryIsLinearizable(t *testing.T) {
	f := startFixture(t, oldShardCount, workload.ShapeApplication)
	require.NoError(t, f.StartLoad(f.ctx, workload.Config{WriteRate: 100, ReadRate: 300, IsOldKeyOnly: true}))
	f.runScript("start --wait; cutover --percent 50; sleep 1s; cutover; rollback; cutover --percent 50")
	require.NoError(t, harness.KillProcess(f.getClusterStatus().ListShards(tempcluster.LayoutTarget)[0].GetPrimary().PID))
	f.runScript("sleep 2s; cutover; retire --yes; sleep 1s")
	report := f.checkData(f.listPrimaryDSNs(tempcluster.LayoutCurrent))
	require.True(t, report.HasPassed(), report.String())
	t.Log(report)
}

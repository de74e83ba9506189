package e2e_test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/test/harness"
)

var partialMoveCount = flag.Int("partial.moves", 4, "number of consecutive partial moves")

const orderSchema = "CREATE TABLE orders (id bigserial PRIMARY KEY, customer_id bigint, tenant_id bigint, account_id bigint);"

func (f *fixture) listShardNames(layout string) (names []string) {
	for _, shard := range f.getClusterStatus().ListShards(layout) {
		names = append(names, shard.Name)
	}
	return names
}

// startOrderWriter inserts rows that each need a new lookup entry, and reads them by it. stop returns their number.
func (f *fixture) startOrderWriter(conn *pgx.Conn) (stop func() int64) {
	ctx, cancel := context.WithCancel(f.ctx)
	var writing sync.WaitGroup
	var orderCount atomic.Int64
	writing.Go(func() {
		for customerID := int64(1); ctx.Err() == nil; customerID++ {
			_, err := conn.Exec(f.ctx, "INSERT INTO orders (customer_id, tenant_id, account_id) VALUES ($1, $1, 1)", customerID)
			tag, readErr := conn.Exec(f.ctx, "SELECT FROM orders WHERE customer_id = $1", 1+customerID*7919%(orderCount.Load()+1))
			if !assert.NoError(f.t, err) || !assert.NoError(f.t, readErr) || !assert.EqualValues(f.t, 1, tag.RowsAffected()) {
				return
			}
			orderCount.Store(customerID)
		}
	})
	stop = func() int64 {
		cancel()
		writing.Wait()
		return orderCount.Load()
	}
	f.t.Cleanup(func() { stop() })
	return stop
}

// The moves follow a re-key, so they inherit a lookup index. They replace the first shard, and a router sleeps through two of them.
func TestPartial_ConsecutiveMovesKeepEveryRowAndLookupEntry(t *testing.T) {
	f := startFixture(t, 1, workload.ShapeText, orderSchema)
	f.runScript("run --shards 2; retire --yes; cleanup --yes")
	routers := f.getClusterStatus().Routers
	load := testLoad
	load.DSNs = []string{routers[0].DSN}
	require.NoError(t, f.StartLoad(f.ctx, load))
	liveConn, pausedConn := f.connectRouter(0), f.connectRouter(1)
	ids := f.insertDocuments(liveConn)
	f.requireTotal(pausedConn, selectTotalSQL, ids[0])
	stopOrders := f.startOrderWriter(f.connectRouter(0))
	resumeRouter, err := harness.PauseProcess(routers[1].PID)
	require.NoError(t, err)
	defer resumeRouter()

	for moveIndex := range *partialMoveCount {
		shards := f.listShardNames(tempcluster.LayoutCurrent)
		flags := []string{
			"--source-shards " + shards[0] + " --shards 2",
			"--add-shards 1",
			fmt.Sprint("--isolate-tenant ", 1+moveIndex),
			"--source-shards " + strings.Join(shards[min(1, len(shards)-1):], ",") + " --shards 1",
		}[moveIndex%4]
		f.runScript("run " + flags + "; rollback; cutover")
		for _, id := range ids {
			f.incrementDocument(liveConn, id)
		}
		f.runScript("retire --yes; cleanup --yes")
		f.executeSQL(liveConn, "INSERT INTO currencies (code) VALUES ($1)", fmt.Sprint("X", moveIndex))
		t.Logf("move %d: %s gave %v", moveIndex+1, flags, f.listShardNames(tempcluster.LayoutCurrent))
		if moveIndex == 1 {
			receiveTotal := f.sendRequest(pausedConn, incrementDocumentSQL, ids[0])
			resumeRouter()
			f.recordIncrements(ids[0], 1)
			require.Equal(t, formatInteger(f.documents[ids[0]].Total), receiveTotal())
		}
	}

	orderCount := stopOrders()
	f.requireMatch(tempcluster.LayoutCurrent, len(f.listShardNames(tempcluster.LayoutCurrent)))
	primaries := f.connectPrimaries(tempcluster.LayoutCurrent)
	require.Len(t, slices.Compact(queryColumn[int64](f, primaries, "SELECT count(*) FROM public.currencies")), 1)
	require.Len(t, queryColumn[int64](f, primaries, "SELECT id FROM public.orders"), int(orderCount))
	for customerID := range orderCount {
		require.EqualValues(t, 1, f.executeSQL(pausedConn, "SELECT FROM orders WHERE customer_id = $1", customerID+1), "customer %d", customerID+1)
	}
}

func TestPartial_SplitLeavesOtherShardsAloneAndAbortsInEachPhase(t *testing.T) {
	f := startLoadedFixture(t)
	shards, unaffected := f.listShardNames(tempcluster.LayoutCurrent), f.connectPrimaries(tempcluster.LayoutCurrent)[:1]
	const objectsSQL = `SELECT slot_name::text FROM pg_replication_slots WHERE slot_type = 'logical' UNION ALL SELECT pubname FROM pg_publication
		UNION ALL SELECT tgname FROM pg_trigger WHERE tgrelid = 'public.invoices'::regclass ORDER BY 1`
	objects := queryColumn[string](f, unaffected, objectsSQL)
	start := "start --source-shards " + shards[1] + " --shards 2"
	for _, script := range []string{start, start + "; pause; sleep 2s", start + " --wait; cutover --percent 50", start + " --wait; cutover"} {
		f.runScript(script)
		require.Equal(t, objects, queryColumn[string](f, unaffected, objectsSQL), script)
		f.runScript("abort; cleanup --yes")
	}
	require.InEpsilon(t, datasetBytes/2, f.getMoveStatus().CopiedBytes, 0.5)
	f.requireMatch(tempcluster.LayoutCurrent, oldShardCount)
}

func TestPartial_DeletionOfMovedRowsIsThrottledAndSurvivesCrashes(t *testing.T) {
	f := startLoadedFixture(t)
	f.runScript("run --add-shards 1")
	require.InEpsilon(t, datasetBytes/3, f.getMoveStatus().CopiedBytes, 0.3)
	f.runScript("throttle --max-rate 100kB")
	retired := f.startScript("retire --yes --skip-verification")
	f.waitUntil("the deletion runs", func() bool { return f.getMoveStatus().Phase == "purging" })
	require.ErrorContains(t, f.tryScript("abort"), "the move is ending")
	f.waitForDuration(soakDuration)
	status := f.getClusterStatus()
	require.NoError(t, harness.KillProcess(status.ListShards(tempcluster.LayoutCurrent)[0].GetPrimary().PID))
	for _, agent := range status.Agents {
		require.NoError(t, harness.KillProcess(agent.PID))
	}
	f.waitForDuration(soakDuration)
	require.Equal(t, "purging", f.getMoveStatus().Phase)
	f.runScript("throttle --reset")
	require.NoError(t, <-retired)
	dsns := f.listPrimaryDSNs(tempcluster.LayoutCurrent)
	require.Len(t, dsns, oldShardCount+1)
	output, err := f.RunCommand(f.ctx, "cluster", "status", "--usage")
	require.NoError(t, err)
	require.Regexp(t, `SIZE +WRITES +DISK\n(shard\d_00\d +[\d.]+ MB +\d+/s .*\n){3}\nHEAVIEST customer_id`, string(output))
	report := f.checkData(dsns)
	require.True(t, report.HasPassed(), report.String())
}

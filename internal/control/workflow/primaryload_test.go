package workflow_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

// oldestSnapshotQuery returns the seconds for which the oldest transaction that holds back vacuum has been open.
const oldestSnapshotQuery = `SELECT coalesce(max(extract(epoch FROM clock_timestamp() - xact_start)), 0)::float8 FROM pg_stat_activity
	WHERE coalesce(backend_xmin, backend_xid) IS NOT NULL AND backend_type <> 'autovacuum worker'`

// watchSnapshots samples the servers of hosts until the returned function is called, which returns the highest age.
func (f *fixture) watchSnapshots(hosts []string) func() time.Duration {
	var stops []func() float64
	for _, host := range hosts {
		conn, maxSeconds := f.servers[host].Connect(f.t), 0.0
		stop := f.runInBackground(func(ctx context.Context) {
			for seconds := 0.0; timeutil.Sleep(ctx, 100*time.Millisecond) == nil; maxSeconds = max(maxSeconds, seconds) {
				if err := conn.QueryRow(ctx, oldestSnapshotQuery).Scan(&seconds); err != nil && ctx.Err() == nil {
					f.t.Error(err)
				}
			}
		})
		stops = append(stops, func() float64 { stop(); return maxSeconds })
	}
	return func() (maxAge time.Duration) {
		for _, stop := range stops {
			maxAge = max(maxAge, time.Duration(stop()*float64(time.Second)))
		}
		return maxAge
	}
}

// listReadRowCounts returns the rows of each table that any scan of the shard's primary has read. It ends the other sessions first.
func (f *fixture) listReadRowCounts(shard string) []string {
	f.executeSQL(f.conns[shard], `SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity
		WHERE backend_type = 'client backend' AND pid <> pg_backend_pid(); SELECT pg_stat_force_next_flush()`)
	return f.queryTexts(f.conns[shard], `SELECT concat_ws(' ', relname, seq_tup_read + coalesce(idx_tup_fetch, 0))
		FROM pg_stat_user_tables WHERE schemaname = 'public' ORDER BY 1`)
}

func TestWorkflow_ReadsNoRowOfAServingPrimaryFromPlanToRetirement(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(3000)+formatEventSchema(300)+`;
		CREATE TABLE reference_rates (code text, day date, rate integer, PRIMARY KEY (code, day));
		INSERT INTO reference_rates SELECT 'it''s ' || n % 7, date '2000-01-01' + n, n FROM generate_series(1, 45000) AS n;
		CREATE MATERIALIZED VIEW holidays AS SELECT generate_series(1, 100) AS day;
		CREATE FUNCTION count_holidays() RETURNS bigint LANGUAGE sql STABLE RETURN (SELECT count(*) FROM holidays)`)
	oldShard, newShard := f.layouts[0][0], f.layouts[1][0]
	oldHosts, newHosts := f.addStandbys(oldShard), f.addStandbys(newShard)
	oldCounts := f.listReadRowCounts(oldShard)
	stopWatching := f.watchSnapshots(append(oldHosts, oldShard))

	// The plan finds a difference in the last chunk of a reference table.
	const change = "UPDATE reference_rates SET rate = -rate WHERE abs(rate) = 44995"
	f.executeSQL(f.conns[f.layouts[0][1]], change)
	request := preflight.Request{ShardCount: newShardCount, KeyColumns: []string{"tenant_id"}, AssumeUnique: []string{preflight.AssumeAll}}
	_, err := f.workflow.CreatePlan(t.Context(), request)
	require.ErrorContains(t, err, `the rows of reference table "public"."reference_rates" differ`)
	f.executeSQL(f.conns[f.layouts[0][1]], change)

	f.setThrottle(shardmap.Throttle{MaxRate: 5e5}) // The copy outlasts the limit of a snapshot.
	f.startMove()
	f.waitUntilStreaming()
	f.runRequest(shardmap.CommandCutover, 100)
	f.runRequest(shardmap.CommandRollback, 0)
	f.runRequest(shardmap.CommandCutover, 100)
	maxAge := stopWatching()
	require.Equal(t, oldCounts, f.listReadRowCounts(oldShard))

	newCounts := f.listReadRowCounts(newShard)
	stopWatching = f.watchSnapshots(append(newHosts, newShard))
	_, err = f.workflow.LocateTenant(t.Context(), "7")
	require.NoError(t, err)
	f.runRequest(shardmap.CommandRetire, 0)
	maxAge = max(maxAge, stopWatching())
	require.Equal(t, newCounts, f.listReadRowCounts(newShard))
	t.Logf("the oldest snapshot of a serving shard was %s old", maxAge)
	require.Less(t, maxAge, shardmap.DefaultMaxSnapshotAge)
}

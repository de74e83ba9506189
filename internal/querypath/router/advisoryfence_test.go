package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

func TestRun_AdvisoryLockFollowsRetirement(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, targetShardCount, router.Options{})
	oldShard := c.view.GetState().Map.Current.Shards[0]
	staleAddress := c.startRouter(shardmap.NewView(c.view.GetState()), router.Options{HoldTimeout: 100 * time.Millisecond})
	c.startMove()
	for _, tenantID := range c.listTenants(targetRangeCount) {
		moved := c.beginCut(tenantID, 0)
		require.NoError(t, moved.freezeRanges(time.Minute))
		moved.commitCut()
	}
	holder, caller := c.openConnection(), c.openConnection()
	executeSQL(t, holder, "BEGIN; SELECT pg_advisory_xact_lock(1); SELECT pg_advisory_lock(2)")
	require.Empty(t, queryColumn[int](t, c.admins[oldShard], `SELECT pid FROM pg_locks WHERE relation = 'pgrekey.shard_state'::regclass
		AND pid IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND classid = 0)`))

	// The new shards leave the move before the map does, and the old shard learns nothing.
	retiring := c.buildNextMap()
	retiring.Move.Phase = shardmap.PhaseRetiring
	for _, shard := range c.target.Shards {
		require.NoError(t, fence.InstallSchema(t.Context(), c.admins[shard], retiring, shard))
	}
	require.Equal(t, "57P01", postgres.GetSQLState(tryExecute(t, holder, "SELECT pg_advisory_lock(3)")))
	require.Equal(t, "40001", postgres.GetSQLState(tryExecute(t, c.connectTo(staleAddress), "SELECT pg_advisory_lock(4)")))

	result := startAsync(func() error { return tryExecute(t, caller, "SELECT pg_advisory_lock(5)") })
	require.Never(t, func() bool { return len(result) > 0 }, 200*time.Millisecond, 10*time.Millisecond)
	retired := c.buildNextMap()
	retired.Current, retired.Move = c.target, nil
	c.publishMap(retired)
	require.NoError(t, <-result)
	const listSQL = "SELECT objid FROM pg_locks WHERE locktype = 'advisory' AND classid = 0"
	require.Equal(t, []uint32{5}, queryColumn[uint32](t, c.admins[c.target.Shards[0]], listSQL))
	executeSQL(t, caller, "DISCARD ALL")
	require.Empty(t, queryColumn[uint32](t, c.admins[c.target.Shards[0]], listSQL))
}

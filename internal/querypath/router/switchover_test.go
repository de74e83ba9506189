package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// setSwitchover starts a switchover of shard, or ends it if switchover is nil.
func (c *cluster) setSwitchover(shard string, switchover *shardmap.Switchover) {
	c.updateState(func(state *shardmap.State) {
		group := *state.Groups[shard]
		group.TimelineStart.Timeline = 1 // Only a group with a primary has a switchover.
		group.Switchover, state.Groups[shard] = switchover, &group
	})
}

// A switchover waits for every connection in use, so it must not hold a request that the user of one needs to finish.
func TestRun_SwitchoverLetsOpenTransactionsFinish(t *testing.T) {
	t.Parallel()
	// A held request fails at once, instead of resuming when the switchover times out.
	c := startCluster(t, 1, 0, router.Options{MaxHeldRequestCount: -1})
	shard, conn, other := c.view.GetState().Map.Current.Shards[0], c.openConnection(), c.openConnection()
	executeSQL(t, conn, insertSQL, 1, 1, 1)
	const writeSQL, lockSQL = "UPDATE items SET total = total + 1 WHERE customer_id = 1", "SELECT pg_advisory_xact_lock(1)"
	for _, scenario := range []struct{ name, firstSQL, secondSQL string }{
		{"a setting after a write", writeSQL, "SET LOCAL work_mem = '5MB'"},
		{"an advisory lock after a write", writeSQL, lockSQL},
		{"a write after an advisory lock", lockSQL, writeSQL},
	} {
		executeSQL(t, conn, "BEGIN")
		executeSQL(t, conn, scenario.firstSQL)
		var startTime time.Time
		require.Eventually(t, func() bool {
			if time.Since(startTime) > shardmap.SwitchoverHoldTimeout { // The hold has expired before a request met it.
				startTime = time.Now()
				c.setSwitchover(shard, &shardmap.Switchover{ID: startTime.String()})
			}
			return tryExecute(t, other, "SELECT 1") != nil
		}, testTimeout, pollInterval, scenario.name)
		require.NoError(t, tryExecute(t, conn, scenario.secondSQL), scenario.name)
		c.setSwitchover(shard, nil)
		require.Eventually(t, func() bool { return tryExecute(t, other, "SELECT 1") == nil }, testTimeout, pollInterval, scenario.name)
		executeSQL(t, conn, "COMMIT")
	}
	require.Equal(t, []int64{3}, queryColumn[int64](t, conn, readSQL, 1, 1, 1))
}

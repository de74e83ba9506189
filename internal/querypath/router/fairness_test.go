package router_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// TestRun_TenantFairness gives one tenant more blocked or slow statements than the shard has connections.
func TestRun_TenantFairness(t *testing.T) {
	t.Parallel()
	const connectionLimit, clientCount, heavyKey, otherKey = 10, 14, 1, 2
	c := startCluster(t, 1, targetShardCount, router.Options{MaxShardConnectionCount: connectionLimit, HoldTimeout: 2 * testTimeout})
	shard, other := c.view.GetState().Map.Current.Shards[0], c.openConnection()
	var clients []*pgx.Conn
	for range clientCount {
		clients = append(clients, c.openConnection())
	}
	requireOtherTenantServed := func(t *testing.T, waitEventType string, expectedCount, customerID int) {
		c.waitForBackend(shard, fmt.Sprintf("(SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND wait_event_type = '%s') >= %d",
			waitEventType, expectedCount))
		for range 20 {
			executeSQL(t, other, incrementSQL, 1, customerID, otherKey)
			executeSQL(t, other, readSQL, 1, customerID, otherKey)
		}
	}
	runBlockedWrites := func(t *testing.T, otherCustomerID int) {
		holder := c.openConnection()
		executeSQL(t, holder, "BEGIN")
		executeSQL(t, holder, incrementSQL, 1, heavyKey, heavyKey)
		var results []<-chan error
		for _, client := range clients {
			results = append(results, executeAsync(t, client, incrementSQL, 1, heavyKey, heavyKey))
		}
		requireOtherTenantServed(t, "Lock", 6, otherCustomerID)
		requireHeld(t, results[0])
		executeSQL(t, holder, "COMMIT")
		for _, result := range results {
			require.NoError(t, <-result)
		}
	}
	executeSQL(t, other, insertSQL, 1, heavyKey, heavyKey)
	executeSQL(t, other, insertSQL, 1, otherKey, otherKey)

	t.Run("blocked writes", func(t *testing.T) { runBlockedWrites(t, otherKey) })

	for name, condition := range map[string]string{"slow reads": "customer_id = 1", "slow reads without a key": "total >= 0"} {
		t.Run(name, func(t *testing.T) {
			var results []<-chan error
			for _, client := range clients {
				results = append(results, executeAsync(t, client, "SELECT pg_sleep(600) FROM items WHERE "+condition))
			}
			requireOtherTenantServed(t, "Timeout", 8, otherKey)
			for index, client := range clients {
				require.NoError(t, client.PgConn().CancelRequest(t.Context()))
				requireCode(t, "57014", <-results[index])
			}
		})
	}

	t.Run("the new key identifies the tenant during a move", func(t *testing.T) {
		c.startMove()
		runBlockedWrites(t, heavyKey)
	})
}

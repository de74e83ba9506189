package router_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// startBlockedIncrement starts an UPDATE of item 1 and returns when that waits for a row lock on the first old shard.
// The result is an error unless it has updated one row.
func (c *cluster) startBlockedIncrement() <-chan error {
	conn := c.openConnection()
	executeSQL(c.t, conn, "SET lock_timeout = '1min'") // It replaces the router's short timeout against deadlocks.
	result := startAsync(func() error {
		tag, err := conn.Exec(c.t.Context(), "UPDATE items SET total = total + 1 WHERE id = 1")
		if err == nil && tag.RowsAffected() != 1 {
			return fmt.Errorf("the command tag is %q; expected UPDATE 1", tag)
		}
		return err
	})
	c.waitForBackend(c.view.GetState().Map.Current.Shards[0], "wait_event = 'transactionid'")
	return result
}

// A rollback between the DELETE and the INSERT of a row move returns the row to the shard that it has left.
func TestRun_WriteFindsARowThatReturnsToItsShard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, targetShardCount, router.Options{HoldTimeout: testTimeout})
	conn, tenantIDs := c.openConnection(), c.listTenants(2)
	executeSQL(t, conn, insertSQL, 1, 1, tenantIDs[0])
	c.startMove()
	c.freezeTenant(tenantIDs[1]).commitCut()

	rollback := c.freezeTenant(tenantIDs[1])
	moveResult := executeAsync(t, conn, "UPDATE items SET tenant_id = $1 WHERE customer_id = 1 AND tenant_id = $2", tenantIDs[1], tenantIDs[0])
	require.Eventually(t, func() bool {
		return c.countOnAllShards(fmt.Sprintf("SELECT count(*) FROM public.items WHERE EXISTS (SELECT FROM pg_stat_activity "+
			"WHERE backend_xid = items.xmax AND state = 'idle in transaction') AND tenant_id = %d", tenantIDs[0])) > 0
	}, testTimeout, pollInterval)
	incrementResult := c.startBlockedIncrement()
	rollback.commitCut()
	require.NoError(t, <-moveResult)
	require.NoError(t, <-incrementResult)
	require.Equal(t, []int{1}, queryColumn[int](t, conn, readSQL, 1, 1, tenantIDs[1]))
}

// While a write waits for a row, a cut gives a range to a shard that the write does not address, and the row moves there.
func TestRun_WriteFindsARowThatLeavesForANewOwner(t *testing.T) {
	t.Parallel()
	for _, oldShardCount := range []int{1, 2} {
		c := startCluster(t, oldShardCount, targetShardCount, router.Options{})
		conn, customerID, tenantIDs := c.openConnection(), c.findCustomer(0), c.listTenants(2)
		executeSQL(t, conn, insertSQL, 1, customerID, tenantIDs[0])
		c.startMove()

		executeSQL(t, conn, "BEGIN")
		executeSQL(t, conn, readSQL+" FOR UPDATE", 1, customerID, tenantIDs[0])
		incrementResult := c.startBlockedIncrement()
		c.freezeTenant(tenantIDs[1]).commitCut()
		executeSQL(t, conn, "UPDATE items SET tenant_id = $1 WHERE customer_id = $2 AND tenant_id = $3", tenantIDs[1], customerID, tenantIDs[0])
		executeSQL(t, conn, "COMMIT")
		require.NoError(t, <-incrementResult, "%d old shards", oldShardCount)
		require.Equal(t, []int{1}, queryColumn[int](t, conn, readSQL, 1, customerID, tenantIDs[1]))
	}
}

// Each cut between the DELETE and the UPDATE of a row move makes one more row leave, so it needs one more round.
func TestRun_KeyUpdateContinuesThroughManyCuts(t *testing.T) {
	t.Parallel()
	const rowCount = 6
	c := startClusterWithSchema(t, 1, targetShardCount, router.Options{},
		"CREATE TABLE parcels (customer_id bigint, tenant_id bigint, next_tenant_id bigint)")
	conn, tenantIDs := c.openConnection(), c.listTenants(1+rowCount)
	oldID, newIDs := tenantIDs[0], tenantIDs[1:]
	executeSQL(t, conn, "SET lock_timeout = '1min'") // It replaces the router's short timeout against deadlocks.
	c.startMove()
	var holders []*pgx.Conn
	for _, newID := range newIDs {
		holder := c.openConnection()
		executeSQL(t, holder, "INSERT INTO parcels VALUES (1, $1, $2)", oldID, newID)
		executeSQL(t, holder, "BEGIN")
		// The lock blocks a DELETE, but not an UPDATE.
		executeSQL(t, holder, "SELECT FROM parcels WHERE customer_id = 1 AND tenant_id = $1 AND next_tenant_id = $2 FOR KEY SHARE", oldID, newID)
		holders = append(holders, holder)
	}

	c.freezeTenant(newIDs[0]).commitCut()
	result := executeAsync(t, conn, "UPDATE parcels SET tenant_id = next_tenant_id WHERE customer_id = 1 AND tenant_id = $1", oldID)
	for index, holder := range holders {
		c.waitForBackend(c.view.GetState().Map.Current.Shards[0], "pg_blocking_pids(pid) <> '{}'")
		if index+1 < rowCount {
			c.freezeTenant(newIDs[index+1]).commitCut()
		}
		executeSQL(t, holder, "COMMIT")
	}
	require.NoError(t, <-result)
	require.ElementsMatch(t, newIDs, queryColumn[int64](t, conn, "SELECT tenant_id FROM parcels"))
}

package router_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_NotificationFollowsEveryPartOfItsTransaction(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{HoldTimeout: testTimeout})
	shards := c.view.GetState().Map.Current.Shards
	sender, listener := c.openConnection(), c.connectListener(c.startRouter(c.view, router.Options{}), "LISTEN jobs")
	const insertJobSQL = "INSERT INTO items VALUES (1, $1, 1)"
	executeSQL(t, sender, "BEGIN")
	executeSQL(t, sender, insertJobSQL, c.findCustomer(0))
	executeSQL(t, sender, "NOTIFY jobs, 'new'")
	executeSQL(t, sender, insertJobSQL, c.findCustomer(1))

	// The coordinator commits and notifies, while COMMIT PREPARED waits for a standby on the other shard.
	c.setShardStandbyNames(shards[0], "missing")
	commit := executeAsync(t, sender, "COMMIT")
	c.waitForBackend(shards[0], "wait_event = 'SyncRep' AND query = 'COMMIT'")
	c.setShardStandbyNames(shards[1], "missing")
	c.setShardStandbyNames(shards[0], "")
	c.waitForBackend(shards[1], "wait_event = 'SyncRep' AND query LIKE 'COMMIT PREPARED%'")
	notification := startAsync(listener.waitWhileIdle)
	requireHeld(t, notification)
	c.setShardStandbyNames(shards[1], "")
	require.NoError(t, <-notification)
	require.Equal(t, []int{2}, queryColumn[int](t, listener.Conn, "SELECT count(*) FROM items"))
	require.NoError(t, <-commit)
	require.Equal(t, "new", listener.waitForPayloads())
}

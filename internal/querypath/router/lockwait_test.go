package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_LockWaitWithoutCycleOutlastsTheLockTimeout(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})
	holder, waiter, first, second := c.openConnection(), c.openConnection(), c.findCustomer(0), c.findCustomer(1)
	executeSQL(t, holder, "INSERT INTO items VALUES (1, $1, 1), (1, $2, 1)", first, second)
	executeSQL(t, holder, "BEGIN")
	executeSQL(t, holder, incrementSQL, 1, second, 1)
	executeSQL(t, waiter, "BEGIN")
	executeSQL(t, waiter, incrementSQL, 1, first, 1)
	result := executeAsync(t, waiter, incrementSQL, 1, second, 1)
	// This transaction has already locked a row of the shard on which it waits.
	pinnedWaiter := c.openConnection()
	executeSQL(t, pinnedWaiter, insertSQL, 2, second, 1)
	executeSQL(t, holder, incrementSQL, 2, second, 1)
	executeSQL(t, pinnedWaiter, "BEGIN")
	executeSQL(t, pinnedWaiter, "INSERT INTO codes VALUES (1, $1, 1), (2, $2, 1)", first, second)
	pinnedResult := executeAsync(t, pinnedWaiter, "DELETE FROM items WHERE id = 2 AND customer_id = $1", second)
	// The statement of this one succeeds on its pinned shard, and waits on the other.
	partialWaiter := c.openConnection()
	executeSQL(t, partialWaiter, "INSERT INTO reviews VALUES ($1, 0), ($2, 0)", first, second)
	executeSQL(t, holder, "SELECT FROM reviews WHERE customer_id = $1 FOR UPDATE", second)
	executeSQL(t, partialWaiter, "BEGIN")
	executeSQL(t, partialWaiter, "INSERT INTO codes VALUES (3, $1, 1)", first)
	partialResult := executeAsync(t, partialWaiter, "UPDATE reviews SET tenant_id = tenant_id + 1")
	time.Sleep(4 * time.Second)
	executeSQL(t, holder, "COMMIT")
	require.NoError(t, <-result)
	require.NoError(t, <-pinnedResult)
	require.NoError(t, <-partialResult)
	require.Equal(t, []int{1, 1}, queryColumn[int](t, partialWaiter, "SELECT tenant_id FROM reviews"))
	executeSQL(t, pinnedWaiter, "COMMIT")
	executeSQL(t, waiter, "COMMIT")
	require.Equal(t, []int64{1, 2}, queryColumn[int64](t, waiter, "SELECT total FROM items ORDER BY total"))
}

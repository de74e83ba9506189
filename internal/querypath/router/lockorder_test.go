package router_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// runOnRouters runs transactionCount results of formatSQL on each of clientCount connections, which alternate between three routers.
func (c *cluster) runOnRouters(options router.Options, clientCount, transactionCount int, formatSQL func(clientIndex int) string) {
	addresses := []string{c.startRouter(c.view, options), c.startRouter(c.view, options), c.startRouter(c.view, options)}
	var clients errgroup.Group
	isStarted := make(chan struct{})
	for clientIndex := range clientCount {
		conn := c.connectTo(addresses[clientIndex%len(addresses)])
		clients.Go(func() (err error) {
			<-isStarted
			for index := 0; index < transactionCount && err == nil; index++ {
				err = tryExecute(c.t, conn, formatSQL(clientIndex))
			}
			return err
		})
	}
	startTime := time.Now()
	close(isStarted)
	require.NoError(c.t, clients.Wait(), formatSQL(0))
	c.t.Logf("%.0f transactions/s: %s", float64(clientCount*transactionCount)/time.Since(startTime).Seconds(), formatSQL(0))
}

func TestRun_WritersOfHotRowsOnSeveralRoutersFinish(t *testing.T) {
	t.Parallel()
	const clientCount, transactionCount = 12, 5
	c := startCluster(t, 3, 0, router.Options{})
	conn := c.openConnection()
	upsertSQL := fmt.Sprintf("INSERT INTO items VALUES (1, %d, 1), (1, %d, 1), (1, %d, 1) "+
		"ON CONFLICT ON CONSTRAINT items_pkey DO UPDATE SET total = items.total + 1", c.findCustomer(0), c.findCustomer(1), c.findCustomer(2))
	for _, sql := range []string{
		"UPDATE items SET total = total + 1",
		"BEGIN; SET LOCAL lock_timeout = '30s'; UPDATE items SET total = total + 1; SELECT 1 / (current_setting('lock_timeout') = '30s')::int; COMMIT",
		"BEGIN; SELECT FROM reviews WHERE customer_id = 1 FOR UPDATE; UPDATE items SET total = total + 1 RETURNING id; COMMIT",
		upsertSQL,
	} {
		sum := c.createAccounts(conn, 1)
		c.runOnRouters(router.Options{}, clientCount, transactionCount, func(int) string { return sql })
		require.Equal(t, []int{sum + 3*clientCount*transactionCount}, queryColumn[int](t, conn, sumSQL), sql)
	}
	require.Zero(t, c.countOnAllShards("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND classid = 1380339291"))
}

func TestRun_WaitingFanOutLocksNoLaterShardAndKeepsItsSnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})
	holder, waiter, first, second := c.openConnection(), c.openConnection(), c.findCustomer(0), c.findCustomer(1)
	shards := c.view.GetState().Map.Current.Shards
	for divisor, expectedTotals := range [][]int{{0, 2, 0, 0}, {7, 11, 0, 0}} {
		executeSQL(t, holder, "DELETE FROM items")
		executeSQL(t, holder, "INSERT INTO items VALUES (1, $1, 1, 5), (1, $2, 1, 1)", first, second)
		executeSQL(t, holder, fmt.Sprintf("BEGIN; UPDATE items SET total = %d WHERE customer_id = %d", divisor, first))
		result := executeAsync(t, waiter, "UPDATE items SET total = total + 10 / total")
		c.waitForBackend(shards[1], "wait_event = 'advisory'")
		c.waitForBackend(shards[0], "wait_event = 'transactionid'")
		executeSQL(t, holder, incrementSQL, 1, second, 1)
		executeSQL(t, holder, "INSERT INTO items VALUES (2, $1, 1, 0), (2, $2, 1, 0)", first, second)
		executeSQL(t, holder, "COMMIT")
		if divisor == 0 {
			requireCode(t, "22012", <-result)
		} else {
			require.NoError(t, <-result)
		}
		require.Equal(t, expectedTotals, queryColumn[int](t, waiter, "SELECT total FROM items ORDER BY id, total"))
	}
}

func TestRun_TransactionsOnSeveralShardsShareSmallPools(t *testing.T) {
	t.Parallel()
	const clientCount, transactionCount = 36, 3
	c := startCluster(t, 3, 0, router.Options{})
	conn := c.openConnection()
	sum := c.createAccounts(conn, clientCount)
	formatUpdate := func(id, shardIndex int) string {
		return fmt.Sprintf("UPDATE items SET total = total + 1 WHERE id = %d AND customer_id = %d;", id, c.findCustomer(shardIndex%3))
	}
	// The clients share no row, and reach the shards in different orders.
	c.runOnRouters(router.Options{MaxShardConnectionCount: 3}, clientCount, transactionCount, func(index int) string {
		return "BEGIN;" + formatUpdate(index+1, index/3) + formatUpdate(index+1, index/3+1) + formatUpdate(index+1, index/3+2) + "COMMIT"
	})
	// They lock two of three rows in one order, so a row's owner needs a connection while the others' are waiting for it.
	c.runOnRouters(router.Options{MaxShardConnectionCount: 3}, clientCount, transactionCount, func(index int) string {
		return "BEGIN;" + formatUpdate(1, index/3%2) + formatUpdate(1, index/3%2+1) + "COMMIT"
	})
	require.Equal(t, []int{sum + 5*clientCount*transactionCount}, queryColumn[int](t, conn, sumSQL))
}

package router_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// occupyConnections leaves the routers freeCount of the budget of 236 connections on each shard.
func (c *cluster) occupyConnections(freeCount int) {
	c.openRoutedSessions(236 - freeCount)
}

// openRoutedSessions opens sessionCount sessions on each shard, which count as those of another router.
func (c *cluster) openRoutedSessions(sessionCount int) {
	var group errgroup.Group
	group.SetLimit(4)
	for index := range sessionCount * len(c.servers) {
		group.Go(func() error {
			return tryExecute(c.t, c.connectTo(c.servers[index%len(c.servers)].Address), postgres.RegisterSessionSQL)
		})
	}
	require.NoError(c.t, group.Wait())
}

func TestRun_RoutersShareConnectionBudget(t *testing.T) {
	t.Parallel()
	const (
		routerCount, clientsPerRouter, freeCount = 8, 16, 40
		// priorityCount is the part of the reserve that heartbeats and open transactions may use.
		priorityCount = 16
		// A session that exceeds the budget ends before its first heartbeat, so it is never blocked.
		blockedSQL = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
	)
	options := router.Options{HoldTimeout: testTimeout}
	c := startCluster(t, 2, 0, options)
	customerIDs := []int64{c.findCustomer(0), c.findCustomer(1)}
	var clients []*pgx.Conn
	for range routerCount {
		address := c.startRouter(c.view, options)
		for range clientsPerRouter {
			clients = append(clients, c.connectTo(address))
			executeSQL(t, clients[len(clients)-1], "INSERT INTO items VALUES ($1, $2, $1), ($1, $3, $1)", len(clients), customerIDs[0], customerIDs[1])
		}
	}
	c.occupyConnections(freeCount)
	countBlocked := func() int { return queryColumn[int](t, c.admins[onlyShard], blockedSQL)[0] }
	// runBlockedUpdates returns how many of the updates were blocked at once, after waiting for minCount.
	runBlockedUpdates := func(clients []*pgx.Conn, minCount int) int {
		locker := c.servers[0].Connect(t)
		executeSQL(t, locker, "BEGIN; SELECT FROM public.items FOR UPDATE")
		var results []<-chan error
		for index, conn := range clients {
			results = append(results, executeAsync(t, conn, incrementSQL, index+1, customerIDs[0], index+1))
		}
		require.Eventually(t, func() bool { return countBlocked() >= minCount }, testTimeout, pollInterval)
		for range 5 {
			requireHeld(t, results[0])
		}
		blockedCount := countBlocked()
		executeSQL(t, locker, "ROLLBACK")
		for _, result := range results {
			require.NoError(t, <-result)
		}
		return blockedCount
	}

	t.Run("blocked requests of all routers stay within the budget", func(*testing.T) {
		require.LessOrEqual(t, runBlockedUpdates(clients, 2*routerCount), freeCount+priorityCount)
	})
	t.Run("a busy router gets the connections of idle ones", func(*testing.T) {
		const busyCount = 2 * freeCount / routerCount
		require.Equal(t, busyCount, runBlockedUpdates(clients[:busyCount], busyCount))
	})
	t.Run("transactions that reach the shards in opposite orders finish", func(t *testing.T) {
		var group errgroup.Group
		for index, conn := range clients {
			group.Go(func() error {
				const updateFormat = "UPDATE items SET total = total + 1 WHERE id = %[1]d AND tenant_id = %[1]d AND customer_id = %[2]d;"
				return tryExecute(t, conn, "BEGIN;"+fmt.Sprintf(updateFormat, index+1, customerIDs[index%2])+
					fmt.Sprintf(updateFormat, index+1, customerIDs[1-index%2])+"COMMIT")
			})
		}
		require.NoError(t, group.Wait())
	})
}

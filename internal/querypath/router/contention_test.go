package router_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

func TestRun_MultiShardWritesOfTheSameRowsDoNotWaitForDeadlockTimeouts(t *testing.T) {
	t.Parallel()
	const clientCount, statementCount = 3, 25
	c := startCluster(t, 2, 0, router.Options{})
	conn, addresses := c.openConnection(), []string{c.address, c.startRouter(c.view, router.Options{})}
	sum := c.createAccounts(conn, 4)
	var clients errgroup.Group
	delays, firstTime := make([]time.Duration, clientCount*statementCount), time.Now()
	for clientIndex := range clientCount {
		client := c.connectTo(addresses[clientIndex%len(addresses)])
		clients.Go(func() (err error) {
			for index := 0; index < statementCount && err == nil; index++ {
				startTime := time.Now()
				err = tryExecute(t, client, "UPDATE items SET total = total + 1")
				delays[clientIndex*statementCount+index] = time.Since(startTime)
			}
			return err
		})
	}
	require.NoError(t, clients.Wait())
	t.Logf("%d statements took %s, the slowest %s", len(delays), time.Since(firstTime), slices.Max(delays))
	require.Equal(t, []int{sum + 8*len(delays)}, queryColumn[int](t, conn, sumSQL))
	require.Less(t, slices.Max(delays), maxWriteDelay)
}

func TestRun_StaleRouterDoesNotHoldTheReferenceWritesOfOthers(t *testing.T) {
	t.Parallel()
	const write = "UPDATE rates SET version = version + 1"
	c := startClusterWithSchema(t, 2, 0, router.Options{}, ratesSchemaSQL, "rates")
	conn, staleAddress := c.openConnection(), c.startRouter(shardmap.NewView(c.view.GetState()), router.Options{})
	first, second, third := c.connectTo(staleAddress), c.connectTo(staleAddress), c.connectTo(staleAddress)
	executeSQL(t, first, write)
	executeSQL(t, conn, write)
	next := c.buildNextMap()
	c.publishMap(next)
	executeSQL(t, c.admins[next.Current.Shards[1]], fence.FormatMinEpoch(next.Epoch))
	results := []<-chan error{executeAsync(t, first, write), executeAsync(t, second, write), executeAsync(t, third, write)}
	for c.countOnAllShards("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted") == 0 && len(results[0]) == 0 {
		time.Sleep(time.Millisecond)
	}
	startTime := time.Now()
	executeSQL(t, conn, write)
	require.Less(t, time.Since(startTime), maxWriteDelay)
	for _, result := range results {
		requireCode(t, "40001", <-result)
	}
	require.Equal(t, 6, c.countOnAllShards("SELECT version FROM public.rates"))
}

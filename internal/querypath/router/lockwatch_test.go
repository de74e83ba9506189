package router_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

func TestRun_LockWatch(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, "CREATE TABLE labels (id integer PRIMARY KEY)", "labels")
	addresses := []string{c.address, c.startRouter(c.view, router.Options{})}
	shards := c.view.GetState().Map.Current.Shards
	executeSQL(t, c.openConnection(), "INSERT INTO reviews VALUES ($1, 0), ($2, 0)", c.findCustomer(0), c.findCustomer(1))
	formatUpdate := func(shardIndex int) string {
		return fmt.Sprint("UPDATE reviews SET tenant_id = tenant_id + 1 WHERE customer_id = ", c.findCustomer(shardIndex))
	}

	for name, secondAddress := range map[string]string{"a deadlock on one router": addresses[0], "a deadlock on two routers": addresses[1]} {
		t.Run(name, func(t *testing.T) {
			conns := []*pgx.Conn{c.openConnection(), c.connectTo(secondAddress)}
			for index, conn := range conns {
				// The client's timeout replaces the router's, so only the detection of the cycle ends the wait.
				executeSQL(t, conn, "BEGIN; SET LOCAL lock_timeout = '1min';"+formatUpdate(index))
			}
			results := make(chan error, len(conns))
			for index, conn := range conns {
				go func() { results <- tryExecute(t, conn, formatUpdate(1-index)+"; COMMIT") }()
			}
			failure, success := <-results, <-results
			if failure == nil {
				failure, success = success, failure
			}
			require.NoError(t, success)
			requireCode(t, "40001", failure)
			require.ErrorContains(t, failure, "deadlock detected")
		})
	}

	t.Run("a silent router loses the reference lock", func(t *testing.T) {
		var abandoned []*pgx.Conn
		for _, shard := range shards {
			conn := c.connectTo(c.view.GetState().FormatPrimaryAddress(c.view.GetState().Groups[shard]))
			executeSQL(t, conn, "BEGIN;"+fence.FormatReferenceWriteStart(nil))
			abandoned = append(abandoned, conn)
		}
		executeSQL(t, c.openConnection(), "INSERT INTO labels VALUES (1)")
		for _, conn := range abandoned {
			require.Error(t, conn.Ping(t.Context()))
		}
	})

	t.Run("an idle client of a running router keeps the reference lock", func(t *testing.T) {
		holder, waiter := c.openConnection(), c.connectTo(addresses[1])
		executeSQL(t, holder, "BEGIN; INSERT INTO labels VALUES (2)")
		c.waitForBackend(shards[0], "application_name = 'pgrekey lock watch' AND state_change > now() - interval '0.2 s'")
		result := executeAsync(t, waiter, "INSERT INTO labels VALUES (3)")
		require.Never(t, func() bool { return len(result) > 0 }, 1500*time.Millisecond, 50*time.Millisecond)
		executeSQL(t, holder, "COMMIT")
		require.NoError(t, <-result)
		require.Equal(t, 3*len(shards), c.countOnAllShards("SELECT count(*) FROM public.labels"))
	})
}

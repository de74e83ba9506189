package router_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// repeatSQL runs sql on each of conns every 50 ms, until stop is called.
func repeatSQL(t *testing.T, sql string, conns ...*pgx.Conn) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group errgroup.Group
	for _, conn := range conns {
		group.Go(func() (err error) {
			for err == nil && timeutil.Sleep(ctx, 50*time.Millisecond) == nil {
				err = tryExecute(t, conn, sql)
			}
			return err
		})
	}
	return func() {
		cancel()
		require.NoError(t, group.Wait())
	}
}

func TestRun_SharedLease(t *testing.T) {
	t.Parallel()
	const (
		routerCount = 12
		pointSQL    = "SELECT total FROM items WHERE id = 1 AND customer_id = 1 AND tenant_id = 1"
		// writeWALSQL advances the WAL of the primary and of every standby that replicates, without waiting for any.
		writeWALSQL = "SELECT set_config('synchronous_commit', 'local', true), pg_logical_emit_message(true, 'test', '')"
	)
	options := router.Options{HoldTimeout: testTimeout}
	c := startCluster(t, 1, 0, options)
	admin := c.admins[onlyShard]
	c.servers[0].StartStandby(t, "first")
	second := c.servers[0].StartStandby(t, "second").Connect(t)
	c.setStandbyNames(`ANY 2 ("first", "second")`)
	var clients []*pgx.Conn
	for range routerCount {
		clients = append(clients, c.connectTo(c.startRouter(c.view, options)))
	}

	t.Run("heartbeats do not grow with the routers", func(t *testing.T) {
		defer repeatSQL(t, pointSQL, clients...)()
		readNextID := func() int {
			return queryColumn[int](t, admin, "SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int")[0]
		}
		// Without sharing, each router commits three in a lease. A busy machine can also cause that for a while.
		require.Eventually(t, func() bool {
			firstID := readNextID()
			time.Sleep(2 * shardmap.ReadLeaseDuration)
			commitCount := readNextID() - firstID
			t.Logf("%d commits in two leases", commitCount)
			return commitCount > 0 && commitCount <= 2*routerCount
		}, testTimeout, pollInterval)
	})

	t.Run("WAL that lacks the quorum extends no lease", func(t *testing.T) {
		defer repeatSQL(t, writeWALSQL, c.servers[0].Connect(t))()
		receiverID := queryColumn[int](t, second, "SELECT pid FROM pg_stat_wal_receiver")[0]
		stopReads := repeatSQL(t, pointSQL, clients[0])
		time.Sleep(shardmap.ReadLeaseDuration) // The router starts to extend its lease from that WAL.
		stopReads()
		require.NoError(t, syscall.Kill(receiverID, syscall.SIGSTOP))
		resumeReceiver := func() { _ = syscall.Kill(receiverID, syscall.SIGCONT) }
		defer resumeReceiver()
		time.Sleep(shardmap.ReadLeaseDuration)
		read := executeAsync(t, clients[0], pointSQL)
		for range 5 {
			requireHeld(t, read)
		}
		resumeReceiver()
		require.NoError(t, <-read)
	})
}

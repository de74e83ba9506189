package router_test

import (
	"context"
	"fmt"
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

// The standby "stalled" stays connected, so its row of pg_stat_replication keeps an old position.
func TestReadWALPositions_CountsTheStandbysOfACommit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0, router.Options{})
	admin, application := c.admins[onlyShard], c.connectTo(c.servers[0].Address)
	c.servers[0].StartStandby(t, "running")
	stalled := c.servers[0].StartStandby(t, "stalled")
	c.waitForBackend(onlyShard, "(SELECT count(flush_lsn) FROM pg_stat_replication WHERE state = 'streaming') = 2")
	receiverID := queryColumn[int](t, stalled.Connect(t), "SELECT pid FROM pg_stat_wal_receiver")[0]
	require.NoError(t, syscall.Kill(receiverID, syscall.SIGSTOP))
	defer func() { _ = syscall.Kill(receiverID, syscall.SIGCONT) }()
	executeSQL(t, admin, "SET synchronous_commit = local")
	position := queryColumn[int64](t, admin, "SELECT (pg_logical_emit_message(true, 'test', '') - '0/0')::bigint")[0]
	c.waitForBackend(onlyShard, fmt.Sprint("EXISTS (SELECT FROM pg_stat_replication WHERE flush_lsn - '0/0' >= ", position, ")"))
	requireQuorum := func(names string, isExpected bool) {
		c.setStandbyNames(names)
		require.Eventually(t, func() bool {
			const sql = "SELECT coalesce(quorum_position >= $1, false) FROM pgrekey.read_wal_positions()"
			return queryColumn[bool](t, application, sql, position)[0] == isExpected
		}, testTimeout, pollInterval, names)
	}

	// The results alternate, so the previous setting satisfies no case.
	for _, names := range [][2]string{
		{"running", "stalled"},
		{"running, stalled", "stalled, running"},
		{"ANY 1 (stalled, running)", "any 2(stalled, running)"},
		{"FIRST 1 (missing, running)", "FIRST 2 (running, missing)"},
		{"1 (running, stalled)", " 2 (running, stalled)"},
		{"", "missing"},
	} {
		requireQuorum(names[0], true)
		requireQuorum(names[1], false)
	}
	requireQuorum("running", true)
	executeSQL(t, admin, "CREATE ROLE unprivileged; ALTER FUNCTION pgrekey.read_wal_positions OWNER TO unprivileged")
	requireQuorum("running", false)
}

package router_test

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

var onlyShard = shardmap.FormatShardName(1, 0)

// setStandbyNames makes every commit wait for a standby that does not exist or, with an empty value, for none.
func (c *cluster) setStandbyNames(names string) { c.setShardStandbyNames(onlyShard, names) }

func (c *cluster) setShardStandbyNames(shard, names string) {
	postgrestest.SetStandbyNames(c.t, c.admins[shard], names)
}

// mutedWriter discards what it is given once isMuted is set.
type mutedWriter struct {
	io.Writer
	isMuted *atomic.Bool
}

func (w mutedWriter) Write(data []byte) (int, error) {
	if w.isMuted.Load() {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

// startProxy forwards connections to address. Setting isMuted drops the server's replies.
func startProxy(t *testing.T, address string) (proxyAddress string, isMuted *atomic.Bool) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	isMuted = &atomic.Bool{}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go func() {
				defer client.Close()
				server, err := net.Dial("tcp", address)
				if err != nil {
					return
				}
				defer server.Close()
				go func() { _, _ = io.Copy(mutedWriter{Writer: client, isMuted: isMuted}, server) }()
				_, _ = io.Copy(server, client)
			}()
		}
	}()
	return listener.Addr().String(), isMuted
}

func TestRun_ReadLease(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0, router.Options{HoldTimeout: testTimeout})
	conn := c.openConnection()
	executeSQL(t, conn, insertSQL, 1, 1, 1)

	t.Run("a primary without its quorum answers nothing", func(t *testing.T) {
		clients := []*pgx.Conn{conn, c.openConnection(), c.openConnection()}
		executeSQL(t, clients[2], "BEGIN")
		executeSQL(t, clients[2], insertSQL, 2, 1, 1)
		c.setStandbyNames("missing")
		time.Sleep(shardmap.ReadLeaseDuration)
		read, emptyWrite := executeAsync(t, clients[0], readSQL, 1, 1, 1), executeAsync(t, clients[1], incrementSQL, 9, 1, 1)
		violation := executeAsync(t, clients[2], insertSQL, 1, 1, 1)
		for _, result := range []<-chan error{read, emptyWrite, violation} {
			requireHeld(t, result)
		}
		c.setStandbyNames("")
		require.NoError(t, <-read)
		require.NoError(t, <-emptyWrite)
		requireCode(t, "23505", <-violation)
	})

	t.Run("a cancel request does not reach a commit", func(t *testing.T) {
		for _, isExplicit := range []bool{false, true} {
			result, _ := c.startBlockedCommit(conn, isExplicit)
			require.NoError(t, conn.PgConn().CancelRequest(t.Context()))
			requireHeld(t, result)
			requireHeld(t, result)
			require.NotEmpty(t, queryColumn[int32](t, c.admins[onlyShard], "SELECT pid FROM pg_stat_activity WHERE "+blockedCommitCondition))
			c.setStandbyNames("")
			require.NoError(t, <-result)
		}
	})

	t.Run("an interrupted wait for the standbys is an unknown outcome", func(t *testing.T) {
		for _, function := range []string{"pg_cancel_backend", "pg_terminate_backend"} {
			for _, isExplicit := range []bool{false, true} {
				result, processID := c.startBlockedCommit(conn, isExplicit)
				executeSQL(t, c.admins[onlyShard], "SELECT "+function+"($1)", processID)
				requireCode(t, "08007", <-result)
				c.setStandbyNames("")
			}
		}
		require.Equal(t, []int{6}, queryColumn[int](t, conn, readSQL, 1, 1, 1))
	})

	t.Run("an idle shard gets no heartbeats", func(t *testing.T) {
		require.Eventually(t, func() bool {
			const nextIDSQL = "SELECT pg_snapshot_xmax(pg_current_snapshot())::text"
			before := queryColumn[string](t, c.admins[onlyShard], nextIDSQL)
			time.Sleep(shardmap.ReadLeaseDuration)
			return before[0] == queryColumn[string](t, c.admins[onlyShard], nextIDSQL)[0]
		}, testTimeout, pollInterval)
	})
}

const blockedCommitCondition = "wait_event = 'SyncRep' AND query NOT LIKE '%pgrekey_lease%'"

// startBlockedCommit increments row 1, and returns once its commit waits for a standby.
func (c *cluster) startBlockedCommit(conn *pgx.Conn, isExplicit bool) (result <-chan error, processID int32) {
	// The row lock keeps the statement, which has passed the lease check, from committing too early.
	locker := c.servers[0].Connect(c.t)
	executeSQL(c.t, locker, "BEGIN; SELECT FROM public.items FOR UPDATE")
	if isExplicit {
		executeSQL(c.t, conn, "BEGIN")
	}
	result = executeAsync(c.t, conn, incrementSQL, 1, 1, 1)
	c.waitForBackend(onlyShard, "wait_event_type = 'Lock'")
	if !isExplicit {
		c.setStandbyNames("missing")
	}
	executeSQL(c.t, locker, "ROLLBACK")
	if isExplicit {
		require.NoError(c.t, <-result)
		c.setStandbyNames("missing")
		result = executeAsync(c.t, conn, "COMMIT")
	}
	return result, c.waitForBackend(onlyShard, blockedCommitCondition)
}

func TestRun_PreparesStatementsWhileAShardIsSilent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{HoldTimeout: testTimeout})
	proxyAddress, isMuted := startProxy(t, c.servers[0].Address)
	c.updateState(func(state *shardmap.State) { setPrimary(t, state, onlyShard, proxyAddress) })
	// Each session prefers a random shard, so one of them almost certainly prefers the silent one.
	var clients []*pgx.Conn
	for range 16 {
		clients = append(clients, c.openConnection())
		executeSQL(t, clients[len(clients)-1], readSQL, 1, c.findCustomer(0), 1)
	}
	isMuted.Store(true)
	time.Sleep(2 * shardmap.ReadLeaseDuration)

	// A request to the silent shard would wait until the end of the test.
	for index, conn := range clients {
		executeSQL(t, conn, insertSQL, index, c.findCustomer(1), 1)
	}
}

func TestRun_Failover(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0, router.Options{HoldTimeout: testTimeout})
	server := c.servers[0]
	reader, writer, idle := c.openConnection(), c.openConnection(), c.openConnection()
	executeSQL(t, reader, insertSQL, 1, 1, 1)

	t.Run("a silent primary is replaced", func(t *testing.T) {
		proxyAddress, isMuted := startProxy(t, server.Address)
		c.updateState(func(state *shardmap.State) { setPrimary(t, state, onlyShard, proxyAddress) })
		c.waitForBackend(onlyShard, "NOT EXISTS (SELECT FROM pg_stat_activity WHERE query LIKE '%pgrekey_lease%' AND pid <> pg_backend_pid())")
		executeSQL(t, idle, "BEGIN")
		executeSQL(t, idle, insertSQL, 2, 1, 1)
		locker := server.Connect(t)
		executeSQL(t, locker, "BEGIN; SELECT FROM public.items FOR UPDATE")
		write := executeAsync(t, writer, incrementSQL, 1, 1, 1)
		c.waitForBackend(onlyShard, "wait_event_type = 'Lock'")
		isMuted.Store(true)
		executeSQL(t, locker, "ROLLBACK")
		read := executeAsync(t, reader, readSQL, 1, 1, 1)
		c.waitForBackend(onlyShard, "(SELECT total FROM public.items WHERE id = 1) = 1")
		requireHeld(t, read)

		c.updateState(func(state *shardmap.State) {
			setPrimary(t, state, onlyShard, server.Address)
			state.Groups[onlyShard].Election = &shardmap.Election{}
		})
		requireCode(t, "08007", <-write)
		requireCode(t, "40001", tryExecute(t, idle, "COMMIT"))
		write = executeAsync(t, writer, incrementSQL, 1, 1, 1)
		requireHeld(t, write)
		requireHeld(t, read)

		c.updateState(func(state *shardmap.State) { setPrimary(t, state, onlyShard, server.Address) })
		require.NoError(t, <-read)
		require.NoError(t, <-write)
		require.Equal(t, []int{2}, queryColumn[int](t, reader, "SELECT total FROM items"))
	})

	t.Run("a primary restarts in the same term", func(t *testing.T) {
		require.NoError(t, server.Instance.Stop(t.Context()))
		read, write := executeAsync(t, reader, readSQL, 1, 1, 1), executeAsync(t, writer, incrementSQL, 1, 1, 1)
		requireHeld(t, write)
		_, err := server.Instance.Start()
		require.NoError(t, err)
		require.NoError(t, <-read)
		require.NoError(t, <-write)
		require.Equal(t, []int{3}, queryColumn[int](t, reader, "SELECT total FROM items"))
	})
}

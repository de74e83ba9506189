package router_test

import (
	"context"
	"log/slog"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/jackc/pgx/v5/stdlib"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// startDrainingRouter starts a router. beginDrain returns once it refuses connections, with the channel of the result of Run.
func (c *cluster) startDrainingRouter(t *testing.T, timeout time.Duration) (address string, beginDrain func() <-chan error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := startAsync(func() error {
		return router.Run(ctx, router.Options{
			Listener: listener, View: c.view, Logger: slog.New(slog.DiscardHandler), DrainTimeout: timeout,
			Credentials: c.servers[0].Credentials, Connector: c.servers[0].Connector,
		})
	})
	return listener.Addr().String(), func() <-chan error {
		cancel()
		require.Eventually(t, func() bool { return listener.(*net.TCPListener).SetDeadline(time.Time{}) != nil }, testTimeout, pollInterval)
		return result
	}
}

// buildMultiHostConfig prefers address, and falls back to the cluster's other router.
func (c *cluster) buildMultiHostConfig(t *testing.T, address string) *pgx.ConnConfig {
	host, portText, err := net.SplitHostPort(c.address)
	require.NoError(t, err)
	port, err := strconv.ParseUint(portText, 10, 16)
	require.NoError(t, err)
	config := c.buildConfig(address)
	config.Fallbacks = []*pgconn.FallbackConfig{{Host: host, Port: uint16(port), TLSConfig: config.TLSConfig}}
	return config
}

func TestRun_Drain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0, router.Options{})
	observer := c.openConnection()
	for id := range 4 {
		executeSQL(t, observer, insertSQL, id, 1, 1)
	}
	readTotal := func(t *testing.T, id int) int { return queryColumn[int](t, c.openConnection(), readSQL, id, 1, 1)[0] }

	openPools := map[int]func(*testing.T, *pgx.ConnConfig) func(string, ...any) error{
		0: func(t *testing.T, config *pgx.ConnConfig) func(string, ...any) error {
			poolConfig, err := pgxpool.ParseConfig("")
			require.NoError(t, err)
			poolConfig.ConnConfig = config
			clients, err := pgxpool.NewWithConfig(t.Context(), poolConfig)
			require.NoError(t, err)
			t.Cleanup(clients.Close)
			return func(sql string, arguments ...any) error {
				_, err := clients.Exec(t.Context(), sql, arguments...)
				return err
			}
		},
		1: func(t *testing.T, config *pgx.ConnConfig) func(string, ...any) error {
			clients := stdlib.OpenDB(*config)
			t.Cleanup(func() { require.NoError(t, clients.Close()) })
			return func(sql string, arguments ...any) error {
				_, err := clients.ExecContext(t.Context(), sql, arguments...)
				return err
			}
		},
	}
	for id, name := range []string{"pgxpool", "database/sql"} {
		t.Run("a busy "+name+" sees no error", func(t *testing.T) {
			t.Parallel()
			address, beginDrain := c.startDrainingRouter(t, testTimeout)
			run := openPools[id](t, c.buildMultiHostConfig(t, address))
			var writeCount atomic.Int64
			var isStopped atomic.Bool
			var group errgroup.Group
			for range 4 {
				group.Go(func() (err error) {
					for ; err == nil && !isStopped.Load(); time.Sleep(pollInterval) {
						if err = run(incrementSQL, id, 1, 1); err == nil {
							writeCount.Add(1)
							err = run(readSQL, id, 1, 1)
						}
					}
					return err
				})
			}
			waitForWrites := func() {
				expectedCount := writeCount.Load() + 20
				require.Eventually(t, func() bool { return writeCount.Load() > expectedCount }, testTimeout, pollInterval)
			}
			waitForWrites()
			require.NoError(t, <-beginDrain())
			waitForWrites()
			isStopped.Store(true)
			require.NoError(t, group.Wait())
			require.EqualValues(t, writeCount.Load(), readTotal(t, id))
		})
	}

	t.Run("a transaction and an advisory lock last, and idle sessions end", func(t *testing.T) {
		t.Parallel()
		address, beginDrain := c.startDrainingRouter(t, testTimeout)
		open, locker, idle := c.connectTo(address), c.connectTo(address), c.connectTo(address)
		executeSQL(t, locker, "SELECT pg_advisory_lock(1)")
		executeSQL(t, open, "BEGIN")
		executeSQL(t, open, incrementSQL, 2, 1, 1)
		result := beginDrain()
		requireCode(t, "57P01", idle.PgConn().WaitForNotification(t.Context()))
		require.NoError(t, locker.Ping(t.Context()))
		require.Equal(t, []bool{true}, queryColumn[bool](t, locker, "SELECT pg_advisory_unlock(1)"))
		require.NoError(t, open.Ping(t.Context()))
		require.Equal(t, "on", open.PgConn().ParameterStatus("pgrekey.draining"))
		executeSQL(t, open, incrementSQL, 2, 1, 1)
		executeSQL(t, open, "COMMIT")
		requireCode(t, "57P01", open.Ping(t.Context()))
		require.NoError(t, <-result)
		require.Equal(t, 2, readTotal(t, 2))
	})

	t.Run("the timeout rolls back", func(t *testing.T) {
		t.Parallel()
		address, beginDrain := c.startDrainingRouter(t, heldDuration)
		open, slow := c.connectTo(address), c.connectTo(address)
		executeSQL(t, open, "BEGIN")
		executeSQL(t, open, incrementSQL, 3, 1, 1)
		slowResult := executeAsync(t, slow, "SELECT pg_sleep(600)")
		c.waitForBackend(c.view.GetState().Map.Current.Shards[0], "wait_event = 'PgSleep'")
		require.NoError(t, <-beginDrain())
		requireCode(t, "57014", <-slowResult)
		requireCode(t, "57P01", open.PgConn().WaitForNotification(t.Context()))
		require.Equal(t, 0, readTotal(t, 3))
	})
}

func TestRun_DrainReportsNoFailureAfterACommit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0, router.Options{})
	executeSQL(t, c.openConnection(), insertSQL, 1, 1, 1)
	address, beginDrain := c.startDrainingRouter(t, testTimeout)
	conn, err := pgx.ConnectConfig(t.Context(), c.buildConfig(address))
	require.NoError(t, err)
	drained := beginDrain()
	// The loop outlasts the grace period, after which a single read ends the session.
	for endTime := time.Now().Add(2500 * time.Millisecond); time.Now().Before(endTime); time.Sleep(pollInterval) {
		_, err := conn.Exec(t.Context(), "BEGIN; "+incrementSQL+"; COMMIT; "+readSQL, pgx.QueryExecModeSimpleProtocol, 1, 1, 1)
		require.NoError(t, err)
		require.EqualValues(t, 'I', conn.PgConn().TxStatus())
	}
	require.NoError(t, conn.Close(t.Context()))
	require.NoError(t, <-drained)
}

package router_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// TestRun_ReadBatches has a router that puts every point read in a batch.
func TestRun_ReadBatches(t *testing.T) {
	t.Parallel()
	// batchPauseDuration is the time without batches after one was interrupted.
	const clientCount, batchPauseDuration = 8, time.Second
	c := startCluster(t, 1, targetShardCount, router.Options{HoldTimeout: testTimeout, BatchesEveryRead: true})
	shard, tenantIDs := c.view.GetState().Map.Current.Shards[0], c.listTenants(clientCount)
	var clients []*pgx.Conn
	for index, tenantID := range tenantIDs {
		clients = append(clients, c.openConnection())
		executeSQL(t, clients[index], insertSQL, index, index, tenantID)
	}
	runClients := func(run func(index int, conn *pgx.Conn) error) error {
		var group errgroup.Group
		for index, conn := range clients {
			group.Go(func() error { return run(index, conn) })
		}
		return group.Wait()
	}
	formatRead := func(columns string) string { return strings.Replace(readSQL, "total", columns, 1) }

	t.Run("each client gets its own row, error and settings", func(t *testing.T) {
		// CURRENT_TIMESTAMP identifies the transaction, and so the batch.
		sql := formatRead("id / $4::bigint, '2000-01-01 00:00+00'::timestamptz::text, CURRENT_TIMESTAMP::text")
		var readersByTime sync.Map
		for isShared := false; !isShared; {
			require.NoError(t, runClients(func(index int, conn *pgx.Conn) error {
				mode := []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeSimpleProtocol, pgx.QueryExecModeExec}[index%3]
				executeSQL(t, conn, fmt.Sprintf("SET TIME ZONE %d", index%2))
				for round := range 30 {
					var id int
					var localTime, startTime string
					divisor := min(1, (round+index)%10)
					if err := conn.QueryRow(t.Context(), sql, mode, index, index, tenantIDs[index], divisor).Scan(&id,
						&localTime, &startTime); divisor == 0 {
						requireCode(t, "22012", err)
					} else if expectedTime := fmt.Sprintf("2000-01-01 0%d:00:00+0%[1]d", index%2); err != nil || id != index || localTime != expectedTime {
						return fmt.Errorf("client %d read id %d and time %q: %w", index, id, localTime, err)
					} else if _, isRepeated := readersByTime.Swap(startTime, index); isRepeated {
						readersByTime.Store("shared", true)
					}
				}
				return tryExecute(t, conn, "RESET TIME ZONE")
			}))
			_, isShared = readersByTime.Load("shared")
		}
	})

	t.Run("a large row is streamed", func(t *testing.T) {
		executeSQL(t, clients[0], "UPDATE items SET body = repeat('x', 100000 * id::integer)")
		require.NoError(t, runClients(func(index int, conn *pgx.Conn) error {
			require.Len(t, queryColumn[string](t, conn, formatRead("body"), index, index, tenantIDs[index])[0], 100000*index)
			return nil
		}))
	})

	t.Run("a lost connection fails no read", func(t *testing.T) {
		result := startAsync(func() error {
			return runClients(func(index int, conn *pgx.Conn) error {
				for range 100 {
					require.Equal(t, []int{index}, queryColumn[int](t, conn, formatRead("id"), index, index, tenantIDs[index]))
				}
				return nil
			})
		})
		for range 5 {
			executeSQL(t, c.admins[shard], "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query LIKE 'SELECT id FROM items%'")
			time.Sleep(4 * pollInterval)
		}
		require.NoError(t, <-result)
	})

	t.Run("a blocked read delays no other, and can be canceled", func(t *testing.T) {
		const blockedSQL = "SELECT code FROM codes WHERE code = $1"
		time.Sleep(batchPauseDuration)
		locker, blocked := c.connectTo(c.servers[0].Address), c.openConnection()
		executeSQL(t, blocked, blockedSQL, 1)
		executeSQL(t, locker, "BEGIN; LOCK codes")
		result := executeAsync(t, blocked, blockedSQL, 1)
		require.NoError(t, runClients(func(index int, conn *pgx.Conn) error {
			return tryExecute(t, conn, readSQL, index, index, tenantIDs[index])
		}))
		c.waitForBackend(shard, "wait_event = 'relation'")
		require.NoError(t, blocked.PgConn().CancelRequest(t.Context()))
		requireCode(t, "57014", <-result)
		// The abandoned batch must end too.
		c.waitForBackend(shard, "NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted)")
		executeSQL(t, locker, "COMMIT")
	})

	t.Run("a primary without its quorum answers nothing", func(t *testing.T) {
		c.setStandbyNames("missing")
		time.Sleep(shardmap.ReadLeaseDuration)
		result := executeAsync(t, clients[0], readSQL, 0, 0, tenantIDs[0])
		requireHeld(t, result)
		c.setStandbyNames("")
		require.NoError(t, <-result)
	})

	t.Run("every client reads its own writes across cuts", func(t *testing.T) {
		time.Sleep(batchPauseDuration)
		c.startMove()
		isFinished := make(chan struct{})
		result := startAsync(func() error {
			return runClients(func(index int, conn *pgx.Conn) error {
				for expectedTotal := 1; ; expectedTotal++ {
					executeSQL(t, conn, incrementSQL, index, index, tenantIDs[index])
					require.Equal(t, []int{expectedTotal}, queryColumn[int](t, conn, readSQL, index, index, tenantIDs[index]))
					select {
					case <-isFinished:
						return nil
					default:
					}
				}
			})
		})
		for _, tenantID := range append(tenantIDs, tenantIDs...) {
			c.freezeTenant(tenantID).commitCut()
		}
		close(isFinished)
		require.NoError(t, <-result)
	})

	t.Run("a stale router is refused", func(t *testing.T) {
		staleView := shardmap.NewView(c.view.GetState())
		stale := c.connectTo(c.startRouter(staleView, router.Options{HoldTimeout: testTimeout, BatchesEveryRead: true}))
		executeSQL(t, stale, readSQL, 0, 0, tenantIDs[0])
		c.freezeTenant(tenantIDs[0]).commitCut()
		result := executeAsync(t, stale, readSQL, 0, 0, tenantIDs[0])
		requireHeld(t, result)
		staleView.SetState(c.view.GetState())
		require.NoError(t, <-result)
	})
}

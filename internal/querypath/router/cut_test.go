package router_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// blockedFreezeTimeout is the timeout of a freeze that is expected to fail.
const blockedFreezeTimeout = 50 * time.Millisecond

// TestRun_Cut gives each case two ranges of its own, with one row each, all on one old shard.
func TestRun_Cut(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 2, router.Options{})
	c.startMove()
	oldShard := findKeyShard(c.view.GetState().Map.Current, 1)
	cases := map[string]func(t *testing.T, conn *pgx.Conn, first, second int64){
		"autocommit write is held through a cut and a rollback": func(t *testing.T, conn *pgx.Conn, first, _ int64) {
			for expected := range int64(2) {
				frozen := c.freezeTenant(first)
				require.Equal(t, []int64{expected}, queryColumn[int64](t, conn, readSQL, 1, 1, first))
				result := executeAsync(t, conn, incrementSQL, 1, 1, first)
				requireHeld(t, result)
				frozen.commitCut()
				require.NoError(t, <-result)
			}
			require.Equal(t, []int64{2}, queryColumn[int64](t, conn, readSQL, 1, 1, first))
		},
		"first write of a transaction is replayed with its savepoints and settings": func(t *testing.T, conn *pgx.Conn, first, _ int64) {
			executeSQL(t, conn, "BEGIN; SET LOCAL work_mem = '7MB'; SAVEPOINT a")
			executeSQL(t, conn, readSQL, 1, 1, first)
			frozen := c.freezeTenant(first)
			result := executeAsync(t, conn, incrementSQL, 1, 1, first)
			requireHeld(t, result)
			frozen.commitCut()
			require.NoError(t, <-result)
			require.Equal(t, []string{"7MB"}, queryColumn[string](t, conn, "SHOW work_mem"))
			executeSQL(t, conn, "RELEASE a; COMMIT")
			require.Equal(t, []int64{1}, queryColumn[int64](t, conn, readSQL, 1, 1, first))
		},
		"later write waits for a thaw": func(t *testing.T, conn *pgx.Conn, first, second int64) {
			executeSQL(t, conn, "BEGIN")
			executeSQL(t, conn, incrementSQL, 1, 1, first)
			frozen := c.freezeTenant(second)
			result := executeAsync(t, conn, incrementSQL, 1, 1, second)
			requireHeld(t, result)
			frozen.abortCut()
			require.NoError(t, <-result)
			executeSQL(t, conn, "COMMIT")
			require.Equal(t, []int64{1, 1}, queryColumn[int64](t, conn, "SELECT total FROM items WHERE tenant_id IN ($1, $2)", first, second))
		},
		"later write whose range leaves the shard follows it": func(t *testing.T, conn *pgx.Conn, first, second int64) {
			executeSQL(t, conn, "BEGIN")
			executeSQL(t, conn, incrementSQL, 1, 1, first)
			frozen := c.freezeTenant(second)
			result := executeAsync(t, conn, incrementSQL, 1, 1, second)
			requireHeld(t, result)
			frozen.commitCut()
			require.NoError(t, <-result)
			executeSQL(t, conn, "COMMIT")
			require.Equal(t, []int64{1, 1}, queryColumn[int64](t, conn, "SELECT total FROM items WHERE tenant_id IN ($1, $2)", first, second))
		},
		"repeatable read locks its range at the first read": func(t *testing.T, conn *pgx.Conn, first, _ int64) {
			executeSQL(t, conn, "BEGIN ISOLATION LEVEL REPEATABLE READ")
			executeSQL(t, conn, readSQL, 1, 1, first)
			blocked := c.beginCut(first, 0)
			require.ErrorIs(t, blocked.freezeRanges(blockedFreezeTimeout), fence.ErrBlocked)
			executeSQL(t, conn, incrementSQL, 1, 1, first)
			executeSQL(t, conn, "COMMIT")
			require.NoError(t, blocked.freezeRanges(testTimeout))
			blocked.commitCut()
			require.Equal(t, []int64{1}, queryColumn[int64](t, conn, readSQL, 1, 1, first))
		},
		"read-only snapshot outlives a cut": func(t *testing.T, conn *pgx.Conn, first, _ int64) {
			executeSQL(t, conn, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
			executeSQL(t, conn, readSQL, 1, 1, first)
			c.freezeTenant(first).commitCut()
			executeSQL(t, c.openConnection(), incrementSQL, 1, 1, first)
			require.Equal(t, []int64{0}, queryColumn[int64](t, conn, readSQL, 1, 1, first))
		},
		"pipeline holds its range until Sync": func(t *testing.T, conn *pgx.Conn, first, _ int64) {
			sendMessages(t, conn,
				&pgproto3.Parse{Query: fmt.Sprintf("INSERT INTO items (id, customer_id, tenant_id) VALUES (2, 1, %d)", first)},
				&pgproto3.Describe{ObjectType: 'S'}, &pgproto3.Flush{}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Flush{})
			receiveUntil(t, conn, "CommandComplete INSERT 0 1")
			blocked := c.beginCut(first, 0)
			require.ErrorIs(t, blocked.freezeRanges(blockedFreezeTimeout), fence.ErrBlocked)
			sendMessages(t, conn, &pgproto3.Sync{})
			require.Len(t, receiveUntil(t, conn, "ReadyForQuery"), 1)
			require.NoError(t, blocked.freezeRanges(testTimeout))
			blocked.commitCut()
			require.Equal(t, []int64{0}, queryColumn[int64](t, conn, readSQL, 2, 1, first))
		},
		"blockers are rolled back and other transactions are not": func(t *testing.T, conn *pgx.Conn, first, second int64) {
			const slowInsertSQL = "INSERT INTO items (id, customer_id, tenant_id, body) VALUES ($1, 1, $2, pg_sleep(600)::text)"
			running, autocommit, unrelated := c.openConnection(), c.openConnection(), c.openConnection()
			for _, begun := range []*pgx.Conn{conn, running, unrelated} {
				executeSQL(t, begun, "BEGIN")
			}
			executeSQL(t, conn, incrementSQL, 1, 1, first)
			executeSQL(t, unrelated, incrementSQL, 1, 1, second)
			results := []<-chan error{executeAsync(t, running, slowInsertSQL, 2, first), executeAsync(t, autocommit, slowInsertSQL, 3, first)}
			c.waitForBackend(oldShard, "(SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep') = 2")
			blocked := c.beginCut(first, shardmap.RouterRollbackBlockedCount)
			require.NoError(t, blocked.freezeRanges(testTimeout))
			blocked.commitCut()
			for _, err := range []error{<-results[0], <-results[1], tryExecute(t, conn, "COMMIT")} {
				requireCode(t, "40001", err)
			}
			executeSQL(t, unrelated, "COMMIT")
			require.Equal(t, []int64{0, 1}, queryColumn[int64](t, conn, "SELECT total FROM items WHERE tenant_id IN ($1, $2) ORDER BY 1",
				first, second))
		},
		"stale router neither serves nor applies": func(t *testing.T, conn *pgx.Conn, first, _ int64) {
			staleView := shardmap.NewView(c.view.GetState())
			// The first router refuses every request that it would have to hold.
			stale := c.connectTo(c.startRouter(staleView, router.Options{MaxHeldRequestCount: -1}))
			holding := c.connectWithRetries(t, c.startRouter(staleView, router.Options{HoldTimeout: heldDuration}))
			c.freezeTenant(first).commitCut()
			executeSQL(t, conn, incrementSQL, 1, 1, first)
			for _, sql := range []string{readSQL, incrementSQL, insertSQL} {
				requireCode(t, "40001", tryExecute(t, stale, sql, 5, 1, first))
			}
			requireCode(t, "40001", tryExecute(t, stale, "SELECT count(*) FROM items"))
			for _, sql := range []string{readSQL, incrementSQL, insertSQL} {
				requireHoldTimeout(t, holding, sql, 5, 1, first)
			}
			requireHoldTimeout(t, holding, "SELECT count(*) FROM items")
			staleView.SetState(c.view.GetState())
			require.Equal(t, []int64{1}, queryColumn[int64](t, stale, "SELECT total FROM items WHERE tenant_id = $1", first))
			require.Equal(t, []int64{1}, queryWithRetries[int64](t, holding, readSQL, 1, 1, first))
		},
		"held requests are limited and cancelable": func(t *testing.T, _ *pgx.Conn, first, _ int64) {
			address := c.startRouter(c.view, router.Options{MaxHeldRequestCount: 1})
			clients := [2]*pgx.Conn{c.connectTo(address), c.connectTo(address)}
			defer c.freezeTenant(first).abortCut()
			results := [2]<-chan error{
				executeAsync(t, clients[0], incrementSQL, 1, 1, first), executeAsync(t, clients[1], incrementSQL, 1, 1, first),
			}
			heldIndex := 0
			select {
			case err := <-results[0]:
				requireCode(t, "40001", err)
				heldIndex = 1
			case err := <-results[1]:
				requireCode(t, "40001", err)
			}
			require.NoError(t, clients[heldIndex].PgConn().CancelRequest(t.Context()))
			requireCode(t, "57014", <-results[heldIndex])
		},
	}
	tenantIDs := c.listTenants(2 * len(cases))
	for name, run := range cases {
		first, second := tenantIDs[0], tenantIDs[1]
		tenantIDs = tenantIDs[2:]
		t.Run(name, func(t *testing.T) {
			conn := c.openConnection()
			executeSQL(t, conn, insertSQL, 1, 1, first)
			executeSQL(t, conn, insertSQL, 1, 1, second)
			run(t, conn, first, second)
		})
	}
}

// A statement on a set of ranges locks none in advance. While it waits for one row, the range of
// another row can leave and return, and the stream can replace that row by a delete and an insert.
func TestRun_SlowWriteMissesNoRowOfACutRange(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2, router.Options{})
	c.startMove()
	tenantIDs, blocker, writer := c.listTenants(2), c.openConnection(), c.openConnection()
	for _, tenantID := range tenantIDs {
		executeSQL(t, writer, insertSQL, 1, 1, tenantID)
	}
	for _, sql := range []string{
		"UPDATE items SET total = total + 1 WHERE id = 1", "SELECT FROM items WHERE id = 1 FOR UPDATE", "DELETE FROM items WHERE id = 1",
	} {
		executeSQL(t, blocker, "BEGIN")
		executeSQL(t, blocker, readSQL+" FOR UPDATE", 1, 1, tenantIDs[0])
		var rowCount int64
		result := startAsync(func() error {
			tag, err := writer.Exec(t.Context(), sql)
			rowCount = tag.RowsAffected()
			return err
		})
		c.waitForBackend(c.view.GetState().Map.Current.Shards[0], "wait_event = 'transactionid'")
		c.freezeTenant(tenantIDs[1]).commitCut()
		c.freezeTenant(tenantIDs[1]).commitCut()
		executeSQL(t, blocker, "COMMIT")
		require.NoError(t, <-result)
		require.EqualValues(t, 2, rowCount, sql)
	}
}

// TestRun_CutsUnderLoad moves ranges back and forth while every kind of request must succeed and count exactly once.
func TestRun_CutsUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 2, router.Options{MaxShardConnectionCount: 3})
	tenantIDs := c.listTenants(3)
	const byID = "UPDATE items SET total = total + 1 WHERE id = %d"
	writes := []func(id, tenantID int64) string{
		func(id, tenantID int64) string {
			return fmt.Sprintf(byID+" AND customer_id = %[1]d AND tenant_id = %d", id, tenantID)
		},
		func(id, _ int64) string { return fmt.Sprintf(byID+" AND customer_id = %[1]d", id) },
		func(id, tenantID int64) string { return fmt.Sprintf(byID+" AND tenant_id = %d", id, tenantID) },
		func(id, _ int64) string {
			return fmt.Sprintf("BEGIN; SELECT id FROM items WHERE id = %d FOR UPDATE; SELECT count(*) FROM items; "+byID+"; COMMIT", id, id)
		},
		func(id, tenantID int64) string {
			condition := fmt.Sprintf(" WHERE id = %d AND customer_id = %[1]d AND tenant_id = %d;", id, tenantID)
			return "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT total FROM items" + condition + "UPDATE items SET total = total + 1" +
				condition + "COMMIT"
		},
	}
	const clientCount = 10
	for id := range clientCount {
		executeSQL(t, c.openConnection(), insertSQL, id, id, tenantIDs[id%len(tenantIDs)])
	}
	var isStopped atomic.Bool
	var group errgroup.Group
	for id := range int64(clientCount) {
		conn := c.openConnection()
		group.Go(func() error {
			for expected := int64(1); !isStopped.Load(); expected++ {
				sql := writes[int(id)%len(writes)](id, tenantIDs[int(id)%len(tenantIDs)])
				if err := tryExecute(t, conn, sql); err != nil {
					return fmt.Errorf("%s: %w", sql, err)
				}
				var rowCount, total int64
				if err := conn.QueryRow(t.Context(), "SELECT count(*), max(total) FROM items WHERE id = $1", id).Scan(&rowCount, &total); err != nil {
					return err
				}
				if rowCount != 1 || total != expected {
					return fmt.Errorf("id %d has %d rows and total %d after %d increments", id, rowCount, total, expected)
				}
			}
			return nil
		})
	}
	c.startMove()
	for cutIndex := range 30 {
		c.freezeTenant(tenantIDs[cutIndex%len(tenantIDs)]).commitCut()
		time.Sleep(4 * pollInterval)
	}
	isStopped.Store(true)
	require.NoError(t, group.Wait())
}

// A move begins after the open transactions, also those of a router that does not know of it yet.
func TestRun_MoveStartsDuringATransaction(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, targetShardCount, router.Options{})
	conn, shard := c.openConnection(), c.view.GetState().Map.Current.Shards[0]
	executeSQL(t, conn, insertSQL, 1, 1, 1)
	executeSQL(t, conn, "BEGIN")
	executeSQL(t, conn, incrementSQL, 1, 1, 1)
	next, admin := c.buildNextMap(), c.servers[0].Connect(t)
	next.Move = &shardmap.Move{Target: c.target, Phase: shardmap.PhasePreparing, Moved: shardmap.NewRangeSet(c.target.CountRanges())}
	installation := startAsync(func() error { return fence.InstallSchema(t.Context(), admin, next, shard) })
	c.waitForBackend(shard, "wait_event_type = 'Lock'")
	executeSQL(t, conn, incrementSQL, 1, 1, 1)
	require.Equal(t, []int{2}, queryColumn[int](t, conn, readSQL, 1, 1, 1))
	executeSQL(t, conn, "COMMIT")
	require.NoError(t, <-installation)
}

func TestRun_WarmsTargets(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2, router.Options{})
	user := c.openConnection().Config().User
	countBackends := "(SELECT count(*) FROM pg_stat_activity WHERE usename = '" + user + "' AND query NOT LIKE 'CREATE%')"
	require.Equal(t, []int{0}, queryColumn[int](t, c.admins[c.target.Shards[0]], "SELECT "+countBackends))
	c.startMove()
	for _, shard := range c.target.Shards {
		c.waitForBackend(shard, countBackends+" >= 3")
	}
}

// requireHoldTimeout requires that sql fails with 40001. It repeats sql if the same short timeout has ended the wait for a connection.
func requireHoldTimeout(t *testing.T, conn *pgx.Conn, sql string, arguments ...any) {
	t.Helper()
	var err error
	require.Eventually(t, func() bool {
		err = tryExecute(t, conn, sql, arguments...)
		return err == nil || !strings.Contains(err.Error(), "SQLSTATE 53300")
	}, testTimeout, pollInterval)
	requireCode(t, "40001", err)
}

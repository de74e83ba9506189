package router_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_MemoryBudget(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{MemoryBudgetBytes: 64 << 20})
	conn, other, shards := c.openConnection(), c.openConnection(), c.view.GetState().Map.Current.Shards
	executeSQL(t, conn, insertSQL, 0, c.findCustomer(0), 0)
	executeSQL(t, conn, insertSQL, 0, c.findCustomer(1), 0)
	const lengthSQL = "SELECT length($1::text)"
	// This value needs all but 0.1 MB of what a large request can get, so it also detects a leak.
	largest := strings.Repeat("x", 9_750_000)

	t.Run("oversized work fails only its statement", func(t *testing.T) {
		requireCode(t, "54000", tryExecute(t, conn, lengthSQL, largest+largest))
		for _, sql := range []string{
			"SELECT '" + largest + "'",
			"SET app.document = '" + largest[:1_100_000] + "'",
			"SELECT ARRAY[1" + strings.Repeat(",1", 100_000) + "]",
			"SELECT repeat('x', 20000000)",
			"UPDATE items SET total = 1 RETURNING repeat('x', 4000000)",
			"SELECT g, max(CASE WHEN customer_id = 0 THEN repeat('x', 5000) END) FROM items, generate_series(1, 2000) g GROUP BY 1",
			"SELECT g, max(CASE WHEN customer_id > 0 THEN repeat('x', 5000) END) FROM items, generate_series(1, 2000) g GROUP BY 1",
		} {
			requireCode(t, "54000", tryExecute(t, conn, sql))
		}
		_, err := conn.PgConn().CopyFrom(t.Context(), strings.NewReader("1\t1\t1\t"+largest),
			"COPY items (id, customer_id, tenant_id, body) FROM STDIN")
		requireCode(t, "54000", err)
		require.Equal(t, []int{0, 0}, queryColumn[int](t, conn, "SELECT total FROM items"))
		executeSQL(t, other, lengthSQL, largest)
	})

	t.Run("large work waits and small work does not", func(t *testing.T) {
		executeSQL(t, conn, "BEGIN; UPDATE items SET total = 0")
		holder := executeAsync(t, other, "UPDATE items SET total = length($1::text) WHERE customer_id = $2", largest, c.findCustomer(0))
		c.waitForBackend(shards[0], "wait_event_type = 'Lock'")
		waiter := executeAsync(t, c.openConnection(), lengthSQL, largest[:1_000_000])
		requireHeld(t, waiter)
		executeSQL(t, conn, lengthSQL, largest[:50_000])
		requireHeld(t, waiter)
		executeSQL(t, conn, "COMMIT")
		require.NoError(t, <-holder)
		require.NoError(t, <-waiter)
	})

	t.Run("concurrent inserts", func(t *testing.T) {
		const clientCount, rowCount = 6, 10_000
		var clients errgroup.Group
		for tenantID := 1; tenantID <= clientCount; tenantID++ {
			client, rows := c.openConnection(), make([]string, rowCount)
			for id := range rows {
				rows[id] = fmt.Sprintf("(%d, %[1]d, %d, '%s')", id, tenantID, largest[:80])
			}
			clients.Go(func() error {
				return tryExecute(t, client, "INSERT INTO items (id, customer_id, tenant_id, body) VALUES "+strings.Join(rows, ","))
			})
		}
		require.NoError(t, clients.Wait())
		require.Equal(t, []int{clientCount * rowCount}, queryColumn[int](t, conn, "SELECT count(*) FROM items WHERE tenant_id > 0"))
	})

	t.Run("prepared statements", func(t *testing.T) {
		for index := range 40 {
			executeSQL(t, other, fmt.Sprint("SELECT $1::int + ", index, " --", largest[:60_000]), 1)
		}
		require.Less(t, queryColumn[int](t, other, "SELECT sum(length(statement)) FROM pg_prepared_statements")[0], 1_200_000)
		var err error
		for index := 0; err == nil && index < 100; index++ {
			_, err = other.Prepare(t.Context(), fmt.Sprint("statement_", index), fmt.Sprint("SELECT ", index, " --", largest[:200_000]))
		}
		requireCode(t, "53200", err)
		require.NoError(t, other.Close(t.Context()))
		executeSQL(t, conn, lengthSQL, largest)
	})
}

func TestRun_StalledClients(t *testing.T) {
	t.Parallel()
	const connectionLimit = 6
	c := startCluster(t, 1, 0, router.Options{})
	executeSQL(t, c.openConnection(), insertSQL, 0, 0, 0)
	runWithRouter := func(name string, run func(t *testing.T, connect func() *pgx.Conn)) {
		address := c.startRouter(c.view, router.Options{
			MaxShardConnectionCount: connectionLimit, HoldTimeout: testTimeout, MemoryBudgetBytes: 64 << 20,
		})
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, func() *pgx.Conn { return c.connectTo(address) })
		})
	}

	runWithRouter("advisory locks", func(t *testing.T, connect func() *pgx.Conn) {
		var holder *pgx.Conn
		for key := range connectionLimit {
			holder = connect()
			executeSQL(t, holder, "SELECT pg_advisory_lock($1)", key)
		}
		waiter := executeAsync(t, connect(), "SELECT pg_advisory_lock(-1)")
		executeSQL(t, connect(), "BEGIN; UPDATE items SET total = 1 WHERE customer_id = 0; COMMIT")
		requireHeld(t, waiter)
		executeSQL(t, holder, "SELECT pg_advisory_unlock_all()")
		require.NoError(t, <-waiter)
	})

	runWithRouter("idle transactions", func(t *testing.T, connect func() *pgx.Conn) {
		var holders []*pgx.Conn
		for key := 1; key < connectionLimit; key++ {
			holders = append(holders, connect())
			executeSQL(t, holders[key-1], fmt.Sprintf("BEGIN; INSERT INTO items VALUES (1, %d, 1)", key))
		}
		executeSQL(t, connect(), "BEGIN; INSERT INTO items VALUES (1, -1, 1); COMMIT")
		for _, holder := range holders[:4] {
			executeSQL(t, holder, "COMMIT")
		}
		require.Equal(t, []string{"ErrorResponse FATAL 57P01 at 0"}, receiveUntil(t, holders[4], "ErrorResponse"))
		require.Equal(t, []int{-1, 1, 2, 3, 4}, queryColumn[int](t, connect(), "SELECT customer_id FROM items WHERE id = 1 ORDER BY 1"))
	})

	runWithRouter("paused readers", func(t *testing.T, connect func() *pgx.Conn) {
		other := connect()
		for key := range connectionLimit {
			reader := connect()
			sendMessages(t, reader, &pgproto3.Query{String: fmt.Sprintf(
				"SELECT repeat('x', 1000), generate_series(1, 10000000), (SELECT 1 FROM items WHERE customer_id = %d LIMIT 1)", key)})
			receiveUntil(t, reader, "RowDescription")
		}
		executeSQL(t, other, insertSQL, 2, -2, 2)
	})

	runWithRouter("incomplete message", func(t *testing.T, connect func() *pgx.Conn) {
		sender := connect()
		_, err := sender.PgConn().Conn().Write([]byte{'B', 0, 0x90, 0, 0})
		require.NoError(t, err)
		time.Sleep(time.Second) // The router must read the header first.
		executeSQL(t, connect(), "SELECT length($1::text)", strings.Repeat("x", 5_000_000))
		require.Equal(t, []string{"ErrorResponse FATAL 57P01 at 0"}, receiveUntil(t, sender, "ErrorResponse"))
	})
}

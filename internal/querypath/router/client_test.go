package router_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func (c *cluster) runProgram(t *testing.T, program string, environment []string, arguments ...string) string {
	t.Helper()
	server := c.servers[0]
	host, port, err := net.SplitHostPort(c.address)
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), server.Installation.GetProgramPath(program), arguments...)
	command.Env = append([]string{
		"PGHOST=" + host, "PGPORT=" + port, "PGDATABASE=" + postgrestest.Database,
		"PGUSER=" + server.Credentials.ApplicationUser, "PGPASSWORD=" + server.Credentials.ApplicationPassword,
	}, environment...)
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	return string(output)
}

func TestRun_Drivers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})

	modes := []pgx.QueryExecMode{
		pgx.QueryExecModeCacheStatement, pgx.QueryExecModeCacheDescribe, pgx.QueryExecModeDescribeExec, pgx.QueryExecModeExec,
		pgx.QueryExecModeSimpleProtocol,
	}
	for tenantID, mode := range modes {
		t.Run("pgx "+mode.String(), func(t *testing.T) {
			config := c.buildConfig(c.address)
			config.DefaultQueryExecMode = mode
			conn := c.connectWith(config)
			for id := range 6 {
				executeSQL(t, conn, insertSQL, id, id, tenantID)
			}
			batch := &pgx.Batch{}
			batch.Queue(incrementSQL, 2, 2, tenantID)
			batch.Queue(readSQL, 3, 3, tenantID)
			batch.Queue(incrementSQL, 2, 2, tenantID)
			require.NoError(t, conn.SendBatch(t.Context(), batch).Close())
			batch = &pgx.Batch{}
			batch.Queue(incrementSQL, 2, 2, tenantID)
			batch.Queue(insertSQL, 2, 2, tenantID)
			requireCode(t, "23505", conn.SendBatch(t.Context(), batch).Close())
			require.Equal(t, []int64{0, 0, 2, 0}, queryColumn[int64](t, conn, "SELECT total FROM items WHERE tenant_id = $1 ORDER BY id LIMIT $2",
				tenantID, 4))
		})
	}

	t.Run("psql", func(t *testing.T) {
		for _, sslMode := range []string{"disable", "require"} {
			environment := []string{"PGSSLMODE=" + sslMode, "PGMAXPROTOCOLVERSION=latest", `PGOPTIONS=-c work_mem=6MB --search-path=a,\ public`}
			require.Equal(t, "6MB\na, public\nEUR\n", c.runProgram(t, "psql", environment, "-XAt", "-c", "SHOW work_mem; SHOW search_path",
				"-c", "SELECT min(code) FROM currencies"))
		}
		require.Contains(t, c.runProgram(t, "psql", nil, "-X", "-c", `\d items`), "customer_id")
	})

	t.Run("pgbench", func(t *testing.T) {
		const clientCount, transactionCount, tenantID = 4, 20, 100
		conn := c.openConnection()
		for id := range clientCount {
			executeSQL(t, conn, insertSQL, id, id, tenantID)
		}
		update := fmt.Sprintf("UPDATE items SET total = total + 1 WHERE id = :id AND customer_id = :id AND tenant_id = %d;\n", tenantID)
		scriptPath := filepath.Join(t.TempDir(), "script.sql")
		require.NoError(t, os.WriteFile(scriptPath,
			[]byte("\\set id random(0, 3)\nBEGIN;\n"+update+"SELECT total FROM items WHERE customer_id = :id;\nEND;\n"), 0o600))
		for index, protocol := range []string{"simple", "extended", "prepared"} {
			c.runProgram(t, "pgbench", nil, "-n", "-M", protocol, "-c", fmt.Sprint(clientCount), "-t", fmt.Sprint(transactionCount),
				"-f", scriptPath)
			require.Equal(t, []int{(index + 1) * clientCount * transactionCount},
				queryColumn[int](t, conn, "SELECT sum(total) FROM items WHERE tenant_id = $1", tenantID))
		}
	})

	t.Run("more statements than a connection caches", func(t *testing.T) {
		conn := c.openConnection()
		for index := range 600 {
			require.Equal(t, []int{index%300 + 1}, queryColumn[int](t, conn, fmt.Sprintf("SELECT $1::integer + %d", index%300), 1))
		}
		require.Less(t, queryColumn[int](t, conn, "SELECT count(*) FROM pg_prepared_statements")[0], 300)
	})

	t.Run("cancellation", func(t *testing.T) {
		conn, customerID := c.openConnection(), c.findCustomer(0)
		const slowInsertSQL = "INSERT INTO items (id, customer_id, tenant_id, body) VALUES (1, $1, 200, pg_sleep(600)::text)"
		for _, opening := range []string{"", "BEGIN"} {
			executeSQL(t, conn, opening)
			result := executeAsync(t, conn, slowInsertSQL, customerID)
			c.waitForBackend(findKeyShard(c.view.GetState().Map.Current, customerID), "wait_event = 'PgSleep'")
			require.NoError(t, conn.PgConn().CancelRequest(t.Context()))
			requireCode(t, "57014", <-result)
			executeSQL(t, conn, "COMMIT")
		}
		// A request that arrives between statements has no effect.
		require.NoError(t, conn.PgConn().CancelRequest(t.Context()))
		require.Empty(t, queryColumn[int](t, conn, "SELECT id FROM items WHERE tenant_id = 200"))
	})
}

func TestRun_Authentication(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0, router.Options{})
	admin := c.servers[0].Connect(t)
	executeSQL(t, admin, `CREATE ROLE "read er" LOGIN PASSWORD 'first'; GRANT SELECT ON public.items TO "read er";
		CREATE SCHEMA hidden; CREATE TABLE hidden.items ();
		CREATE ROLE expired LOGIN PASSWORD 'first' VALID UNTIL '2000-01-01'`)
	c.address = c.startRouter(c.view, router.Options{}) // It knows of the table that the role may not use.
	tryConnect := func(user, password string, change func(*pgx.ConnConfig)) error {
		config := c.buildConfig(c.address)
		config.User, config.Password = user, password
		if change != nil {
			change(config)
		}
		conn, err := pgx.ConnectConfig(t.Context(), config)
		if err != nil {
			return err
		}
		defer conn.Close(context.Background())
		require.Equal(t, []string{user}, queryColumn[string](t, conn, "SELECT current_user::text"))
		executeSQL(t, conn, "SET search_path = hidden, public")
		executeSQL(t, conn, readSQL, 1, 1, 1)
		requireCode(t, "42501", tryExecute(t, conn, insertSQL, 1, 1, 1))
		return nil
	}
	require.NoError(t, tryConnect("read er", "first", nil))
	requireCode(t, "28P01", tryConnect("missing", "first", nil))
	requireCode(t, "28P01", tryConnect("expired", "first", nil))
	requireCode(t, "3D000", tryConnect("read er", "first", func(config *pgx.ConnConfig) { config.Database = "template1" }))
	for parameter, expectedCode := range map[string]string{
		"synchronous_commit=off": "0A000", "replication=database": "0A000", "work_mem=many": "22023", "options=-x": "42601",
	} {
		name, value, _ := strings.Cut(parameter, "=")
		requireCode(t, expectedCode, tryConnect("read er", "first", func(config *pgx.ConnConfig) { config.RuntimeParams[name] = value }))
	}

	executeSQL(t, admin, `ALTER ROLE "read er" PASSWORD 'second'`)
	requireCode(t, "28P01", tryConnect("read er", "wrong", nil))
	require.NoError(t, tryConnect("read er", "second", nil))
	requireCode(t, "28P01", tryConnect("read er", "first", nil))
}

func TestRun_Refusals(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})
	conn, first, second := c.openConnection(), c.findCustomer(0), c.findCustomer(1)
	executeSQL(t, conn, insertSQL, 1, first, 1)
	executeSQL(t, conn, insertSQL, 1, second, 1)
	increment := func(customerID int64) string {
		return fmt.Sprintf("UPDATE items SET total = total + 1 WHERE customer_id = %d;", customerID)
	}

	t.Run("statements without effect", func(t *testing.T) {
		for _, sql := range []string{
			"BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE items SET total = 1 WHERE id = 1",
			"BEGIN ISOLATION LEVEL REPEATABLE READ;" + increment(first) + increment(second),
			fmt.Sprintf("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE items SET customer_id = %d WHERE customer_id = %d", second, first),
			"BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM items",
			"COPY items TO '/file'",
			"SELECT increment_total(id) FROM items",
			"COPY (SELECT set_config('synchronous_commit', 'off', true)) TO STDOUT",
			"SET synchronous_commit = off",
			"SET client_min_messages = error",
			"SELECT set_config('synchronous_commit', 'off', false)",
		} {
			requireCode(t, "0A000", tryExecute(t, conn, sql))
			executeSQL(t, conn, "COMMIT")
			require.Equal(t, []int{0, 0}, queryColumn[int](t, conn, "SELECT total FROM items"), sql)
		}
	})

	t.Run("invalid value in set_config", func(t *testing.T) {
		requireCode(t, "22023", tryExecute(t, conn, "SELECT set_config('work_mem', $1, false)", "many"))
	})

	t.Run("parameter in a simple query", func(t *testing.T) {
		requireCode(t, "42P02", conn.PgConn().Exec(t.Context(), "SELECT $1").Close())
	})

	t.Run("limits", func(t *testing.T) {
		address := c.startRouter(c.view, router.Options{MaxClientCount: 2, MaxShardConnectionCount: 2, HoldTimeout: 10 * heldDuration})
		holder, waiter := c.connectWithRetries(t, address), c.connectWithRetries(t, address)
		_, err := pgx.ConnectConfig(t.Context(), c.buildConfig(address))
		requireCode(t, "53300", err)

		retryUntilSuccess(t, func() error { return tryExecute(t, holder, "ROLLBACK; BEGIN;"+increment(first)) })
		requireCode(t, "53300", tryExecute(t, waiter, insertSQL, 2, first, 1))
		queryWithRetries[int](t, waiter, readSQL, 1, first, 1)
		requireCode(t, "54000", tryExecute(t, waiter, "BEGIN;"+strings.Repeat("SAVEPOINT a;", 1000)))

		_, err = waiter.PgConn().Conn().Write([]byte{'Q', 0x7f, 0, 0, 0})
		require.NoError(t, err)
		sendMessages(t, waiter, &pgproto3.Sync{})
		require.Equal(t, []string{"ErrorResponse FATAL 08P01 at 0"}, receiveUntil(t, waiter, "ErrorResponse"))

		// A client that disconnects releases its locks.
		require.NoError(t, holder.PgConn().Conn().Close())
		require.Equal(t, []int{1}, queryColumn[int](t, conn, strings.Replace(increment(first), ";", " RETURNING total", 1)))
	})
}

package router_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func (c *cluster) executeOnAllShards(sql string) {
	for _, admin := range c.admins {
		executeSQL(c.t, admin, sql)
	}
}

func buildPortalScript(sql string, rowLimit uint32) script {
	sync := &pgproto3.Sync{}
	return slices.Concat(buildQueries("BEGIN"), script{
		&pgproto3.Parse{Query: sql}, &pgproto3.Bind{DestinationPortal: "p"}, sync, &pgproto3.Bind{DestinationPortal: "q"},
	}, buildPipeline("UPDATE items SET total = 7"), script{
		&pgproto3.Execute{Portal: "p", MaxRows: rowLimit}, &pgproto3.Execute{Portal: "q"}, sync,
	})
}

func buildSessionScripts(first, second int64) map[string]script {
	readFirst := fmt.Sprintf("SELECT id, total FROM items WHERE customer_id = %d", first)
	return map[string]script{
		"a portal of one shard has the snapshot of its Bind": buildPortalScript(readFirst+" ORDER BY id", 2),
		"a portal with one row for each fetch":               buildPortalScript(readFirst+" ORDER BY id", 1),
		"a portal without rows":                              buildPortalScript(readFirst+" AND total = 7", 2),
		"a portal of all shards":                             buildPortalScript("SELECT id, total FROM items ORDER BY id", 2),
		"a portal with a large row": buildPortalScript(
			fmt.Sprintf("SELECT total, repeat('x', 100000) FROM items WHERE customer_id = %d", first), 0),
		"a failed commit has no command tag": buildQueries("UPDATE items SET slot = 1", "SELECT 1; UPDATE items SET slot = 1"),
		"READ ONLY after writes": buildQueries("BEGIN", "UPDATE items SET total = 1", "SET TRANSACTION READ ONLY", "SAVEPOINT a",
			"UPDATE items SET total = 2", "ROLLBACK TO a", "SET TRANSACTION READ WRITE", "ROLLBACK TO a", "COMMIT"),
		"READ ONLY ends with its savepoint": buildQueries("BEGIN", formatAddition(first, 1), "SAVEPOINT a", "SET TRANSACTION READ ONLY",
			"RELEASE a", fmt.Sprintf("UPDATE items SET total = 3 WHERE customer_id = %d", second), "COMMIT"),
		"READ WRITE overrides the default": buildQueries("SET default_transaction_read_only = on", "BEGIN READ WRITE",
			"SELECT nextval('tickets') > 0", "COMMIT"),
		"DateStyle keeps its other part": buildQueries("SET DateStyle = 'SQL, DMY'", "SET DateStyle = ISO", "SELECT '01/02/2024'::date",
			"BEGIN", formatAddition(first, 1), "SET LOCAL DateStyle = YMD", "SET DateStyle = Postgres", "COMMIT", "SHOW DateStyle",
			"RESET DateStyle"),
		"a time zone as an interval": buildQueries("SET TIME ZONE INTERVAL '-02:30' HOUR TO MINUTE", "SELECT '2020-01-01 00:00Z'::timestamptz"),
		"the session's authorization resets its role": buildQueries("SET ROLE clerk", "SET SESSION AUTHORIZATION DEFAULT",
			"SELECT current_user"),
		"a pinned transaction shows its idle timeout": buildQueries("SET idle_in_transaction_session_timeout = '1d'", "BEGIN",
			formatAddition(first, 1), "SHOW idle_in_transaction_session_timeout", "SET LOCAL idle_in_transaction_session_timeout = '5min'",
			"SELECT current_setting('idle_in_transaction_session_timeout')"),
	}
}

func TestRun_SessionsMatchPostgreSQL(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1, router.Options{})
	c.executeOnAllShards("CREATE ROLE clerk; GRANT clerk TO " + c.servers[0].Credentials.ApplicationUser)
	first, second := c.findCustomer(0), c.findCustomer(1)
	for name, messages := range buildSessionScripts(first, second) {
		t.Run(name, func(t *testing.T) {
			var transcripts [2][]string
			for index, address := range []string{c.servers[2].Address, c.address} {
				conn := c.connectTo(address)
				executeSQL(t, conn, "DELETE FROM items")
				executeSQL(t, conn, "INSERT INTO items (id, customer_id, tenant_id) VALUES (1, $1, 1), (2, $1, 1), (3, $1, 1), (4, $2, 1)",
					first, second)
				transcripts[index] = runScript(t, conn, messages)
				require.NoError(t, conn.Close(t.Context()))
			}
			require.Equal(t, transcripts[0], transcripts[1])
		})
	}
}

func TestRun_RelativeTimeIsNotCached(t *testing.T) {
	t.Parallel()
	conn := startCluster(t, 1, 0, router.Options{}).openConnection()
	for _, expression := range []string{"lower('[now,)'::tstzrange)", "('{NOW}'::timestamptz[])[1]", "$$now$$::timestamptz"} {
		sql := "SELECT " + expression + " WHERE $1::integer = 1"
		first := queryColumn[time.Time](t, conn, sql, pgx.QueryExecModeExec, 1)[0]
		require.Greater(t, queryColumn[time.Time](t, conn, sql, pgx.QueryExecModeExec, 1)[0], first, expression)
	}
}

func TestRun_Timeouts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})
	first, second := c.findCustomer(0), c.findCustomer(1)
	executeSQL(t, c.openConnection(), "INSERT INTO items (id, customer_id, tenant_id) VALUES (1, $1, 1), (1, $2, 1)", first, second)

	t.Run("lock_timeout reaches the connection of earlier advisory locks", func(t *testing.T) {
		holder, waiter := c.openConnection(), c.openConnection()
		executeSQL(t, holder, "SELECT pg_advisory_lock(1)")
		executeSQL(t, waiter, "SELECT pg_advisory_lock(2); SET lock_timeout = '50ms'")
		requireCode(t, "55P03", tryExecute(t, waiter, "SELECT pg_advisory_lock(1)"))
	})

	t.Run("an idle transaction ends its session and releases its locks", func(t *testing.T) {
		conn := c.openConnection()
		executeSQL(t, conn, "SET idle_in_transaction_session_timeout = '100ms'; BEGIN;"+formatAddition(first, 1))
		requireCode(t, "25P03", conn.PgConn().WaitForNotification(t.Context()))
		require.Equal(t, []int{0, 0}, queryColumn[int](t, c.openConnection(), "SELECT total FROM items FOR UPDATE"))
	})

	t.Run("an idle session releases its advisory locks", func(t *testing.T) {
		conn := c.openConnection()
		executeSQL(t, conn, "SELECT pg_advisory_lock(3); SET idle_session_timeout = '100ms'")
		requireCode(t, "57P05", conn.PgConn().WaitForNotification(t.Context()))
		executeSQL(t, c.openConnection(), "SELECT pg_advisory_lock(3)")
	})
}

func TestRun_OpenSessionKeepsItsDefaults(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})
	const zoneSQL = "SELECT current_setting('timezone') FROM items"
	earlier := c.openConnection()
	executeSQL(t, earlier, "INSERT INTO items (id, customer_id, tenant_id) VALUES (1, $1, 1), (1, $2, 1)",
		c.findCustomer(0), c.findCustomer(1))
	earlierZones := queryColumn[string](t, earlier, zoneSQL)
	c.executeOnAllShards("ALTER DATABASE " + postgrestest.Database + " SET timezone = 'Asia/Tokyo'; ALTER ROLE " +
		c.servers[0].Credentials.ApplicationUser + " SET work_mem = '7MB'")
	require.Eventually(t, func() bool {
		later := c.openConnection()
		defer later.Close(context.Background())
		return slices.Equal([]string{"Asia/Tokyo7MB", "Asia/Tokyo7MB"},
			queryColumn[string](t, later, "SELECT current_setting('timezone') || current_setting('work_mem') FROM items"))
	}, testTimeout, 20*pollInterval)
	require.Equal(t, earlierZones, queryColumn[string](t, earlier, zoneSQL))
	executeSQL(t, earlier, "BEGIN; UPDATE items SET total = 1; SET timezone = 'EST5EDT'; RESET timezone")
	require.Equal(t, earlierZones, queryColumn[string](t, earlier, zoneSQL))
}

func TestRun_DrainAfterACommitInTheRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0, router.Options{})
	address, beginDrain := c.startDrainingRouter(t, heldDuration)
	conn := c.connectTo(address)
	sendMessages(t, conn, append(buildPipeline("BEGIN", "INSERT INTO items (id, customer_id, tenant_id) VALUES (1, 1, 1)", "COMMIT"),
		&pgproto3.Flush{})...)
	receiveUntil(t, conn, "CommandComplete COMMIT")
	require.NoError(t, <-beginDrain())
	require.Equal(t, "08007", postgres.GetSQLState(conn.PgConn().WaitForNotification(t.Context())))
}

func TestRun_RepeatableReadOfAReferenceTable(t *testing.T) {
	t.Parallel()
	const countSQL = "SELECT count(*) FROM currencies"
	for _, shardCount := range []int{1, 2} {
		c := startCluster(t, shardCount, 0, router.Options{})
		reader, writer := c.openConnection(), c.openConnection()
		for shardIndex := range shardCount {
			customerID, count := c.findCustomer(shardIndex), 2+shardIndex
			executeSQL(t, reader, "BEGIN ISOLATION LEVEL REPEATABLE READ")
			require.Equal(t, []int{count}, queryColumn[int](t, reader, countSQL))
			executeSQL(t, writer, "INSERT INTO currencies VALUES ($1)", fmt.Sprint(shardIndex))
			require.Equal(t, []int{count}, queryColumn[int](t, reader, countSQL))
			if err := tryExecute(t, reader, insertSQL, 1, customerID, 1); shardCount > 1 {
				requireCode(t, "40001", err)
			} else {
				require.NoError(t, err)
				require.Equal(t, []int{count}, queryColumn[int](t, reader, countSQL))
			}

			// Without a concurrent write the transaction continues on any shard, with its time and savepoints.
			executeSQL(t, reader, "ROLLBACK; BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT a")
			startTimes := queryColumn[time.Time](t, reader, "SELECT now() FROM currencies LIMIT 1")
			executeSQL(t, reader, insertSQL, 1, customerID, 1)
			require.Equal(t, startTimes, queryColumn[time.Time](t, reader, "SELECT now() FROM items WHERE customer_id = $1", customerID))
			executeSQL(t, reader, "RELEASE a; COMMIT")
		}
	}
}

func TestRun_PasswordChangeKeepsConnectionsInUse(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0, router.Options{})
	holder, waiter := c.openConnection(), c.openConnection()
	executeSQL(t, holder, "BEGIN; DELETE FROM items")
	c.executeOnAllShards("ALTER ROLE " + c.servers[0].Credentials.ApplicationUser + " PASSWORD 'rotated'")
	result := executeAsync(t, waiter, "TABLE items")
	time.Sleep(heldDuration)
	executeSQL(t, holder, "COMMIT")
	require.NoError(t, <-result)
}

func TestRun_TriggerCannotDisableSynchronousCommit(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, `CREATE FUNCTION weaken_commit() RETURNS trigger LANGUAGE plpgsql
		AS 'BEGIN SET LOCAL synchronous_commit = off; RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER weaken AFTER UPDATE ON items INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION weaken_commit()`)
	conn, first, second := c.openConnection(), c.findCustomer(0), c.findCustomer(1)
	executeSQL(t, conn, "INSERT INTO items (id, customer_id, tenant_id) VALUES (1, $1, 1), (1, $2, 1)", first, second)
	shard := c.view.GetState().Map.Current.Shards[1]
	for _, sql := range []string{formatAddition(second, 1), formatAddition(first, 1) + formatAddition(second, 1)} {
		executeSQL(t, conn, "BEGIN;"+sql)
		c.setShardStandbyNames(shard, "missing")
		result := executeAsync(t, conn, "COMMIT")
		c.waitForBackend(shard, "wait_event = 'SyncRep' AND (query = 'COMMIT' OR query LIKE 'PREPARE%')")
		c.setShardStandbyNames(shard, "")
		require.NoError(t, <-result)
	}
}

package router_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// No agent runs here, as on an attached shard. The backend of each statement is paused until the
// postmaster's death has ended another backend's wait for the standbys and so exposed its commit.
func TestRun_DeadPostmasterExposesNoCommit(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		prologue, statement string
		lacksFileAccess     bool
	}{
		"read":         {"", "SELECT total FROM items WHERE id = 2 AND customer_id = 1", false},
		"empty write":  {"", "INSERT INTO items VALUES (2, 1, 1) ON CONFLICT (id, customer_id, tenant_id) DO NOTHING", false},
		"violation":    {"", "INSERT INTO items VALUES (2, 1, 1)", false},
		"locking read": {"BEGIN", "SELECT total FROM items WHERE id = 2 AND customer_id = 1 FOR UPDATE", false},

		"read without file access":        {"", "SELECT total FROM items WHERE id = 2 AND customer_id = 1", true},
		"empty write without file access": {"", "INSERT INTO items VALUES (2, 1, 1) ON CONFLICT (id, customer_id, tenant_id) DO NOTHING", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 0, router.Options{MaxHeldRequestCount: -1})
			if scenario.lacksFileAccess {
				c.attachWithoutFileAccess()
			}
			conn, writer := c.openConnection(), c.servers[0].Connect(t)
			executeSQL(t, conn, insertSQL, 1, 1, 1)
			processIDs := queryColumn[int](t, writer,
				"SELECT pid FROM pg_stat_activity WHERE usename <> current_user AND backend_type = 'client backend'")
			signalBackends := func(signal syscall.Signal) {
				for _, processID := range processIDs {
					require.NoError(t, syscall.Kill(processID, signal))
				}
			}
			executeSQL(t, conn, scenario.prologue)
			c.setStandbyNames("missing")
			signalBackends(syscall.SIGSTOP)
			commitResult := executeAsync(t, writer, "INSERT INTO public.items VALUES (2, 1, 1)")
			result := executeAsync(t, conn, scenario.statement, pgx.QueryExecModeSimpleProtocol)
			c.waitForBackend(onlyShard, blockedCommitCondition)
			requireHeld(t, result)
			c.servers[0].Instance.FindPostmaster().Signal(syscall.SIGKILL)
			require.Error(t, <-commitResult)
			signalBackends(syscall.SIGCONT)
			require.Regexp(t, "SQLSTATE (40001|08007)", <-result)
		})
	}
}

// A fast shutdown, as in a switchover, marks the postmaster as stopping and then terminates the backends one by one.
// A smart shutdown does only the first, so the test can hold the state in which only the committing backend has its signal.
func TestRun_ShutdownExposesNoCommit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0, router.Options{MaxHeldRequestCount: -1})
	conn, writer, instance := c.openConnection(), c.servers[0].Connect(t), c.servers[0].Instance
	executeSQL(t, conn, "BEGIN")
	executeSQL(t, conn, insertSQL, 1, 1, 1)
	c.setStandbyNames("missing")
	commitResult := executeAsync(t, writer, "INSERT INTO public.items VALUES (2, 1, 1)")
	c.waitForBackend(onlyShard, blockedCommitCondition+fmt.Sprint(" AND pid = ", writer.PgConn().PID()))
	instance.FindPostmaster().Signal(syscall.SIGTERM)
	c.waitForBackend(onlyShard, "pg_read_file('postmaster.pid') LIKE '%stopping%'")
	require.NoError(t, syscall.Kill(int(writer.PgConn().PID()), syscall.SIGTERM))
	require.Error(t, <-commitResult)
	require.Equal(t, []int{2}, queryColumn[int](t, c.admins[onlyShard], "SELECT id FROM public.items"), "the commit is not exposed")
	requireCode(t, "40001", tryExecute(t, conn, "SELECT total FROM items WHERE id = 2 AND customer_id = 1"))
}

func TestRun_PointReadWithoutFileAccessWaitsOnlyForARecentRow(t *testing.T) {
	t.Parallel()
	const readSQL, readCount = "SELECT total FROM items WHERE id = $1 AND customer_id = 1 AND tenant_id = 1", 200
	for name, exposedSQL := range map[string]string{
		"update": "UPDATE public.items SET total = 7",
		"delete": "DELETE FROM public.items",
		"DDL":    "ALTER TABLE public.items ADD exposed integer",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 0, router.Options{MaxHeldRequestCount: -1})
			c.attachWithoutFileAccess()
			conn, writer := c.openConnection(), c.servers[0].Connect(t)
			executeSQL(t, conn, insertSQL, 1, 1, 1)
			readNextID := func() int {
				return queryColumn[int](t, c.admins[onlyShard], "SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int")[0]
			}
			firstID := readNextID()
			for range readCount {
				require.Len(t, queryColumn[int](t, conn, readSQL, 1), 1)
			}
			require.Less(t, readNextID()-firstID, readCount/2, "each heartbeat uses a transaction ID")

			c.setStandbyNames("missing")
			commitResult := executeAsync(t, writer, exposedSQL)
			c.waitForBackend(onlyShard, blockedCommitCondition+fmt.Sprint(" AND pid = ", writer.PgConn().PID()))
			executeSQL(t, c.admins[onlyShard], "SELECT pg_cancel_backend($1)", writer.PgConn().PID())
			require.NoError(t, <-commitResult)
			result := executeAsync(t, conn, readSQL, 1)
			requireHeld(t, result)
			c.setStandbyNames("")
			require.NoError(t, <-result)
		})
	}
}

// attachWithoutFileAccess makes the only shard an attached one, whose fence belongs to a role without pg_read_server_files.
func (c *cluster) attachWithoutFileAccess() {
	executeSQL(c.t, c.admins[onlyShard], `CREATE ROLE mover;
		ALTER FUNCTION pgrekey.assert_postmaster_alive OWNER TO mover; ALTER FUNCTION pgrekey.can_check_postmaster OWNER TO mover`)
	credentials, next := c.servers[0].Credentials, c.buildNextMap()
	next.Roles = []auth.Role{{Name: credentials.ApplicationUser, Password: credentials.ApplicationPassword}}
	c.updateState(func(state *shardmap.State) {
		attachment := &shardmap.Attachment{Addresses: []string{c.servers[0].Address}, Login: credentials.BuildAdministratorLogin(), Timeline: 1}
		state.Map, state.Groups[onlyShard] = next, &shardmap.Group{Name: onlyShard, Attachment: attachment}
	})
}

// The default of a role must not have a value that SET may not choose.
func TestRun_RefusesUnsupportedDefaults(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0, router.Options{})
	role := sqltext.QuoteIdentifier(c.servers[0].Credentials.ApplicationUser)
	for _, setting := range []string{"array_nulls = off", "transform_null_equals = on", "session_replication_role = replica"} {
		executeSQL(t, c.admins[onlyShard], "ALTER ROLE "+role+" RESET ALL; ALTER ROLE "+role+" SET "+setting)
		_, err := pgx.ConnectConfig(t.Context(), c.buildConfig(c.startRouter(c.view, router.Options{})))
		requireCode(t, "0A000", err)
		require.ErrorContains(t, err, strings.Fields(setting)[0])
	}
}

func TestRun_CommitsWithoutStatementTimeout(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0, router.Options{})
	executeSQL(t, c.admins[onlyShard], `CREATE FUNCTION public.record_timeout() RETURNS trigger LANGUAGE plpgsql AS
			$$ BEGIN UPDATE public.items SET body = current_setting('statement_timeout'); RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER record_timeout AFTER INSERT ON public.items INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION public.record_timeout()`)
	conn := c.openConnection()
	for _, sql := range []string{"SET statement_timeout = '1min'", "BEGIN", "INSERT INTO items VALUES (1, 1, 1)", "COMMIT"} {
		executeSQL(t, conn, sql)
	}
	require.Equal(t, []string{"0"}, queryColumn[string](t, conn, "SELECT body FROM items"))
	require.Equal(t, []string{"1min"}, queryColumn[string](t, conn, "SHOW statement_timeout"))
}

// PREPARE TRANSACTION ends every SET LOCAL, and the timer of statement_timeout runs while COMMIT PREPARED waits for the standbys.
func TestRun_StatementTimeoutExposesNoPreparedCommit(t *testing.T) {
	t.Parallel()
	const statementTimeout = time.Second
	c := startCluster(t, 2, 0, router.Options{})
	conn, shards := c.openConnection(), c.view.GetState().Map.Current.Shards
	retryUntilSuccess(t, func() error { return tryExecute(t, conn, "SET statement_timeout = '"+statementTimeout.String()+"'") })
	executeSQL(t, conn, "BEGIN; SET LOCAL statement_timeout = 0")
	for shardIndex := range shards {
		executeSQL(t, conn, insertSQL, 1, c.findCustomer(shardIndex), 1)
	}
	// The coordinator's commit waits until the other shard has prepared and has lost its standbys.
	c.setShardStandbyNames(shards[0], "missing")
	result := executeAsync(t, conn, "COMMIT")
	c.waitForBackend(shards[0], "wait_event = 'SyncRep' AND query = 'COMMIT'")
	c.setShardStandbyNames(shards[1], "missing")
	c.setShardStandbyNames(shards[0], "")
	c.waitForBackend(shards[1], "query LIKE 'COMMIT PREPARED%'")
	time.Sleep(statementTimeout * 3 / 2)
	require.Empty(t, queryColumn[int](t, c.admins[shards[1]], "SELECT id FROM public.items"))

	c.setShardStandbyNames(shards[1], "")
	require.NoError(t, <-result)
	require.Equal(t, []string{"1s", "1s"}, queryWithRetries[string](t, conn, "SELECT current_setting('statement_timeout') FROM items"))
}

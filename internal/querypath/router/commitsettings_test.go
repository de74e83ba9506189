package router_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// hidingTriggersSQL gives items an immediate trigger, and reviews a deferred one.
const hidingTriggersSQL = `CREATE FUNCTION hide_warnings() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
		BEGIN SET LOCAL client_min_messages = error; SET LOCAL log_min_messages = error; RETURN NULL; END $$;
	CREATE TRIGGER hide_warnings AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION hide_warnings();
	CREATE CONSTRAINT TRIGGER hide_warnings AFTER INSERT ON reviews INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION hide_warnings()`

// attachAllShards makes the routers assume that a failover of any shard must lose no commit.
func (c *cluster) attachAllShards() {
	credentials, next := c.servers[0].Credentials, c.buildNextMap()
	next.Roles = []auth.Role{{Name: credentials.ApplicationUser, Password: credentials.ApplicationPassword}}
	c.updateState(func(state *shardmap.State) {
		state.Map = next
		for index, shard := range next.Current.Shards {
			attachment := &shardmap.Attachment{Addresses: []string{c.servers[index].Address}, Login: credentials.BuildAdministratorLogin(), Timeline: 1}
			state.Groups[shard] = &shardmap.Group{Name: shard, Attachment: attachment}
		}
	})
}

func TestRun_TriggerHidesNoCanceledCommit(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, hidingTriggersSQL)
	c.attachAllShards()
	shards := c.view.GetState().Map.Current.Shards
	for _, shard := range shards {
		executeSQL(t, c.admins[shard], "GRANT SET ON PARAMETER log_min_messages TO PUBLIC")
	}
	conn, first, second, admin := c.connectTo(c.startRouter(c.view, router.Options{})), c.findCustomer(0), c.findCustomer(1), c.admins[shards[1]]
	requireCode(t, "0A000", tryExecute(t, conn, "SET log_min_messages = error"))
	countWarnings := func() int {
		log, err := os.ReadFile(filepath.Join(c.servers[1].Instance.Directory, postgres.LogFileName))
		require.NoError(t, err)
		return strings.Count(string(log), "canceling wait for synchronous replication")
	}
	for id, insertFormat := range []string{"INSERT INTO items VALUES (%[2]d, %[1]d, 1)", "INSERT INTO reviews VALUES (%[1]d, %[2]d)"} {
		for index, customerIDs := range [][]int64{{second}, {first, second}} {
			executeSQL(t, conn, "BEGIN")
			for _, customerID := range customerIDs {
				executeSQL(t, conn, fmt.Sprintf(insertFormat, customerID, 2*id+index))
			}
			warningCount := countWarnings()
			c.setShardStandbyNames(shards[1], "missing")
			result := executeAsync(t, conn, "COMMIT")
			processID := c.waitForBackend(shards[1], "wait_event = 'SyncRep' AND query ~ '^(COMMIT|PREPARE)'")
			executeSQL(t, admin, "SELECT pg_cancel_backend($1)", processID)
			c.waitForBackend(shards[1], fmt.Sprintf("NOT EXISTS (SELECT FROM pg_locks WHERE pid = %d AND locktype = 'transactionid')", processID))
			c.setShardStandbyNames(shards[1], "")
			require.Regexp(t, "SQLSTATE (40001|08007)", <-result, insertFormat, customerIDs)
			require.Equal(t, warningCount+1, countWarnings(), insertFormat, customerIDs)
		}
	}

	executeSQL(t, admin, `CREATE ROLE mover IN ROLE pg_read_server_files; ALTER FUNCTION pgrekey.require_logged_warnings OWNER TO mover;
		GRANT EXECUTE ON FUNCTION pg_read_file(text, bigint, bigint, boolean), pg_stat_file(text, boolean) TO mover;
		REVOKE SET ON PARAMETER log_min_messages FROM PUBLIC; ALTER FUNCTION public.hide_warnings OWNER TO CURRENT_USER`)
	require.ErrorContains(t, tryExecute(t, conn, "INSERT INTO reviews VALUES ($1, 9)", second), "log_min_messages = error is not supported")
}

// The size 0 would make every answer wait for a heartbeat.
func TestReportLogSize_AcceptsAnAppendedFile(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0, router.Options{})
	var size string
	config := c.admins[onlyShard].Config()
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { size = notice.Message }
	executeSQL(t, c.connectWith(config), "SELECT pgrekey.report_log_size()")
	require.Regexp(t, "^[1-9][0-9]*$", size)
}

// A client that bypasses the routers can have the level of any role.
func TestRun_AnswersWaitForHeartbeatsIfARoleLogsNoWarnings(t *testing.T) {
	t.Parallel()
	const readCount = 20
	c := startCluster(t, 1, 0, router.Options{})
	c.attachAllShards()
	executeSQL(t, c.admins[onlyShard], "CREATE ROLE batch; ALTER ROLE batch SET log_min_messages = error")
	conn := c.connectTo(c.startRouter(c.view, router.Options{}))
	readNextID := func() int {
		return queryColumn[int](t, c.admins[onlyShard], "SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int")[0]
	}
	firstID := readNextID()
	for range readCount {
		require.Empty(t, queryColumn[int](t, conn, "SELECT total FROM items WHERE customer_id = 1"))
	}
	require.GreaterOrEqual(t, readNextID()-firstID, readCount, "each heartbeat uses a transaction ID")
}

package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// columnRole gets privileges on single columns. It is predefined, because the owner of the schema cannot create a role.
const columnRole = "pg_checkpoint"

func (c *cluster) grantColumnRole() {
	for _, admin := range c.admins {
		executeSQL(c.t, admin, "GRANT "+columnRole+" TO app")
	}
}

const selectionSchemaSQL = `CREATE TABLE jobs (id integer, customer_id bigint, tenant_id bigint, total bigint DEFAULT 0);
	CREATE TABLE events (id integer, customer_id bigint, tenant_id bigint, name text, created timestamptz, digest bytea,
		PRIMARY KEY (name, created, digest));
	CREATE VIEW locked_items AS SELECT * FROM items FOR UPDATE SKIP LOCKED;
	CREATE TABLE tasks (id integer PRIMARY KEY, customer_id bigint, tenant_id bigint);
	CREATE VIEW any_currency AS SELECT code FROM currencies LIMIT 1;
	GRANT SELECT (id), UPDATE (id) ON tasks TO ` + columnRole

func TestRun_LimitOnSeveralShards(t *testing.T) {
	t.Parallel()
	const rowCount = 24
	c := startClusterWithSchema(t, 2, targetShardCount, router.Options{}, selectionSchemaSQL)
	conn, other, tenantIDs := c.openConnection(), c.openConnection(), c.listTenants(2)
	var allIDs []int
	for id := 1; id <= rowCount; id++ {
		executeSQL(t, conn, insertSQL, id, c.findCustomer(id/2%2), tenantIDs[id/3%2])
		executeSQL(t, conn, "INSERT INTO jobs VALUES ($1, $2, 1)", id, []any{nil, c.findCustomer(0), c.findCustomer(1)}[id%3])
		executeSQL(t, conn, `INSERT INTO events VALUES ($1, $2, 1, 'a"\{,', clock_timestamp(), '\x00ff')`, id, id)
		executeSQL(t, conn, "INSERT INTO tasks VALUES ($1, $2, 1)", id, c.findCustomer(id%2))
		allIDs = append(allIDs, id)
	}
	requireLocked := func(t *testing.T, table, clause string, expectedIDs []int, lockedCount int, arguments ...any) {
		executeSQL(t, conn, "BEGIN")
		defer executeSQL(t, conn, "ROLLBACK")
		actualIDs := queryColumn[int](t, conn, "SELECT id FROM "+clause, arguments...)
		if expectedIDs != nil {
			require.Equal(t, expectedIDs, actualIDs, clause)
		}
		unlockedIDs := queryColumn[int](t, other, "SELECT id FROM "+table+" FOR UPDATE SKIP LOCKED")
		require.Len(t, unlockedIDs, rowCount-lockedCount, clause)
		for _, id := range actualIDs {
			require.NotContains(t, unlockedIDs, id, clause)
		}
	}
	t.Run("the reply has one CommandComplete", func(t *testing.T) {
		results, err := conn.PgConn().Exec(t.Context(), "SELECT id FROM jobs ORDER BY id LIMIT 2 OFFSET 1 FOR UPDATE").ReadAll()
		require.NoError(t, err)
		require.Len(t, results, 1, "libpq's PQexec returns only the last result")
		require.Equal(t, "SELECT 2", results[0].CommandTag.String())
	})
	t.Run("identities", func(t *testing.T) {
		requireLocked(t, "jobs", "jobs ORDER BY id LIMIT 4 FOR UPDATE", []int{1, 2, 3, 4}, 4)
		requireLocked(t, "events", "events ORDER BY id LIMIT 4 FOR UPDATE", []int{1, 2, 3, 4}, 4)
	})
	t.Run("the shard key is not readable", func(t *testing.T) {
		requireLocked(t, "items", "item_totals ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED", []int{1}, 1)
		requireLocked(t, "items", "(SELECT id FROM items) s ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED", []int{1, 2, 3}, 3)
		c.grantColumnRole()
		executeSQL(t, conn, "SET ROLE "+columnRole)
		defer executeSQL(t, conn, "RESET ROLE")
		requireLocked(t, "tasks", "tasks ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED", []int{1, 2}, 2)
	})
	t.Run("a one-to-many join", func(t *testing.T) {
		executeSQL(t, conn, "INSERT INTO codes VALUES (1, $1, 1), (2, $2, 1)", c.findCustomer(0), c.findCustomer(1))
		requireLocked(t, "items", "codes JOIN items USING (customer_id) ORDER BY id LIMIT 3 FOR UPDATE", []int{1, 2, 3}, 3)
		requireLocked(t, "jobs", "codes JOIN jobs USING (customer_id) ORDER BY id LIMIT 3 FOR UPDATE", []int{1, 2, 4}, 3)
	})
	t.Run("a reference table has another physical order on each shard", func(t *testing.T) { checkReferenceOrder(t, c, conn) })
	t.Run("locked rows cost no round trips", func(t *testing.T) { checkSkippedRows(t, c, conn, other) })

	runCases := func(t *testing.T) {
		for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
			requireLocked(t, "items", "items WHERE id > $1 ORDER BY 1 LIMIT $2 FOR UPDATE SKIP LOCKED", []int{3, 4, 5}, 3, mode, 2, 3)
			requireLocked(t, "items", "items WHERE id < 0 LIMIT 1 FOR UPDATE", []int{}, 0, mode)
		}
		requireLocked(t, "items", "items LIMIT 2 FOR NO KEY UPDATE", nil, 2)
		requireLocked(t, "items", "items ORDER BY id LIMIT 100 FOR SHARE", allIDs, rowCount)
		requireLocked(t, "items", "items ORDER BY id DESC OFFSET 2 FETCH FIRST ROW ONLY FOR UPDATE NOWAIT", []int{rowCount - 2}, 3)
		requireLocked(t, "items", "currencies, items i WHERE code = 'EUR' ORDER BY id LIMIT 1 FOR UPDATE OF i", []int{1}, 1)
		requireLocked(t, "items", "(SELECT * FROM items FOR UPDATE) s ORDER BY id LIMIT 1", []int{1}, 1)
		requireLocked(t, "items", "items, generate_series(1, 2) ORDER BY id LIMIT 3 FOR UPDATE OF items", []int{1, 1, 2}, 2)
		requireLocked(t, "items", "item_totals ORDER BY id LIMIT 1 FOR UPDATE", []int{1}, 1)
		requireLocked(t, "items", "locked_items LIMIT 1", nil, 1)
		hint := fmt.Sprintf("/* pgrekey: tenant_id = %d */", tenantIDs[1])
		requireLocked(t, "items", "items ORDER BY id LIMIT 2 FOR UPDATE"+hint, []int{3, 4}, 2)

		// A lock beyond the LIMIT neither fails nor delays the statement. A row that stops matching is replaced.
		const firstSQL = "SELECT id FROM items WHERE total = 0 ORDER BY id LIMIT 1 FOR UPDATE"
		executeSQL(t, other, "BEGIN; SELECT FROM items WHERE id > 1 FOR UPDATE")
		require.Equal(t, []int{1}, queryColumn[int](t, conn, firstSQL+" NOWAIT"))
		require.Equal(t, []int{1}, queryColumn[int](t, conn, firstSQL))
		executeSQL(t, other, "UPDATE items SET total = 1 WHERE id = 1")
		requireCode(t, "55P03", tryExecute(t, conn, firstSQL+" NOWAIT"))
		require.Empty(t, queryColumn[int](t, conn, firstSQL+" SKIP LOCKED"))
		var id int
		result := startAsync(func() error { return conn.QueryRow(t.Context(), firstSQL).Scan(&id) })
		requireHeld(t, result)
		executeSQL(t, other, "COMMIT")
		require.NoError(t, <-result)
		require.Equal(t, 2, id)
		executeSQL(t, other, "UPDATE items SET total = 0")

		var mood string
		row := conn.QueryRow(t.Context(), "SELECT id, $1::mood, 7 FROM items ORDER BY 3, 1 LIMIT 1 FOR UPDATE", "sad")
		require.NoError(t, row.Scan(&id, &mood, nil))
		require.Equal(t, "1 sad", fmt.Sprint(id, " ", mood))

		for _, opening := range []string{"", "BEGIN; UPDATE items SET total = 0"} {
			executeSQL(t, conn, opening)
			require.Equal(t, []int{-4, -6, -12}, queryColumn[int](t, conn, "SELECT 12 / (id - 4) FROM items ORDER BY id LIMIT 3"))
			requireCode(t, "22012", tryExecute(t, conn, "SELECT 12 / (id - 4) FROM items ORDER BY id LIMIT 4"))
			executeSQL(t, conn, "ROLLBACK")
		}
		require.Equal(t, []int{20000}, queryColumn[int](t, conn, "SELECT min(id * 20000)::smallint FROM items"))
		requireCode(t, "22003", tryExecute(t, conn, "SELECT max(id * 20000)::smallint FROM items"))

		var workers errgroup.Group
		claimedIDs := make([]int, rowCount)
		for index := range claimedIDs {
			worker := c.openConnection()
			executeSQL(t, worker, "BEGIN")
			defer executeSQL(t, worker, "ROLLBACK")
			workers.Go(func() error { return worker.QueryRow(t.Context(), firstSQL+" SKIP LOCKED").Scan(&claimedIDs[index]) })
		}
		require.NoError(t, workers.Wait())
		require.ElementsMatch(t, allIDs, claimedIDs)
	}
	t.Run("without a move", runCases)
	c.startMove()
	c.freezeTenant(tenantIDs[0]).commitCut()
	t.Run("between cuts", runCases)
}

func checkReferenceOrder(t *testing.T, c *cluster, conn *pgx.Conn) {
	executeSQL(t, c.admins[c.view.GetState().Map.Current.Shards[0]],
		"BEGIN; SET LOCAL session_replication_role = replica; UPDATE public.currencies SET code = code WHERE code = 'EUR'; COMMIT")
	for _, subquery := range []string{
		"SELECT code FROM currencies LIMIT 1",
		"SELECT code FROM currencies ORDER BY length(code) OFFSET 1",
		"SELECT DISTINCT ON (length(code)) code FROM currencies ORDER BY length(code)",
		"SELECT DISTINCT ON (length(code)) code FROM currencies",
		"SELECT DISTINCT code FROM currencies LIMIT 1",
		"SELECT lower(code) FROM currencies GROUP BY 1 LIMIT 1",
		"SELECT string_agg(code, ',') FROM currencies",
		"SELECT ARRAY(SELECT code FROM currencies)::text",
		"SELECT code FROM (SELECT code, row_number() OVER () FROM currencies) s WHERE row_number = 1",
		"WITH c AS MATERIALIZED (TABLE currencies) SELECT a.code || b.code FROM c a, c b LIMIT 1",
		"TABLE currencies UNION ALL TABLE currencies LIMIT 1",
		"TABLE currencies UNION TABLE currencies LIMIT 1",
		"TABLE any_currency",
	} {
		requireOneValue(t, queryColumn[string](t, conn, "SELECT ("+subquery+") FROM items"), subquery)
	}
	require.Equal(t, "USD,EUR", queryColumn[string](t, conn,
		"SELECT (SELECT string_agg(code, ',') FROM (SELECT code FROM currencies ORDER BY code DESC) s) FROM items")[0])
}

// checkSkippedRows counts the evaluations of a condition, because each fetch scans the table jobs.
func checkSkippedRows(t *testing.T, c *cluster, conn, other *pgx.Conn) {
	const claimSQL = "SELECT id FROM jobs WHERE nextval('tickets') > 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
	executeSQL(t, other, "BEGIN; SAVEPOINT s; SELECT FROM jobs WHERE id < 24 FOR UPDATE; RELEASE s")
	executeSQL(t, conn, "BEGIN")
	require.Equal(t, []int{24}, queryColumn[int](t, conn, claimSQL))
	evaluationCount := 0
	for _, admin := range c.admins {
		evaluationCount += queryColumn[int](t, admin, "SELECT last_value * is_called::integer FROM public.tickets")[0]
	}
	require.LessOrEqual(t, evaluationCount, 2*24, "one list of candidates and one fetch")
	require.Equal(t, []int{24}, queryColumn[int](t, conn, claimSQL), "a transaction skips no row for its own lock")
	executeSQL(t, other, "ROLLBACK; BEGIN; SELECT FROM jobs WHERE id < 24 FOR KEY SHARE")
	require.Equal(t, []int{1}, queryColumn[int](t, conn, strings.Replace(claimSQL, "UPDATE", "NO KEY UPDATE", 1)))
	executeSQL(t, conn, "ROLLBACK")
	executeSQL(t, other, "ROLLBACK")
}

func BenchmarkRun_SkipLocked(b *testing.B) {
	c := startCluster(b, 2, 0, router.Options{})
	conn, other := c.openConnection(), c.openConnection()
	for id := range 1100 {
		executeSQL(b, conn, insertSQL, id, id, 1)
	}
	for _, lockedCount := range []int{0, 10, 100, 1000} {
		executeSQL(b, other, fmt.Sprintf("BEGIN; SELECT FROM items WHERE id < %d FOR UPDATE", lockedCount))
		for _, strength := range []string{"UPDATE", "NO KEY UPDATE"} {
			b.Run(fmt.Sprint(strength, " ", lockedCount), func(b *testing.B) {
				for b.Loop() {
					sql := "SELECT id FROM items ORDER BY 1 LIMIT 1 FOR " + strength + " SKIP LOCKED"
					require.Equal(b, []int{lockedCount}, queryColumn[int](b, conn, sql))
				}
			})
		}
		executeSQL(b, other, "ROLLBACK")
	}
}

const dividedSchemaSQL = `CREATE TABLE nodes (id integer, parent_id integer, customer_id bigint, tenant_id bigint,
		PRIMARY KEY (customer_id, id), FOREIGN KEY (customer_id, parent_id) REFERENCES nodes);
	CREATE TABLE regions (id integer PRIMARY KEY, parent_id integer REFERENCES regions);
	CREATE FUNCTION limit_rows() RETURNS trigger LANGUAGE plpgsql AS
		'BEGIN IF (SELECT count(*) FROM changed) > 3 THEN RAISE ''too many rows''; END IF; RETURN NULL; END';
	CREATE TRIGGER limit_rows AFTER DELETE ON items REFERENCING OLD TABLE AS changed EXECUTE FUNCTION limit_rows();
	CREATE TRIGGER limit_rows AFTER INSERT ON codes REFERENCING NEW TABLE AS changed EXECUTE FUNCTION limit_rows();
	CREATE FUNCTION audit_rows() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
		IF EXISTS (SELECT FROM changed GROUP BY customer_id HAVING count(*) > 3) THEN RAISE ''too many rows''; END IF;
		INSERT INTO reviews SELECT customer_id, tenant_id FROM changed; RETURN NULL; END';
	CREATE TRIGGER audit_rows AFTER UPDATE ON items REFERENCING NEW TABLE AS changed EXECUTE FUNCTION audit_rows()`

func TestRun_DividedWrites(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, dividedSchemaSQL, "regions")
	conn := c.openConnection()
	for id := range 4 {
		executeSQL(t, conn, insertSQL, id, c.findCustomer(id%2), 1)
	}
	executeSQL(t, conn, "UPDATE items SET total = 1")
	require.Equal(t, []int{4}, queryColumn[int](t, conn, "SELECT count(*) FROM reviews"))
	requireCode(t, "0A000", tryExecute(t, conn, "DELETE FROM items"))
	executeSQL(t, conn, "DELETE FROM items WHERE id IN (0, 2)")
	require.Equal(t, []int{1, 3}, queryColumn[int](t, conn, "SELECT id FROM items ORDER BY id"))

	copyRows := func(table string, rowCount int, formatRow func(int) string) error {
		var rows strings.Builder
		for index := range rowCount {
			rows.WriteString(formatRow(index) + "\n")
		}
		_, err := conn.PgConn().CopyFrom(t.Context(), strings.NewReader(rows.String()), "COPY "+table+" FROM STDIN (DELIMITER ' ')")
		return err
	}
	requireCode(t, "0A000", copyRows("codes", 4, func(id int) string { return fmt.Sprint(id, c.findCustomer(id%2), 1) }))
	require.NoError(t, copyRows("nodes", 30000, func(id int) string { return fmt.Sprint(id, 29998+id%2, c.findCustomer(id%2), 1) }))
	requireCode(t, "23503", copyRows("nodes", 1, func(int) string { return "-1 -2 1 1" }))
	requireCode(t, "0A000", copyRows("regions", 40000, func(id int) string { return fmt.Sprint(id, 39999) }))
	require.NoError(t, copyRows("regions", 2, func(id int) string { return fmt.Sprint(id, 1) }))
}

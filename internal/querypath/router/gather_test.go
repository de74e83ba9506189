package router_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
	"github.com/pgrekey/pgrekey/internal/shard/exemption"
)

const gatherSchemaSQL = `CREATE DOMAIN label AS text NOT NULL;
	CREATE FUNCTION parse_mood(text) RETURNS mood IMMUTABLE RETURN 'sad'::mood;
	CREATE CAST (text AS mood) WITH FUNCTION parse_mood AS ASSIGNMENT;
	CREATE TABLE samples (
		id serial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, label label, ratio float8, created timestamptz,
		term interval, code char(4), digest bytea, rating rating, mood mood, grid integer[], document json, query tsquery,
		address inet, price money, title text COLLATE "und-x-icu");
	CREATE TABLE parts (id bigint PRIMARY KEY, sample_id integer REFERENCES samples, customer_id bigint NOT NULL, tenant_id bigint NOT NULL);
	CREATE TABLE orphans (sample_id integer, customer_id bigint, tenant_id bigint);
	ALTER TABLE orphans ADD FOREIGN KEY (sample_id) REFERENCES samples NOT VALID;
	ALTER TABLE parts ENABLE ROW LEVEL SECURITY;
	CREATE POLICY even ON parts USING (id % 2 = 0);
	CREATE VIEW sample_titles AS SELECT id, title FROM samples;
	CREATE TABLE tokens (id bigint, customer_id bigint, tenant_id bigint DEFAULT 1, total bigint DEFAULT 0, PRIMARY KEY (customer_id, id));
	CREATE TABLE expiries (LIKE tokens INCLUDING ALL);
	ALTER TABLE tokens ENABLE ROW LEVEL SECURITY;
	CREATE POLICY readable ON tokens FOR SELECT USING (true);
	CREATE POLICY removable ON tokens FOR DELETE USING (true);
	CREATE POLICY writable ON tokens FOR UPDATE USING (id = 1);
	GRANT ALL ON tokens, expiries TO PUBLIC;
	COMMENT ON TABLE parts IS 'of samples';
	GRANT SELECT (id, ratio) ON samples TO PUBLIC;
	GRANT SELECT ON parts, sample_titles TO PUBLIC`

// gatherFixture has the same rows in a cluster and on a plain server.
type gatherFixture struct {
	*cluster

	plainAddress string
}

func startGatherFixture(t *testing.T) gatherFixture {
	c := startClusterWithSchema(t, 2, 1, router.Options{}, gatherSchemaSQL)
	for _, admin := range c.admins {
		executeSQL(t, admin, "CREATE ROLE guest ROLE "+c.servers[0].Credentials.ApplicationUser)
	}
	for _, address := range []string{c.address, c.servers[2].Address} {
		conn := c.connectTo(address)
		for id := range 6 {
			executeSQL(t, conn, fmt.Sprintf(`INSERT INTO samples VALUES (%d, %d, 1, 'NULL', 0.1::float8 * 3 + %[1]d, '2001-02-03 04:05:06.7Z',
				'-1 day +2 hours', 'a"\', '\x00ff', ROW(NULL, NULL), 'happy', '[0:1][1:1]={{1},{NULL}}', '{"a":  1}', 'a & (b & c)',
				'127.0.0.1', 1.5, chr(65 + %[1]d %% 2 * 32 + %[1]d));
				INSERT INTO parts VALUES (%[1]d, nullif(%[1]d, 4), %[2]d, 1), (%[1]d + 10, NULL, %[2]d, 1)`, id, c.findCustomer(id%2)))
		}
	}
	return gatherFixture{c, c.servers[2].Address}
}

// requireSameAnswer compares the last statement of sql, in a new session.
func (f gatherFixture) requireSameAnswer(t *testing.T, sql, expectedCode string) {
	var answers [2]string
	for index, address := range []string{f.plainAddress, f.address} {
		results, err := f.connectTo(address).PgConn().Exec(t.Context(), sql).ReadAll()
		if require.Equal(t, expectedCode, postgres.GetSQLState(err), "%s: %v", sql, err); err == nil {
			answers[index] = fmt.Sprintf("%q", results[len(results)-1].Rows)
		}
	}
	require.Equal(t, answers[0], answers[1], sql)
}

func TestRun_GatherCursorsAndDump(t *testing.T) {
	t.Parallel()
	postgrestest.RunOnEachVersion(t, func(t *testing.T) {
		f := startGatherFixture(t)
		t.Run("values are exact under any settings", f.checkExactValues)
		t.Run("privileges and policies", f.checkPrivileges)
		t.Run("foreign key", f.checkForeignKey)
		t.Run("concurrent writes", f.checkConcurrentWrites)
		t.Run("limits", f.checkLimits)
		t.Run("pg_dump", f.checkDump)
	})
}

func (f gatherFixture) checkExactValues(t *testing.T) {
	for _, settings := range []string{"", `SET extra_float_digits = -15; SET DateStyle = 'SQL, DMY'; SET TIME ZONE 'Asia/Kolkata';
		SET IntervalStyle = sql_standard; SET bytea_output = escape;`} {
		f.requireSameAnswer(t, settings+`SELECT s.*, s.rating IS DISTINCT FROM NULL, record_send(ROW(ratio, created, term, query, code)),
			pg_typeof(label)::text, rank() OVER (ORDER BY title) FROM parts p LEFT JOIN samples s ON s.id = p.id + 1 ORDER BY p.id`, "")
	}
	f.requireSameAnswer(t, "SELECT * FROM (SELECT label FROM parts p LEFT JOIN samples s ON s.id = sample_id ORDER BY p.id LIMIT 9) s", "")
	f.requireSameAnswer(t, `SET xmloption = document;
		SELECT xmlagg(fields) FROM (SELECT xmlforest(id, tenant_id) AS fields FROM parts ORDER BY id LIMIT 3) s`, "")
}

func (f gatherFixture) checkPrivileges(t *testing.T) {
	for sql, expectedCode := range map[string]string{
		"SELECT p.id, ratio FROM parts p JOIN samples s ON s.id = p.id + 1 ORDER BY 1":       "",
		"SELECT p.id, title FROM parts p JOIN sample_titles s ON s.id = p.id + 1 ORDER BY 1": "",
		"SELECT array_agg(id ORDER BY id) FROM parts WHERE 1 / (id - 3) < 9":                 "",
		"SELECT count(DISTINCT title) FROM samples":                                          "42501",
		"SELECT 1 FROM parts WHERE id NOT IN (SELECT id FROM items)":                         "42501",
		"DELETE FROM parts WHERE id = (SELECT max(id) FROM parts)":                           "42501",
	} {
		f.requireSameAnswer(t, "SET ROLE guest;"+sql, expectedCode)
	}
}

// No Gather locks rows, so these statements succeed only if the shards compute them independently.
func (f gatherFixture) checkForeignKey(t *testing.T) {
	for _, sql := range []string{
		"SELECT s.id, p.id FROM samples s LEFT JOIN parts p ON p.sample_id = s.id ORDER BY 1 FOR SHARE OF s",
		"SELECT a.id FROM parts a JOIN parts b USING (sample_id) ORDER BY 1 FOR SHARE",
		"SELECT id FROM parts WHERE id NOT IN (SELECT p.id FROM parts p JOIN samples s ON s.id = p.sample_id) ORDER BY 1 FOR SHARE",
		"SELECT id FROM samples WHERE id IN (SELECT sample_id FROM parts GROUP BY 1 HAVING count(*) = 1) ORDER BY 1 FOR SHARE",
	} {
		f.requireSameAnswer(t, sql, "")
	}
	// The rows whose foreign key is NULL are on several shards.
	f.requireSameAnswer(t, "SELECT count(*) FROM (SELECT DISTINCT sample_id FROM parts) s", "")
	f.requireSameAnswer(t, "SELECT id FROM samples WHERE id NOT IN (SELECT sample_id FROM parts WHERE id = 4)", "")
	requireCode(t, "0A000", tryExecute(t, f.openConnection(), "SELECT FROM samples s JOIN parts p ON p.id = s.id FOR SHARE"))
	requireCode(t, "0A000", tryExecute(t, f.openConnection(), "SELECT FROM samples s JOIN orphans ON sample_id = s.id FOR SHARE"))
}

func (f gatherFixture) checkConcurrentWrites(t *testing.T) {
	conn, other := f.openConnection(), f.openConnection()
	const deleteSQL = "DELETE FROM tokens WHERE id IN (SELECT id FROM expiries)"
	const copySQL = "UPDATE tokens t SET total = e.total + 1 FROM expiries e WHERE e.id = t.id"
	resetRows := func() {
		for _, table := range []string{"tokens", "expiries"} {
			executeSQL(t, conn, "DELETE FROM "+table)
			executeSQL(t, conn, "INSERT INTO "+table+" VALUES (1, $1), (2, $2)", f.findCustomer(0), f.findCustomer(1))
		}
	}
	for _, testCase := range []struct{ concurrentScript, sql, expectedRows string }{
		{"DELETE FROM tokens WHERE id = 2; INSERT INTO tokens VALUES (2, :b); DELETE FROM expiries WHERE id = 2", deleteSQL, "[2:0]"},
		{"UPDATE tokens SET customer_id = :a WHERE id = 2", deleteSQL, "[]"},
		{"UPDATE tokens SET id = 3 WHERE id = 2; UPDATE expiries SET id = 3, total = 6 WHERE id = 2", copySQL, "[1:1 3:7]"},
		{"UPDATE tokens SET id = 3 - id; UPDATE expiries SET total = id * 10", copySQL, "[1:11 2:21]"},
	} {
		resetRows()
		_, err := f.runScript(other, pgx.QueryExecModeSimpleProtocol, "BEGIN;"+testCase.concurrentScript)
		require.NoError(t, err)
		result := executeAsync(t, conn, testCase.sql)
		requireHeld(t, result)
		executeSQL(t, other, "COMMIT")
		require.NoError(t, <-result)
		actualRows := queryColumn[string](t, conn, "SELECT id || ':' || total FROM tokens ORDER BY id")
		require.Equal(t, testCase.expectedRows, fmt.Sprint(actualRows), testCase.concurrentScript)
	}

	resetRows()
	const workerCount, updateCount = 4, 10
	var workers errgroup.Group
	for range workerCount {
		worker := f.openConnection()
		workers.Go(func() (err error) {
			for index := 0; err == nil && index < updateCount; index++ {
				err = tryExecute(t, worker, "UPDATE tokens SET total = total + 1 WHERE id = (SELECT min(id) FROM expiries)")
			}
			return err
		})
	}
	require.NoError(t, workers.Wait())
	require.Equal(t, []int{workerCount * updateCount, 0}, queryColumn[int](t, conn, "SELECT total FROM tokens ORDER BY id"))

	executeSQL(t, conn, "SET ROLE guest")
	require.Equal(t, []int{1}, queryColumn[int](t, conn, copySQL+" RETURNING t.id"), "a policy hides the other row")
	requireCode(t, "0A000", tryExecute(t, conn, deleteSQL))
}

func (f gatherFixture) checkLimits(t *testing.T) {
	conn := f.openConnection()
	for id := range 40 {
		executeSQL(t, conn, "INSERT INTO items (id, customer_id, tenant_id, body) VALUES ($1, $1, 1, repeat('x', 1000000))", id)
	}
	const joinSQL = "SELECT length(body) FROM items i JOIN parts p ON p.id = i.id"
	requireCode(t, "54000", tryExecute(t, conn, joinSQL))
	require.Equal(t, []int{1000000}, queryColumn[int](t, conn, joinSQL+" WHERE sample_id = 3"), "a semi-join selects the rows of items")
	requireCode(t, "0A000", tryExecute(t, conn, "SELECT pgrekey.sum_partials(id) FROM items"))

	// The files of the cursors can have four times the memory budget.
	conn = f.connectWithRetries(t, f.startRouter(f.view, router.Options{MemoryBudgetBytes: 24 << 20}))
	const declareSQL = "DECLARE %s CURSOR WITH HOLD FOR SELECT body FROM items"
	executeSQL(t, conn, fmt.Sprintf(declareSQL+";"+declareSQL, "a", "b"))
	requireCode(t, "53400", tryExecute(t, conn, fmt.Sprintf(declareSQL, "c")))
	executeSQL(t, conn, "CLOSE a;"+fmt.Sprintf(declareSQL, "c"))
	require.Len(t, queryColumn[string](t, conn, "FETCH ALL c"), 40)
	requireCode(t, "0A000", tryExecute(t, conn, "FETCH PRIOR c"))
	requireCode(t, "0A000", tryExecute(t, conn, "TABLE pg_cursors"))
	executeSQL(t, conn, "CLOSE ALL; TABLE pg_cursors")

	const queueSQL = "BEGIN; DECLARE queue CURSOR FOR SELECT id FROM items FOR UPDATE SKIP LOCKED"
	executeSQL(t, conn, queueSQL+" LIMIT 1; ROLLBACK")
	requireCode(t, "0A000", tryExecute(t, conn, queueSQL))
}

func (f gatherFixture) checkDump(t *testing.T) {
	for _, shard := range f.view.GetState().Map.Current.Shards { // A move can make these changes.
		executeSQL(t, f.admins[shard], "GRANT SELECT ON public.items TO "+postgres.RestrictedRole)
		names, err := exemption.ExemptConstraints(t.Context(), f.admins[shard], &exemption.WriteError{
			TableNames: []string{"public.items"}, Err: &pgconn.PgError{Code: "23514", ConstraintName: "items_total_check"},
		})
		require.NoError(t, err)
		require.Len(t, names, 1)
	}
	dumpSchema := func(address string, options ...string) string {
		return postgrestest.DumpSchema(f.t, &f.buildConfig(address).Config, options...)
	}
	for _, option := range []string{"--create", "--schema=public", "--table=items", "--clean"} {
		require.Equal(t, dumpSchema(f.plainAddress, option), dumpSchema(f.address, option), option)
	}
	dump := dumpSchema(f.address)
	require.Equal(t, dumpSchema(f.plainAddress), dump)

	server := f.servers[2]
	executeSQL(t, server.Connect(t), "CREATE DATABASE restored")
	restored, err := server.Connector.Connect(t.Context(), server.Address, "restored")
	require.NoError(t, err)
	executeSQL(t, restored, dump)
	require.NoError(t, restored.Close(t.Context()))

	config := f.buildConfig(f.address)
	config.RuntimeParams["application_name"] = "pg_dump"
	for _, sql := range []string{
		"TABLE items", "SELECT increment_total(1)", "PREPARE p AS DELETE FROM items", "WITH RECURSIVE w AS (TABLE items) TABLE w",
	} {
		requireCode(t, "0A000", tryExecute(t, f.connectWith(config), sql))
	}
}

// BenchmarkRun_Gather compares a statement that the router merges with statements that need a Gather.
func BenchmarkRun_Gather(b *testing.B) {
	const shardCount = 4
	c := startCluster(b, shardCount, 0, router.Options{})
	conn := c.openConnection()
	for index := range shardCount {
		executeSQL(b, conn, "INSERT INTO items (id, customer_id, tenant_id) SELECT generate_series(1, 25000), $1, 1", c.findCustomer(index))
		executeSQL(b, conn, "INSERT INTO codes VALUES ($1, $2, 1)", index, c.findCustomer(index))
	}
	for _, statement := range [][2]string{
		{"merged", "SELECT sum(total) FROM items WHERE id = $1"},
		{"gathered", "SELECT sum(total) + 0 FROM items WHERE id = $1"},
		{"semi-join", "SELECT total FROM codes JOIN items ON id = code WHERE code = $1"},
		{"100000 rows", "SELECT cardinality(array_agg(id + total)) FROM items WHERE id >= $1"},
	} {
		for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeSimpleProtocol} {
			b.Run(statement[0]+"/"+mode.String(), func(b *testing.B) {
				for b.Loop() {
					executeSQL(b, conn, statement[1], mode, 1)
				}
			})
		}
	}
}

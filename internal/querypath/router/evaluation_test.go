package router_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

const evaluationSchemaSQL = `
	CREATE TABLE serial_customers (
		customer_id bigserial PRIMARY KEY, tenant_id bigint DEFAULT 1, name text, created timestamptz DEFAULT now());
	CREATE TABLE identity_customers (customer_id integer GENERATED ALWAYS AS IDENTITY, tenant_id bigint DEFAULT 1, name text)
		PARTITION BY LIST (tenant_id);
	CREATE TABLE identity_customer_rows PARTITION OF identity_customers DEFAULT;
	CREATE TABLE contacts (customer_id serial, tenant_id bigint, email text UNIQUE);
	CREATE TABLE numbered (customer_id serial, tenant_id bigint, number bigint DEFAULT lastval());
	CREATE TABLE ruled (customer_id serial, tenant_id bigint);
	CREATE RULE copy_row AS ON INSERT TO ruled DO ALSO INSERT INTO codes VALUES (1, NEW.customer_id, NEW.tenant_id);
	CREATE DOMAIN default_tenant AS bigint DEFAULT 2;
	CREATE TABLE typed (
		customer_id bigint DEFAULT length(current_user), tenant_id default_tenant, label varchar(4), code char(3), ratio float8,
		created timestamptz, term interval, flags varbit, rating rating, moods mood[], details jsonb, amount numeric(6, 2));
	CREATE TABLE jobs (
		id integer PRIMARY KEY, customer_id bigint, tenant_id bigint, worker integer, name varchar(9) COLLATE "und-x-icu", mood mood);
	CREATE FUNCTION report_statement() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'fired' USING ERRCODE = 'U0001'; END$$;
	CREATE TABLE guarded (customer_id serial, tenant_id bigint);
	CREATE TRIGGER report_statement BEFORE INSERT ON guarded EXECUTE FUNCTION report_statement();
	CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
	CREATE TABLE filtered (id integer, customer_id integer, tenant_id bigint, created timestamptz DEFAULT now());
	CREATE TRIGGER skip_row BEFORE INSERT ON filtered FOR EACH ROW WHEN (NEW.id % 3 = 1) EXECUTE FUNCTION skip_row();
	GRANT INSERT ON serial_customers, identity_customers TO ` + columnRole

const insertJobsSQL = "INSERT INTO jobs SELECT n, n, n % 3, NULL, chr(65 + n % 3 + n % 2 * 32), 'sad' FROM generate_series(1, 24) n"

// evaluatedWrites have the result of one server. Each is followed by the values of its parameters.
var evaluatedWrites = [][]string{
	// Source queries.
	{"INSERT INTO items (id, customer_id, tenant_id) SELECT * FROM unnest($1::int[], $2::int8[], $3::int2[]) RETURNING *",
		"{6,5,4,3,2,1}", "{1,2,3,4,5,6}", "{1,2,1,2,1,2}"},
	{`INSERT INTO items SELECT id, id * 7, 2 - tenant_id, $1, $2 FROM jobs ORDER BY name, id
		DESC LIMIT $1 RETURNING *, $2 || '!'`, "9", "it's"},
	{"INSERT INTO items SELECT id, -id, 1 FROM jobs ORDER BY id DESC RETURNING *"},
	{"INSERT INTO items SELECT id, -id, 1, length(gen_random_uuid()::text) FROM jobs WHERE id = 3 RETURNING *"},
	{"INSERT INTO items SELECT count(*), max(id), tenant_id FROM jobs GROUP BY tenant_id ORDER BY 3 RETURNING *"},
	{"INSERT INTO items SELECT n, n, n % 3, 0, repeat('x''\\', n % 4) FROM generate_series(1, 500) n RETURNING *"},
	{`WITH picked AS (SELECT id FROM jobs WHERE id > 20) INSERT INTO codes SELECT id, -id, 1
		FROM picked UNION SELECT 1, 2, 3 ORDER BY 1 RETURNING *`},
	{"INSERT INTO codes SELECT * FROM unnest('{1,2,3}'::int[], '{1.5,2.5,-0.5}'::numeric[], '{1,2,3}'::float8[]) RETURNING *"},
	{"INSERT INTO codes VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3), (4, 4, 4) ORDER BY 1 DESC LIMIT 3 RETURNING *"},
	{"INSERT INTO codes SELECT 1, 1, 1 WHERE NOT EXISTS (SELECT FROM jobs WHERE id = 99) RETURNING *"},
	{"INSERT INTO codes SELECT id, id + 1, 1 FROM jobs WHERE id < 0 RETURNING *"},
	{"INSERT INTO codes SELECT id, id + 1, 1 FROM jobs ORDER BY id LIMIT 3 FOR SHARE RETURNING *"},
	{"INSERT INTO guarded (tenant_id) SELECT id FROM jobs WHERE id < 0"},
	{`INSERT INTO jobs SELECT n, n, n % 3, 5 FROM generate_series(22, 27) n ON CONFLICT (id) DO
		UPDATE SET worker = excluded.worker + 1 RETURNING *`},
	{"INSERT INTO typed (customer_id, amount, moods) VALUES (generate_series(1, 6), '1.239', '{sad}') RETURNING *"},
	// The types of their columns.
	{`INSERT INTO typed SELECT n, n, true, 'ab'::char(5), n / 3.0::real, to_timestamp(n * 1e8 + 0.5), interval '-1 day 2 s', B'101'::bit(3),
		ROW('{sad}', NULL)::rating, '[2:3]={happy,NULL}'::mood[], '{"a": "''"}'::json, n / 7.0 FROM generate_series(1, 5) n
		RETURNING *, float8send(ratio)`},
	{`INSERT INTO typed (details, customer_id, tenant_id, moods, term) SELECT '[1]', u.*,
		'{sad}', NULL FROM unnest('{1,2,3}'::int[], '{1}'::int[]) u RETURNING *`},
	{`INSERT INTO typed (customer_id, rating, label) SELECT n, ROW(NULL, NULL)::rating,
		'now'::text FROM generate_series(1, 5) n RETURNING *`},
	{"INSERT INTO items SELECT n, n, 1, 0, to_timestamp(n) FROM generate_series(1, 5) n RETURNING *"},
	{"INSERT INTO typed (customer_id, label) SELECT id, 'too long'::text FROM jobs"},
	{"INSERT INTO typed (customer_id) SELECT id::text FROM jobs"},
	{"INSERT INTO typed (customer_id) SELECT id, id FROM jobs"},
	// Expressions and defaults in VALUES.
	{`INSERT INTO typed (customer_id, tenant_id, label) VALUES ($1 + 1, abs(-2), $2), (2.5,
		DEFAULT, 'b'), ((DEFAULT), NULL, -- c\n 'c') RETURNING *`, "4", "a"},
	{"INSERT INTO items VALUES ((SELECT max(id) + 1 FROM jobs), (SELECT customer_id FROM jobs WHERE id = 5), 1, 2, 'a') RETURNING *"},
	{"WITH last AS (SELECT max(id) FROM jobs) INSERT INTO codes VALUES ((TABLE last), 1, 1), (2, (SELECT * FROM last), 2) RETURNING *"},
	{"INSERT INTO typed DEFAULT VALUES RETURNING *"},
	{"INSERT INTO typed AS t (moods[2], rating.points) VALUES ('sad', 3) RETURNING t.*"},
	{"INSERT INTO typed VALUES (1 + 1, 1, 'a')" +
		strings.Repeat(", (DEFAULT, 1, 'b'), (5, DEFAULT, 'c'), (7, 2, 'd')", 100) + " RETURNING *"},
	{"INSERT INTO typed (customer_id) VALUES ('invalid')"},
	{"INSERT INTO typed (customer_id) VALUES (1 / 0)"},
	{"INSERT INTO typed (label) VALUES ('a', 'b')"},
	{"INSERT INTO identity_customers (customer_id) VALUES (DEFAULT), (5)"},
	// The order of RETURNING after skipped rows.
	{"INSERT INTO jobs SELECT n * 7 % 50, n * 7 % 50, n * 7 % 50 % 3 FROM generate_series(1, 49) n ON CONFLICT DO NOTHING RETURNING id"},
	{`INSERT INTO jobs SELECT n, n, n % 3 FROM generate_series(1, 30) n ON CONFLICT (id) DO UPDATE SET worker = 1
		WHERE jobs.id % 4 = 0 RETURNING *`},
	{"INSERT INTO filtered SELECT n, n % 11, n % 4 FROM generate_series(1, 500) n RETURNING id, created = now()"},
	{`INSERT INTO filtered VALUES (1, $1, 1), (4, '2', 1), (7, 3, 2), (2, 4, 2), (3, 3, 2), (5, 2, 1), (6, $1, 1), (8, NULL, 2)
		RETURNING id, customer_id; -- comment`, "1"},
	{"INSERT INTO filtered VALUES (2, true, 2), (3, 1, 1), (5, 2, 2) RETURNING id"},
	// Locking subqueries.
	{`UPDATE jobs SET worker = $1 WHERE id IN (SELECT id FROM jobs WHERE worker IS NULL ORDER
		BY name, id LIMIT $2 FOR UPDATE SKIP LOCKED) RETURNING *`, "7", "5"},
	{`UPDATE jobs SET worker = 1 WHERE id = (SELECT id FROM jobs WHERE id > 3 AND
		clock_timestamp() > now() - interval '1 h' ORDER BY 1 LIMIT 1 FOR UPDATE) RETURNING *`},
	{"UPDATE jobs SET worker = 1 WHERE id IN (SELECT id FROM jobs WHERE id < 0 LIMIT 1 FOR UPDATE NOWAIT) RETURNING *"},
	{"DELETE FROM jobs WHERE id = ANY (ARRAY(SELECT id FROM jobs ORDER BY id DESC LIMIT 4 OFFSET 1 FOR UPDATE)) AND id <> 22 RETURNING *"},
	{`WITH old AS (SELECT * FROM jobs ORDER BY id LIMIT 9 FOR NO KEY UPDATE SKIP LOCKED)
		UPDATE jobs SET mood = 'happy', name = 'x'
		FROM old WHERE old.id = jobs.id AND old.name < 'b' RETURNING old.name, old.mood, jobs.*`},
	{"UPDATE jobs SET customer_id = 1 WHERE id IN (SELECT id FROM jobs ORDER BY id LIMIT 6 FOR UPDATE) RETURNING *"},
	{"UPDATE jobs SET worker = 1 WHERE id IN (SELECT missing FROM jobs LIMIT 1 FOR UPDATE)"},
}

// describeResult returns the SQLSTATE of result, or its command tag, columns and rows.
func describeResult(result *pgconn.Result, isOrdered bool) []string {
	if result.Err != nil {
		return []string{postgres.GetSQLState(result.Err)}
	}
	var lines []string
	for _, row := range result.Rows {
		lines = append(lines, fmt.Sprintf("%q %v", row, slices.IndexFunc(row, func(value []byte) bool { return value == nil })))
	}
	if !isOrdered {
		slices.Sort(lines)
	}
	for _, field := range result.FieldDescriptions {
		lines = append(lines, fmt.Sprint(field.Name, " ", field.TypeModifier))
	}
	return append(lines, result.CommandTag.String())
}

// runAndRollBack returns the description of a write's result and of the rows that it leaves, and its error.
func runAndRollBack(t *testing.T, conn *pgx.Conn, write []string) ([]string, error) {
	executeSQL(t, conn, "BEGIN; SET LOCAL extra_float_digits = -10; SET LOCAL DateStyle = SQL; SET LOCAL TIME ZONE 'Asia/Kolkata'")
	defer executeSQL(t, conn, "ROLLBACK")
	executeSQL(t, conn, insertJobsSQL)
	var values [][]byte
	for _, value := range write[1:] {
		values = append(values, []byte(value))
	}
	result := conn.PgConn().ExecParams(t.Context(), write[0], values, nil, nil, nil).Read()
	lines := describeResult(result, result.CommandTag.Insert())
	for _, table := range []string{"items", "codes", "typed", "jobs"} {
		lines = append(lines, describeResult(conn.PgConn().ExecParams(t.Context(), "TABLE "+table, nil, nil, nil, nil).Read(), false)...)
	}
	return lines, result.Err
}

// startEvaluationCluster also returns a connection to a plain server with the same schema.
func startEvaluationCluster(t testing.TB) (*cluster, *pgx.Conn) {
	c := startClusterWithSchema(t, 2, targetShardCount+1, router.Options{}, evaluationSchemaSQL)
	for index, server := range c.servers {
		for _, name := range []string{"serial_customers_customer_id_seq", "identity_customers_customer_id_seq"} {
			executeSQL(t, c.connectTo(server.Address), fmt.Sprintf("ALTER SEQUENCE %s INCREMENT 8 RESTART %d", name, index+1))
		}
	}
	return c, c.connectTo(c.servers[len(c.servers)-1].Address)
}

func TestRun_EvaluatedWrites(t *testing.T) {
	t.Parallel()
	c, plain := startEvaluationCluster(t)
	for _, phase := range []string{"no move", "between cuts"} {
		if phase != "no move" {
			c.startMove()
			c.freezeTenant(2).commitCut()
		}
		t.Run(phase+"/results equal those of one server", func(t *testing.T) {
			conn := c.openConnection()
			for _, write := range evaluatedWrites {
				expected, expectedErr := runAndRollBack(t, plain, write)
				actual, err := runAndRollBack(t, conn, write)
				assert.Equal(t, expected, actual, "%.200s\nexpected error %v, actual error %v", write[0], expectedErr, err)
			}
		})
		for _, table := range []string{"serial_customers", "identity_customers"} {
			t.Run(phase+"/"+table, func(t *testing.T) { checkGeneratedShardKeys(t, c, table) })
		}
		t.Run(phase+"/concurrent workers", func(t *testing.T) { checkJobQueue(t, c) })
		t.Run(phase+"/session state", func(t *testing.T) { checkEvaluationSession(t, c) })
		t.Run(phase+"/refusals", func(t *testing.T) { checkEvaluationRefusals(t, c.openConnection()) })
	}
}

// checkGeneratedShardKeys requires that each way to omit the key stores rows that a read by their distinct keys finds.
func checkGeneratedShardKeys(t *testing.T, c *cluster, table string) {
	conn := c.openConnection()
	defer executeSQL(t, conn, "DELETE FROM "+table)
	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
		for _, rows := range []string{
			"(name) VALUES ($1), ('b'), ('c'), ('d')",
			"VALUES (DEFAULT, 1, $1), (DEFAULT, 2, 'b'), (DEFAULT, DEFAULT, 'c'), (DEFAULT, 1 + 2, 'd') ON CONFLICT DO NOTHING",
			"(tenant_id, name) SELECT * FROM unnest('{1,2,3,4}'::int[], ARRAY[$1, 'b', 'c', 'd'])",
		} {
			names := queryColumn[string](t, conn, "INSERT INTO "+table+" "+rows+" RETURNING name", mode, "a")
			require.Equal(t, []string{"a", "b", "c", "d"}, names)
			require.Equal(t, names, queryColumn[string](t, conn, "SELECT name FROM "+table+" ORDER BY customer_id"))
			executeSQL(t, conn, "DELETE FROM "+table)
		}
	}
	const textRowCount = 4100 // It takes two batches.
	tag, err := conn.PgConn().CopyFrom(t.Context(), strings.NewReader(strings.Repeat("1,text\n2,text\n", textRowCount/2)),
		"COPY "+table+" (tenant_id, name) FROM STDIN CSV")
	require.NoError(t, err)
	require.EqualValues(t, textRowCount, tag.RowsAffected())
	rowCount, err := conn.CopyFrom(t.Context(), pgx.Identifier{table}, []string{"name"},
		pgx.CopyFromRows(slices.Repeat([][]any{{"binary"}}, 6)))
	require.NoError(t, err)
	require.EqualValues(t, 6, rowCount)
	executeSQL(t, conn, "INSERT INTO "+table+" DEFAULT VALUES")
	require.Equal(t, []int{textRowCount + 7}, queryColumn[int](t, conn, "SELECT count(DISTINCT customer_id) FROM "+table))
	for _, customerID := range queryColumn[int](t, conn, "SELECT customer_id FROM "+table+" WHERE name IS DISTINCT FROM 'text'") {
		require.Len(t, queryColumn[int](t, conn, "SELECT 1 FROM "+table+" WHERE customer_id = $1 AND tenant_id = 1", customerID), 1)
	}
}

func checkJobQueue(t *testing.T, c *cluster) {
	const claimSQL = `UPDATE jobs SET worker = coalesce(worker, 0) + 1
		WHERE id IN (SELECT id FROM jobs WHERE worker IS NULL ORDER BY id LIMIT 2 FOR UPDATE %s) RETURNING id`
	holder, other := c.openConnection(), c.openConnection()
	executeSQL(t, holder, insertJobsSQL)
	defer executeSQL(t, holder, "DELETE FROM jobs")
	executeSQL(t, holder, "BEGIN")
	require.ElementsMatch(t, []int{1, 2}, queryColumn[int](t, holder, fmt.Sprintf(claimSQL, "SKIP LOCKED")))
	require.ElementsMatch(t, []int{3, 4}, queryColumn[int](t, other, fmt.Sprintf(claimSQL, "SKIP LOCKED")))
	requireCode(t, "55P03", tryExecute(t, other, fmt.Sprintf(claimSQL, "NOWAIT")))
	result := executeAsync(t, other, fmt.Sprintf(claimSQL, ""))
	requireHeld(t, result)
	executeSQL(t, holder, "COMMIT")
	require.NoError(t, <-result)
	require.Equal(t, []int{1, 2, 3, 4, 5, 6}, queryColumn[int](t, holder, "SELECT id FROM jobs WHERE worker = 1 ORDER BY id"))

	var workers errgroup.Group
	for range 4 {
		conn := c.openConnection()
		workers.Go(func() error {
			for {
				if tag, err := conn.Exec(t.Context(), fmt.Sprintf(claimSQL, "SKIP LOCKED")); err != nil || tag.RowsAffected() == 0 {
					return err
				}
			}
		})
	}
	require.NoError(t, workers.Wait())
	require.Equal(t, slices.Repeat([]int{1}, 24), queryColumn[int](t, holder, "SELECT worker FROM jobs"), "each job is claimed once")
}

func checkEvaluationSession(t *testing.T, c *cluster) {
	conn := c.openConnection()
	executeSQL(t, conn, "BEGIN")
	require.Equal(t, slices.Repeat([]bool{true}, 8), queryColumn[bool](t, conn, `INSERT INTO serial_customers (name)
		SELECT now() FROM generate_series(1, 8) RETURNING created = now() AND name::timestamptz = created`), "the transaction has one time")
	executeSQL(t, conn, insertJobsSQL)
	require.Equal(t, []int{5},
		queryColumn[int](t, conn, "INSERT INTO codes SELECT id, 6, id FROM jobs RETURNING code /* pgrekey: customer_id=5 */"))
	sendMessages(t, conn, &pgproto3.Parse{Query: "INSERT INTO typed SELECT id + 1 FROM jobs LIMIT 2 RETURNING 1"}, &pgproto3.Bind{},
		&pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{MaxRows: 1}, &pgproto3.Execute{}, &pgproto3.Sync{})
	var types []string
	for _, message := range receiveUntil(t, conn, "ReadyForQuery") {
		types = append(types, strings.Fields(message)[0])
	}
	require.Equal(t, "ParseComplete BindComplete RowDescription DataRow PortalSuspended DataRow CommandComplete ReadyForQuery",
		strings.Join(types, " "))
	executeSQL(t, conn, "ROLLBACK")
	requireCode(t, "25006", tryExecute(t, conn, "BEGIN READ ONLY; INSERT INTO identity_customers DEFAULT VALUES"))

	c.grantColumnRole()
	executeSQL(t, conn, "ROLLBACK; BEGIN; SET LOCAL ROLE "+columnRole)
	executeSQL(t, conn, "INSERT INTO identity_customers DEFAULT VALUES")
	requireCode(t, "42501", tryExecute(t, conn, "INSERT INTO serial_customers DEFAULT VALUES"))
	for _, sql := range []string{
		"INSERT INTO identity_customers (name) SELECT name FROM jobs",
		"SELECT pgrekey.generate_identity_values('public.serial_customers', 'customer_id', 1)",
		"SELECT pgrekey.generate_identity_values('public.identity_customer_rows', 'customer_id', 1)",
	} {
		executeSQL(t, conn, "ROLLBACK; BEGIN; SET LOCAL ROLE "+columnRole)
		requireCode(t, "42501", tryExecute(t, conn, sql))
	}
	executeSQL(t, conn, "ROLLBACK")
}

func checkEvaluationRefusals(t *testing.T, conn *pgx.Conn) {
	for sql, expectedMessage := range map[string]string{
		"INSERT INTO contacts (tenant_id, email) VALUES (1, 'a') ON CONFLICT (email) DO NOTHING":      "can be on any shard",
		"INSERT INTO contacts (tenant_id, email) SELECT 1, 'a' ON CONFLICT DO NOTHING":                "can be on any shard",
		"INSERT INTO numbered (tenant_id) VALUES (1), (1)":                                            "calls currval or lastval",
		"INSERT INTO ruled (tenant_id) VALUES (1)":                                                    "cannot compute the value",
		"DELETE FROM jobs WHERE ctid IN (SELECT ctid FROM jobs LIMIT 1 FOR UPDATE)":                   "system column",
		"DELETE FROM jobs a WHERE id IN (SELECT id FROM jobs WHERE name = a.name LIMIT 1 FOR UPDATE)": "different shards",
		"WITH moved AS (DELETE FROM jobs RETURNING *) INSERT INTO codes SELECT id, id, id FROM moved": "0A000",
		"INSERT INTO items SELECT n, n, 1, 0, repeat('x', 1000000) FROM generate_series(1, 17) n":     "54000",
		"SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; INSERT INTO codes SELECT id, 1, 1 FROM jobs":   "must stay on one shard",
	} {
		assert.ErrorContains(t, tryExecute(t, conn, sql), expectedMessage, sql)
	}
	const sharedValueSQL = "INSERT INTO codes SELECT n, n, n % 3 FROM generate_series(1, 20) n RETURNING (SELECT random())"
	requireCode(t, "0A000", tryExecute(t, conn, sharedValueSQL))
}

func BenchmarkRun_EvaluatedWrite(b *testing.B) {
	c, _ := startEvaluationCluster(b)
	conn := c.openConnection()
	executeSQL(b, conn, insertJobsSQL)
	for _, write := range [][2]string{
		{"supplied key", "INSERT INTO identity_customers OVERRIDING SYSTEM VALUE VALUES (1, $1)"},
		{"identity key", "INSERT INTO identity_customers (tenant_id) VALUES ($1)"},
		{"default without a sequence", "INSERT INTO typed (tenant_id) VALUES ($1)"},
		{"source of 1000 rows", "INSERT INTO typed (customer_id, tenant_id, label) SELECT n, $1, n FROM generate_series(1, 1000) n"},
		{"locking subquery", "UPDATE jobs SET worker = $1 WHERE id IN (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)"},
	} {
		b.Run(write[0], func(b *testing.B) {
			for b.Loop() {
				executeSQL(b, conn, write[1], 1)
			}
		})
	}
}

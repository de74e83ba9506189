package schemacopy_test

import (
	_ "embed"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/demo/example"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/shard/schemacopy"
)

//go:embed testdata/objects.sql
var objectsSQL string

const ownObjectsSQL = `
CREATE SCHEMA pgrekey;
CREATE TABLE pgrekey.state (id int PRIMARY KEY);
CREATE FUNCTION pgrekey.check_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER "~pgrekey_fence" BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION pgrekey.check_row();
CREATE TRIGGER pgrekey_fence AFTER UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION pgrekey.check_row();
CREATE UNIQUE INDEX pgrekey_identity ON "Billing"."Odd; Type: X" (id);
COMMENT ON INDEX "Billing".pgrekey_identity IS 'comment';
CREATE PUBLICATION pgrekey_forward FOR TABLE invoices, pgrekey.state`

func executeSQL(t *testing.T, conn *pgx.Conn, script string) {
	t.Helper()
	_, err := conn.Exec(t.Context(), script)
	require.NoError(t, err, script)
}

func queryText(t *testing.T, conn *pgx.Conn, query string) string {
	t.Helper()
	var text string
	require.NoError(t, conn.QueryRow(t.Context(), query).Scan(&text))
	return text
}

func dumpSchema(t *testing.T, server *postgrestest.Server) *schemacopy.Schema {
	t.Helper()
	schema, err := schemacopy.DumpSchema(t.Context(), server.Installation, server.Connector, server.Address, postgrestest.Database)
	require.NoError(t, err)
	return schema
}

func createTables(t *testing.T, server *postgrestest.Server, schema *schemacopy.Schema) error {
	return schemacopy.CreateTables(t.Context(), server.Connector, server.Address, postgrestest.Database, schema)
}

// dumpServer returns pg_dumpall's description of the roles and schemas, without its random \restrict keys
// and the memberships that creating the objects gives postgres.RestrictedRole.
func dumpServer(t *testing.T, server *postgrestest.Server) string {
	t.Helper()
	output, err := server.Installation.CreateClientCommand(t.Context(), server.Connector, server.Address, postgrestest.Database,
		"pg_dumpall", "--schema-only").CombinedOutput()
	require.NoError(t, err, string(output))
	return regexp.MustCompile(`(?m)^\\(un)?restrict \w{32,}$|^GRANT \S+ TO pgrekey_restricted\b.*\n`).ReplaceAllString(string(output), "")
}

func TestCreateTables_ReproducesSource(t *testing.T) {
	t.Parallel()
	servers := postgrestest.StartServers(t, 2)
	source, target := servers[0].Connect(t), servers[1].Connect(t)
	executeSQL(t, source, "SET search_path = public;"+example.Schema+objectsSQL)
	expected := dumpServer(t, servers[0])
	executeSQL(t, source, ownObjectsSQL)

	schema := dumpSchema(t, servers[0])
	var callers errgroup.Group
	for range 3 {
		callers.Go(func() error { return createTables(t, servers[1], schema) })
	}
	require.NoError(t, callers.Wait())
	const indexCountQuery = "SELECT count(*)::text FROM pg_indexes WHERE schemaname <> 'pg_catalog'"
	require.Equal(t, "0", queryText(t, target, indexCountQuery))

	indexCount := slices.IndexFunc(schema.PostData, func(statement schemacopy.Statement) bool {
		return statement.Kind != schemacopy.KindIndex
	})
	require.Equal(t, 9, indexCount)
	isValidation := func(statement schemacopy.Statement) bool {
		return strings.Contains(statement.SQL, "VALIDATE CONSTRAINT")
	}
	require.True(t, slices.ContainsFunc(schema.PostData, isValidation), "a foreign key is validated by a statement of its own")
	// Those appear with the first DO.
	const settingsQuery = "SELECT string_agg(name || setting, ',') FROM pg_settings WHERE name NOT LIKE 'plpgsql.%'"
	settings := queryText(t, target, settingsQuery)
	for index, statement := range schema.PostData {
		require.Equal(t, index < indexCount, statement.Kind == schemacopy.KindIndex)
		executeSQL(t, target, "BEGIN;"+statement.SQL+";COMMIT")
		if index >= indexCount-1 {
			require.Equal(t, "9", queryText(t, target, indexCountQuery))
		}
	}
	require.Equal(t, settings, queryText(t, target, settingsQuery))
	require.NoError(t, createTables(t, servers[1], schema))
	require.Equal(t, expected, dumpServer(t, servers[1]))
}

// pg_dump postpones a materialized view that depends on a primary key to the post-data section.
func TestDump_OrdersAnIndexAfterItsMaterializedView(t *testing.T) {
	t.Parallel()
	servers := postgrestest.StartServers(t, 2)
	executeSQL(t, servers[0].Connect(t), `SET search_path = public; CREATE TABLE items (id integer PRIMARY KEY, name text);
		CREATE MATERIALIZED VIEW "Item names" AS SELECT id, name FROM items GROUP BY id WITH NO DATA; CREATE UNIQUE INDEX ON "Item names" (id)`)
	schema, target := dumpSchema(t, servers[0]), servers[1].Connect(t)
	require.NoError(t, createTables(t, servers[1], schema))
	for _, statement := range schema.PostData {
		executeSQL(t, target, statement.SQL)
	}
	require.Equal(t, dumpServer(t, servers[0]), dumpServer(t, servers[1]))
}

func TestCreateTables_CopiesServerDefaults(t *testing.T) {
	t.Parallel()
	servers := postgrestest.StartServers(t, 2)
	source := servers[0].Connect(t)
	executeSQL(t, source, "CREATE TABLE public.items (); CREATE TEXT SEARCH CONFIGURATION public.own (COPY = german)")
	for _, setting := range []string{
		"TimeZone = 'Asia/Tokyo'", "DateStyle = 'ISO, DMY'", `search_path = "My schema", public`, "default_text_search_config = 'public.own'",
	} {
		executeSQL(t, source, "ALTER SYSTEM SET "+setting)
	}
	executeSQL(t, source, "SELECT pg_reload_conf()")
	readDefaults := func(server *postgrestest.Server) string {
		config := server.Connector.BuildConfig(server.Address, postgrestest.Database)
		clear(config.RuntimeParams)
		conn, err := pgx.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		defer conn.Close(t.Context())
		return queryText(t, conn, "SELECT concat_ws('|', '01/02/2020'::timestamptz, current_setting('search_path'), get_current_ts_config())")
	}
	const expected = `2020-02-01 00:00:00+09|"My schema", public|own`
	require.Eventually(t, func() bool { return readDefaults(servers[0]) == expected }, time.Minute, 10*time.Millisecond)
	require.NoError(t, createTables(t, servers[1], dumpSchema(t, servers[0])))
	require.Equal(t, expected, readDefaults(servers[1]))
}

func TestCreateTables_IsAtomic(t *testing.T) {
	t.Parallel()
	servers := postgrestest.StartServers(t, 2)
	source, target := servers[0].Connect(t), servers[1].Connect(t)
	executeSQL(t, source, "CREATE ROLE reader; CREATE TABLE public.first (); CREATE TABLE public.second ()")
	schema := dumpSchema(t, servers[0])

	executeSQL(t, target, "CREATE TYPE public.second AS ENUM ()")
	require.ErrorContains(t, createTables(t, servers[1], schema), `"second" already exists`)
	const createdQuery = "SELECT concat(to_regrole('reader'), to_regclass('public.first'))"
	require.Empty(t, queryText(t, target, createdQuery))

	executeSQL(t, target, "DROP TYPE public.second")
	require.NoError(t, createTables(t, servers[1], schema))
	require.Equal(t, "readerpublic.first", queryText(t, target, createdQuery))
}

func TestDump_ReportsProgramError(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	_, err := schemacopy.DumpSchema(t.Context(), server.Installation, server.Connector, server.Address, "missing")
	require.Regexp(t, `pg_dump(all)?: error: .*database "(dbname=')?missing`, err) // The two programs run in parallel.
}

func TestCopyReferenceTables(t *testing.T) {
	t.Parallel()
	servers := postgrestest.StartServers(t, 2)
	source, target := servers[0].Connect(t), servers[1].Connect(t)
	const schema = `SET search_path = public; CREATE TYPE mood AS ENUM ('low', 'high');
		CREATE TABLE codes (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, moods mood[], doubled int GENERATED ALWAYS AS (id * 2) STORED);
		CREATE TABLE labels (label text);
		CREATE TABLE items (code_id int REFERENCES codes ON DELETE CASCADE);`
	executeSQL(t, source,
		schema+
			`INSERT INTO codes (moods) SELECT '{high,low}' FROM generate_series(1, 20000); INSERT INTO labels VALUES ('long'); INSERT INTO items VALUES (2)`)
	// The extra type gives mood another OID on the target.
	executeSQL(t, target, "CREATE TYPE public.extra AS ENUM ();"+schema+"INSERT INTO codes DEFAULT VALUES; INSERT INTO items VALUES (1)")
	tables, err := introspect.ReadTables(t.Context(), source, []string{"codes", "labels"})
	require.NoError(t, err)
	const codesQuery = "SELECT md5(string_agg(codes::text, '' ORDER BY id)) FROM codes"
	initialCodes := queryText(t, target, codesQuery)

	executeSQL(t, target, "ALTER TABLE labels ADD CONSTRAINT is_short CHECK (length(label) < 2)")
	require.ErrorContains(t, schemacopy.CopyReferenceTables(t.Context(), source, target, tables), "is_short")
	require.Equal(t, initialCodes, queryText(t, target, codesQuery))

	executeSQL(t, target, "ALTER TABLE labels DROP CONSTRAINT is_short")
	for range 2 {
		require.NoError(t, schemacopy.CopyReferenceTables(t.Context(), source, target, tables))
		require.Equal(t, queryText(t, source, codesQuery), queryText(t, target, codesQuery))
		require.Equal(t, "1 1 origin", queryText(t, target,
			"SELECT concat_ws(' ', (SELECT count(*) FROM labels), (SELECT code_id FROM items), current_setting('session_replication_role'))"))
	}
}

func TestParseScript(t *testing.T) {
	t.Parallel()
	const body = "SELECT $_$\n-- Name: a; Type: INDEX; Schema: b; Owner: c\n\\connect $$\n$_$, 'it''s\nSET a = 1;\n', $1;"
	entries, err := schemacopy.ParseScript("\\restrict key\nSET a = 1;\n-- it's\n-- Name: f(); Type: FUNCTION; Schema: -; Owner: \n\n" +
		body + "\n")
	require.NoError(t, err)
	require.Equal(t, []schemacopy.Entry{
		{}, {Type: "FUNCTION", Header: "-- Name: f(); Type: FUNCTION; Schema: -; Owner: ", Lines: []string{body}},
	}, entries)

	_, err = schemacopy.ParseScript("SELECT 'open")
	require.ErrorContains(t, err, "ends inside")
}

func FuzzParseScript(f *testing.F) {
	f.Add(objectsSQL)
	f.Add("$a$ ' $a$\n\"\n\"")
	f.Fuzz(func(t *testing.T, script string) {
		entries, err := schemacopy.ParseScript(script)
		if err != nil {
			return
		}
		// Parsing is idempotent: the lines of an entry have balanced quotes and nothing more to omit.
		for _, entry := range entries {
			reparsed, err := schemacopy.ParseScript(entry.FormatSQL())
			require.NoError(t, err)
			require.Equal(t, []schemacopy.Entry{{Lines: entry.Lines}}, reparsed)
			require.False(t, strings.HasPrefix(entry.FormatSQL(), `\`))
		}
	})
}

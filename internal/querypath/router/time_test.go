package router_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
	"github.com/pgrekey/pgrekey/internal/schema/storedtime"
)

// timeTriggers has, by table, the body of a BEFORE trigger on INSERT and UPDATE.
var timeTriggers = map[string]string{
	"assigned":    "NEW.at := now(); NEW.rounded = transaction_timestamp()",
	"keyword":     "NEW.at := now(); NEW.rounded = CURRENT_TIMESTAMP",
	"conditional": "IF NEW.at IS NULL OR NEW.at < now() THEN NEW.at = CURRENT_TIMESTAMP; END IF",
	"coalesced":   "NEW.at := coalesce(NEW.at, now())",
	"computed":    "NEW.at := now(); NEW.later := now() + interval '1 hour'; NEW.note := to_char(now(), 'YYYY')",
	"audited":     "INSERT INTO defaulted (customer_id, tenant_id, later) VALUES (NEW.customer_id, NEW.tenant_id, now() + interval '1 hour')",
	"archived":    "INSERT INTO archive VALUES (NEW.*); INSERT INTO archive SELECT NEW.*",
	"selected":    "WITH added AS (SELECT NEW.*) INSERT INTO selection SELECT * FROM added",
	"declared":    "DECLARE stamp timestamptz := now(); BEGIN NEW.later := stamp; NEW.at := NEW.later; NEW.later := NULL; END",
	"opaque":      "NEW.at := CURRENT_TIMESTAMP + NEW.tenant_id * interval '0'",
	"copied":      "NEW.at := pg_catalog.now(); NEW.later := NEW.at + interval '1 hour'",
	"ambiguous":   "IF NEW.rounded IS NULL THEN NEW.rounded := CURRENT_TIMESTAMP; END IF",
	"overridden": `NEW.at := (jsonb_build_object('at', Now ()) ->> 'at')::timestamptz + NEW.tenant_id * interval '0';
		NEW.later := NEW.at + interval '1 hour'; IF NEW.rounded IS NULL THEN NEW.rounded := transaction_timestamp(); END IF`,
	"mixed":    "NEW.at := CURRENT_TIMESTAMP; NEW.later := call_now() + interval '1 hour'",
	"dynamic":  "EXECUTE 'SELECT now()' INTO NEW.at",
	"own_path": "NEW.at := call_now()",
	"nesting":  "INSERT INTO nested VALUES (NEW.customer_id, NEW.tenant_id)",
	"nested":   "NEW.at := call_now()",
	"compared": "IF NEW.at < CURRENT_TIMESTAMP THEN NEW.at := '-infinity'; END IF",
	"variable": "DECLARE copied timestamptz; BEGIN NEW.at := now(); copied := NEW.at; NEW.later := copied + interval '1 hour'; END",
	"path_reading": "NEW.at := concat(now()); " +
		"NEW.note := current_setting('search_path') || ' ' || (SELECT setting FROM pg_settings WHERE name = 'search_path')",
	"chained":         "NEW.at := now()",
	"chained_keyword": "NEW.at := CURRENT_TIMESTAMP",
}

// buildTimeSchema returns tables in which at, rounded and later, unless NULL, must follow from one time.
func buildTimeSchema() string {
	const columns = "customer_id bigint, tenant_id bigint, at timestamptz, rounded timestamp(3), later timestamptz, note text"
	var sql strings.Builder
	sql.WriteString(`CREATE DOMAIN deadline AS timestamptz DEFAULT now() + interval '1 hour';
		CREATE TABLE defaulted (customer_id bigint, tenant_id bigint, at timestamptz DEFAULT now(),
			rounded timestamp(3) DEFAULT CURRENT_TIMESTAMP, later timestamptz, note text);
		CREATE TABLE domained (customer_id bigint, tenant_id bigint, at timestamptz DEFAULT now(), rounded timestamp(3), later deadline);
		CREATE TABLE archive (LIKE defaulted, archived_at timestamptz DEFAULT now());
		CREATE TABLE selection (LIKE archive INCLUDING DEFAULTS);
		CREATE FUNCTION is_past(timestamptz) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT $1 < now()';
		CREATE VIEW granted_clock AS SELECT now() AS at FROM items;
		GRANT SELECT ON granted_clock TO PUBLIC;
		CREATE VIEW clock AS SELECT customer_id, now() AS at FROM items;
		CREATE FUNCTION read_time() RETURNS timestamptz LANGUAGE plpgsql STABLE AS 'BEGIN RETURN CURRENT_TIMESTAMP; END';
		CREATE FUNCTION call_now() RETURNS timestamptz LANGUAGE sql STABLE AS 'SELECT now()';
		CREATE FUNCTION bind_now() RETURNS timestamptz LANGUAGE sql STABLE RETURN now();
		CREATE FUNCTION admit_now() RETURNS timestamptz LANGUAGE plpgsql SECURITY DEFINER
			SET search_path = pgrekey_override, pg_catalog AS 'BEGIN RETURN statement_timestamp(); END';
		CREATE FUNCTION read_paths() RETURNS text LANGUAGE sql STABLE AS $$
			SELECT concat_ws(' ', setting, current_setting('search_path', true), current_schema()) FROM pg_settings WHERE name = 'search_path' $$;
		CREATE FUNCTION read_qualified_path() RETURNS text LANGUAGE sql STABLE AS $$
			SELECT setting FROM pg_catalog.pg_settings WHERE name = 'search_path' $$;
		CREATE TABLE called (customer_id bigint, tenant_id bigint, at timestamptz DEFAULT call_now(),
			rounded timestamp(3), later timestamptz);
		CREATE TABLE located (LIKE called INCLUDING DEFAULTS, schema_name text DEFAULT current_schema);
		CREATE TABLE checked (LIKE defaulted INCLUDING DEFAULTS, CHECK (at >= now() AND later >= now()));`)
	for table, body := range timeTriggers {
		fmt.Fprintf(&sql, `CREATE TABLE %[1]s (%[2]s);
			CREATE FUNCTION stamp_%[1]s() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %[3]s; RETURN NEW; END $$;
			CREATE TRIGGER stamp BEFORE INSERT OR UPDATE ON %[1]s FOR EACH ROW EXECUTE FUNCTION stamp_%[1]s();`, table, columns, body)
	}
	sql.WriteString(`CREATE FUNCTION derive_later() RETURNS trigger LANGUAGE plpgsql AS $$
			BEGIN NEW.later := NEW.at + interval '1 hour'; RETURN NEW; END $$;
		CREATE TRIGGER stamp_later BEFORE INSERT ON chained FOR EACH ROW EXECUTE FUNCTION derive_later();
		CREATE TRIGGER stamp_later BEFORE INSERT ON chained_keyword FOR EACH ROW EXECUTE FUNCTION derive_later();`)
	return sql.String() + "ALTER FUNCTION stamp_own_path SET search_path = public; ALTER FUNCTION stamp_nesting SET search_path = public"
}

// runScript runs the statements of script, in which :a and :b are customers of two shards, and returns the values of all rows.
func (c *cluster) runScript(conn *pgx.Conn, mode pgx.QueryExecMode, script string) (values []string, err error) {
	script = strings.NewReplacer(":a", fmt.Sprint(c.findCustomer(0)), ":b", fmt.Sprint(c.findCustomer(1))).Replace(script)
	for sql := range strings.SplitSeq(script, ";") {
		rows, _ := conn.Query(c.t.Context(), sql, mode, pgx.QueryResultFormats{pgx.TextFormatCode})
		for rows.Next() {
			for _, value := range rows.RawValues() {
				if len(value) > 0 {
					values = append(values, string(value))
				}
			}
		}
		if rows.Err() != nil {
			require.NoError(c.t, tryExecute(c.t, conn, "ROLLBACK"), "after %s: %v", sql, rows.Err())
			return nil, fmt.Errorf("%s: %w", sql, rows.Err())
		}
	}
	return values, nil
}

var scriptModes = []pgx.QueryExecMode{pgx.QueryExecModeSimpleProtocol, pgx.QueryExecModeCacheStatement}

const (
	// timeColumns has only the transaction's time if a row is right.
	timeColumns = "at, later - interval '1 hour', CASE WHEN rounded <> at::timestamp(3) THEN rounded END"
	returnTimes = " RETURNING " + timeColumns
)

func listOneTimeScripts() []string {
	scripts := []string{
		"BEGIN; SELECT now(); SELECT CURRENT_TIMESTAMP, transaction_timestamp(), LOCALTIMESTAMP(6)::timestamptz; SELECT * FROM now(); END",
		"BEGIN; SELECT 'now'::timestamptz; SELECT timestamptz 'now', CURRENT_DATE + CURRENT_TIME, (CURRENT_DATE + LOCALTIME)::timestamptz; END",
		`BEGIN; SELECT now FROM (SELECT now()) AS named; SELECT "current_timestamp" FROM (SELECT CURRENT_TIMESTAMP(6)) AS named; END`,
		"SELECT now(), statement_timestamp() FROM items ORDER BY now, id",
		"BEGIN; SELECT statement_timestamp() FROM items; END",
		"BEGIN; SELECT at FROM clock; SELECT at FROM clock WHERE customer_id = :b; END",
		"BEGIN; SET LOCAL timezone = 'Asia/Kolkata'; SET LOCAL datestyle = 'SQL, DMY'; INSERT INTO assigned VALUES (:a, 1)" + returnTimes +
			"; INSERT INTO assigned VALUES (:b, 1)" + returnTimes + "; SELECT now(); END",
		"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT now(); INSERT INTO assigned VALUES (:a, 1)" + returnTimes + "; END",
		"BEGIN; SAVEPOINT s; INSERT INTO opaque VALUES (:a, 1) RETURNING at; ROLLBACK TO s; SELECT now();" +
			"INSERT INTO opaque VALUES (:a, 1) RETURNING at; END",
		"BEGIN; SELECT read_time(); SELECT read_time(); SELECT now() FROM items; END",
		"BEGIN; SELECT now() FROM items WHERE customer_id = :a; UPDATE opaque SET note = 'one shard has rows' RETURNING at; END",
		"INSERT INTO defaulted VALUES (:a, 1, DEFAULT), (:b, 1, 'now'), (:a, 1, now()), (:b, 1, DEFAULT)" + returnTimes,
		"UPDATE defaulted SET (at, rounded) = (DEFAULT, DEFAULT), later = NULL, note = 'now'" + returnTimes + ", nullif(note, 'now')",
		"BEGIN; SELECT now(); /* pgrekey: tenant_id=1 */ SELECT now() FROM items WHERE id > 0; END",
		"INSERT INTO defaulted VALUES " + strings.Repeat("(:a, -1, DEFAULT), (:b, 1, 'now'), ", 200) + "(:a, 1, now())" + returnTimes,
		"SELECT now(), call_now(), admit_now() FROM items WHERE NOT is_past(now())",
		"BEGIN; SELECT now(); SET LOCAL search_path = ''; SELECT public.call_now(); END",
		"SELECT call_now(), nullif(current_schema(), 'public'), nullif(current_schemas(false), '{public}'), call_now() FROM items",
		"BEGIN; SET LOCAL search_path = public; SELECT call_now(), nullif(current_setting('search_path'), 'public'), nullif(read_paths(), " +
			"'public public public') FROM items; INSERT INTO path_reading VALUES (:a, 1), (:b, 1) RETURNING at, nullif(note, 'public public'); END",
		"BEGIN; SELECT now(); INSERT INTO called VALUES (:a, 1), (:b, 1) RETURNING at; SELECT nullif(current_schema, 'public'); END",
		"BEGIN; SELECT now(); INSERT INTO defaulted SELECT * FROM (SELECT customer_id, tenant_id FROM items WHERE customer_id = :a) s" +
			returnTimes + "; END",
		"BEGIN; SELECT pg_sleep(0.02); INSERT INTO checked VALUES (:a, 1) RETURNING at;" +
			"INSERT INTO compared VALUES (:a, 1, now()) RETURNING at; END",
		"INSERT INTO checked VALUES (:a, 1, NULL, NULL, now() + '1 hour'), (:b, 1, NULL, NULL, now() + '1 hour')" + returnTimes,
		"SELECT now(), nullif(lower('now'), 'now') FROM items",
		"SELECT coalesce(later, 'now') FROM defaulted WHERE later IS NULL",
		"SELECT CASE WHEN false THEN at ELSE 'now' END FROM defaulted",
		"SELECT now(), coalesce(later, 'now') FROM defaulted WHERE later IS NULL GROUP BY 2",
		"SELECT now(), coalesce(note, 'now') FROM (SELECT later AS note FROM defaulted WHERE later IS NULL) s",
		"BEGIN; INSERT INTO defaulted VALUES (:a, 7), (:b, 7) RETURNING coalesce(later, 'now');" +
			"SELECT CASE WHEN stamp BETWEEN 'now' AND 'now' AND (stamp, 1) = ('now', 1) THEN CASE stamp WHEN 'now' THEN stamp END " +
			"ELSE 'epoch' END FROM defaulted d (c, t, stamp) WHERE t = 7 AND note IS DISTINCT FROM 'now'; ROLLBACK",
		"INSERT INTO domained (customer_id, later) VALUES (:a, 'now'), (:b, 'now') RETURNING at, later",
		"BEGIN; SELECT now(); INSERT INTO defaulted SELECT customer_id, tenant_id FROM items WHERE customer_id = :a" + returnTimes + "; END",
		"BEGIN; SELECT now(); UPDATE defaulted SET customer_id = :b, at = now() WHERE customer_id = :a RETURNING at; END",
		"BEGIN; SELECT now(); INSERT INTO currencies VALUES (now()) RETURNING code; ROLLBACK",
		"BEGIN; SELECT now(); INSERT INTO currencies VALUES " + strings.Repeat("('EUR'), (now()), ", 300) +
			"('USD') ON CONFLICT DO NOTHING RETURNING code; ROLLBACK",
	}
	for _, table := range strings.Fields(
		"defaulted domained assigned coalesced computed declared overridden dynamic called variable chained") {
		insert := "INSERT INTO " + table + " VALUES "
		scripts = append(scripts, insert+"(:a, 1), (:b, 1)"+returnTimes,
			"BEGIN;"+insert+"(:a, 1)"+returnTimes+";"+insert+"(:b, 1)"+returnTimes+";"+insert+"(:a, 1)"+returnTimes+"; SELECT now(); END")
	}
	return append(scripts,
		"SELECT now() FROM (SELECT lower(body) AS word, body FROM items) s WHERE (word ILIKE 'now' OR word || 'now' = 'now') IS NULL")
}

func requireOneValue(t *testing.T, values []string, description string) {
	t.Helper()
	require.Greater(t, len(values), 1, description)
	for _, value := range values {
		require.Equal(t, values[0], value, description)
	}
}

func TestRun_TransactionHasOneTime(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, buildTimeSchema()+";"+wrappedSchemaSQL)
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO items VALUES (1, $1, 1), (2, $2, 1)", c.findCustomer(0), c.findCustomer(1))
	for _, mode := range scriptModes {
		for _, script := range listOneTimeScripts() {
			values, err := c.runScript(conn, mode, script)
			require.NoError(t, err, script)
			requireOneValue(t, values, script)
		}
		for _, script := range []string{
			"INSERT INTO opaque VALUES (:a, 2), (:b, 2)",
			"INSERT INTO keyword VALUES (:a, 2), (:b, 2)",
			"INSERT INTO checked VALUES (:a, 2), (:b, 2)",
			"INSERT INTO selected VALUES (:a, 2), (:b, 2)",
			"INSERT INTO compared VALUES (:a, 2, now()), (:b, 2, now())",
			"BEGIN; SELECT now(); INSERT INTO compared VALUES (:a, 2, CURRENT_TIMESTAMP)",
			"INSERT INTO chained_keyword VALUES (:a, 2), (:b, 2)",
			"INSERT INTO copied VALUES (:a, 2), (:b, 2)",
			"BEGIN; INSERT INTO opaque VALUES (:a, 2); INSERT INTO opaque VALUES (:b, 2)",
			"BEGIN; SELECT now(), pg_sleep(0.01); INSERT INTO ambiguous VALUES (:a, 2)",
			"BEGIN; SELECT now(); SELECT read_time()",
			"SELECT read_time() FROM items",
			"SELECT at FROM granted_clock",
			"SELECT bind_now() FROM items",
			"INSERT INTO own_path VALUES (:a, 2), (:b, 2)",
			"INSERT INTO nesting VALUES (:a, 2), (:b, 2)",
			"INSERT INTO located VALUES (:a, 2), (:b, 2)",
			"SELECT call_now(), current_schema FROM items",
			"SELECT call_now(), pg_catalog.current_setting('search_path') FROM items",
			"SELECT call_now(), read_qualified_path() FROM items",
			"SELECT tstzrange('now', NULL) FROM items",
			"SELECT is_past('now') FROM items",
			"SELECT now() - 'now' FROM items",
			"SELECT shifted > 'now' FROM (SELECT at + interval '1 hour' AS shifted FROM defaulted) s",
			"SELECT 'now'::deadline FROM items",
			"SELECT 'now'::text::timestamptz FROM items",
			"SELECT '{now}'::timestamptz[] FROM items",
			"SELECT '[now,)'::tstzrange FROM items",
		} {
			_, err := c.runScript(conn, mode, script)
			require.Equal(t, "0A000", postgres.GetSQLState(err), "%s: %v", script, err)
		}
	}
	require.Empty(t, queryColumn[int64](t, conn, "SELECT customer_id FROM opaque WHERE tenant_id = 2"))
	requireCode(t, "0A000", tryExecute(t, conn, "UPDATE defaulted SET at = $1", "now"))
	requireCode(t, "0A000", tryExecute(t, conn, "UPDATE domained SET later = $1", "now"))
	executeSQL(t, conn, "UPDATE defaulted SET note = $1", "now")
	executeSQL(t, conn, "SELECT FROM defaulted WHERE at > $1", "today")
	checkTimeOfBegin(t, conn)
	checkTimeOfCopy(t, c, conn)
	checkTimeChecks(t, c, conn)
	checkTimeWrappers(t, c)
}

func checkTimeOfBegin(t *testing.T, conn *pgx.Conn) {
	executeSQL(t, conn, "BEGIN")
	afterBegin := time.Now()
	time.Sleep(20 * time.Millisecond)
	require.WithinRange(t, queryColumn[time.Time](t, conn, "SELECT now()")[0], afterBegin.Add(-testTimeout), afterBegin)
	require.True(t, queryColumn[time.Time](t, conn, "SELECT statement_timestamp()")[0].After(afterBegin))
	executeSQL(t, conn, "COMMIT AND CHAIN")
	require.True(t, queryColumn[time.Time](t, conn, "SELECT now()")[0].After(afterBegin))
	executeSQL(t, conn, "COMMIT AND CHAIN")
	executeSQL(t, conn, "SELECT is_past(NULL) FROM items WHERE customer_id = 1")
	require.False(t, queryColumn[bool](t, conn, "SELECT is_past($1)", time.Now())[0])
	executeSQL(t, conn, "COMMIT")
}

func checkTimeOfCopy(t *testing.T, c *cluster, conn *pgx.Conn) {
	rows := [][]any{{c.findCustomer(0), 1}, {c.findCustomer(1), 1}}
	text := strings.Repeat(fmt.Sprintf("%d\t1\n%d\t1\n", rows[0][0], rows[1][0]), 2100) // More than one batch.
	for _, table := range []string{"defaulted", "domained", "assigned", "overridden", "called"} {
		executeSQL(t, conn, "BEGIN; DELETE FROM "+table)
		_, err := conn.PgConn().CopyFrom(t.Context(), strings.NewReader(text), "COPY "+table+" (customer_id, tenant_id) FROM STDIN")
		require.NoError(t, err)
		_, err = conn.CopyFrom(t.Context(), pgx.Identifier{table}, []string{"customer_id", "tenant_id"}, pgx.CopyFromRows(rows))
		require.NoError(t, err)
		values, err := c.runScript(conn, scriptModes[0], "SELECT "+timeColumns+" FROM "+table+"; SELECT now(); COMMIT")
		require.NoError(t, err)
		requireOneValue(t, values, table)
	}
}

func TestRun_BothLayoutsHaveOneTime(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 2, router.Options{}, buildTimeSchema())
	c.startMove()
	tenantIDs, conn := c.listTenants(2), c.openConnection()
	c.freezeTenant(tenantIDs[0]).commitCut()
	rows := fmt.Sprintf(" (customer_id, tenant_id) VALUES (:a, %d), (:b, %d)", tenantIDs[0], tenantIDs[1])
	executeSQL(t, conn, "INSERT INTO items VALUES (1, 1, $1), (2, 1, $2)", tenantIDs[0], tenantIDs[1])
	for _, script := range []string{
		"INSERT INTO defaulted" + rows + returnTimes, "INSERT INTO computed" + rows + returnTimes,
		"UPDATE computed SET note = ''" + returnTimes, "SELECT at FROM clock ORDER BY at",
	} {
		values, err := c.runScript(conn, pgx.QueryExecModeCacheStatement, script)
		require.NoError(t, err)
		requireOneValue(t, values, script)
	}
}

func TestRun_ApplicationDefinesNow(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, buildTimeSchema()+`;
		CREATE SCHEMA frozen;
		CREATE FUNCTION frozen.now() RETURNS timestamptz STABLE RETURN timestamptz '2001-06-01Z'`)
	shardMap := c.view.GetState().Map
	for _, shard := range shardMap.Current.Shards {
		require.NoError(t, storedtime.InstallWrappers(t.Context(), c.admins[shard], shardMap.Tables))
	}
	conn := c.connectTo(c.startRouter(c.view, router.Options{}))
	executeSQL(t, conn, "INSERT INTO items VALUES (1, $1, 1), (2, $2, 1)", c.findCustomer(0), c.findCustomer(1))
	const freezeSQL, rows = "BEGIN; SET LOCAL search_path = frozen, pg_catalog, public;", " VALUES (:a, 1), (:b, 1)"
	for _, mode := range scriptModes {
		for _, script := range []string{
			freezeSQL + "INSERT INTO coalesced" + rows + " RETURNING at, now(); SELECT frozen.now(); ROLLBACK",
			freezeSQL + "INSERT INTO keyword" + rows + " RETURNING at; SELECT frozen.now(); ROLLBACK",
			freezeSQL + "INSERT INTO defaulted" + rows + " RETURNING at; SELECT at FROM clock; SELECT CURRENT_TIMESTAMP; ROLLBACK",
			"INSERT INTO keyword" + rows + returnTimes + ", now()",
		} {
			values, err := c.runScript(conn, mode, script)
			require.NoError(t, err, script)
			requireOneValue(t, values, script)
		}
	}
}

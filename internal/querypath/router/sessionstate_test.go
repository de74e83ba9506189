package router_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

const sessionStateSchemaSQL = `CREATE EXTENSION pg_trgm;
	CREATE TABLE orders (customer_id bigint, tenant_id bigint, id bigserial);
	CREATE TABLE lines (customer_id bigint, tenant_id bigint, order_id bigint DEFAULT currval('orders_id_seq'));
	CREATE TABLE logins (customer_id bigint, tenant_id bigint, code bigint REFERENCES codes ON DELETE SET NULL);
	CREATE FUNCTION set_tenant() RETURNS trigger LANGUAGE plpgsql AS
		$$ BEGIN PERFORM set_config('app.tenant', NEW.tenant_id::text, false); RETURN NEW; END $$;
	CREATE TRIGGER set_tenant BEFORE UPDATE ON logins FOR EACH ROW EXECUTE FUNCTION set_tenant();
	CREATE TABLE visits (customer_id bigint, tenant_id bigint, author text DEFAULT current_setting('app.author', true));
	CREATE FUNCTION set_visit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET LOCAL app.visit = 'yes'; RETURN NEW; END $$;
	CREATE TRIGGER set_visit BEFORE INSERT ON visits FOR EACH ROW EXECUTE FUNCTION set_visit();
	CREATE TABLE changes (customer_id bigint, tenant_id bigint, batch text);
	CREATE FUNCTION set_batch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.batch := set_config('app.batch',
		coalesce(nullif(current_setting('app.batch', true), ''), NEW.tenant_id::text), true); RETURN NEW; END $$;
	CREATE TRIGGER set_batch BEFORE INSERT ON changes FOR EACH ROW EXECUTE FUNCTION set_batch();
	CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('a', random()::text); RETURN NULL; END $$;
	CREATE TRIGGER announce AFTER DELETE ON changes EXECUTE FUNCTION announce();
	CREATE TABLE commands (customer_id bigint, tenant_id bigint, sql text);
	CREATE FUNCTION run_command() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE NEW.sql; RETURN NEW; END $$;
	CREATE TRIGGER run_command BEFORE INSERT ON commands FOR EACH ROW EXECUTE FUNCTION run_command()`

func TestRun_SessionStateStaysWithItsClient(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, sessionStateSchemaSQL)
	executeSQL(t, c.openConnection(), insertSQL, 1, c.findCustomer(0), 1)
	// Each script runs on a new client. The result is its values or its SQLSTATE.
	check := func(script, expected string) {
		t.Helper()
		values, err := c.runScript(c.openConnection(), pgx.QueryExecModeSimpleProtocol, script)
		require.Equal(t, expected, strings.Join(values, " ")+postgres.GetSQLState(err), "%s: %v", script, err)
	}
	const onShard = " FROM items WHERE customer_id = :a"
	check("INSERT INTO logins VALUES (:a, 42); DELETE FROM logins; UPDATE codes SET code = 1", "")
	for _, script := range []string{"UPDATE logins SET code = NULL", "DELETE FROM codes", "SELECT set_limit(0.9)", "SET seed = 0.5"} {
		check(script, "0A000")
	}

	check("BEGIN; INSERT INTO orders VALUES (:a, 1); INSERT INTO lines VALUES (:a, 1) RETURNING order_id; END", "1")
	check("INSERT INTO lines VALUES (:a, 1, 7) RETURNING order_id", "7")
	for _, prologue := range []string{"", "BEGIN; DELETE" + onShard + ";", "BEGIN; INSERT INTO orders VALUES (:a, 1), (:b, 1);"} {
		check("INSERT INTO orders VALUES (:a, 1)", "")
		check(prologue+"INSERT INTO lines VALUES (:a, 1)", "0A000")
	}

	const readVisit = "SELECT quote_nullable(current_setting('app.visit', true))"
	check("BEGIN; INSERT INTO visits VALUES (:a, 1);"+readVisit+onShard+"; END;"+readVisit+onShard, "'yes' ''")
	check("BEGIN; INSERT INTO visits VALUES (:b, 1);"+readVisit+onShard, "0A000")
	check(readVisit+onShard, "NULL")

	check("BEGIN; INSERT INTO changes VALUES (:a, 1); INSERT INTO changes VALUES (:a, 2) RETURNING batch; END", "1")
	check("BEGIN; INSERT INTO changes VALUES (:a, 1); INSERT INTO changes VALUES (:b, 2) RETURNING batch", "0A000")
	check("INSERT INTO changes VALUES (:a, 1), (:b, 2) RETURNING batch", "0A000")
	check("DELETE FROM changes", "0A000")
	check("DELETE FROM changes WHERE customer_id = :a", "")
	checkAdvisorySavepoints(t, c)

	const readAuthor = "INSERT INTO visits VALUES (:a, 1), (:b, 1) RETURNING quote_nullable(author)"
	for range 3 {
		check("SET app.author = 'ann';"+readAuthor+"; RESET app.author;"+readAuthor, "'ann' 'ann' '' ''")
		check(readAuthor, "NULL NULL")
		check("BEGIN; SET LOCAL app.author = 'ann'; UPDATE items SET total = 1; END", "")
		check("BEGIN; UPDATE items SET total = 1;"+readAuthor+"; END", "NULL NULL")
		check("SHOW app.author", "42704")
	}

	seededValue := queryColumn[string](t, c.servers[0].Connect(t), "SELECT random()::text FROM setseed(0)")[0]
	for command, probe := range map[string]string{
		"SET work_mem = 77":                     "current_setting('work_mem') = '77kB'",
		"SET app.computed = 1":                  "current_setting('app.computed', true) IS NOT NULL",
		"SELECT pg_advisory_lock(77)":           "EXISTS (SELECT FROM pg_locks WHERE objid = 77 AND pid = pg_backend_pid())",
		"CREATE TEMP TABLE scratch ()":          "to_regclass('scratch') IS NOT NULL",
		"LISTEN events":                         "EXISTS (SELECT FROM pg_listening_channels())",
		"DECLARE c CURSOR WITH HOLD FOR SELECT": "EXISTS (SELECT FROM pg_cursors WHERE is_holdable)",
		"PREPARE p AS SELECT":                   "EXISTS (SELECT FROM pg_prepared_statements WHERE from_sql AND name !~ '^pgrekey_objects_')",
		"SELECT setseed(0)":                     "random() = " + seededValue,
	} {
		check("INSERT INTO commands VALUES (:a, 1, '"+command+"')", "")
		check("SELECT "+probe+onShard, "f")
	}
}

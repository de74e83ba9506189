package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_ReferenceTriggerIsRepeatedOrRefused(t *testing.T) {
	t.Parallel()
	const (
		appendPrice = "UPDATE logs SET entry = entry || NEW.price"
		addVersion  = "INSERT INTO versions DEFAULT VALUES"
	)
	// The trigger with body writes the sharded rows. The one with otherTiming and otherBody uses none.
	scenarios := []struct{ timing, body, otherTiming, otherBody, expected, expectedError string }{
		{"AFTER", appendPrice, "BEFORE", "NEW.price := NEW.price + 1", "89", ""},
		{"AFTER", appendPrice, "AFTER", addVersion, "78", ""},
		{"AFTER", "UPDATE logs SET token = NEW.token", "BEFORE", "NEW.token := gen_random_uuid()", "", ""},
		{"AFTER", appendPrice + " || (SELECT count(*) FROM versions)", "AFTER", "NULL", "7282", ""},
		{"AFTER", appendPrice + " || (SELECT count(*) FROM versions)", "AFTER", addVersion, "", "while the statement changes that table"},
		{"AFTER", appendPrice + " || (SELECT sum(price) FROM rates)", "AFTER", "NULL", "", "while the statement changes that table"},
		{"AFTER", addVersion + ";" + appendPrice, "AFTER", "NULL", "", "also inserts into table"},
		{"AFTER", appendPrice, "AFTER", "UPDATE rates SET price = 5 WHERE price > 5", "", "a row that another trigger or rule writes"},
		{"AFTER", appendPrice, "AFTER", "PERFORM set_config('app.a', random()::text, true)", "", "can depend on a setting"},
		{"AFTER", appendPrice, "AFTER", addVersion + "; ASSERT FOUND", "", "raises an exception only there"},
		{"AFTER", "UPDATE logs SET token = (SELECT gen_random_uuid())", "AFTER", "NULL", "", "calls gen_random_uuid"},
		{"AFTER", "EXECUTE 'UPDATE lo' || 'gs SET entry = 1'", "AFTER", "NULL", "", "runs dynamic SQL"},
		{"BEFORE", appendPrice, "AFTER", "NULL", "", "is not a trigger AFTER"},
	}
	var schemaSQL strings.Builder
	schemaSQL.WriteString("CREATE TABLE logs (customer_id bigint, tenant_id bigint, entry text, token uuid); CREATE TABLE versions (id serial PRIMARY KEY);")
	names := []string{"versions"}
	for index, scenario := range scenarios {
		names = append(names, fmt.Sprint("rates", index))
		schemaSQL.WriteString(strings.ReplaceAll(`
			CREATE TABLE rates (id integer PRIMARY KEY, price integer, token uuid); INSERT INTO rates VALUES (1, 1), (2, 2);
			CREATE FUNCTION log_rates() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN `+scenario.body+`; RETURN NEW; END $$;
			CREATE TRIGGER log `+scenario.timing+` UPDATE ON rates FOR EACH ROW EXECUTE FUNCTION log_rates();
			CREATE FUNCTION adjust_rates() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN `+scenario.otherBody+`; RETURN NEW; END $$;
			CREATE TRIGGER adjust `+scenario.otherTiming+` UPDATE ON rates FOR EACH ROW EXECUTE FUNCTION adjust_rates();`, "rates", names[index+1]))
	}
	c := startClusterWithSchema(t, 2, 2, router.Options{}, schemaSQL.String(), names...)
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO logs VALUES ($1, 1), ($2, 1)", c.findCustomer(0), c.findCustomer(1))
	for index, scenario := range scenarios {
		executeSQL(t, conn, "UPDATE logs SET entry = ''")
		if err := tryExecute(t, conn, "UPDATE "+names[index+1]+" SET price = price + 6"); scenario.expectedError == "" {
			assert.NoError(t, err, scenario)
		} else {
			assert.ErrorContains(t, err, scenario.expectedError, scenario)
		}
		assert.Equal(t, []string{scenario.expected}, queryColumn[string](t, conn, "SELECT entry FROM logs GROUP BY entry, token"), scenario)
	}
	c.startMove()
	require.ErrorContains(t, tryExecute(t, conn, "UPDATE rates0 SET price = 1"), "would meet follower rows")
}

func TestRun_ReferenceTriggerKeepsExceptionAboutShardedRows(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, `CREATE TABLE logs (customer_id bigint, tenant_id bigint);
		CREATE TABLE plans (id integer PRIMARY KEY); CREATE TABLE drafts (id integer PRIMARY KEY);
		CREATE FUNCTION check_plan() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			PERFORM FROM drafts; IF FOUND THEN RAISE 'plan has drafts'; END IF;
			IF EXISTS (SELECT FROM logs WHERE tenant_id = NEW.id) THEN RAISE 'plan has logs'; END IF; RETURN NULL; END $$;
		CREATE TRIGGER check_plan AFTER INSERT ON plans FOR EACH ROW EXECUTE FUNCTION check_plan()`, "plans", "drafts")
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO logs VALUES ($1, 1), ($2, 2)", c.findCustomer(0), c.findCustomer(1))
	requireCode(t, "P0001", tryExecute(t, conn, "INSERT INTO plans VALUES (1)"))
	requireCode(t, "P0001", tryExecute(t, conn, "INSERT INTO plans VALUES (2)"))
	executeSQL(t, conn, "INSERT INTO plans VALUES (3)")
}

func TestRun_ReferenceActionsFireTriggersOfShardedRows(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, `CREATE TABLE regions (id integer PRIMARY KEY); INSERT INTO regions VALUES (1), (2), (3);
		CREATE TABLE sites (customer_id bigint, tenant_id bigint, region_sum integer,
			region_id integer REFERENCES regions ON UPDATE CASCADE ON DELETE SET NULL);
		CREATE FUNCTION sum_regions() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN SELECT sum(id) INTO NEW.region_sum FROM regions; RETURN NEW; END';
		CREATE TRIGGER sum_regions BEFORE UPDATE ON sites FOR EACH ROW EXECUTE FUNCTION sum_regions()`, "regions")
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO sites VALUES ($1, 1, 0, 1), ($2, 1, 0, 1)", c.findCustomer(0), c.findCustomer(1))
	require.ErrorContains(t, tryExecute(t, conn, "UPDATE regions SET id = id * 10"), "while the statement changes that table")
	executeSQL(t, conn, "UPDATE regions SET id = 4 WHERE id = 1")
	require.Equal(t, []int{9, 9}, queryColumn[int](t, conn, "SELECT region_sum FROM sites"))
	executeSQL(t, conn, "DELETE FROM regions WHERE id > 2")
	require.Equal(t, []int{2, 2}, queryColumn[int](t, conn, "SELECT region_sum FROM sites"))
}

func TestRun_KeylessReferenceRowsAreFoundByAnyIndex(t *testing.T) {
	t.Parallel()
	indexes := []string{"(code)", "(missing, code)", "USING hash (code)", `(lower(name) COLLATE "C")`, "(name varchar_pattern_ops)",
		"(state, code)", "((10000000 / code)) WHERE code <> 0", "(tags)"}
	schemaSQL, names := "CREATE TYPE status AS ENUM ('open'); CREATE DOMAIN state AS status;", []string{}
	for number, index := range indexes {
		names = append(names, fmt.Sprint("rates", number))
		schemaSQL += fmt.Sprintf(`CREATE TABLE %[1]s AS SELECT n AS code, n::varchar(9) AS name, NULL::int AS missing, 'open'::state AS state,
			ARRAY[n] AS tags, 0 AS rate FROM generate_series(0, 2999) AS n; CREATE INDEX ON %[1]s %s; ANALYZE %[1]s;`, names[number], index)
	}
	c := startClusterWithSchema(t, 2, 0, router.Options{}, schemaSQL, names...)
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO items (id, customer_id, tenant_id) VALUES (1, $1, 1)", c.findCustomer(1))
	countScannedRows := func(name string) int {
		return queryColumn[int](t, conn, "SELECT pg_stat_get_xact_tuples_returned($1::regclass) + pg_stat_get_xact_tuples_fetched($1::regclass) "+
			"FROM items WHERE customer_id = $2", name, c.findCustomer(1))[0]
	}
	for number, name := range names {
		executeSQL(t, conn, "BEGIN; UPDATE items SET id = id")
		earlierCount := countScannedRows(name)
		executeSQL(t, conn, "UPDATE "+name+" SET rate = 1 WHERE code >= 2990")
		assert.LessOrEqual(t, countScannedRows(name)-earlierCount, 50, indexes[number])
		executeSQL(t, conn, "DELETE FROM "+name+" WHERE code = 0; COMMIT")
		for _, admin := range c.admins {
			assert.Equal(t, []string{"2999 10"}, queryColumn[string](t, admin, "SELECT concat(count(*), ' ', sum(rate)) FROM public."+name))
		}
	}
}

func TestRun_ReferenceTriggerKeepsGeneratedKeysUnique(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 2, 0, router.Options{}, `CREATE TABLE plans (id integer PRIMARY KEY);
		CREATE TABLE offers (id bigserial PRIMARY KEY, customer_id bigint, tenant_id bigint);
		CREATE FUNCTION renumber_offers() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE offers SET id = abs(NEW.id - id); RETURN NULL; END';
		CREATE TRIGGER renumber_offers AFTER INSERT ON plans FOR EACH ROW EXECUTE FUNCTION renumber_offers()`, "plans")
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO offers VALUES (1, $1, 1), (3, $2, 1)", c.findCustomer(0), c.findCustomer(1))
	executeSQL(t, conn, "INSERT INTO plans VALUES (4)")
	requireCode(t, "23505", tryExecute(t, conn, "INSERT INTO plans VALUES (2)"))
	require.Equal(t, []int64{3, 1}, queryColumn[int64](t, conn, "SELECT id FROM offers ORDER BY customer_id = $1 DESC", c.findCustomer(0)))
}

package sqlroute_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

const attributeSQL = `CREATE FUNCTION count_above(bound integer) RETURNS bigint STABLE RETURN (SELECT count(*) FROM lines WHERE id > bound);
	CREATE FUNCTION count_any(anyelement) RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM lines';
	CREATE FUNCTION rate(integer) RETURNS bigint STABLE RETURN count_above($1);
	CREATE FUNCTION by_parentheses() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (0).count_above; END';
	CREATE FUNCTION by_name(bound integer) RETURNS bigint STABLE LANGUAGE sql AS 'SELECT bound.count_above';
	CREATE FUNCTION by_number(integer) RETURNS bigint STABLE LANGUAGE sql AS 'SELECT $1.count_above';
	CREATE FUNCTION by_alias() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT g.count_above FROM generate_series(0, 0) AS g';
	CREATE FUNCTION get_max_rate() RETURNS integer STABLE LANGUAGE sql AS 'SELECT max(c.rate) FROM currencies c';
	CREATE FUNCTION summarize(bigint, OUT count bigint, OUT sum bigint) IMMUTABLE LANGUAGE sql AS 'SELECT $1, $1';
	CREATE TYPE summary AS (count integer, rate integer);
	ALTER TABLE lines ADD summary summary, ADD max integer`

func TestPlan_Route_ImplicitCallsAndRows(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for _, conn := range cluster.shards {
		executeSQL(t, conn, attributeSQL)
	}
	executeSQL(t, cluster.unsharded, attributeSQL+"; SET search_path = pg_catalog")
	definitions, err := introspect.ReadDefinitions(t.Context(), cluster.unsharded)
	require.NoError(t, err)
	cluster.planner.SetDefinitions(definitions)
	cluster.tables, err = introspect.ReadTables(t.Context(), cluster.unsharded, []string{"currencies"})
	require.NoError(t, err)
	executeSQL(t, cluster.unsharded, "SET search_path = public")
	cluster.installState(stateHalfMoved)

	for expectedRefusal, statements := range map[string][]string{
		"": {
			"SELECT (total).add_tax, (summary).count, (l.summary).rate, (l).total, (summarize(id)).sum, get_max_rate() FROM lines l",
			"SELECT s.count, r.max, r.rate FROM lines, summarize(id) s, json_to_record('{}') AS r (max int, rate int)",
			"SELECT u.count FROM lines, (SELECT 1 AS count UNION SELECT 2) u",
			"WITH RECURSIVE r AS (SELECT 1 AS sum UNION SELECT r.sum FROM r) SELECT r.sum FROM lines, r",
			"UPDATE lines l SET max = 1 RETURNING l.max",
			"SELECT x.count FROM lines, XMLTABLE('/a' PASSING '<a/>' COLUMNS count int) x",
			"SELECT (total).sum FROM lines WHERE " + bothKeys,
			"SELECT (SELECT count(c) FROM currencies c), (SELECT sum(g) FROM generate_series(1, 3) g) FROM lines, unnest('{1}'::int[]) u",
			"SELECT (SELECT sum(rate + l.total) FROM currencies) FROM lines l",

			"SELECT id, tableoid::regclass FROM lines WHERE tableoid > 0",
			"SELECT public.paid_invoices.amount, public.paid_invoices.* FROM public.paid_invoices WHERE public.paid_invoices.number > 3",
			"SELECT amount FROM paid_invoices ORDER BY public.paid_invoices.number",
			"SELECT pg_typeof(v), pg_typeof(v.*), pg_typeof(ARRAY[v]), to_json(v), v, (v).amount FROM paid_invoices v",
			"SELECT number AS v FROM paid_invoices v ORDER BY v",
			"SELECT l.id, i, to_json(i) FROM lines l LEFT JOIN paid_invoices i ON " + bothKeysJoin,
			"SELECT id, 'a' -- it's é\n -- /*\n 'b', E'\\\\' --\n'\\n' FROM lines WHERE tenant_id = 't' -- first\n'1'",
		},
		"enclosing query": {
			"SELECT (SELECT count(l)) FROM lines l",
			"SELECT (SELECT count(l.*) FROM currencies LIMIT 1) FROM lines l",
			"SELECT (SELECT count(l) FROM generate_series(1, 1)) FROM lines l",
			"SELECT (VALUES (count(l))) FROM lines l",
			"SELECT (SELECT count(tableoid)) FROM lines",
			"SELECT (SELECT count(*) FILTER (WHERE l IS NULL)) FROM lines l",
			"SELECT EXISTS (SELECT WHERE count(l) > 100) FROM lines l",
			"SELECT 1 FROM lines l ORDER BY (SELECT (SELECT count(l)))",
			"SELECT (SELECT max(x) FROM generate_series(1, 1)) FROM (SELECT id + 1 AS x FROM lines) s",
			"SELECT (SELECT max(u) FROM generate_series(1, 1)) FROM lines, unnest(ARRAY[id]) u",
			"SELECT (SELECT count(key) FROM currencies key LIMIT 1) FROM lines, json_each('{\"a\": 1}')",
			"SELECT (SELECT count(public.lines.id) FROM currencies lines LIMIT 1) FROM lines",
			"SELECT (WITH c AS (SELECT count(l.*)) SELECT 1) FROM lines l",
		},
		"notation of a column": {"SELECT (l).count FROM lines l", "SELECT l.json_agg FROM lines l"},
		"can be a call": {
			"SELECT (l.total).sum FROM lines l", "SELECT (l.*).count FROM lines l", "SELECT (total).abs.max FROM lines",
			"SELECT (ARRAY[id])[1].min FROM lines", "SELECT g.sum FROM lines, generate_series(1, 2) g",
			"SELECT (0::bigint).multiply FROM lines", "SELECT id FROM lines ORDER BY (ARRAY[id, 1]).unnest",
		},
		"names relation lines": {
			"SELECT (0).count_above", "SELECT (-1).abs.count_above", "SELECT g.count_above FROM generate_series(0, 0) g",
			"SELECT c.count_any FROM currencies c", "SELECT by_parentheses()", "SELECT by_name(0)", "SELECT by_number(0)", "SELECT by_alias()",
			"UPDATE lines l SET total = 0 RETURNING l.count_any",
		},
		"pooled connection": {"SELECT (0.5::float8).setseed"},
		"only one shard":    {"SELECT (1::bigint).pg_advisory_xact_lock"},
	} {
		for _, sql := range statements {
			t.Run(sql, func(t *testing.T) {
				if refusal := cluster.requireSameResult(t, execution{sql: sql}); expectedRefusal == "" {
					require.Nil(t, refusal)
				} else {
					require.NotNil(t, refusal)
					require.Contains(t, refusal.Message, expectedRefusal)
				}
			})
		}
	}

	statements, err := sqlroute.SplitStatements("SELECT 'a' -- ;\n'b'; SELECT 2")
	require.NoError(t, err)
	require.Len(t, statements, 2)
}

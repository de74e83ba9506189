package sqlroute_test

import (
	"regexp"
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// expressionForms have an underscore for each operand.
var expressionForms = []string{
	"_ + _", "_ * _", "- _", "_ = _", "_ AND _", "_ OR _", "NOT _", "_ IS NULL", "_ IS TRUE", "_ IS DISTINCT FROM _", "_ BETWEEN _ AND _",
	"_ IN (_)", "_ IN (SELECT 1)", "_ = ANY (_)", "_ < ALL (SELECT 1)", "_ LIKE _", "_ NOT ILIKE _ ESCAPE _", "_ SIMILAR TO _", "_::int",
	`_ COLLATE "C"`, "_ AT TIME ZONE _", "_[1]", "_.f", "_ || _", "CASE WHEN _ THEN _ END", "position(_ IN _)", "_ IS JSON",
	"(_, _) OVERLAPS (_, _)", "extract(year FROM _)", "nullif(_, _)", "_ IS NORMALIZED", "-1", "ARRAY[_]", "(SELECT _)",
}

var locationPattern = regexp.MustCompile(`,?"location":-?\d+`)

// formatSelectList returns the tree of the select list of sql, without locations.
func formatSelectList(t *testing.T, sql string) string {
	tree, err := pg.ParseToJSON(sql)
	require.NoError(t, err, sql)
	selectList, _, _ := strings.Cut(tree, `"fromClause"`)
	return locationPattern.ReplaceAllString(selectList, "")
}

func TestPlan_Route_KeepsOperatorPrecedence(t *testing.T) {
	t.Parallel()
	shardMap := createMap(t, listTestTables(), stateNoMove)
	for _, outer := range expressionForms {
		for position := range strings.Count(outer, "_") {
			for _, inner := range expressionForms {
				nested := strings.Replace(strings.Replace(outer, "_", "(a)", position), "_", "("+strings.ReplaceAll(inner, "_", "(b)")+")", 1)
				sql := "SELECT " + strings.ReplaceAll(nested, "_", "(c)") + " FROM currencies"
				if route, err := routeStatement(shardMap, sql, sqlroute.Request{}); assert.NoError(t, err, sql) {
					assert.Equal(t, formatSelectList(t, sql), formatSelectList(t, route.Targets[0].SQL), sql)
				}
			}
		}
	}
}

func TestPlan_Route_RewritesCommonSyntax(t *testing.T) {
	t.Parallel()
	shardMap := createMap(t, listTestTables(), stateHalfMoved)
	for _, expression := range []string{
		"1::int4, 1::integer, 1::pg_catalog.int8, 'a'::varchar(3), 'a'::character varying, 'a'::char, 'a'::char(2), 'a'::bpchar, 'a'::\"char\"",
		"1::numeric(10, 2), 1::decimal, 1::float, 1::double precision, 1::real, 1::bit(3), 1::varbit, '{}'::int[], '{}'::text[][], 1::boolean",
		"now()::timestamp(3) with time zone, now()::time, now()::timestamptz, date '2020-01-01', timestamp '2020-01-01', CAST(-1 AS text)",
		"interval '1 day', interval '1' day, '1'::interval, '1'::interval(2), interval '1:2' hour to minute, now() - interval '1 hour' * 2",
		"true, NULL, 't'::boolean, 'f'::bool, bool 't', B'01', X'1F', 1.50, 1e3, 12345678901234567890, E'a\\\\b\\n', N'a', ''",
		"current_date, current_timestamp(2), localtime, current_user, session_user, current_schema, now() AT LOCAL",
		"substring('a' FROM 1 FOR 2), substring('a', 1), substring('a' FOR 1), trim(' a'), trim(LEADING 'x' FROM 'a'), " +
			"overlay('a' PLACING 'b' FROM 1)",
		"extract(epoch FROM now()), extract('dow' FROM now()), greatest(1, 2), coalesce(NULL, 1), make_interval(days => 1), " +
			"concat(VARIADIC ARRAY['a'])",
		"count(*) FILTER (WHERE true), array_agg(DISTINCT id ORDER BY id DESC), percentile_cont(0.5) WITHIN GROUP (ORDER BY id), grouping(id)",
		"sum(id) OVER (PARTITION BY id ORDER BY id ROWS BETWEEN 1 PRECEDING AND CURRENT ROW), rank() OVER w",
		"'{}'::jsonb -> 'a' ->> 0, '{}'::jsonb ? 'a', '{}'::jsonb @> '{}', id != 1, id NOT IN (1), id NOT BETWEEN SYMMETRIC 1 AND 2, id ISNULL",
		"(ARRAY[1])[1:2], ARRAY(SELECT 1), ROW(), ROW(1), (1, 2) < (3, 4), (invoices).id, (invoices.*)::text, id OPERATOR(pg_catalog.+) 1",
		"id = ANY (SELECT 1), id NOT IN (SELECT 1), NOT EXISTS (TABLE currencies), 'a' LIKE ANY (ARRAY['a']), 'a' ~~ 'b', " +
			"CASE id WHEN 1 THEN 2 ELSE 3 END",
		`id AS "select", id "A b", json_object('a': 1), json_array(1, 2), xmlelement(name a, 1)`,
		"(SELECT 1 FROM unnest(ARRAY[1]) WITH ORDINALITY u (a, b), jsonb_to_record('{}') AS r (c int), " +
			"ONLY currencies NATURAL JOIN (VALUES (1)) v CROSS JOIN pg_class)",
		"(WITH RECURSIVE r (n) AS NOT MATERIALIZED (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT DISTINCT ON (n) n FROM r GROUP BY CUBE (n), " +
			"() OFFSET 1 ROW FETCH FIRST ROW ONLY)",
		"((SELECT 1 LIMIT 1) UNION (SELECT 2 EXCEPT SELECT 3) INTERSECT ALL SELECT 4 ORDER BY 1 USING < LIMIT NULL)",
	} {
		sql := "SELECT " + expression + " FROM invoices WHERE " + bothKeys + " WINDOW w AS ()"
		_, err := routeStatement(shardMap, sql, sqlroute.Request{})
		assert.NoError(t, err, sql)
	}
}

package sqlroute_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// createWideMap has so many shards that a wrong hash selects a wrong one.
func createWideMap(t testing.TB, tables []catalog.Table, keyColumn string) *shardmap.Map {
	layout, err := placement.CreateUniformLayout(1, shardmap.MaxShardCount, []string{keyColumn}, tables)
	require.NoError(t, err)
	return &shardmap.Map{Epoch: 1, Tables: tables, Current: layout}
}

func findShard(layout *shardmap.Layout, hash uint64) string {
	return layout.Shards[layout.FindShardIndex(keyspace.ID(hash))]
}

func listShards(route *sqlroute.Route) []string {
	var shards []string
	for _, target := range route.Targets {
		shards = append(shards, target.Shard)
	}
	return shards
}

func TestPlan_Route_KeyValues(t *testing.T) {
	t.Parallel()
	shardMap := createWideMap(t, listTestTables(), "customer_id")
	const where = "SELECT * FROM invoices WHERE "
	seven := []uint64{keyspace.HashInteger(7)}
	sevenAndEight := []uint64{keyspace.HashInteger(7), keyspace.HashInteger(8)}
	null := []uint64{keyspace.NullHash}
	var allShards []uint64
	for _, test := range []struct {
		sql      string
		request  sqlroute.Request
		expected []uint64
	}{
		{sql: where + "customer_id = 7", expected: seven},
		{sql: where + "7 = invoices.customer_id AND (total > 1 AND true)", expected: seven},
		{sql: where + "customer_id = ' +007 '", expected: seven},
		{sql: where + "customer_id OPERATOR(pg_catalog.=) CAST('7'::text AS smallint)", expected: seven},
		{sql: where + "customer_id = -9223372036854775808", expected: []uint64{keyspace.HashInteger(-1 << 63)}},
		{sql: where + "customer_id = id AND id = 7", expected: seven},
		{sql: where + "(customer_id, id) = (7, 1)", expected: seven},
		{sql: where + "customer_id IN (7, 8, 7)", expected: sevenAndEight},
		{sql: where + "customer_id IN (1, 2) AND customer_id = 7", expected: seven},
		{sql: where + "customer_id = ANY (ARRAY['7', '8']::int[])", expected: sevenAndEight},
		{sql: where + "customer_id IS NULL", expected: null},
		{sql: "SELECT * FROM (SELECT customer_id AS c FROM invoices) s WHERE c = 7", expected: seven},
		{sql: `SELECT * FROM billing."Customers" JOIN invoices USING (customer_id) WHERE customer_id = 7`, expected: seven},
		{sql: "EXPLAIN ANALYZE " + where + "customer_id = 7", expected: seven},
		{sql: "INSERT INTO invoices VALUES (1, 7), (2, '7')", expected: seven},
		{sql: "INSERT INTO invoices (customer_id) SELECT 7 FROM generate_series(1, 3)", expected: seven},
		{sql: "INSERT INTO invoices (id) VALUES (1)", expected: null},
		{sql: "INSERT INTO invoices DEFAULT VALUES", expected: null},

		// One prepared statement finds the same shard with every type and format of its parameter.
		{where + "customer_id = $1", createTextRequest("7"), seven},
		{where + "customer_id = $1", createBinaryRequest(0, encodeInt8(7)), seven},
		{where + "customer_id = $1", createBinaryRequest(pgtype.Int2OID, []byte{0, 7}), seven},
		{where + "customer_id = $1", createBinaryRequest(pgtype.Int4OID, []byte{0, 0, 0, 7}), seven},
		{where + "customer_id = $1", createBinaryRequest(pgtype.NumericOID, encodeBinary(t, pgtype.NumericOID, 7)), seven},
		{where + "customer_id = $1::bigint", createBinaryRequest(pgtype.TextOID, []byte("0007")), seven},
		{where + "customer_id = $1", createBinaryRequest(0, nil), null},
		{where + "total > $1 AND customer_id = $1", createTextRequest("7"), seven},
		{where + "customer_id = ANY ($1)", createTextRequest(` { 7 , "8" } `), sevenAndEight},
		{where + "customer_id = ANY ($1)", createBinaryRequest(0, encodeBinary(t, pgtype.Int4ArrayOID, [][]int32{{7}, {8}})), sevenAndEight},

		{sql: where + "customer_id = 7 OR id = 1", expected: allShards},
		{sql: where + "NOT customer_id = 7", expected: allShards},
		{sql: where + "customer_id NOT IN (7)", expected: allShards},
		{sql: where + "customer_id = ALL ('{}')", expected: allShards},
		{sql: where + "customer_id = 7.0", expected: allShards},
		{sql: where + "customer_id = '0x7'", expected: allShards},
		{sql: where + "customer_id = 3 + 4", expected: allShards},
		{sql: where + "customer_id = '77'::varchar(1)::int", expected: allShards},
		{sql: where + "customer_id OPERATOR(public.=) 7", expected: allShards},
		{sql: where + "customer_id = ANY ('{{7}}')", expected: allShards},
		{sql: where + "EXISTS (SELECT FROM currencies WHERE customer_id = 7)", expected: allShards},
		{sql: "SELECT * FROM invoices LEFT JOIN currencies ON customer_id = 7", expected: allShards},
		{where + "customer_id = $1", createBinaryRequest(pgtype.Float8OID, encodeInt8(7)), allShards},
		{where + "customer_id = $1", createBinaryRequest(0, []byte{1, 2, 3}), allShards},
		{where + "total * 0.5::float8 > $1 AND customer_id = $1", createBinaryRequest(0, encodeInt8(7)), allShards},
	} {
		route, err := routeStatement(shardMap, test.sql, test.request)
		require.NoError(t, err, test.sql)
		if test.expected == nil {
			require.Len(t, route.Targets, shardmap.MaxShardCount, test.sql)
			continue
		}
		var expected []string
		for _, hash := range test.expected {
			expected = append(expected, findShard(shardMap.Current, hash))
		}
		require.ElementsMatch(t, expected, listShards(route), test.sql)
	}
}

func TestPlan_Route_Refusals(t *testing.T) {
	t.Parallel()
	shardMap := createMap(t, listTestTables(), stateNoMove)
	for sql, reason := range map[string]string{
		"SELECT * FROM invoices JOIN lines ON lines.invoice_id = invoices.id":            "not equal on the key (customer_id)",
		"SELECT * FROM invoices WHERE total > (SELECT avg(total) FROM invoices)":         "not equal on the key",
		"UPDATE lines SET total = 1 WHERE id IN (SELECT id FROM lines LIMIT 1)":          "not equal on the key",
		"SELECT * FROM currencies LEFT JOIN invoices ON currency = code":                 "nullable side",
		"SELECT * FROM currencies LEFT JOIN invoices ON true WHERE customer_id IS NULL":  "nullable side",
		"SELECT * FROM (SELECT * FROM invoices LIMIT 1) s WHERE customer_id = 7":         "all in subqueries",
		"SELECT id FROM invoices UNION SELECT id FROM lines":                             "UNION",
		"SELECT rank() OVER () FROM invoices":                                            "window function",
		"SELECT count(DISTINCT total) FROM invoices":                                     "count(DISTINCT)",
		"SELECT string_agg(currency, ',') FROM invoices":                                 "aggregate string_agg",
		"SELECT json_arrayagg(id) FROM invoices":                                         "expression of aggregates",
		"SELECT (SELECT random()), id FROM invoices":                                     "volatile function in a subquery",
		"SELECT id FROM invoices, gen_random_uuid()":                                     "volatile function in a subquery",
		"SELECT DISTINCT now() FROM invoices":                                            "current time",
		"SELECT count(*) FROM invoices GROUP BY localtime(3)":                            "current time",
		"DELETE FROM invoices WHERE ctid = '(0,1)'":                                      "system column ctid",
		"SELECT sum(total) + 1 FROM invoices":                                            "expression of aggregates",
		"SELECT coalesce(sum(total), 1) FROM invoices":                                   "COALESCE of sum",
		"SELECT sum(total * 0.5)::bigint FROM invoices":                                  "cast or COALESCE of sum",
		"SELECT currency FROM invoices GROUP BY 1 HAVING count(*) > 1":                   "HAVING",
		"SELECT count(*) FROM invoices GROUP BY ROLLUP (currency)":                       "grouping set",
		"SELECT DISTINCT ON (currency) id FROM invoices":                                 "DISTINCT ON",
		"SELECT id FROM invoices ORDER BY random()":                                      "volatile",
		"SELECT id FROM invoices ORDER BY 2":                                             "cannot resolve",
		"SELECT CASE WHEN id > 1 THEN 0 ELSE total END FROM invoices ORDER BY total":     "cannot resolve",
		"SELECT id FROM invoices ORDER BY id FETCH FIRST 1 ROW WITH TIES":                "WITH TIES",
		"SELECT id FROM invoices LIMIT 1 + 1":                                            "LIMIT",
		"EXPLAIN SELECT * FROM invoices":                                                 "EXPLAIN",
		"WITH d AS (DELETE FROM lines RETURNING id) SELECT count(*) FROM d":              "data-modifying WITH",
		"INSERT INTO invoices (customer_id) VALUES (1), (2), (3), (4), (5), (6) LIMIT 2": "rows of several shards",
		"INSERT INTO invoices (customer_id) SELECT 7 FROM lines":                         "rows of several shards",
		"INSERT INTO invoices (customer_id) VALUES (1 + 1)":                              `key column "customer_id"`,
		"INSERT INTO invoices (customer_id) VALUES ('seven')":                            `key column "customer_id"`,
		`INSERT INTO billing."Customers" (name) VALUES ('a')`:                            `key column "customer_id"`,
		`INSERT INTO billing."Customers" OVERRIDING USER VALUE VALUES (7, 'a')`:          `key column "customer_id"`,
	} {
		_, err := routeStatement(shardMap, sql, sqlroute.Request{})
		require.Error(t, err, sql)
		requireRefusal(t, err, "0A000", reason)
	}
	_, err := routeStatement(shardMap, "SELECT * FROM invoices WHERE customer_id = $2", createTextRequest("1"))
	requireRefusal(t, err, "08P01", "requires 2 parameters")
	_, err = routeStatement(shardMap, "SELECT * FROM invoices LIMIT $1", createTextRequest("-1"))
	requireRefusal(t, err, "2201W", "LIMIT must not be negative")
}

func TestPlan_Route_ColocationDependsOnOwners(t *testing.T) {
	t.Parallel()
	for key, supportedStates := range map[string][]moveState{
		"customer_id":                        {stateNoMove, stateNoneMoved},
		"tenant_id, account_id":              {stateAllMoved},
		"customer_id, tenant_id, account_id": moveStates,
		"tenant_id":                          nil,
	} {
		for _, state := range moveStates {
			_, err := routeStatement(createMap(t, listTestTables(), state), "SELECT 1 FROM invoices JOIN lines USING ("+key+")", sqlroute.Request{})
			require.Equal(t, slices.Contains(supportedStates, state), err == nil, "%s, %s: %v", key, state, err)
		}
	}
}

// After the last cut and before the fence changes, the target layout serves as a whole.
func TestPlan_Route_Retiring(t *testing.T) {
	t.Parallel()
	shardMap := createMap(t, listTestTables(), stateAllMoved)
	const sql = "DELETE FROM invoices WHERE " + bothKeys
	moved, err := routeStatement(shardMap, sql, sqlroute.Request{})
	require.NoError(t, err)
	shardMap.Move.Phase = shardmap.PhaseRetiring
	retiring, err := routeStatement(shardMap, sql, sqlroute.Request{})
	require.NoError(t, err)
	expected := sqlroute.Target{Destination: shardmap.Destination{Shard: moved.Targets[0].Shard, Range: shardmap.NoRange}, SQL: sql}
	require.Equal(t, []sqlroute.Target{expected}, retiring.Targets)
}

func TestPlan_Route_AnyShard(t *testing.T) {
	t.Parallel()
	shardMap := createMap(t, listTestTables(), stateHalfMoved)
	move := shardMap.Move
	for _, preferred := range slices.Concat(shardMap.Current.Shards, move.Target.Shards, []string{"", "retired"}) {
		route, err := routeStatement(shardMap, "TABLE currencies", sqlroute.Request{PreferredShard: preferred})
		require.NoError(t, err)
		require.Len(t, route.Targets, 1)
		target := route.Targets[0]
		require.Equal(t, strings.HasPrefix(preferred, "shard"), target.Shard == preferred)
		if move.Moved.Contains(target.Range) {
			require.True(t, move.Target.GetShardRanges(target.Shard).Contains(target.Range))
		} else {
			require.Contains(t, shardMap.Current.Shards, target.Shard)
		}
	}
	const catalogQuery = "SELECT oid FROM pg_class"
	route, err := routeStatement(shardMap, catalogQuery, sqlroute.Request{})
	require.NoError(t, err)
	require.Equal(t, shardMap.Current.Shards[0], route.Targets[0].Shard)
	require.Equal(t, catalogQuery, route.Targets[0].SQL)
}

// Not parallel, because AllocsPerRun counts the whole process.
func TestPlan_Route_DoesNotAllocateForOneShard(t *testing.T) {
	for _, state := range moveStates {
		shardMap := createMap(t, listTestTables(), state)
		plan, err := sqlroute.NewPlanner().GetPlan(shardMap, defaultSearchPath, preparedRead)
		require.NoError(t, err)
		request, route := createTextRequest("7", "t1", "2", "100"), sqlroute.Route{}
		require.Zero(t, testing.AllocsPerRun(100, func() { err = plan.Route(shardMap, &request, &route) }))
		require.NoError(t, err)
	}
}

const preparedRead = "SELECT id, total FROM invoices WHERE customer_id = $1 AND tenant_id = $2 AND account_id = $3 AND id = $4"

func BenchmarkPlan_Route(b *testing.B) {
	shardMap := createMap(b, listTestTables(), stateHalfMoved)
	const literalRead = "SELECT id, total FROM invoices WHERE customer_id = %d AND tenant_id = 't1' AND account_id = 2 AND id = 100"
	for name, formatSQL := range map[string]func(int) string{
		"cached":   func(int) string { return preparedRead },
		"literals": func(iteration int) string { return fmt.Sprintf(literalRead, iteration) },
		"distinct": func(iteration int) string { return fmt.Sprintf("%s /* %d */", preparedRead, iteration) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			planner, request, route := sqlroute.NewPlanner(), createTextRequest("7", "t1", "2", "100"), sqlroute.Route{}
			for iteration := 0; b.Loop(); iteration++ {
				plan, err := planner.GetPlan(shardMap, defaultSearchPath, formatSQL(iteration))
				if err == nil {
					err = plan.Route(shardMap, &request, &route)
				}
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

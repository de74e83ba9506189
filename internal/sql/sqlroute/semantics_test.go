package sqlroute_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// overloadSQL gives built-in names and casts another meaning for some types.
const overloadSQL = `CREATE FUNCTION max(integer[]) RETURNS integer IMMUTABLE RETURN $1[1];
	CREATE FUNCTION add_product(bigint, bigint, bigint) RETURNS bigint IMMUTABLE RETURN $1 + coalesce($2 * $3, 0);
	CREATE AGGREGATE min(bigint, bigint) (SFUNC = add_product, STYPE = bigint, INITCOND = 0);
	CREATE AGGREGATE bool_or(integer) (SFUNC = int4pl, STYPE = integer);
	CREATE SCHEMA operators;
	CREATE OPERATOR operators.= (LEFTARG = bigint, RIGHTARG = bigint, FUNCTION = int8ne);
	CREATE SCHEMA types;
	CREATE DOMAIN types.int8 AS numeric(5, -1);
	CREATE SCHEMA overloads;
	CREATE FUNCTION overloads.is_similar(varchar, varchar) RETURNS boolean IMMUTABLE RETURN lower($1) = lower($2);
	CREATE OPERATOR overloads.= (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = overloads.is_similar);
	CREATE FUNCTION describe_priority(priority) RETURNS text IMMUTABLE RETURN 'low';
	CREATE CAST (priority AS text) WITH FUNCTION describe_priority;
	CREATE FUNCTION has_number(text, integer) RETURNS boolean IMMUTABLE RETURN $1 = concat('t', $2);
	CREATE OPERATOR = (LEFTARG = text, RIGHTARG = integer, FUNCTION = has_number)`

// In each statement, PostgreSQL resolves a name or a type differently from what the syntax suggests.
func TestPlan_Route_FollowsNameAndTypeResolution(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.installState(stateNoMove)
	for _, conn := range cluster.shards {
		executeSQL(t, conn, overloadSQL)
	}
	executeSQL(t, cluster.unsharded, overloadSQL+"; SET search_path = pg_catalog")
	definitions, err := introspect.ReadDefinitions(t.Context(), cluster.unsharded)
	require.NoError(t, err)
	cluster.planner.SetDefinitions(definitions)
	executeSQL(t, cluster.unsharded, "SET search_path = public")

	const outerAggregate = "enclosing query"
	for sql, expectedRefusal := range map[string]string{
		"SELECT id FROM invoices i LEFT JOIN LATERAL (SELECT i.customer_id AS copied WHERE i.is_paid) s ON true WHERE copied IS NULL": "",
		"SELECT id FROM invoices ORDER BY priority, id":                                                 "",
		"SELECT sum('-0'::float8) FROM invoices":                                                        "",
		"SELECT pg_catalog.max(id), min(id) FROM invoices":                                              "",
		"SELECT id, (SELECT sum(item) FROM generate_series(1, 3) item) FROM invoices":                   "",
		"SELECT max(ARRAY[account_id]) FROM invoices":                                                   "",
		"SELECT (ROW(-id, 0, 0, '', 0, 0)::lines).* FROM invoices ORDER BY id":                          "",
		"SELECT bool_or(1) FROM invoices":                                                               "",
		"SELECT min(id, total) FROM invoices":                                                           "",
		"SELECT count(*) FROM invoices GROUP BY tableoid":                                               "system column",
		"SELECT (SELECT sum(total) FROM generate_series(1, 1)) FROM invoices":                           outerAggregate,
		"SELECT (SELECT count(key) FROM currencies key LIMIT 1) FROM invoices, json_each('{\"a\": 1}')": outerAggregate,

		"SELECT (SELECT sum((SELECT i.total))) FROM invoices i": outerAggregate,
	} {
		t.Run(sql, func(t *testing.T) {
			if refusal := cluster.requireSameResult(t, execution{sql: sql}); expectedRefusal == "" {
				require.Nil(t, refusal)
			} else {
				require.ErrorContains(t, refusal, expectedRefusal)
			}
		})
	}

	for searchPath, expectedRefusal := range map[string]string{
		"operators, pg_catalog, public":        "operator operators.=(bigint,bigint)",
		"types, pg_catalog, public":            "type types.int8",
		"public, overloads":                    "operator overloads.=(character varying,character varying)",
		"operators, types, public":             "",
		"public, pg_catalog, operators, types": "",
	} {
		t.Run("search_path "+searchPath, func(t *testing.T) {
			parsedPath := sqlroute.ParseSearchPath(searchPath, "")
			_, err := cluster.planner.GetPlan(cluster.shardMap, parsedPath, "SELECT set_config('search_path', 'public', false)")
			require.NoError(t, err)
			for _, sql := range []string{
				"SELECT id FROM lines WHERE customer_id = 1::int8", "INSERT INTO lines (id, customer_id) VALUES (1, 1::int8)",
			} {
				if _, err := cluster.planner.GetPlan(cluster.shardMap, parsedPath, sql); expectedRefusal == "" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, expectedRefusal)
				}
			}
		})
	}

	t.Run("user's operator on a text key", func(t *testing.T) {
		cluster.installState(stateAllMoved)
		defer cluster.installState(stateNoMove)
		for _, condition := range []string{"= 0", "= 1", "= 2", "= 3", "= ANY ('{1}'::integer[])", "= ANY (ARRAY[2])"} {
			require.Nil(t, cluster.requireSameResult(t, execution{sql: "SELECT id FROM lines WHERE tenant_id " + condition}))
		}
	})

	// The items of an IN list get one common type, which a NULL can determine. As a real, 2^24 + 1 becomes 2^24.
	t.Run("typed NULL in a list", func(t *testing.T) {
		for customerID := uint64(1 << 24); customerID <= 1<<24+40; customerID += 4 {
			insert := execution{
				sql: "INSERT INTO lines (id, customer_id) VALUES ($1, $1)", request: createBinaryRequest(pgtype.Int8OID, encodeInt8(customerID)),
			}
			plan, err := cluster.planner.GetPlan(cluster.shardMap, defaultSearchPath, insert.sql)
			require.NoError(t, err)
			var route sqlroute.Route
			require.NoError(t, plan.Route(cluster.shardMap, &insert.request, &route))
			_, err = cluster.shards[route.Targets[0].Shard].Exec(t.Context(), insert.sql, customerID)
			require.NoError(t, err)
			_, err = cluster.unsharded.Exec(t.Context(), insert.sql, customerID)
			require.NoError(t, err)
			require.Nil(t,
				cluster.requireSameResult(t, execution{sql: "SELECT id FROM lines WHERE customer_id IN ($1, $2)", request: sqlroute.Request{
					Values: [][]byte{encodeInt8(customerID + 1), nil}, TypeOIDs: []uint32{pgtype.Int8OID, pgtype.Float4OID},
					Formats: []int16{pgtype.BinaryFormatCode},
				}}))
		}
	})
}

package sqlroute_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

func TestPlan_Route_FindsANegativeKey(t *testing.T) {
	t.Parallel()
	shardMap := createMap(t, listTestTables(), stateNoMove)
	expected, err := routeStatement(shardMap, "SELECT FROM invoices WHERE customer_id = -7", sqlroute.Request{})
	require.NoError(t, err)
	for _, sql := range []string{
		"SELECT FROM invoices WHERE customer_id=-7", "SELECT FROM invoices WHERE customer_id=- 7", "SELECT FROM invoices WHERE -7=customer_id",
		"SELECT FROM invoices WHERE customer_id=ANY(ARRAY[-7])", "INSERT INTO invoices (id, customer_id) VALUES (1, - 7)",
		"INSERT INTO invoices (customer_id, id) SELECT -7, -1",
	} {
		route, err := routeStatement(shardMap, sql, sqlroute.Request{})
		require.NoError(t, err, sql)
		require.Len(t, route.Targets, 1, sql)
		require.Equal(t, expected.Targets[0].Shard, route.Targets[0].Shard, sql)
	}
}

func TestSplitStatements_RefusesAHintOutsideOfStatements(t *testing.T) {
	t.Parallel()
	_, err := sqlroute.SplitStatements("SELECT 1; DELETE FROM invoices; -- pgrekey: customer_id=1")
	requireRefusal(t, err, "42601", "routing hint")
	statements, err := sqlroute.SplitStatements("/* pgrekey: id=1 */ TABLE lines; /* pgrekey: id=2 */ TABLE lines; TABLE lines -- pgrekey: id=3")
	require.NoError(t, err)
	require.Len(t, statements, 3)
}

func TestPlan_Route_KeepsTheMeaningOfARewrittenStatement(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.installState(stateHalfMoved)

	t.Run("derived column name", func(t *testing.T) {
		require.Nil(t, cluster.requireSameResult(t, execution{sql: "SELECT greatest(id, 0) FROM invoices ORDER BY greatest"}))
	})

	t.Run("privilege on a view", func(t *testing.T) {
		executeSQL(t, cluster.unsharded, "CREATE ROLE table_reader")
		for _, conn := range cluster.shards {
			executeSQL(t, conn, "GRANT SELECT, DELETE ON invoices, lines TO table_reader; GRANT SELECT ON large_invoices TO table_reader;"+
				"SET ROLE table_reader")
			defer executeSQL(t, conn, "RESET ROLE")
		}
		for sql, expectedCode := range map[string]string{
			"SELECT count(*) FROM large_invoices":                                     "",
			"SELECT count(*) FROM customer_totals":                                    "42501",
			"SELECT count(*) FROM invoice_totals":                                     "42501",
			"DELETE FROM lines WHERE invoice_id IN (SELECT id FROM invoice_totals)":   "42501",
			"DELETE FROM lines WHERE id IN (SELECT number FROM large_invoices)":       "",
			"SELECT FROM lines LEFT JOIN customer_totals USING (customer_id) LIMIT 1": "42501",
		} {
			_, err := cluster.executeSharded(cluster.shardMap, execution{sql: sql})
			require.Equal(t, expectedCode, postgres.GetSQLState(err), "%s: %v", sql, err)
			require.Equal(t, expectedCode == "", err == nil, "%s: %v", sql, err)
		}
	})
}

package sqlroute_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

func TestPlan_IsPointRead(t *testing.T) {
	t.Parallel()
	tables := listTestTables()
	for index := range tables {
		if tables[index].Name == "invoices" {
			tables[index].UniqueIndexes = []catalog.UniqueIndex{
				{Columns: []string{"id", "customer_id"}, Expressions: []string{"id", "customer_id"}},
				{Columns: []string{"account_id"}, Expressions: []string{"account_id"}, Predicate: "id > 0"},
			}
		}
	}
	shardMap := createMap(t, tables, stateNoMove)
	const condition = " WHERE id = $1 AND customer_id = 2"
	for sql, expected := range map[string]bool{
		"SELECT * FROM invoices" + condition:                                    true,
		"SELECT id + 1 FROM invoices AS i WHERE id = 1 AND customer_id = 2":     true,
		"SELECT * FROM invoices WHERE id = $1":                                  false,
		"SELECT * FROM invoices WHERE account_id = $1":                          false,
		"SELECT * FROM invoices WHERE id IN (1, 2) AND customer_id = 2":         false,
		"SELECT * FROM invoices WHERE id IS NULL AND customer_id = 2":           false,
		"SELECT pg_sleep(1) FROM invoices" + condition:                          false,
		"SELECT (SELECT 1 FROM pg_class LIMIT 1) FROM invoices" + condition:     false,
		"SELECT * FROM invoices, (VALUES (1)) AS other" + condition:             false,
		"SELECT * FROM invoices" + condition + " FOR UPDATE":                    false,
		"EXPLAIN SELECT * FROM invoices" + condition:                            false,
		"DELETE FROM invoices" + condition:                                      false,
		"WITH a AS (SELECT 1 FROM pg_class) SELECT 1 FROM invoices" + condition: false,
	} {
		plan, err := sqlroute.NewPlanner().GetPlan(shardMap, defaultSearchPath, sql)
		require.NoError(t, err, sql)
		require.Equal(t, expected, plan.IsPointRead(), sql)
	}
}

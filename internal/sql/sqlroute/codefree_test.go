package sqlroute_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

func TestPlan_KeepsKeys(t *testing.T) {
	t.Parallel()
	const update, condition = "UPDATE lines SET total = 1", " WHERE customer_id = 1 AND tenant_id = 't1' AND account_id = 1"
	tables := listTestTables()
	tables[3].UniqueIndexes = []catalog.UniqueIndex{{Name: "code", Expressions: []string{"abs(id)"}, Predicate: "invoice_id > 0"}}
	for sql, expected := range map[string]bool{
		update:                      true,
		update + ", id = 2":         false,
		update + ", invoice_id = 2": false,
		update + ", account_id = 2": false,
		"DELETE FROM lines":         false,
		"WITH deleted AS (DELETE FROM invoices" + condition + ") " + update: false,
	} {
		route, err := routeStatement(createMap(t, tables, stateNoneMoved), sql+condition, sqlroute.Request{})
		require.NoError(t, err, sql)
		require.Equal(t, expected, route.KeepsKeys, sql)
		require.Equal(t, expected, route.ConflictRisk == sqlroute.ConflictImpossible && sql != "DELETE FROM lines", sql)
	}
}

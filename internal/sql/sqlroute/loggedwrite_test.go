package sqlroute_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

func TestPlan_LogsCountedRows(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		sql                                 string
		hasRules, hasUnloggedRows, expected bool
	}{
		{sql: "UPDATE lines SET total = 1", expected: true},
		{sql: "UPDATE lines SET total = 1", hasRules: true},
		{sql: "DELETE FROM lines", hasUnloggedRows: true},
		{sql: "WITH deleted AS (DELETE FROM lines) SELECT 1"},
		{sql: "SELECT * FROM lines FOR UPDATE"},
	} {
		tables := listTestTables()
		for index := range tables {
			tables[index].HasRules, tables[index].HasUnloggedRows = test.hasRules, test.hasUnloggedRows
		}
		plan, err := sqlroute.NewPlanner().GetPlan(createMap(t, tables, stateNoMove), defaultSearchPath, test.sql)
		require.NoError(t, err)
		require.Equal(t, test.expected, plan.LogsCountedRows(), "%+v", test)
	}
}

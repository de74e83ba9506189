package sqlroute_test

import (
	"slices"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// Any text after VALUES gives a refusal, or a valid query and a valid INSERT with the same number of rows.
func FuzzPlan_NewEvaluation(f *testing.F) {
	for _, rows := range []string{
		"(DEFAULT, 'a'), (1 + 1, ARRAY[1, 2]::text) RETURNING *",
		"((DEFAULT) /* , */, -- )\n (SELECT ',' FROM lines)) ON CONFLICT (name) DO UPDATE SET name = 'a'",
		"($1 + 1, E'\\',') , (DEFAULT, $a$)$a$)",
	} {
		f.Add(rows)
	}
	tables := listTestTables()
	tables[0].Columns[0].TypeName = "bigint"
	shardMap, planner := createMap(f, tables, stateNoMove), sqlroute.NewPlanner()
	planner.SetDefinitions(&catalog.Definitions{
		Relations: []catalog.Relation{{Schema: "billing", Name: "Customers", Defaults: map[string]string{"customer_id": ""}}},
	})
	countRows := func(t *testing.T, sql string) int {
		tree, err := pg.Parse(sql)
		require.NoError(t, err, sql)
		return len(tree.Stmts[0].Stmt.GetInsertStmt().GetSelectStmt().GetSelectStmt().GetValuesLists())
	}
	f.Fuzz(func(t *testing.T, rows string) {
		sql := `INSERT INTO billing."Customers" (customer_id, name) VALUES ` + rows
		plan, err := planner.GetPlan(shardMap, defaultSearchPath, sql)
		if _, parserErr := pg.Parse(sql); err != nil || parserErr != nil {
			return
		}
		evaluation, err := plan.NewEvaluation(shardMap, &sqlroute.Request{Values: make([][]byte, plan.ParameterCount)})
		if err != nil {
			requireDeliberateError(t, err)
		}
		if evaluation == nil {
			return
		}
		require.Zero(t, countRows(t, evaluation.QuerySQL))
		rowCount := max(1, countRows(t, sql))
		write, err := evaluation.FormatWrite(sqlroute.EvaluationResult{Values: slices.Repeat([][]byte{[]byte("'1'::text")}, 2*rowCount)})
		require.NoError(t, err)
		require.Equal(t, rowCount, countRows(t, write.SQL))
	})
}

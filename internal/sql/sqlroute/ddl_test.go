package sqlroute_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

func planForNotes(t *testing.T, sql string) *sqlroute.Plan {
	t.Helper()
	shardMap := &shardmap.Map{Tables: []catalog.Table{{Schema: "app", Name: "Notes"}}}
	plan, err := sqlroute.NewPlanner().GetPlan(shardMap, sqlroute.ParseSearchPath("public, app", "user"), sql)
	require.NoError(t, err, sql)
	return plan
}

func TestPlanner_GetPlanDescribesDDL(t *testing.T) {
	t.Parallel()
	const table = `"app"."Notes"`
	for sql, expected := range map[string]sqlroute.DDL{
		`ALTER TABLE "Notes" ADD a int DEFAULT abs(-1), ALTER a DROP DEFAULT`: {Table: table},
		`ALTER TABLE "Notes" ADD a int, ALTER "B" TYPE text, ALTER c TYPE int`: {
			Table: table, NonAdditivePart: "ALTER COLUMN ... TYPE", RetypedColumns: []string{"B", "c"},
		},
		`create index concurrently on app."Notes" (a)`: {Table: table, BuildsIndexConcurrently: true},
		`DROP INDEX /* concurrently */ CONCURRENTLY "concurrently"`: {
			SQL: `DROP INDEX /* concurrently */  "concurrently"`, NonAdditivePart: "this DROP statement",
		},
		`CREATE VIEW v AS SELECT 'pgrekey'`:              {},
		`CREATE OR REPLACE VIEW v AS SELECT 1`:           {NonAdditivePart: "this CREATE statement"},
		`ALTER TYPE mood ADD VALUE 'calm'`:               {},
		`ALTER TYPE mood RENAME VALUE 'calm' TO 'quiet'`: {NonAdditivePart: "this ALTER statement"},
		`ALTER SEQUENCE s OWNED BY "Notes".a`:            {},
		`ALTER SEQUENCE s RESTART`:                       {NonAdditivePart: "this ALTER statement"},
	} {
		if expected.SQL == "" {
			expected.SQL = sql
		}
		require.Equal(t, &expected, planForNotes(t, sql).DDL, sql)
	}
}

func TestPlanner_GetPlanFindsAdvisoryCalls(t *testing.T) {
	t.Parallel()
	for sql, expected := range map[string]sqlroute.AdvisoryScope{
		"SELECT pg_advisory_lock(72707369)":                              sqlroute.ScopeSession,
		"SELECT pg_catalog.pg_advisory_unlock_all()":                     sqlroute.ScopeSession,
		"SELECT pg_try_advisory_xact_lock(hashtext($1), 2) AS is_locked": sqlroute.ScopeTransaction,
	} {
		plan := planForNotes(t, sql)
		require.Equal(t, sqlroute.KindAdvisoryCall, plan.Kind, sql)
		require.Equal(t, expected, plan.AdvisoryScope, sql)
	}
}

func TestPlanner_GetPlanChecksTheFunctionsThatFillExistingRows(t *testing.T) {
	t.Parallel()
	shardMap, planner := createMap(t, listTestTables(), stateNoMove), sqlroute.NewPlanner()
	planner.SetDefinitions(&catalog.Definitions{Functions: []catalog.Function{
		{Name: "count_lines", Language: "sql", Body: "SELECT count(*) FROM lines", TakesRow: true},
		{Name: "add_tax", Language: "sql", Body: "SELECT $1 * 2"}, {Name: "generate_id", Language: "c"},
	}})
	for clause, isRefused := range map[string]bool{
		"ALTER total TYPE int USING abs(count_lines())": true, "ALTER total TYPE int USING invoices.count_lines": true,
		"ADD a int DEFAULT count_lines()": true, "ADD a int GENERATED ALWAYS AS (count_lines()) STORED": true,
		"ALTER a SET EXPRESSION AS (count_lines())": true, "ALTER total TYPE int USING add_tax(total)": false,
		"ADD a uuid DEFAULT generate_id()": false, "ADD a int DEFAULT created_later()": false,
	} {
		plan, err := planner.GetPlan(shardMap, defaultSearchPath, "ALTER TABLE invoices "+clause)
		require.NoError(t, err, clause)
		require.True(t, plan.DDL.CallsUserFunction, clause)
		require.Equal(t, isRefused, plan.DDL.Refusal != nil, clause)
	}
}

package sqlroute_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// createTriggerPlanner returns a planner whose table invoices has one INSERT trigger with body. A statement trigger has the table "added".
func createTriggerPlanner(isRowTrigger bool, body string) *sqlroute.Planner {
	trigger := catalog.ImplicitCode{Kind: "trigger", Table: `"public"."invoices"`, SQL: " FOR EACH ROW f()", Events: catalog.Events}
	if !isRowTrigger {
		trigger.SQL, trigger.TransitionTables = " FOR EACH STATEMENT f()", []string{"added"}
	}
	planner := sqlroute.NewPlanner()
	planner.SetDefinitions(&catalog.Definitions{
		Functions: []catalog.Function{
			{Name: "f", Language: "plpgsql", Body: body + "; RETURN NULL; END"},
			{Name: "create_id", Language: "sql", Body: "SELECT gen_random_uuid()", IsVolatile: true},
		},
		ImplicitCode: []catalog.ImplicitCode{trigger},
	})
	return planner
}

func TestCopy_CheckBatches(t *testing.T) {
	t.Parallel()
	shardMap := createMap(t, listTestTables(), stateNoMove)
	for _, scenario := range []struct {
		isRowTrigger, needsAllRows, isRefused bool
		body                                  string
	}{
		{true, false, false, "INSERT INTO lines VALUES (NEW.id)"},
		{true, false, false, "UPDATE lines SET total = total + NEW.total"},
		{true, true, true, "UPDATE lines SET total = (SELECT sum(total) FROM invoices)"},
		{true, true, false, "EXECUTE TG_ARGV[0]"},
		{false, false, false, "INSERT INTO lines TABLE added"},
		{false, true, false, "UPDATE lines SET total = added.total FROM added WHERE added.id = lines.id"},
		{false, true, true, "UPDATE lines SET total = lines.total + 1 FROM added WHERE added.id = lines.id"},
		{false, true, true, "UPDATE lines SET total = total + 1 WHERE id IN (SELECT id FROM added)"},
	} {
		planner := createTriggerPlanner(scenario.isRowTrigger, "BEGIN "+scenario.body)
		plan, err := planner.GetPlan(shardMap, defaultSearchPath, "COPY invoices FROM STDIN")
		require.NoError(t, err)
		insert, err := planner.GetPlan(shardMap, defaultSearchPath, plan.Copy.FormatInsert(1))
		require.NoError(t, err)
		assert.Equal(t, scenario.needsAllRows, plan.Copy.NeedsAllRows, scenario.body)
		assert.Equal(t, scenario.isRefused,
			plan.Copy.CheckBatches() != nil || insert.CheckDivisible(sqlroute.Division{HasRowsInSeveralParts: true}) != nil, scenario.body)
		assert.NoError(t, insert.CheckDivisible(sqlroute.Division{ShardMap: shardMap, HasRowsInSeveralParts: true}), scenario.body)
	}
}

func TestPlan_CheckDivisibleFindsGeneratedValues(t *testing.T) {
	t.Parallel()
	shardMap := createMap(t, listTestTables(), stateNoMove)
	for body, isDivisible := range map[string]bool{
		"BEGIN INSERT INTO lines SELECT id, create_id() FROM added":                                                     true,
		"BEGIN INSERT INTO lines SELECT id, (SELECT added.id + random()) FROM added":                                    true,
		"BEGIN FOR item IN TABLE added LOOP row_id := create_id(); INSERT INTO lines VALUES (row_id); END LOOP":         true,
		"DECLARE started timestamptz := clock_timestamp(); BEGIN INSERT INTO lines TABLE added; RAISE LOG '%', started": true,
		"BEGIN batch_id := create_id(); INSERT INTO lines SELECT id, batch_id FROM added":                               false,
		"BEGIN SELECT nextval('ids') INTO batch_id; INSERT INTO lines SELECT id, batch_id FROM added":                   false,
		"BEGIN INSERT INTO lines SELECT id, (SELECT create_id()) FROM added":                                            false,
		"BEGIN INSERT INTO lines SELECT id, batch_id FROM added, create_id() AS batch_id":                               false,
		"BEGIN WITH batch AS (SELECT create_id()) INSERT INTO lines SELECT * FROM added, batch":                         false,
		"BEGIN PERFORM set_config('audit.batch_id', create_id()::text, true)":                                           false,
	} {
		plan, err := createTriggerPlanner(false, body).GetPlan(shardMap, defaultSearchPath, "DELETE FROM invoices")
		require.NoError(t, err)
		err = plan.CheckDivisible(sqlroute.Division{ShardMap: shardMap, HasRowsInSeveralParts: true})
		assert.Equal(t, isDivisible, err == nil, body)
	}
}

package sqlroute_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// Under row-level security, a statement is refused if and only if its view is replaced by its query.
func TestRoute_FiltersTheOutputOfAViewOnlyIfThatIsEquivalent(t *testing.T) {
	t.Parallel()
	shardMap := createMap(t, listTestTables(), stateHalfMoved)
	for query, isEquivalent := range map[string]bool{
		"SELECT * FROM public.lines":                                           true,
		"SELECT * FROM public.all_lines":                                       true,
		"SELECT l.* FROM public.lines l LEFT JOIN (SELECT 1 AS one) o ON true": true,
		"SELECT invoice_id FROM public.all_lines":                              false,
		"SELECT tenant_id + 1 AS tenant_id, account_id FROM public.lines":      false,
	} {
		planner := sqlroute.NewPlanner()
		planner.SetDefinitions(&catalog.Definitions{Relations: []catalog.Relation{
			{Schema: "public", Name: "lines", HasRowSecurity: true, PolicySQL: "true"},
			{Schema: "public", Name: "all_lines", ViewQuery: "SELECT * FROM public.lines"},
			{Schema: "public", Name: "tested", ViewQuery: query},
		}})
		plan, err := planner.GetPlan(shardMap, defaultSearchPath, "SELECT * FROM tested")
		require.NoError(t, err, query)
		if err = plan.Route(shardMap, &sqlroute.Request{}, &sqlroute.Route{}); isEquivalent {
			require.NoError(t, err, query)
		} else {
			requireRefusal(t, err, "0A000", "row-level security")
		}
	}
}

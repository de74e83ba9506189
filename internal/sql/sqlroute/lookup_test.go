package sqlroute_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// fixedLookups finds its ranges for every value.
type fixedLookups []int

func (f fixedLookups) FindRanges(layout *shardmap.Layout, _ []int64, _ bool) shardmap.RangeSet {
	return shardmap.NewRangeSet(layout.CountRanges(), f...)
}

func (fixedLookups) SelectProbe(*sqlroute.Route, []shardmap.Destination) int { return 0 }

func TestPlan_Route_KeepsTheRangesAndTheFilterAfterALookup(t *testing.T) {
	t.Parallel()
	shardMap := createMap(t, listTestTables(), stateHalfMoved)
	shardMap.Move.Target.Lookups = []shardmap.LookupIndex{{Name: "customer_id", TableKeys: shardMap.Current.TableKeys}}
	const join = " FROM invoices JOIN lines USING (customer_id, tenant_id, account_id) WHERE customer_id = 7"
	for _, sql := range []string{
		"SELECT total FROM invoices WHERE customer_id = 7", "SELECT count(*)" + join, "SELECT lines.id" + join + " FOR UPDATE",
		"SELECT tenant_id, count(*) FROM invoices WHERE customer_id = 7 GROUP BY tenant_id, account_id",
	} {
		fanOut, err := routeStatement(shardMap, sql, sqlroute.Request{})
		require.NoError(t, err, sql)
		expected := map[string]shardmap.Destination{}
		for _, target := range fanOut.Targets {
			expected[target.Shard] = target.Destination
		}
		for _, lookups := range []fixedLookups{{}, {0}, {1}, {0, 1, 3}} {
			for _, request := range []sqlroute.Request{{Lookups: lookups}, {Lookups: lookups, Probes: lookups}} {
				route, err := routeStatement(shardMap, sql, request)
				require.NoError(t, err, sql)
				require.Less(t, len(route.Targets), len(fanOut.Targets), sql)
				for _, target := range route.Targets {
					require.Equal(t, expected[target.Shard], target.Destination, "%s with the ranges %v", sql, lookups)
				}
			}
		}
	}
}

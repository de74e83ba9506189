package sqlroute_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

type singleRangeLookups struct{}

func (singleRangeLookups) FindRanges(layout *shardmap.Layout, _ []int64, _ bool) shardmap.RangeSet {
	return shardmap.NewRangeSet(layout.CountRanges(), 2000)
}

func (singleRangeLookups) SelectProbe(*sqlroute.Route, []shardmap.Destination) int { return 0 }

// BenchmarkPlan_RouteAtWidth routes during a move from 64 to 256 shards with 4,096 ranges.
func BenchmarkPlan_RouteAtWidth(b *testing.B) {
	const rangeCount, shardCount = 4096, 256
	tables := listTestTables()
	current, err := placement.CreateUniformLayout(1, 64, []string{"customer_id"}, tables)
	require.NoError(b, err)
	target, err := placement.CreateUniformLayout(2, shardCount, []string{"tenant_id", "account_id"}, tables)
	require.NoError(b, err)
	target.Lookups = []shardmap.LookupIndex{{Name: "customer_id", TableKeys: current.TableKeys}}
	bounds := target.LowerBounds
	target.LowerBounds, target.RangeShards = nil, nil
	for rangeIndex := range rangeCount {
		shardIndex := rangeIndex * shardCount / rangeCount
		target.LowerBounds = append(target.LowerBounds, bounds[shardIndex]+int64(rangeIndex%(rangeCount/shardCount))<<32)
		target.RangeShards = append(target.RangeShards, shardIndex)
	}
	move := &shardmap.Move{Target: target, Phase: shardmap.PhaseStreaming, Moved: shardmap.NewAlternatingRangeSet(rangeCount, 0)}
	halfMoved := &shardmap.Map{Epoch: 1, Tables: tables, Current: current, Move: move}
	for state, shardMap := range map[string]*shardmap.Map{
		"half moved": halfMoved, "all moved": halfMoved.WithMovedRanges(shardmap.NewRangeSet(rangeCount, target.ListAllRanges()...)),
		"retired": {Epoch: 1, Tables: tables, Current: target},
	} {
		for name, sql := range map[string]string{
			"read":              preparedRead,
			"update":            "UPDATE invoices SET total = 1 WHERE customer_id = $1 AND tenant_id = $2 AND account_id = $3 AND id = $4",
			"read by old key":   "SELECT total FROM invoices WHERE customer_id = $1 AND id = $4",
			"update by old key": "UPDATE invoices SET total = 1 WHERE customer_id = $1 AND id = $4",
		} {
			b.Run(state+"/"+name, func(b *testing.B) {
				b.ReportAllocs()
				plan, err := sqlroute.NewPlanner().GetPlan(shardMap, defaultSearchPath, sql)
				require.NoError(b, err)
				request, route := createTextRequest("7", "t1", "2", "100"), sqlroute.Route{}
				request.Lookups, request.Probes = singleRangeLookups{}, singleRangeLookups{}
				for b.Loop() {
					if err := plan.Route(shardMap, &request, &route); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

package sqlroute

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// A write to a reference table runs on one shard, the leader, and the router copies its effect to the others.

// analyzeReferenceWrite fills the plan of a statement that writes a reference table.
func (p *Plan) analyzeReferenceWrite(a *analyzer) *Error {
	if len(a.relations) > 0 || slices.ContainsFunc(a.insertedRows, func(row *relation) bool { return !row.table.IsReference }) {
		return newRefusal("Use separate statements, in one transaction.", "a write to a reference table cannot use a sharded table")
	}
	p.Kind, p.query.writesReferenceTable = KindWrite, true
	return nil
}

// routeReferenceWrite selects the owner of the first range. The fence then proves that the leader's copy is current.
func (p *Plan) routeReferenceWrite(shardMap *shardmap.Map, route *Route) {
	leader := shardmap.Destination{Shard: shardMap.GetServingLayout().Shards[0], Range: shardmap.NoRange}
	if move := shardMap.Move; move.IsFencedByRange() {
		if leader.Range = 0; move.Moved.Contains(0) {
			leader.Shard = move.Target.Shards[move.Target.RangeShards[0]]
		}
	}
	route.WritesReferenceTable, route.Targets = true, append(route.Targets, Target{Destination: leader, SQL: p.SQL})
}

// RouteReferenceCopies overwrites route with fence.ApplyReferenceChanges for every shard that has a copy, except leader.
// In a move it asserts an empty set of ranges, which checks only the epoch.
func RouteReferenceCopies(shardMap *shardmap.Map, leader string, route *Route) {
	shards, destination := shardMap.GetServingLayout().Shards, shardmap.Destination{Range: shardmap.NoRange}
	if move := shardMap.Move; move.IsFencedByRange() {
		shards, destination.Ranges = slices.Concat(shards, move.Target.Shards), shardmap.NewRangeSet(move.Target.CountRanges())
	}
	*route = Route{limit: -1}
	for _, destination.Shard = range shards {
		if destination.Shard != leader {
			route.Targets = append(route.Targets, Target{Destination: destination, SQL: fence.ApplyReferenceChanges})
		}
	}
}

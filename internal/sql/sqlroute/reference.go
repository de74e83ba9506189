package sqlroute

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A write to a reference table runs on one shard, the leader, and the router copies its effect to the others.

// ReadsReferenceCopy reports whether the statement reads a reference table without the lock that orders the writes to it.
func (p *Plan) ReadsReferenceCopy() bool {
	return p.query != nil && p.query.readsReferenceTable && !p.query.writesReferenceTable
}

// ReadsReferenceInSnapshot is ReadsReferenceCopy, and also counts the stored code that shares the statement's snapshot, such as a default.
func (p *Plan) ReadsReferenceInSnapshot() bool {
	return p.ReadsReferenceCopy() || p.query != nil && p.query.effects.readsReferenceInSnapshot && !p.query.writesReferenceTable
}

// analyzeReferenceWrite fills the plan of a statement that writes a reference table.
func (p *Plan) analyzeReferenceWrite(a *analyzer, statement *pg.Node) *Error {
	if len(a.relations) > 0 || slices.ContainsFunc(a.insertedRows, func(row *relation) bool { return !row.table.IsReference }) {
		return newRefusal("Use separate statements, in one transaction.", "a write to a reference table cannot use a sharded table")
	}
	p.Kind, p.query.writesReferenceTable, p.ReferenceWrite = KindWrite, true, newReferenceWrite(a, statement)
	p.query.suppliedKeys = slices.DeleteFunc(a.suppliedKeys, func(key suppliedKey) bool {
		return !key.isInsert && key.isDeferred && !a.effects.HasShardedReferenceCode
	})
	return nil
}

// routeReferenceWrite selects the owner of Layout.FindLeaderRange. The fence then proves that the leader's copy is current.
func (p *Plan) routeReferenceWrite(shardMap *shardmap.Map, route *Route) {
	leader := shardmap.Destination{Shard: shardMap.GetServingLayout().Shards[0], Range: shardmap.NoRange}
	if move := shardMap.Move; move.IsFencedByRange() {
		leader.Range, route.ConflictRisk = move.Target.FindLeaderRange(), ConflictFails
		leader.Shard = move.ChooseOwner(leader.Range, leader.Shard)
	}
	route.WritesReferenceTable, route.Targets = true, append(route.Targets, Target{Destination: leader, SQL: p.SQL})
}

// RouteReferenceCopies overwrites route with fencesql.ApplyReferenceChanges for every shard that has a copy, except leader.
// In a move it asserts an empty set of ranges, which checks only the epoch. hasNewCopies stands for fencesql.CodeNewReferenceCopies.
func RouteReferenceCopies(shardMap *shardmap.Map, leader string, hasNewCopies bool, route *Route) {
	shards, destination := shardMap.GetServingLayout().Shards, shardmap.Destination{Range: shardmap.NoRange}
	*route = Route{limit: -1}
	if move := shardMap.Move; move.IsFencedByRange() || hasNewCopies && move != nil && move.Phase == shardmap.PhasePreparing {
		route.ConflictRisk = ConflictFails
		shards, destination.Ranges = slices.Concat(shards, move.Target.Shards), shardmap.NewRangeSet(move.Target.CountRanges())
	}
	for _, destination.Shard = range shards {
		if destination.Shard != leader {
			route.Targets = append(route.Targets, Target{Destination: destination, SQL: fencesql.ApplyReferenceChanges})
		}
	}
}

package router

import (
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// A deferrable constraint tolerates a conflict that a later statement ends. If that statement
// runs on the other row's owner, the follower row remains. So such conflicts are resolved again before the commit.

// resolveDeferredConflicts precedes the commit of the pinned transaction.
func (c *commitCoordinator) resolveDeferredConflicts() error {
	for _, p := range c.transaction.Pinned {
		for texts := range slices.Chunk(p.deferredConflicts, maxReportsPerQuery) {
			step := newShardStep(p.shard, bindInternalWrite(fence.ParkConflicts, texts), sqlroute.ConflictFails)
			if _, err := c.steps.runStep(step); err != nil {
				return err
			}
		}
	}
	return nil
}

// newShardStep returns the step that runs bound on shard, where it asserts no range.
func newShardStep(shard string, bound *portal, risk sqlroute.ConflictRisk) *execution {
	computeRoute := func(shardMap *shardmap.Map, route *sqlroute.Route) {
		destination := shardmap.Destination{Shard: shard, Range: shardmap.NoRange}
		if move := shardMap.Move; move.IsFencedByRange() {
			destination.Ranges = shardmap.NewRangeSet(move.Target.CountRanges())
		}
		target := sqlroute.Target{Destination: destination, SQL: bound.statement.plan.SQL}
		*route = sqlroute.Route{Targets: []sqlroute.Target{target}, ConflictRisk: risk}
	}
	return &execution{portal: bound, stepOptions: stepOptions{computeRoute: computeRoute}}
}

// bindInternalWrite returns the portal of a function call whose only parameter is the JSON array of elements.
func bindInternalWrite(sql string, elements []string) *portal {
	return bindInternalCall(sql, "["+strings.Join(elements, ",")+"]")
}

// bindInternalCall returns the portal of a function call that writes.
func bindInternalCall(sql string, arguments ...string) *portal {
	call := &statement{
		plan:           &sqlroute.Plan{Kind: sqlroute.KindWrite, SQL: sql, CommandTag: selectCommandTag},
		parameterCount: len(arguments), parameterTypes: make([]uint32, len(arguments)), valueTypes: make([]uint32, len(arguments)),
	}
	call.encodeShardParameterTypes()
	return &portal{statement: call, arguments: *buildTextArguments(arguments...)}
}

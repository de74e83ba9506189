package router

import (
	"slices"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// A deferrable constraint tolerates a conflict that a later statement ends. If that statement
// runs on the other row's owner, the follower row remains. So such conflicts are resolved again before the commit.

// resolveDeferredConflicts precedes the commit of the pinned transaction.
func (c *commitCoordinator) resolveDeferredConflicts() error {
	for _, p := range c.transaction.Pinned {
		reportCount := len(p.deferredConflicts)
		for texts := range slices.Chunk(p.deferredConflicts, maxReportsPerQuery) {
			step := newShardStep(p.shard, bindInternalWrite(fence.ParkConflicts, texts), sqlroute.ConflictFails)
			if _, err := c.steps.runStep(step); err != nil {
				return err
			}
		}
		c.transaction.hasLiveDeferredConflict = c.transaction.hasLiveDeferredConflict || len(p.deferredConflicts) > reportCount
	}
	return nil
}

// reviewDeferredForeignKeys replaces err, the error of a commit that began at startTime, if
// a follower row or a returned row can have caused each violation of a foreign key in it.
func (c *commitCoordinator) reviewDeferredForeignKeys(startTime time.Time, err error) error {
	if pgwire.GetCode(err) != codeForeignKeyViolation {
		return err
	}
	tx, cause := c.transaction, ""
	for _, p := range tx.Pinned {
		switch violation := p.serverError; {
		case violation == nil:
		case violation.Code != codeForeignKeyViolation:
			return violation
		case p.deferredConflicts != nil && !tx.hasLiveDeferredConflict && isReferenceRowInUse(c.router.View.GetState().Map, violation):
			cause = "a follower row that arrived during the commit"
		case canMissReturnedRow(tx, p) && c.router.rowReturnHistory.hasReturnSince(c.shards, p.shard, startTime):
			cause = "a row that left its shard and returned during the commit"
		default:
			return violation
		}
	}
	if cause == "" {
		return err
	}
	return newRetryableError("could not serialize access: the violation of a deferred foreign key can be due to %s", cause)
}

// isReferenceRowInUse reports whether violation is that of a reference table's row to which a sharded row still refers.
func isReferenceRowInUse(shardMap *shardmap.Map, violation *pgwire.Error) bool {
	refersToReferenceTable := func(key catalog.ForeignKey) bool {
		return key.Name == violation.ConstraintName && slices.ContainsFunc(shardMap.Tables, func(table catalog.Table) bool {
			return table.IsReference && table.FormatName() == key.ReferencedTable
		})
	}
	return strings.HasPrefix(violation.Message, "update or delete") && slices.ContainsFunc(shardMap.Tables, func(table catalog.Table) bool {
		return !table.IsReference && table.Schema == violation.SchemaName && slices.ContainsFunc(table.ForeignKeys, refersToReferenceTable)
	})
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

package router

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// A server detects the conflicts of a SERIALIZABLE transaction only with writes that it runs itself. So a transaction that writes
// may commit only if its shard has owned every range that it has read, from its snapshot until the commit. The commit takes
// the write assertion's lock on those ranges, which fails after a cut. A rollback to a savepoint keeps reads but releases locks.

// serializableReads has what a SERIALIZABLE transaction has read on one shard, under the map of epoch.
type serializableReads struct {
	epoch int64
	// singleRanges has each shardmap.Destination.Range without a set, and rangeSet the union of the sets.
	singleRanges []int
	rangeSet     shardmap.RangeSet
	canWrite     bool
}

// recordSerializableRead precedes the statement of e, which also reads if it fails.
func (p *participant) recordSerializableRead(e *execution, target *sqlroute.Target) {
	if !p.shards.transaction.IsSerializable() {
		return
	}
	reads, kind := &p.serializableReads, e.portal.statement.plan.Kind
	reads.epoch, reads.canWrite = e.shardMap.Epoch, reads.canWrite || kind.NeedsWriteAssertion()
	switch {
	case kind != sqlroute.KindRead && !kind.NeedsWriteAssertion(), e.route.WritesReferenceTable, e.isReferenceLock:
	case target.Ranges != nil && reads.rangeSet != nil:
		reads.rangeSet = reads.rangeSet.Union(target.Ranges)
	case target.Ranges != nil:
		reads.rangeSet = slices.Clone(target.Ranges)
	case !slices.Contains(reads.singleRanges, target.Range):
		reads.singleRanges = append(reads.singleRanges, target.Range)
	}
}

// lockSerializableReads precedes the commit. It needs no round trip if the transaction holds every lock already, as outside a move.
func (p *participant) lockSerializableReads() error {
	reads := &p.serializableReads
	unlockedRanges := slices.DeleteFunc(reads.singleRanges, func(rangeIndex int) bool { return slices.Contains(p.lockedRanges, rangeIndex) })
	if reads.singleRanges = nil; !reads.canWrite || len(unlockedRanges) == 0 && reads.rangeSet == nil {
		return nil
	}
	var arguments fenceArguments
	queueLock := func(sql string, destination shardmap.Destination) {
		arguments.encodeValues(reads.epoch, &destination)
		p.recordLockRequest(destination.Range)
		p.queueStep(pool.Statement{SQL: sql}, &arguments.Arguments)
	}
	p.beginBatch()
	for _, rangeIndex := range unlockedRanges {
		queueLock(fencesql.WriteAssertion, shardmap.Destination{Range: rangeIndex})
	}
	if reads.rangeSet != nil {
		queueLock(fence.LockRangeSet, shardmap.Destination{Range: shardmap.NoRange, Ranges: reads.rangeSet})
	}
	p.sendBatch()
	return p.receiveCommands()
}

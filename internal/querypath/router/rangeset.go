package router

import (
	"strconv"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// The write assertion locks no set of ranges. These steps keep a cut from changing the outcome of a statement that waits for a row.

// queueRangeSetLock follows the write assertion.
func (b *batchSender) queueRangeSetLock(e *execution, p *participant, target *sqlroute.Target) {
	switch {
	case !e.takesLock || target.Ranges == nil && target.Range == shardmap.NoRange:
	case e.shardMap.Move.IsFencedByRange() && e.portal.statement.plan.CanLockRowOfAnyRange(e.shardMap.Move),
		target.Ranges != nil && e.route.LocksWholeShard:
		p.recordLockRequest(shardmap.NoRange)
		p.queueTextStep(fence.LockOwnedRanges, strconv.FormatInt(e.shardMap.Epoch, 10))
	case target.Ranges != nil && e.portal.statement.plan.InsertsRows(),
		target.Ranges != nil && e.mode == txn.ModeAutocommit && b.transaction.IsSerializable(): // It has no lockSerializableReads.
		p.queueStep(pool.Statement{SQL: fence.LockRangeSet}, &b.fenceArguments.Arguments)
	}
}

// queueRangeSetCheck follows the client's statement.
func queueRangeSetCheck(e *execution, p *participant, target *sqlroute.Target) {
	if e.takesLock && target.Ranges != nil && e.route.CanMissMovingRow {
		p.queueTextStep(fence.AssertNoRangeEntry, strconv.FormatInt(e.shardMap.Epoch, 10))
	}
}

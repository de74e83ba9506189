package router

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// A freeze requests the locks of its ranges one after another, so it ends in time only if no transaction enters a later range meanwhile.
// The router therefore holds the statement by which a transaction would get its first lock of a pending cut. Only progress depends on that.

var (
	errCutPending          = errors.New("a cut of the statement's ranges is pending")
	errWriteDelayed        = errors.New("a rollback or an abort slows the writers until its streams have caught up")
	errFollowerRowsExposed = errors.New("stored code could meet follower rows until one layout owns all ranges; see `pgrekey reshard status`")
)

// writerAdmission holds the new writers of a pending cut. The zero value is ready.
type writerAdmission struct {
	mutex sync.Mutex
	// newestCut is nil until a writer has seen a pending cut.
	newestCut *pendingCut
}

// pendingCut is immutable.
type pendingCut struct {
	id     int64
	ranges shardmap.RangeSet
	owners []string
	// holdDeadline ends the holds of the cut, because a router without a controller does not see its decision.
	holdDeadline time.Time
}

// admitWriter returns a transientError if the attempt of e must wait. It follows execution.selectMode.
// A write delay counts from the beginning of the request, and spares a transaction that has a connection.
func (x *executor) admitWriter(e *execution, shardMap *shardmap.Map) error {
	move := shardMap.Move
	if delay := move.GetWriteDelay(); delay > 0 && e.takesLock && len(x.transaction.Pinned) == 0 &&
		x.router.readClock()-x.shards.request.startTime < delay &&
		slices.ContainsFunc(e.route.Targets, func(target sqlroute.Target) bool { return move.Target.HasShard(target.Shard) }) {
		return &transientError{cause: errWriteDelayed}
	}
	return x.router.writerAdmission.admitStatement(e, x.transaction, shardMap)
}

// admitStatement is the part of admitWriter that is repeated with the newest shardMap after the wait for the first connection.
func (a *writerAdmission) admitStatement(e *execution, tx *transaction, shardMap *shardmap.Map) error {
	if !e.takesLock {
		return nil
	}
	isInMove := func(target sqlroute.Target) bool { return !e.shardMap.Move.IsUnaffected(target.Shard) }
	if e.shardMap.Move.ExposesFollowerRows() && slices.ContainsFunc(e.route.Targets, isInMove) {
		return &transientError{cause: errFollowerRowsExposed}
	}
	// The cut waits for the transactions that have one of its locks, so they must continue.
	cut := a.findHoldingCut(shardMap)
	if cut == nil || e.holdsReferenceLock || slices.ContainsFunc(tx.Pinned, cut.mayWaitForParticipant) {
		return nil
	}
	// Most statements that can lock any range lock none of a small batch, so only a cut that needs quiescence holds them.
	needsQuiescence := shardMap.Move.NeedsQuiescence()
	locksAnyRange := needsQuiescence && (e.route.AssignsKey || e.portal.statement.plan.CanLockRowOfAnyRange(shardMap.Move))
	if needsQuiescence && e.isReferenceLock || slices.ContainsFunc(e.route.Targets, func(target sqlroute.Target) bool {
		return cut.coversLock(target.Shard, target.Range) && (needsQuiescence || target.Range != shardmap.NoRange) ||
			locksAnyRange && cut.coversLock(target.Shard, shardmap.NoRange)
	}) {
		return &transientError{cause: errCutPending}
	}
	return nil
}

// findHoldingCut returns the cut of shardMap if it is pending and within its holdDeadline, or else nil.
func (a *writerAdmission) findHoldingCut(shardMap *shardmap.Map) *pendingCut {
	cut := shardMap.Move.GetCut()
	if cut == nil || cut.Decision != shardmap.DecisionPending {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.newestCut == nil || cut.ID > a.newestCut.id {
		owners, _ := shardMap.ListOwnersAndFollowers(cut.Ranges, cut.IsRollback)
		a.newestCut = &pendingCut{
			id: cut.ID, ranges: shardmap.NewRangeSet(shardMap.Move.Target.CountRanges(), cut.Ranges...), owners: owners,
			holdDeadline: time.Now().Add(cutover.Deadline),
		}
	}
	if cut.ID != a.newestCut.id || time.Now().After(a.newestCut.holdDeadline) {
		return nil
	}
	return a.newestCut
}

// coversLock reports whether the freeze can wait for the lock of rangeIndex on shard. shardmap.NoRange stands for any range.
func (c *pendingCut) coversLock(shard string, rangeIndex int) bool {
	return (rangeIndex == shardmap.NoRange || c.ranges.Contains(rangeIndex)) && slices.Contains(c.owners, shard)
}

func (c *pendingCut) mayWaitForParticipant(p *participant) bool {
	return slices.ContainsFunc(p.requestedRanges, func(rangeIndex int) bool { return c.coversLock(p.shard, rangeIndex) })
}

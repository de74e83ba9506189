package router

import (
	"errors"
	"slices"

	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// A shard's error can come from a follower row or from a row move, which one PostgreSQL server would not have.

// concludeFailure undoes an attempt that ended with err. It returns the client's error, a transientError or errNeedsRowMove.
func (x *executor) concludeFailure(e *execution, err error) error {
	failed := e.findFailedParticipant(err)
	if failed != nil && isTransient(err) && e.reviewUnownedNewKey(failed) {
		_, err = failed.classifyServerError(transactionFacts{})
	}
	switch {
	case x.shards.referenceCheck.hasFailed:
		e.undoAttempt(&transientError{cause: err})
		return err
	case failed == nil:
	case isTransient(err):
		err = e.conflicts.reviewUnownedRow(e, failed, err)
		// Such a transaction has a savepoint only for conflicts. A snapshot that was refused stays stale.
		if failed.isPinned() && x.transaction.KeepsSnapshot() && e.canConflict() {
			err = refuseRetry(err)
		}
	case x.transaction.clock.revokeSharedTime(e, failed):
		err = &transientError{cause: err}
	case e.route.OmitsAssignments && canResultFromOmission(failed.serverError.Code):
		e.keepsAssignments, err = true, errOmittedAssignment
	case e.mayNeedRowMove(x.transaction) || e.conflicts.mustReview(e, failed) || canMissReturnedRow(x.transaction, failed):
		for _, p := range e.participants {
			if e.takesLock { // The review needs the errors and the reports of every shard that writes.
				p.drainBatch()
			}
		}
		e.undoAttempt(&transientError{cause: err})
		return x.reviewServerError(e, failed, err)
	}
	e.undoAttempt(err)
	if failed != nil && !e.takesLock && (e.getKind() == sqlroute.KindRead || e.portal.statement.plan.ReadsReferenceCopy()) {
		return x.shards.confirmPlanningError(e.shardMap, &e.findTarget(failed.shard).Destination, err)
	}
	return err
}

func (x *executor) reviewServerError(e *execution, failed *participant, cause error) error {
	if err := e.conflicts.reviewFailure(x.shards, e, failed, cause); !errors.Is(err, cause) {
		return err
	}
	if canMissReturnedRow(x.transaction, failed) {
		if err := e.rowReturns.checkShard(x.shards, failed.shard); err != nil {
			return err
		}
	}
	if e.mayNeedRowMove(x.transaction) {
		return errNeedsRowMove
	}
	return cause
}

// findFailedParticipant returns the participant whose error is err, or else the first with an error of its shard, or nil.
func (e *execution) findFailedParticipant(err error) (failed *participant) {
	for _, p := range slices.Backward(e.participants) {
		if p.serverError != nil && errors.Is(err, p.serverError) {
			return p
		} else if p.serverError != nil {
			failed = p
		}
	}
	return failed
}

// reviewUnownedNewKey reports whether failed has refused a new key that the attempt's own map assigns to another shard, and then
// gives its error fence.CodeMisplacedRow. The row trigger cannot do so for a row that changes its partition, because it sees an INSERT.
func (e *execution) reviewUnownedNewKey(failed *participant) bool {
	isMisplaced := e.route.AssignsKey && e.portal.statement.plan.CommandTag != "INSERT" && !e.rowMove.includesShard(failed.shard) &&
		isAssignedElsewhere(e.shardMap.Move, failed)
	if isMisplaced {
		failed.serverError.Code = fence.CodeMisplacedRow
	}
	return isMisplaced
}

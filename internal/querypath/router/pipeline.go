package router

import (
	"cmp"
	"errors"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// This file has the order of a statement's hooks. Each function calls the next:
//
//  1. executeOnShards repeats an attempt after a transientError, and continues with the steps of step.go if it asks for them.
//  2. attemptWithLookups repeats an autocommit write that needs a lookup entry in a transaction.
//  3. attemptAtomically repeats an attempt that saw a part of a transaction, omitted a necessary assignment or lacks the proof of probe.go.
//  4. attemptExecution routes, selects the mode, runs and reviews one attempt. A hook that can call deferCommit
//     must precede selectMode. A hook that can reject the result must precede finishAttempt, which pins the participants.
//  5. queueBatch, through sendToTarget, queues the steps that one shard receives.

// executeOnShards runs a statement until a shard accepts it.
func (x *executor) executeOnShards(e *execution) (err error) {
	e.route = &x.route
	isAlone := x.transaction.IsSingleStatement(e.isLast)
	if err := x.releaseReferenceSnapshot(e); err != nil {
		return err
	}
	defer func() {
		if err == nil {
			x.observer.observeStatement(e, isAlone)
		} else if !e.isStep && !e.isGatherStep {
			err = e.lookups.reviewRefusal(err)
		}
	}()
	attempt := func(shardMap *shardmap.Map) error {
		e.outputStart = len(x.client.output)
		err := x.attemptWithLookups(e, shardMap)
		if err == nil {
			return nil
		}
		x.shards.narrowDependencies(e)
		e.wasHeld, err = true, x.transaction.repeatUnlessBlocking(x.reviewSchema(e, err))
		// The description and the notices that precede a shard's own error belong to the reply.
		if err = e.explainReadOnlyError(x.transaction, err); len(e.participants) != 1 || !errors.Is(err, e.participants[0].serverError) {
			x.client.output = x.client.output[:e.outputStart]
		}
		if e.holdsReferenceLock {
			return x.router.staleMapTimer.limitRetries(shardMap.Epoch, err)
		}
		if e.isStreamed {
			return refuseRetry(err)
		}
		return err
	}
	if err = x.shards.runWithRetry(attempt); err != nil && x.needsCommonSnapshot(e, err) {
		if err = x.openCommonSnapshot(); err == nil {
			err = x.shards.runWithRetry(attempt)
		}
	}
	if err == nil {
		return nil
	}
	if sqlroute.AllowsGather(err) && !e.isStreamed {
		return x.divideStatement(e, err)
	}
	if errors.Is(err, errNeedsReferenceLocks) {
		err = (&referenceLocker{executor: x, execution: e}).runStatement()
	} else {
		err = x.executeAsSteps(e, err)
	}
	if serverError, isFound := errors.AsType[*pgwire.Error](err); isFound &&
		(serverError.Position != 0 || e.portal.statement.original != nil && strings.Contains(serverError.Where, "$")) {
		return x.preparer.correctPosition(e.portal.statement, serverError)
	}
	return err
}

// attemptWithLookups is attemptAtomically with the steps that the lookup indexes need after it.
func (x *executor) attemptWithLookups(e *execution, shardMap *shardmap.Map) error {
	tx := x.transaction
	hadSnapshot := tx.SnapshotMap != nil
	err := x.attemptAtomically(e, shardMap)
	if err != nil && e.mode == txn.ModeAutocommit && pgwire.GetCode(err) == lookupindex.CodeMissingEntry {
		x.client.output = x.client.output[:e.outputStart]
		e.deferCommit()
		err = x.attemptAtomically(e, shardMap)
	}
	switch {
	case err != nil:
		return err
	case !hadSnapshot && tx.SnapshotMap != nil:
		return x.lookups.confirmLookups(e)
	case tx.countReportedEntries() >= maxReportedEntryCount:
		return x.lookups.storeLookupEntries()
	}
	return nil
}

// attemptAtomically is attemptExecution, repeated at once under a commitHold if it sees a part of a transaction.
func (x *executor) attemptAtomically(e *execution, shardMap *shardmap.Map) error {
	for {
		hadHold := e.needsCommitHold
		err := x.attemptExecution(e, shardMap)
		if (errors.Is(err, errOmittedAssignment) || errors.Is(err, errUnprovedAnswer)) && !e.isStreamed && x.transaction.canContinue() {
			x.client.output = x.client.output[:e.outputStart]
			continue
		}
		e.needsCommitHold = errors.Is(err, errPartialCommit) || errors.Is(err, errKeyChangedShard) ||
			isPreparedRelocationError(err) || isSnapshotChange(err)
		if !e.needsCommitHold || hadHold || e.isStreamed || !x.transaction.canContinue() {
			return e.limitSnapshotRetries(err)
		}
		x.client.output = x.client.output[:e.outputStart]
	}
}

func (x *executor) attemptExecution(e *execution, shardMap *shardmap.Map) error {
	e.usesAttachedShards = x.router.View.GetState().UsesAttachedShards()
	if e.shardMap = shardMap; x.transaction.SnapshotMap != nil && !e.isReferenceLock {
		e.shardMap = x.transaction.SnapshotMap
	}
	if err := x.routeExecution(e); err != nil {
		return err
	}
	x.observer.timer.recordRoute(e.route)
	// A transaction that keeps its snapshot gets rows from one shard at most.
	if e.getKind() == sqlroute.KindLockingRead && e.route.DiscardsRows() && (!e.isStep || e.isEvaluationQuery) &&
		!x.transaction.KeepsSnapshot() {
		return errNeedsRowSelection
	}
	if err := x.beginReferenceCheck(e); err != nil {
		return err
	}
	e.conflicts.selectLevel(e, e.route.ConflictRisk)
	e.keys.beginAttempt(&x.router.sentinelKeys, e)
	if err := e.selectMode(x.transaction); err != nil {
		return err
	}
	if err := x.admitWriter(e, shardMap); err != nil {
		return err
	}
	if err := x.transaction.AdmitStatement(e.portal.statement.plan.GetEffects(), e.route.Targets); err != nil {
		return err
	}
	if err := cmp.Or(x.transaction.identity.checkTarget(e), x.transaction.id.selectSource(x.shards, e)); err != nil {
		return err
	}
	if err := x.timeSelector.selectTimeSource(e); err != nil {
		return err
	}
	if e.takesLock && e.mode == txn.ModeAutocommit {
		x.shards.request.mayHaveCommitted = true
	}
	e.participants = e.participantArray[:0]
	var err error
	switch {
	case e.canJoinBatch(x.transaction) && len(x.shards.mirrorKeys) == 0:
		err = x.runPointRead(e)
	case len(e.route.Targets) == 1:
		err = x.runOnSingleShard(e)
	default:
		err = x.runInLockOrder(e)
	}
	x.shards.request.dependencies.recordAttempt(x.transaction, e, err)
	if err = x.reviewTentativeAnswer(e, x.reviewObjects(e, err)); err == nil {
		err = e.conflicts.reviewSuccess(x.shards, e)
	}
	if err == nil {
		err = cmp.Or(x.transaction.clock.confirmSource(e), x.transaction.id.confirmSource(e))
	}
	if err == nil {
		err = x.confirmReferenceSnapshot(e)
	}
	if err = e.conflicts.verifyKeys(x.shards, e, err); err == nil {
		err = x.finishReferenceCheck(e)
	}
	if replacement := classifyMergeError(e, err); replacement != nil {
		e.undoAttempt(&transientError{cause: err})
		return replacement
	}
	if err != nil {
		return x.concludeFailure(e, err)
	}
	x.finishAttempt(e)
	return nil
}

// queueBatch queues the client's statement between the steps of each feature. queuePrologue precedes all that have an effect, because it opens
// the transaction or the savepoint that undoes them. queueEpilogue is last, because it can commit.
// No step may follow executeWriteCheck in an autocommit write; see loggedwrite.go.
func (b *batchSender) queueBatch(e *execution, p *participant, target *sqlroute.Target) {
	b.fenceArguments.encodeValues(e.shardMap.Epoch, &target.Destination)
	p.queueMirrorWait()
	p.queueSnapshotDependencyWait()
	b.queuePrologue(e, p, target)
	p.queueDependencyWait()
	b.queueRangeSetLock(e, p, target)
	p.recordSerializableRead(e, target)
	p.watchOtherConnections(e, b.router.readClock())
	b.transaction.queueIdleTimeout(e, p)
	b.transaction.queueIsolation(p, e.portal.statement.plan)
	b.transaction.clock.queueTime(e, p)
	b.transaction.id.queueID(e, p)
	e.conflicts.queuePrologue(p, e.route.ConflictRisk)
	p.queuePreparedCheck(e)
	p.queueVisibilityPrologue(e)
	b.queueEarlyReadAssertion(e, p)
	p.beginEntryReports(e)
	e.keys.queueSelection(p, e.route.ReportedKeys)
	e.rowMove.queueAuthorization(p)
	p.bindWriteCheck(e.portal.cursorName)
	relationCheck := e.selectRelationCheck(b.transaction)
	assertsObjects := relationCheck.SQL == "" && p.bindObjectAssertion(e)
	hasOverrides := queueOverrides(e, p)
	if e.isShardCopy() {
		e.queueCopy(p, target)
	} else {
		b.queueStatement(e, p, target)
	}
	if hasOverrides {
		queueOverridesEnd(p)
	}
	if assertsObjects {
		p.executeObjectAssertion()
	} else if relationCheck.SQL != "" {
		p.bindRelationCheck(relationCheck)
	}
	p.endEntryReports()
	e.keys.queueSelection(p, "")
	e.conflicts.queueEpilogue(p)
	p.queueVisibilityEpilogue(e)
	queueRangeSetCheck(e, p, target)
	if p.needsEffectCheck(e) {
		p.queueEffectCheck()
	}
	b.transaction.queueIdleTimeoutEnd(e, p)
	p.executeWriteCheck(e.portal.cursorName)
	queueEpilogue(p)
}

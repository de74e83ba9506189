package router

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// execution is one run of a portal, over all its attempts.
type execution struct {
	portal   *portal
	rowLimit int
	// needsDescription adds the RowDescription to the reply.
	needsDescription, isSimpleQuery bool
	// isLast is true if ReadyForQuery follows the statement.
	isLast bool
	// copy is nil unless the statement stands for a COPY.
	copy *copyOperation
	// declaredCursor receives the rows instead of the client, unless it is nil.
	declaredCursor *sqlCursor
	// isGatherStep is true for a statement that a gatherer or an evaluator has derived.
	isGatherStep bool
	// evaluationCount is the number of evaluations whose results the statement contains.
	evaluationCount int
	// isEvaluationQuery is true for the first step of an evaluator, which must lock only the rows that it returns.
	isEvaluationQuery bool
	// isReferenceLock is true for the step of a referenceLocker that runs on the leader.
	isReferenceLock bool
	stepOptions
	statementClock

	// wasHeld is true if an earlier attempt failed.
	wasHeld    bool
	conflicts  conflictCheck
	rowReturns rowReturnCounts
	// isOrdered is true if a statement on several shards waits for locks; see lockorder.go.
	isOrdered bool
	// firstSnapshotChangeTime is zero until an attempt has failed the check of onesnapshot.go.
	firstSnapshotChangeTime time.Time
	// keepsAssignments is true once an attempt with sqlroute.Route.OmitsAssignments has failed because of that.
	keepsAssignments bool
	// needsCommitHold is true if the last attempt saw a part of a transaction.
	needsCommitHold bool
	// usesSequence lifts the read-only restriction of txn.ModeRead.
	usesSequence bool
	// outputStart is the offset in clientConn.output of the attempt's reply.
	outputStart int
	// isStreamed is true if the client has received a part of the reply, which rules out a retry.
	isStreamed bool
	keys       keyCheck
	probes     probeState

	// The remaining fields describe the current attempt.
	shardMap *shardmap.Map
	// usesAttachedShards is true if a shard of the attempt can lack event triggers.
	usesAttachedShards bool
	// route is executor.route, which the next attempt or step overwrites.
	route   *sqlroute.Route
	mode    txn.Mode
	lookups lookupReader
	// visibility is nil unless the attempt compares snapshots.
	visibility *visibilityCheck
	// order is nil unless an ordered attempt is running.
	order *orderedRun
	// unusedParticipants has, by shard, those that were acquired ahead and have not got the statement yet.
	unusedParticipants map[string]*participant
	// takesLock is true if fencesql.WriteAssertion precedes the statement.
	takesLock bool
	// isBuffered is true if the reply must not be streamed.
	isBuffered bool
	// participants has one element for each target that the statement was sent to, in order.
	participants     []*participant
	participantArray [1]*participant
}

// getKind returns the kind by which the statement locks, commits and is repeated.
func (e *execution) getKind() sqlroute.Kind {
	plan := e.portal.statement.plan
	if plan.Kind == sqlroute.KindAnyShard && plan.GetEffects().CanNotify() {
		return sqlroute.KindLockingRead
	}
	return plan.Kind
}

// deferCommit leaves the commit of an implicit transaction to the end of the request.
func (e *execution) deferCommit() { e.isLast = false }

// selectMode sets the fields that follow from the transaction and the route of the attempt.
func (e *execution) selectMode(tx *transaction) (err error) {
	// The commit checks the deferred triggers' writes for returned rows. A write on several shards always has a separate commit.
	if plan := e.portal.statement.plan; len(e.route.Targets) == 1 && (canCatchSignal(plan) || plan.NeedsDeferredWriteCheck()) {
		e.deferCommit()
	}
	if len(e.route.Targets) == 1 && e.checksObjectsBeforeCommit(tx) {
		e.deferCommit()
	}
	if tx.clock.isDecided() && len(e.route.Targets) == 1 && e.canStoreConvertedText() {
		e.deferCommit() // reviewReports must precede the commit.
	}
	e.isBuffered = e.isStep || e.isPrefetch
	e.mode, e.takesLock, err = tx.SelectMode(txn.Statement{
		Kind: e.getKind(), Targets: e.route.Targets, IsLast: e.isLast, HasRowLimit: e.rowLimit > 0, WasHeld: e.wasHeld,
		ReadsReferenceTable: e.portal.statement.plan.ReadsReferenceCopy(), IsReferenceLock: e.isReferenceLock,
		OpensCommonSnapshot: e.holdWrites != nil,
	})
	// A code-free read cannot write, so it needs no READ ONLY block, and can share a batch with other sessions' reads.
	if e.mode == txn.ModeRead && len(e.route.Targets) == 1 && tx.Pinned == nil && !tx.canKeepSnapshot() && e.portal.statement.plan.IsCodeFree() &&
		e.getKind() == sqlroute.KindRead && e.rowLimit == 0 {
		e.mode = txn.ModeAutocommit
	}
	return err
}

func (e *execution) findTarget(shard string) *sqlroute.Target {
	return &e.route.Targets[slices.IndexFunc(e.route.Targets, func(target sqlroute.Target) bool { return target.Shard == shard })]
}

// undoAttempt releases the connections of a failed attempt and, before a retry, restores the pinned ones.
func (e *execution) undoAttempt(cause error) {
	isClientLost := !isTransient(cause) && convertError(cause, pgwire.SeverityError) == nil
	for _, p := range e.participants {
		if isClientLost && p.connection != nil {
			p.connection.Interrupt()
		}
	}
	abandonReplies(e.participants)
	for _, p := range e.participants {
		p.finishTimeReport(false)
		p.undoStatement(e, cause)
		p.releaseUnlessPinned()
	}
}

// explainReadOnlyError repeats a SELECT that called nextval in txn.ModeRead.
func (e *execution) explainReadOnlyError(tx *transaction, err error) error {
	serverError, isFound := errors.AsType[*pgwire.Error](err)
	if !isFound || serverError.Code != codeReadOnlyTransaction || !strings.Contains(serverError.Message, "nextval()") ||
		e.mode != txn.ModeRead && e.mode != txn.ModeCursor || tx.IsReadOnly || e.usesSequence {
		return err
	}
	// A sequence ignores rollbacks, so any transaction can advance it.
	e.usesSequence = true
	return &transientError{cause: err}
}

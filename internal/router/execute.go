package router

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/pool"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// writeFlushThresholdBytes is high, so that a client that reads slowly does not keep a write's locks held.
const writeFlushThresholdBytes = 16 << 20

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
	stepOptions

	// wasHeld is true if an earlier attempt failed.
	wasHeld bool
	// hasConflicted is true if an earlier attempt violated a unique index or an exclusion constraint.
	hasConflicted bool
	// usesSequence lifts the read-only restriction of modeRead.
	usesSequence bool
	// outputStart is the offset in session.output of the attempt's reply.
	outputStart int
	// isStreamed is true if the client has received a part of the reply, which rules out a retry.
	isStreamed bool

	// The remaining fields describe the current attempt.
	shardMap *shardmap.Map
	mode     participantMode
	lookups  lookupReader
	// takesLock is true if fence.WriteAssertion precedes the statement.
	takesLock bool
	// isBuffered is true if the reply must not be streamed.
	isBuffered bool
	// participants has one element for each target that the statement was sent to, in order.
	participants     []*participant
	participantArray [1]*participant
}

func (e *execution) getKind() sqlroute.Kind { return e.portal.statement.plan.Kind }

// executeOnShards runs a statement until a shard accepts it.
func (s *session) executeOnShards(e *execution) (err error) {
	isAlone := s.transaction.isSingleStatement(e.isLast)
	defer func() {
		if err == nil {
			s.observeStatement(e, isAlone)
		}
	}()
	err = s.retry(func(shardMap *shardmap.Map) error {
		e.outputStart = len(s.output)
		err := s.attemptWithLookups(e, shardMap)
		if err == nil {
			return nil
		}
		e.wasHeld = true
		// The description and the notices that precede a shard's own error belong to the reply.
		if err = s.explainReadOnlyError(e, err); len(e.participants) != 1 || !errors.Is(err, e.participants[0].serverError) {
			s.output = s.output[:e.outputStart]
		}
		if e.isStreamed {
			return refuseRetry(err)
		}
		return err
	})
	if err == nil {
		return nil
	}
	err = s.executeAsSteps(e, err)
	if serverError, isFound := errors.AsType[*pgwire.Error](err); isFound && serverError.Position != 0 {
		return s.correctPosition(e.portal.statement, serverError)
	}
	return err
}

// explainReadOnlyError repeats a SELECT that called nextval in modeRead.
func (s *session) explainReadOnlyError(e *execution, err error) error {
	serverError, isFound := errors.AsType[*pgwire.Error](err)
	if !isFound || serverError.Code != codeReadOnlyTransaction || !strings.Contains(serverError.Message, "nextval()") ||
		e.mode != modeRead && e.mode != modeCursor || s.transaction.isReadOnly || e.usesSequence {
		return err
	}
	// A sequence ignores rollbacks, so any transaction can advance it.
	e.usesSequence = true
	return &transientError{cause: err}
}

// correctPosition replaces an error whose position refers to the rewritten text.
func (s *session) correctPosition(failed *statement, serverError *pgwire.Error) error {
	if s.transaction.pinned == nil {
		original := statement{plan: failed.plan, parameterCount: failed.parameterCount, parameterTypes: failed.parameterTypes, shardParameterTypes: failed.shardParameterTypes}
		if err := s.readDescription(&original, s.selectAnyShard(s.router.View.GetState().Map)); pgwire.GetCode(err) == serverError.Code {
			return err
		}
	}
	serverError.Position = 0
	return serverError
}

func (s *session) attemptExecution(e *execution, shardMap *shardmap.Map) error {
	if e.shardMap = shardMap; s.transaction.snapshotMap != nil {
		e.shardMap = s.transaction.snapshotMap
	}
	if err := s.routeExecution(e); err != nil {
		return err
	}
	if err := s.selectMode(e); err != nil {
		return err
	}
	e.participants = e.participantArray[:0]
	var err error
	switch {
	case s.canJoinBatch(e):
		err = s.runPointRead(e)
	case len(s.route.Targets) == 1:
		err = s.runOnSingleShard(e)
	default:
		err = s.runOnMultipleShards(e)
	}
	if err == nil && (e.takesLock || !e.isStreamed) {
		err = s.checkRowMoves(e)
	}
	if err != nil && s.mayNeedRowMove(e) {
		s.undoAttempt(e, &transientError{cause: err})
		return &departureError{cause: err}
	} else if err != nil {
		err = s.classifyConflict(e, err)
		s.undoAttempt(e, err)
		return err
	}
	s.finishAttempt(e)
	return nil
}

func (s *session) routeExecution(e *execution) error {
	if e.computeRoute != nil {
		e.computeRoute(e.shardMap, &s.route)
		return nil
	}
	st := e.portal.statement
	if err := s.refreshPlan(st, e.shardMap); err != nil {
		return err
	}
	request := e.portal.buildRequest()
	request.Departure, request.IsRowList = e.departure, e.isShardCopy()
	switch st.plan.Kind {
	case sqlroute.KindShow:
		destination := shardmap.Destination{Shard: s.selectAnyShard(e.shardMap), Range: shardmap.NoRange}
		s.route = sqlroute.Route{Targets: []sqlroute.Target{{Destination: destination, SQL: st.plan.SQL}}}
		return nil
	case sqlroute.KindAnyShard:
		request.PreferredShard = s.selectAnyShard(e.shardMap)
	}
	plan, err := st.plan.WithHint(s.transaction.effective.hint)
	if err != nil {
		return err
	}
	if err := s.routeWithLookups(e, plan, &request); err != nil {
		return err
	}
	st.tenant = s.route.Tenant
	return s.finishRouting(e)
}

// selectMode decides in which transaction the statement runs on the shards other than the pinned ones.
func (s *session) selectMode(e *execution) error {
	tx, targets := &s.transaction, s.route.Targets
	isSingleShard, isAlone := len(targets) == 1, tx.isSingleStatement(e.isLast)
	e.takesLock, e.isBuffered = e.getKind().NeedsWriteAssertion(), e.isStep
	needsSnapshot := !isAlone && tx.keepsSnapshot() && (e.takesLock || e.getKind() == sqlroute.KindRead)
	switch {
	case isAlone && (isSingleShard || !e.takesLock):
		e.mode = modeAutocommit
	case needsSnapshot && !isSingleShard:
		return pgwire.NewError(codeNotSupported, "a %s transaction must stay on one shard, but the statement addresses %d shards",
			strings.ToUpper(tx.isolationLevel), len(targets)).AddHint("Restrict the statement by its shard key, or use READ COMMITTED.")
	case e.takesLock || needsSnapshot:
		if needsSnapshot && tx.pinned != nil && tx.pinned[0].shard != targets[0].Shard {
			return tx.newSpanError(e, tx.pinned[0].shard, targets[0].Shard)
		}
		// The early lock makes a cut wait for the transaction. A later write with a stale snapshot would fail.
		e.mode, e.takesLock = modeJoin, e.takesLock || tx.pinned == nil && !tx.isReadOnly
	case e.rowLimit > 0 && isSingleShard:
		e.mode = modeCursor
	default:
		e.mode = modeRead
	}
	return nil
}

// newSpanError refuses a second shard in a transaction that keeps one snapshot.
func (tx *transaction) newSpanError(e *execution, firstShard, secondShard string) error {
	if e.wasHeld {
		return newRetryableError("a cutover moved rows while the transaction ran, so it would span shards %s and %s", firstShard, secondShard)
	}
	return pgwire.NewError(codeNotSupported, "the transaction would span shards %s and %s, which %s does not allow", firstShard, secondShard, strings.ToUpper(tx.isolationLevel)).
		AddHint("Use READ COMMITTED, or one transaction for each shard key.")
}

func (s *session) runOnSingleShard(e *execution) error {
	e.portal.cursorName = ""
	if e.rowLimit > 0 && e.mode != modeAutocommit {
		s.lastCursorIndex++
		e.portal.cursorName = "pgrekey_" + strconv.Itoa(s.lastCursorIndex)
	}
	if err := s.sendToTarget(e, &s.route.Targets[0]); err != nil {
		return err
	}
	return s.relayReply(e, e.participants[0])
}

// relayReply copies the reply of one shard to the output.
func (s *session) relayReply(e *execution, p *participant) error {
	for message := p.readReply(e.portal); message != nil; message = p.readReply(e.portal) {
		if e.isSimpleQuery && message.GetType() == pgwire.TypeNoData {
			continue
		}
		s.output = append(s.output, message...)
		if err := s.limitOutput(e); err != nil {
			if p.commitsWrite && isTransient(err) {
				return newOutcomeUnknownError(err)
			}
			return err
		}
	}
	if err := p.confirmResult(); err != nil {
		return err
	}
	s.output = append(s.output, p.completion...)
	return nil
}

// limitOutput streams a large reply. Every participant must have begun its reply, and so have taken its snapshot.
func (s *session) limitOutput(e *execution) error {
	switch replyBytes := len(s.output) - e.outputStart; {
	case replyBytes <= flushThresholdBytes:
		return nil
	case e.isBuffered && replyBytes > maxBufferedResultBytes:
		return pgwire.NewError(codeLimitExceeded, "the result of a multi-shard write, locking read or fetch with a row limit exceeds %d bytes", maxBufferedResultBytes).
			AddHint("Restrict the statement by its shard key, or fetch all rows at once.")
	case e.isBuffered, e.takesLock && replyBytes <= writeFlushThresholdBytes:
		return nil
	}
	if !e.isStreamed && !e.takesLock {
		if err := s.checkRowMoves(e); err != nil {
			return err
		}
	}
	for _, p := range e.participants {
		if !e.isStreamed {
			if err := p.connection.ConfirmLease(s.ctx); err != nil {
				return &transientError{cause: err}
			}
		}
	}
	if e.copy != nil {
		if err := s.convertCopyReply(e); err != nil {
			return err
		}
	}
	e.isStreamed, e.outputStart = true, 0
	return s.flush()
}

// finishAttempt pins the participants that the transaction needs from now on, and releases the others.
func (s *session) finishAttempt(e *execution) {
	tx := &s.transaction
	for _, p := range e.participants {
		if e.mode == modeJoin && !p.isPinned() && (len(e.participants) == 1 || p.hasMatchedRows()) {
			if tx.pinned = append(tx.pinned, p); tx.keepsSnapshot() {
				tx.snapshotMap = e.shardMap
			}
		}
		if target := s.findTarget(p.shard); e.takesLock && p.isPinned() && target.Ranges == nil && !p.holdsLock(target) {
			p.lockedRanges = append(p.lockedRanges, target.Range)
		}
		if p.isSuspended() && e.mode != modeAutocommit {
			e.portal.cursor, e.portal.cursorColumns = p, p.columns
		} else {
			p.releaseUnlessPinned()
		}
	}
}

func (s *session) findTarget(shard string) *sqlroute.Target {
	return &s.route.Targets[slices.IndexFunc(s.route.Targets, func(target sqlroute.Target) bool { return target.Shard == shard })]
}

// undoAttempt releases the connections of a failed attempt and, before a retry, restores the pinned ones.
func (s *session) undoAttempt(e *execution, cause error) {
	isClientLost := !isTransient(cause) && convertError(cause, pgwire.SeverityError) == nil
	for _, p := range e.participants {
		if isClientLost {
			p.connection.Interrupt()
		}
		p.drainBatch()
		if p.isPinned() && p.hasRetrySavepoint && isTransient(cause) {
			p.hasRetrySavepoint = false
			_ = p.runCommands(undoSavepointSQL, releaseSavepointSQL) // transaction.canContinue reports a failure.
		}
		p.releaseUnlessPinned()
	}
}

// holdsLock reports whether a lock of the transaction keeps every cut away from target.
func (p *participant) holdsLock(target *sqlroute.Target) bool {
	return target.Ranges == nil && slices.Contains(p.lockedRanges, target.Range)
}

// buildShardStatement returns the statement that the shard prepares for target.
func (s *session) buildShardStatement(st *statement, target *sqlroute.Target) pool.Statement {
	return pool.Statement{
		SQL: target.SQL, ParameterTypes: st.shardParameterTypes,
		ParserSettings: s.transaction.effective.parserSettings, IsSingleUse: st.isSingleUse,
		SchemaVersion: s.router.View.GetState().Map.SchemaVersion,
	}
}

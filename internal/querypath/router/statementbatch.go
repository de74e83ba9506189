package router

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// A statement batch is a client's pipeline that is one implicit transaction on one shard. It takes one round trip.
//
// Each of its statements is code-free, and could commit in its own batch. So the shard gets those batches without the Syncs and
// the write checks between them. After an error the shard has rolled back and the client has received nothing, so the
// session runs the same messages one at a time, which handles every refusal. See journal/decisions/fence-cost.md.

// maxBatchTextBytes keeps a batch within the sockets' buffers, because the router reads no reply before it has written all of it.
const maxBatchTextBytes = 32 << 10

// runStatementBatch follows the Execute of first, which needs no row limit. With isDone it has consumed the messages before Sync.
func (s *session) runStatementBatch(first *portal, needsDescription bool) (isDone bool, err error) {
	if s.requestStatementCount > 0 || !s.canBatchStatements() || !first.statement.plan.IsCodeFree() {
		return false, nil
	}
	later, byteCount := s.decodeBufferedPipeline()
	if later == nil {
		return false, nil
	}
	executions := append([]*execution{{portal: first, needsDescription: needsDescription}}, later...)
	x := s.dispatcher.executor
	if !x.routeBatch(executions, s.router.View.GetState()) {
		return false, nil
	}
	x.observer.timer.beginStatement(s.router, first.statement.plan, s.request.startTime, true) // The batch counts as its first statement.
	x.observer.timer.recordRoute(executions[0].route)
	if isDone, err = x.runBatch(executions); !isDone {
		return false, nil
	}
	s.client.reader.DiscardBuffered(byteCount)
	s.lastStatementKind, s.requestStatementCount = sqlroute.KindRead, len(executions)
	for _, e := range executions {
		if e.takesLock {
			s.lastStatementKind = sqlroute.KindWrite
		}
		if e.mode = txn.ModeJoin; err == nil {
			x.observer.observeStatement(e, false)
		}
	}
	return true, err
}

// canBatchStatements reports whether the session has no state that acts between two statements.
func (s *session) canBatchStatements() bool {
	tx := s.transaction
	return tx.IsEmpty() && !tx.canKeepSnapshot() && len(tx.Effective.Hint) == 0 && !s.client.discardsRows &&
		tx.Effective.StatementTimeout == 0 && tx.Effective.LockTimeout == 0 && tx.Effective.TransactionTimeout == 0 &&
		len(s.portals.byName) == 0 && s.advisoryLocks.lockHolder == nil
}

// decodeBufferedPipeline returns the executions that precede a buffered Sync, and the size of their messages. It returns nil
// unless each is a Bind of a prepared statement to the unnamed portal, an optional Describe of it, and an Execute of all rows.
func (s *session) decodeBufferedPipeline() (executions []*execution, byteCount int) {
	var bound *execution
	for message := range s.client.reader.PeekBufferedMessages() {
		switch body := message.GetBody(); {
		case message.GetType() == pgwire.TypeSync && bound == nil:
			return executions, byteCount
		case message.GetType() == pgwire.TypeBind && bound == nil:
			bound = &execution{portal: &portal{bindBody: body}}
			portalName, statementName, err := pgwire.DecodeBind(body, &bound.portal.arguments)
			if err != nil || len(portalName) > 0 {
				return nil, 0
			}
			prepared, err := s.findPlannedStatement(statementName)
			if err != nil || len(bound.portal.arguments.Values) != prepared.parameterCount {
				return nil, 0
			}
			bound.portal.statement = prepared
		case message.GetType() == pgwire.TypeDescribe && bound != nil && !bound.needsDescription && string(body) == "P\x00":
			bound.needsDescription = true
		case message.GetType() == pgwire.TypeExecute && bound != nil && string(body) == "\x00\x00\x00\x00\x00":
			executions, bound = append(executions, bound), nil
		default:
			return nil, 0
		}
		byteCount += len(message)
	}
	return nil, 0
}

// routeBatch routes executions without lookups, and reports whether they can share a batch.
func (x *executor) routeBatch(executions []*execution, state *shardmap.State) bool {
	tx, shardMap, textBytes, hasWrite := x.transaction, state.Map, 0, false
	for _, e := range executions {
		st := e.portal.statement
		if !st.plan.IsCodeFree() || x.preparer.refreshPlan(st, shardMap) != nil || !st.plan.IsCodeFree() || st.hasLostParameterType {
			return false
		}
		e.shardMap, e.route, e.isLast, e.routedPlan = shardMap, &sqlroute.Route{}, true, st.plan
		if e.usesAttachedShards = state.UsesAttachedShards(); hasWrite {
			e.routedPlan = st.plan.WithEarlierWrite()
		}
		request := e.portal.buildRequest()
		request.Role, request.NeedsPlanCheck, request.CanKeepSnapshot = tx.Effective.CurrentUser, e.needsPlanCheck(tx), tx.canKeepSnapshot()
		if e.routedPlan.Route(shardMap, &request, e.route) != nil || len(e.route.Targets) != 1 {
			return false
		}
		target := &e.route.Targets[0]
		if target.Shard != executions[0].route.Targets[0].Shard || target.Ranges != nil || e.route.CanMissMovingRow || e.route.CreatesLookupEntry {
			return false
		}
		e.conflicts.selectLevel(e, e.route.ConflictRisk)
		e.keys.beginAttempt(&x.router.sentinelKeys, e)
		if e.selectMode(tx) != nil || e.mode != txn.ModeAutocommit || !e.isLast || e.conflicts.level != fence.ReportNothing ||
			x.admitWriter(e, shardMap) != nil {
			return false
		}
		st.tenant, textBytes, hasWrite = e.route.Tenant, textBytes+len(target.SQL), hasWrite || e.takesLock
	}
	// The row trigger stays disabled until the end of the transaction.
	needsRowTrigger := false
	for index := len(executions) - 1; index >= 0; index-- {
		e := executions[index]
		needsRowTrigger = needsRowTrigger || e.takesLock && !e.canSkipRowTrigger(&e.route.Targets[0])
		e.route.KeepsKeys = e.route.KeepsKeys && !needsRowTrigger
	}
	return textBytes <= maxBatchTextBytes
}

// runBatch appends the replies of executions to the output. Without isDone it has had no effect.
func (x *executor) runBatch(executions []*execution) (isDone bool, err error) {
	p := x.sender.sendStatementBatch(executions)
	if p == nil {
		return false, nil
	}
	defer p.releaseConnection()
	// As for a write, a reply is streamed only if it is very large.
	whole := &execution{
		portal: executions[0].portal, route: executions[0].route, takesLock: true, participants: []*participant{p}, outputStart: len(x.client.output),
	}
	if err = x.relayBatch(executions, whole); err != nil {
		p.connection.Interrupt()
		if p.commitsWrite && isTransient(err) {
			err = newOutcomeUnknownError(err)
		}
	} else if err = p.getResult(); err == nil || whole.isStreamed {
		err = p.confirmResult()
	}
	whole.takesLock = p.commitsWrite
	x.shards.request.dependencies.recordAttempt(x.transaction, whole, err)
	if err == nil {
		x.client.output = append(x.client.output, p.completion...)
		return true, nil
	}
	if whole.isStreamed {
		return true, refuseRetry(err)
	}
	x.client.output = x.client.output[:whole.outputStart]
	if p.serverError != nil && p.serverError.Routine == "RevalidateCachedQuery" {
		for _, e := range executions {
			e.portal.statement.describedVersion = unknownVersion
		}
	}
	code := pgwire.GetCode(err)
	isRolledBack := isTransient(err) || p.serverError != nil && code != codeOutcomeUnknown && code != codeQueryCanceled
	return !isRolledBack, err
}

// relayBatch reads the reply, and appends all of it but the last CommandComplete to the output.
func (x *executor) relayBatch(executions []*execution, whole *execution) error {
	p := whole.participants[0]
	for index, e := range executions {
		if p.hidesDescription, p.columns = !e.needsDescription, nil; index > 0 {
			x.client.sendEmpty(pgwire.TypeBindComplete)
		}
		for isComplete := false; !isComplete; {
			message := p.readReply(e.portal)
			if message == nil {
				return nil
			}
			x.client.output, isComplete = append(x.client.output, message...), message.GetType() == pgwire.TypeCommandComplete
			if err := x.relay.limitOutput(whole, message.GetType() == pgwire.TypeDataRow); err != nil {
				return err
			}
		}
	}
	return nil
}

// sendStatementBatch returns nil if it has sent nothing.
func (b *batchSender) sendStatementBatch(executions []*execution) *participant {
	hasWrite, last := false, executions[len(executions)-1]
	for _, e := range executions {
		hasWrite = hasWrite || e.takesLock
	}
	p, err := b.shards.getParticipant(last.route.Targets[0].Shard, last.portal.statement, txn.ModeAutocommit, hasWrite)
	if err != nil {
		return nil
	}
	isHeld := func(e *execution) bool { return b.repeatAdmission(e) != nil }
	if hasWrite && p.connection.RequireLease(b.request.ctx) != nil || slices.ContainsFunc(executions, isHeld) || p.beginCancelableBatch() != nil {
		p.releaseConnection()
		return nil
	}
	b.request.mayHaveCommitted = b.request.mayHaveCommitted || hasWrite
	p.commitsWrite, p.isLoggedWrite = hasWrite, last.portal.statement.plan.LogsCountedRows()
	// One write check encloses all statements.
	p.seesLaterCommits = hasWrite
	p.bindWriteCheck("")
	p.seesLaterCommits = false
	steps := make([]int, len(executions))
	for index, e := range executions {
		target := &e.route.Targets[0]
		e.participants = append(e.participantArray[:0], p)
		b.queueBatch(e, p, target)
		if steps[index] = p.statementStep; e.takesLock {
			p.lockedRanges = append(p.lockedRanges, target.Range)
		}
	}
	p.seesLaterCommits, p.statementStep, p.laterStatementSteps = hasWrite, steps[0], steps[1:]
	p.executeWriteCheck("")
	p.sendBatch()
	return p
}

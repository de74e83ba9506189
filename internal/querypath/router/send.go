package router

import (
	"encoding/binary"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// fenceArguments has the three fence parameters of one target, in binary format.
type fenceArguments struct {
	pgwire.Arguments
	epoch      [8]byte
	rangeIndex [4]byte
	ranges     []byte
}

func (f *fenceArguments) encodeValues(epoch int64, destination *shardmap.Destination) {
	var rangeIndex, ranges []byte
	if destination.Range != shardmap.NoRange {
		rangeIndex = binary.BigEndian.AppendUint32(f.rangeIndex[:0], uint32(destination.Range)) //nolint:gosec // At most MaxRangeCount.
	}
	if destination.Ranges != nil {
		f.ranges = destination.Ranges.AppendVarbit(f.ranges[:0])
		ranges = f.ranges
	}
	f.Reset()
	f.Append(binary.BigEndian.AppendUint64(f.epoch[:0], uint64(epoch)), pgwire.FormatBinary) //nolint:gosec // Positive.
	f.Append(rangeIndex, pgwire.FormatBinary)
	f.Append(ranges, pgwire.FormatBinary)
}

// batchSender sends a statement to a shard, with the steps that surround it.
type batchSender struct {
	router      *router
	request     *requestControl
	transaction *transaction
	shards      *shardConnector

	// Scratch space that makes an execution allocation-free.
	shardArguments pgwire.Arguments
	fenceArguments fenceArguments
}

// sendToTarget sends the batch of the statement to one shard, and appends its participant to e.participants.
func (b *batchSender) sendToTarget(e *execution, target *sqlroute.Target) error {
	if err := e.rowMove.loadSecret(b.shards, target.Shard); err != nil {
		return err
	}
	p, err := b.shards.acquireTarget(e, target.Shard)
	if err != nil {
		return err
	}
	commitsWrite := e.takesLock && e.mode == txn.ModeAutocommit
	if commitsWrite {
		// A write that is held here can be retried. One that a failing primary has received cannot.
		err = classifyPoolError(p.connection.RequireLease(b.request.ctx))
	}
	if err == nil && len(e.participants) == 0 {
		err = b.repeatAdmission(e)
	}
	if err == nil {
		err = p.beginCancelableBatch()
	}
	if err != nil {
		p.releaseUnlessPinned()
		return err
	}
	e.participants, p.commitsWrite, p.seesLaterCommits = append(e.participants, p), commitsWrite, e.takesLock
	p.isLoggedWrite = commitsWrite && e.portal.statement.plan.LogsCountedRows()
	p.readsSequence, p.checksRowAge = e.portal.statement.plan.ReadsSequence(), target.ChecksRowAge
	b.queueBatch(e, p, target)
	p.sendBatch()
	return nil
}

// repeatAdmission follows the wait for a connection, during which a cut can have begun.
func (b *batchSender) repeatAdmission(e *execution) error {
	return b.router.writerAdmission.admitStatement(e, b.transaction, b.router.View.GetState().Map)
}

// queuePrologue queues the steps before the client's statement.
func (b *batchSender) queuePrologue(e *execution, p *participant, target *sqlroute.Target) {
	tx := b.transaction
	isMultiShardLock := e.takesLock && len(e.route.Targets) > 1
	switch {
	case p.isPinned():
		// A snapshot that was refused stays stale, so a retry after a refusal is exact only at READ COMMITTED.
		canBeRefused := isMultiShardLock || e.isGatherRead || e.route.AssignsKey || e.route.CanMissMovingRow || !p.holdsLock(target) ||
			e.takesLock && b.router.rowReturnHistory.hasRecentReturn() || canRepeatLockWait(e, p) || b.canRefuseSchema(e) ||
			e.mustUndoTentativeAttempt() || e.route.IsProbe && !p.hasLockedLocatedRow(e) || b.shards.referenceCheck.canUndoWrite
		if canBeRefused && !tx.KeepsSnapshot() && e.getKind() != sqlroute.KindShow || e.canConflict() {
			p.retrySavepointID, p.hasRetrySavepoint = p.queueNewSavepoint(), true
			p.savepointCount++
		}
	case p.mode == txn.ModeAutocommit:
	case p.mode == txn.ModeJoin:
		tx.queueReplay(p)
	case readsTransactionModes(e.portal.statement.plan):
		tx.queueOpening(p)
		p.queueCommand(tx.FormatModes()) // The connection has the session's latest defaults.
	case e.usesSequence:
		tx.queueOpening(p)
	default:
		p.queueCommand("BEGIN READ ONLY")
	}
	if !e.takesLock {
		return
	}
	p.hasDeferredCommitSetting = p.hasDeferredCommitSetting || e.portal.statement.plan.CanDeferCommitSetting()
	p.canCatchSignal = p.canCatchSignal || canCatchSignal(e.portal.statement.plan)
	if e.route.AssignsKey { // The row trigger locks the range of the new key.
		p.recordLockRequest(shardmap.NoRange)
	}
	p.queueLockTimeout(e)
	b.queueWriteAssertion(e, p, target)
	p.queueDeferredMarker(e)
	if e.prologueSQL != "" {
		p.queueSingleUseCommand(e.prologueSQL)
	}
}

// queueEarlyReadAssertion keeps a closed shard from answering with an error of stored code that runs before the statement's own assertion.
func (b *batchSender) queueEarlyReadAssertion(e *execution, p *participant) {
	if !e.takesLock && e.portal.statement.plan.NeedsEarlyAssertion() {
		p.queueStep(pool.Statement{SQL: fencesql.ReadAssertion}, &b.fenceArguments.Arguments)
	}
}

func (b *batchSender) queueWriteAssertion(e *execution, p *participant, target *sqlroute.Target) {
	needsTimeReport, sql := p.requestTimeReport(e), fencesql.SelectWriteAssertion(&target.Destination)
	switch {
	case e.route.CanMissMovingRow:
		sql = fence.WriteAssertionWithDepartures
	case p.holdsLock(target): // Under the lock, the result of the first assertion stays true.
		if needsTimeReport {
			p.queueCommand(fence.EnableTimeReport)
		}
		return
	case e.canSkipRowTrigger(target):
		sql = fencesql.SelectSkippingWriteAssertion(&target.Destination)
	}
	if needsTimeReport {
		sql = fence.AddTimeReport(sql)
	}
	p.recordLockRequest(target.Range)
	p.queueStep(pool.Statement{SQL: sql}, &b.fenceArguments.Arguments)
}

// canSkipRowTrigger reports whether the row trigger could only repeat the assertion's lock. A statement without a filter matches
// no other rows, unless an outdated lookup has selected its range.
func (e *execution) canSkipRowTrigger(target *sqlroute.Target) bool {
	return e.route.KeepsKeys && e.mode == txn.ModeAutocommit && !e.isStep && target.Ranges == nil && !target.NeedsFilter &&
		(!e.route.IsProbe || target.Range == shardmap.NoRange)
}

// appendShardArguments appends the parameters of a statement's rewritten text to arguments.
func appendShardArguments(arguments, clientArguments *pgwire.Arguments, fenceValues *fenceArguments, route *sqlroute.Route) {
	arguments.Values = append(append(arguments.Values, clientArguments.Values...), fenceValues.Values...)
	arguments.Formats = append(append(arguments.Formats, clientArguments.Formats...), fenceValues.Formats...)
	if route.HintArgument != nil {
		arguments.Append(route.HintArgument, pgwire.FormatText)
	}
}

func (b *batchSender) queueStatement(e *execution, p *participant, target *sqlroute.Target) {
	st, clientArguments := e.portal.selectPart(target)
	arguments := &b.shardArguments
	appendShardArguments(arguments, clientArguments, &b.fenceArguments, e.route)
	arguments.ResultFormats = append(arguments.ResultFormats, clientArguments.ResultFormats...)
	if len(clientArguments.ResultFormats) > 1 {
		arguments.ResultFormats = append(arguments.ResultFormats, make([]int16, e.route.HiddenColumnCount)...)
	}
	portalName, rowLimit := e.portal.cursorName, e.rowLimit
	if len(e.route.Targets) > 1 {
		portalName, rowLimit = p.retainSnapshot(e), 0
	}
	p.oids.translateArguments(st, arguments)
	shardStatement := addTimeArgument(b.buildShardStatement(st, target), arguments, e.route)
	p.connection.QueueBind(portalName, p.oids.translateStatement(st, shardStatement), arguments)
	arguments.Reset()
	p.queueHoldRelease()
	p.queueSchemaAssertion(e)
	p.queueEarlyObjectAssertion(e)
	if p.hidesDescription = !e.needsDescription || len(e.participants) > 1; !p.hidesDescription || e.portal.canReturnOIDs() {
		p.connection.QueueDescribe(pgwire.ObjectPortal, portalName)
	}
	if p.defersExecute = e.canDeferExecute(); p.defersExecute {
		portalName = ""
		p.connection.QueueBind(portalName, pool.Statement{SQL: "SELECT WHERE false"}, &pgwire.Arguments{})
	}
	p.connection.QueueExecute(portalName, rowLimit)
	p.markStatement()
}

// queueEpilogue queues the steps after the client's statement.
func queueEpilogue(p *participant) {
	switch {
	case p.commitsWrite, p.omitsSync:
	case p.hasOwnLockTimeout:
		p.queueLockTimeoutEnd()
	case p.mode == txn.ModeRead:
		p.queueCommand("COMMIT")
	}
}

// buildShardStatement returns the statement that the shard prepares for target.
func (b *batchSender) buildShardStatement(st *statement, target *sqlroute.Target) pool.Statement {
	return pool.Statement{
		SQL: target.SQL, ParameterTypes: st.shardParameterTypes,
		ParserSettings: b.transaction.Effective.ParserSettings,
		// SchemaVersion does not change between the statements of a migration.
		IsSingleUse:   st.isSingleUse || b.transaction.migration != nil,
		SchemaVersion: b.router.View.GetState().Map.SchemaVersion, ResolutionHash: st.plan.GetResolutionHash(),
	}
}

package router

import (
	"encoding/binary"

	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/pool"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

const postmasterCheckSQL = "SELECT " + fence.PostmasterCheck

// fenceArguments has the three fence parameters of one target, in binary format.
type fenceArguments struct {
	pgwire.Arguments
	epoch      [8]byte
	rangeIndex [4]byte
	ranges     []byte
}

func (f *fenceArguments) encode(epoch int64, destination *shardmap.Destination) {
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

// sendToTarget sends the batch of the statement to one shard, and appends its participant to e.participants.
func (s *session) sendToTarget(e *execution, target *sqlroute.Target) error {
	p, err := s.getParticipant(target.Shard, e.portal.statement, e.mode, e.takesLock || e.mode == modeJoin || e.mode == modeCursor)
	if err != nil {
		return err
	}
	commitsWrite := e.takesLock && e.mode == modeAutocommit
	if commitsWrite {
		// A write that is held here can be retried. One that a failing primary has received cannot.
		err = classifyPoolError(p.connection.RequireLease(s.requestCtx))
	}
	if err == nil {
		err = p.beginCancelableBatch()
	}
	if err != nil {
		p.releaseUnlessPinned()
		return err
	}
	e.participants, p.commitsWrite, p.seesLaterCommits = append(e.participants, p), commitsWrite, e.takesLock
	p.readsSequence = e.portal.statement.plan.ReadsSequence()
	s.fenceArguments.encode(e.shardMap.Epoch, &target.Destination)
	s.queuePrologue(e, p, target)
	p.recordChangedTables(e)
	s.queueReportBefore(e, p)
	p.beginEntryReports(e)
	if e.isShardCopy() {
		e.queueCopy(p, target)
	} else {
		s.queueStatement(e, p, target)
	}
	p.endEntryReports()
	s.queueReportAfter(e, p)
	queueEpilogue(p)
	p.sendBatch()
	return nil
}

// queuePrologue queues the steps before the client's statement.
func (s *session) queuePrologue(e *execution, p *participant, target *sqlroute.Target) {
	tx := &s.transaction
	isMultiShardLock := e.takesLock && len(s.route.Targets) > 1
	switch {
	case p.isPinned():
		// A snapshot that was refused stays stale, so a retry after a refusal is exact only at READ COMMITTED.
		canBeRefused := isMultiShardLock || s.route.AssignsKey || s.route.CanMissMovingRow || !p.holdsLock(target)
		if canBeRefused && !tx.keepsSnapshot() && e.getKind() != sqlroute.KindShow || !canBeRefused && s.route.ConflictRisk == sqlroute.ConflictFails {
			p.queueCommand(createSavepointSQL)
			p.hasRetrySavepoint = true
		}
	case p.mode == modeAutocommit:
	case p.mode == modeJoin:
		tx.queueReplay(p)
	case e.getKind() == sqlroute.KindShow || e.usesSequence:
		tx.queueOpening(p)
	default:
		p.queueCommand("BEGIN READ ONLY")
	}
	if !e.takesLock {
		return
	}
	locksOtherShard := isMultiShardLock || len(tx.pinned) > 1 || len(tx.pinned) == 1 && tx.pinned[0] != p
	if p.hasOwnLockTimeout = locksOtherShard && !tx.effective.hasLockTimeout; p.hasOwnLockTimeout {
		p.queueSingleUseCommand(tx.formatLockTimeout())
	}
	s.queueFollowerRefresh(e, p)
	if !p.holdsLock(target) { // Under the lock, the result of the first assertion stays true.
		p.recordLockRequest(target.Range)
		p.queueStep(pool.Statement{SQL: fence.WriteAssertion}, &s.fenceArguments.Arguments)
	}
	if e.prologueSQL != "" {
		p.queueSingleUseCommand(e.prologueSQL)
	}
}

func (tx *transaction) queueOpening(p *participant) {
	if len(tx.opening) == 0 {
		p.queueCommand("BEGIN")
	}
	for _, sql := range tx.opening {
		p.queueCommand(sql)
	}
}

// queueReplay opens the transaction on p, with its settings and savepoints.
func (tx *transaction) queueReplay(p *participant) {
	tx.queueOpening(p)
	for _, replayed := range tx.commands {
		p.queueSingleUseCommand(replayed.sql)
	}
}

// appendShardArguments appends the parameters of a statement's rewritten text to arguments.
func appendShardArguments(arguments, clientArguments *pgwire.Arguments, fenceValues *fenceArguments, route *sqlroute.Route) {
	arguments.Values = append(append(arguments.Values, clientArguments.Values...), fenceValues.Values...)
	arguments.Formats = append(append(arguments.Formats, clientArguments.Formats...), fenceValues.Formats...)
	if route.HintArgument != nil {
		arguments.Append(route.HintArgument, pgwire.FormatText)
	}
}

func (s *session) queueStatement(e *execution, p *participant, target *sqlroute.Target) {
	st, clientArguments := e.portal.selectPart(target)
	arguments := &s.shardArguments
	appendShardArguments(arguments, clientArguments, &s.fenceArguments, &s.route)
	arguments.ResultFormats = append(arguments.ResultFormats, clientArguments.ResultFormats...)
	if len(clientArguments.ResultFormats) > 1 {
		arguments.ResultFormats = append(arguments.ResultFormats, make([]int16, s.route.HiddenColumnCount)...)
	}
	portalName, rowLimit := e.portal.cursorName, e.rowLimit
	if len(s.route.Targets) > 1 {
		portalName, rowLimit = "", 0
	}
	p.translateArguments(st, arguments)
	p.connection.QueueBind(portalName, p.translateStatement(st, s.buildShardStatement(st, target)), arguments)
	arguments.Reset()
	if p.hidesDescription = !e.needsDescription || len(e.participants) > 1; !p.hidesDescription || e.portal.canReturnOIDs() {
		p.connection.QueueDescribe(pgwire.ObjectPortal, portalName)
	}
	p.connection.QueueExecute(portalName, rowLimit)
	p.markStatement()
}

// queueEpilogue queues the steps after the client's statement.
func queueEpilogue(p *participant) {
	if p.seesLaterCommits && !p.commitsWrite {
		p.queueCommand(postmasterCheckSQL)
	}
	switch {
	case p.commitsWrite:
		p.queueCommand(postgres.CommitGuard + ", " + fence.PostmasterCheck)
	case p.hasOwnLockTimeout:
		p.queueCommand("SET LOCAL lock_timeout = 0")
	case p.mode == modeRead:
		p.queueCommand("COMMIT")
	}
}

package router

import (
	"context"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/lookup"
	"github.com/pgrekey/pgrekey/internal/oidmap"
	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/pool"
	"github.com/pgrekey/pgrekey/internal/postgres"
)

// participantMode says which transaction a connection runs its statement in.
type participantMode int

const (
	// modeAutocommit is the implicit transaction of one batch.
	modeAutocommit participantMode = iota
	// modeRead is a read-only transaction of one batch, on behalf of a READ COMMITTED transaction.
	modeRead
	// modeCursor is modeRead, but stays open for a suspended portal.
	modeCursor
	// modeJoin is the client's transaction, which becomes pinned if the statement succeeds.
	modeJoin
)

const noStep = -1

const (
	createSavepointSQL  = "SAVEPOINT pgrekey_retry"
	releaseSavepointSQL = "RELEASE pgrekey_retry"
	undoSavepointSQL    = "ROLLBACK TO pgrekey_retry"
	// disableTimeoutSQL precedes COMMIT. A timeout that expires as the commit begins would cancel its wait
	// for the standbys, and so expose it. A commit at Sync needs none: no timer runs for that message.
	disableTimeoutSQL = "SET LOCAL statement_timeout = 0"
)

// participant is a connection that a session holds.
type participant struct {
	session *session
	// connection is nil after release.
	connection *pool.Connection
	shard      string
	mode       participantMode
	oids       *oidmap.Map
	batch
	// hasRetrySavepoint is true until the next batch releases the savepoint, which saves a round trip.
	hasRetrySavepoint bool
	closedPortalNames []string
	// lockedRanges has the range locks that are certainly held. shardmap.NoRange stands for the whole shard.
	lockedRanges []int
	// isMigrating is true in the transaction of a migration, which a controller can terminate.
	isMigrating bool
	// movesRows is true if the transaction has moved a row to or from the shard.
	movesRows bool
	// changedTables has the tables in which the transaction may have updated or deleted rows during a move.
	changedTables []string
	// reportedEntries must be stored before the transaction commits.
	reportedEntries []lookup.Entry

	// The remaining fields are written under session.mutex.
	cancellation *cancellation
	isCancelable bool
	isCommitting bool
	// isAborted is true if the router rolled the transaction back for a cut.
	isAborted bool
	// requestedRanges has the range locks that may be held since lockTime. shardmap.NoRange stands for any range.
	requestedRanges []int
	lockTime        time.Time
}

// batch is one round trip: a list of statements, called steps, of which the client sees at most one.
type batch struct {
	stepCount, completedCount int
	// statementStep is the index of the step that the client sees, or noStep.
	statementStep int
	// commitsWrite is true if the batch can make a write durable.
	commitsWrite bool
	// seesLaterCommits is true if the batch writes or locks rows, so that its answer can depend on commits after its snapshot.
	seesLaterCommits bool
	// hasOwnLockTimeout is true if a lock timeout is the router's, not the client's.
	hasOwnLockTimeout bool
	isReading         bool
	// reportsEntries is true if the client's statement can report lookup entries.
	reportsEntries bool
	// hidesDescription is true if the client does not get this participant's RowDescription or NoData.
	hidesDescription bool
	// columns is nil unless the rows can contain OIDs.
	columns []resultColumn
	// completion is the message that ended the client's statement.
	completion      pgwire.Message
	completionArray [32]byte
	serverError     *pgwire.Error
	connectionError error
	rowMoveReports  rowMoveReports
}

// getParticipant returns the pinned participant if it is on shard, or else acquires one for st in mode.
func (s *session) getParticipant(shard string, st *statement, mode participantMode, mayHoldLocks bool) (*participant, error) {
	tx := &s.transaction
	if pinned := tx.findPinned(shard); pinned != nil {
		return pinned, nil
	}
	settings := tx.effective
	if mode == modeJoin {
		settings = s.environment
	}
	// A pinned session must be able to finish while others wait for its locks, so it may use the reserve.
	request := pool.Request{Shard: shard, SettingsSQL: settings.settingsSQL}
	if tx.pinned == nil {
		request.MayHoldLocks, request.Tenant = mayHoldLocks, st.tenant
	}
	connection, err := s.acquireConnection(request)
	if err != nil {
		return nil, err
	}
	p := &participant{session: s, connection: connection, shard: shard, mode: mode}
	if err := p.loadOIDMap(st.plan.UsesCatalog); err != nil {
		connection.Release()
		return nil, err
	}
	s.addParticipant(p)
	return p, nil
}

// acquireConnection completes request with the session's role and state. A switchover waits for
// the connections in use, so it must admit the requests that their session needs to release them.
func (s *session) acquireConnection(request pool.Request) (*pool.Connection, error) {
	request.User = s.user
	request.IsInTransaction = s.transaction.pinned != nil || s.lockHolder != nil && s.lockHolder.shard == request.Shard
	connection, err := s.router.pool.Acquire(s.requestCtx, request)
	if err != nil {
		return nil, classifyPoolError(err)
	}
	return connection, nil
}

// addParticipant makes p visible to a CancelRequest and to a blocked cut, until its release.
func (s *session) addParticipant(p *participant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.participants = append(s.participants, p)
}

func (p *participant) isPinned() bool { return slices.Contains(p.session.transaction.pinned, p) }

func (p *participant) isSuspended() bool {
	return p.completion != nil && p.completion.GetType() == pgwire.TypePortalSuspended
}

// release returns the connection to the pool, which rolls back an open transaction. It is idempotent.
func (p *participant) release() {
	if p.connection == nil {
		return
	}
	p.finishBatch()
	s := p.session
	s.mutex.Lock()
	s.participants = slices.DeleteFunc(s.participants, func(other *participant) bool { return other == p })
	s.mutex.Unlock()
	p.connection.Release()
	p.connection = nil
}

func (p *participant) releaseUnlessPinned() {
	if !p.isPinned() {
		p.release()
	}
}

// beginBatch must be followed by sendBatch.
func (p *participant) beginBatch() {
	p.batch = batch{statementStep: noStep}
	if p.hasRetrySavepoint && p.connection.GetStatus() == pool.StatusInTransaction {
		p.queueCommand(releaseSavepointSQL)
	}
	for _, name := range p.closedPortalNames {
		p.connection.QueueClosePortal(name)
	}
	p.hasRetrySavepoint, p.closedPortalNames = false, nil
}

// beginCancelableBatch is beginBatch for a batch that a CancelRequest interrupts.
func (p *participant) beginCancelableBatch() error {
	s := p.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.requestCtx.Err() != nil {
		return context.Cause(s.requestCtx)
	}
	p.isCancelable = true
	p.beginBatch()
	return nil
}

func (p *participant) queueStep(step pool.Statement, arguments *pgwire.Arguments) {
	p.connection.QueueBind("", step, arguments)
	p.connection.QueueExecute("", 0)
	p.stepCount++
}

// queueCommand queues a step whose text recurs.
func (p *participant) queueCommand(sql string) {
	p.queueStep(pool.Statement{SQL: sql}, &pgwire.Arguments{})
}

// queueSingleUseCommand queues a step whose text is not worth caching.
func (p *participant) queueSingleUseCommand(sql string) {
	p.queueStep(pool.Statement{SQL: sql, IsSingleUse: true}, &pgwire.Arguments{})
}

// markStatement counts the messages that were just queued as the step that the client sees.
func (p *participant) markStatement() {
	p.statementStep = p.stepCount
	p.stepCount++
}

// sendBatch leaves a failure for getResult to report.
func (p *participant) sendBatch() {
	if p.connectionError = p.connection.Send(); p.connectionError == nil {
		p.isReading = true
	} else {
		p.finishBatch()
	}
}

// readMessage returns the next description, row or notice of the client's statement, or nil after the batch.
func (p *participant) readMessage() pgwire.Message {
	for p.isReading {
		message, err := p.connection.ReadMessage()
		if err != nil {
			p.connectionError = err
			p.finishBatch()
			break
		}
		switch messageType := message.GetType(); messageType {
		case pgwire.TypeReadyForQuery:
			p.finishBatch()
		case pgwire.TypeErrorResponse:
			if p.serverError == nil {
				p.serverError = pgwire.DecodeError(message)
			}
		case pgwire.TypeCommandComplete, pgwire.TypePortalSuspended:
			if p.completedCount == p.statementStep {
				p.completion = append(p.completionArray[:0], message...)
			}
			p.completedCount++
		default:
			if p.collectEntry(message) || p.rowMoveReports.store(message) {
				continue
			}
			if p.completedCount == p.statementStep || messageType == pgwire.TypeNoticeResponse && p.completedCount > p.statementStep {
				return message
			}
		}
	}
	return nil
}

// drainBatch discards the rest of the reply.
func (p *participant) drainBatch() {
	for p.isReading {
		p.readMessage()
	}
}

// runCommands runs statements that neither read nor commit, in one batch.
func (p *participant) runCommands(statements ...string) error {
	p.sendCommands(statements...)
	return p.receiveCommands()
}

func (p *participant) sendCommands(statements ...string) {
	p.beginBatch()
	for _, sql := range statements {
		p.queueSingleUseCommand(sql)
	}
	p.sendBatch()
}

func (p *participant) receiveCommands() error {
	p.drainBatch()
	return refuseRetry(p.getResult())
}

// commit ends a transaction that has no other participant.
func (p *participant) commit() error {
	s := p.session
	p.hasRetrySavepoint = false
	p.beginBatch()
	p.queueCommand(disableTimeoutSQL)
	if p.isMigrating {
		p.queueCommand(postgres.CommitGuard)
	}
	p.statementStep, p.commitsWrite, p.seesLaterCommits = p.stepCount, true, true
	p.queueCommand("COMMIT")
	p.sendBatch()
	for message := p.readMessage(); message != nil; message = p.readMessage() {
		s.output = append(s.output, message...)
	}
	if err := p.getResult(); err != nil {
		// The violation of a deferred constraint is a read.
		return refuseRetry(p.confirmResult())
	}
	return nil
}

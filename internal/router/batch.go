package router

import (
	"context"

	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/pool"
)

const noStep = -1

// batch is one round trip: a list of statements, called steps, of which the client sees at most one.
type batch struct {
	stepCount, completedCount int
	// statementStep is the index of the step that the client sees, or noStep.
	statementStep int
	// commitsWrite is true if the batch can make a write durable.
	commitsWrite bool
	// seesLaterCommits is true if the batch writes or locks rows, so that its answer can depend on commits after its snapshot.
	seesLaterCommits bool
	// readsSequence is sqlroute.Plan.ReadsSequence of the client's statement.
	readsSequence bool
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

package router

import (
	"context"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/pool"
)

// beginBatch must be followed by sendBatch.
func (p *participant) beginBatch() {
	p.batch = newBatch()
	if p.hasRetrySavepoint && p.connection.GetStatus() == pool.StatusInTransaction {
		p.queueSavepointCommand(releaseSavepointCommand, p.retrySavepointID)
	}
	for _, name := range p.closedPortalNames {
		p.connection.QueueClosePortal(name)
	}
	p.hasRetrySavepoint, p.closedPortalNames = false, nil
}

// beginCancelableBatch is beginBatch for a batch that a CancelRequest interrupts.
func (p *participant) beginCancelableBatch() error {
	p.shards.request.mutex.Lock()
	defer p.shards.request.mutex.Unlock()
	if p.shards.request.ctx.Err() != nil {
		return context.Cause(p.shards.request.ctx)
	}
	p.isCancelable, p.watched = true, watchedBatch{}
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

// sendBatch leaves a failure for getResult to report.
func (p *participant) sendBatch() {
	if p.omitsSync {
		p.connectionError = p.connection.SendWithoutSync()
	} else {
		p.connectionError = p.connection.Send()
	}
	if p.connectionError == nil {
		p.isReading = true
		p.connection.SetAdmitter(p)
	} else {
		p.finishBatch()
	}
}

// readMessage returns the next description, row or notice of the client's statement, or nil after the batch.
func (p *participant) readMessage() (message pgwire.Message) {
	if len(p.pendingMessages) > 0 {
		message, p.pendingMessages = p.pendingMessages[0], p.pendingMessages[1:]
		return message
	}
	for {
		if message = p.receiveMessage(); message == nil || !p.storeReport(message) {
			return message
		}
	}
}

// receiveMessage is readMessage without pendingMessages, and also returns the shard's report.
func (p *participant) receiveMessage() pgwire.Message {
	for p.isReading {
		message, err := p.connection.ReadMessage()
		if err != nil && message != nil {
			p.failRefusedReply(err)
			continue
		} else if err != nil {
			p.connectionError = err
			p.finishBatch()
			break
		}
		switch messageType := message.GetType(); messageType {
		case pgwire.TypeReadyForQuery:
			p.finishReply()
		case pgwire.TypeErrorResponse:
			p.recordServerError(message)
			p.dropOutdatedStatements()
		case pgwire.TypeCommandComplete, pgwire.TypePortalSuspended:
			if p.recordCompletion(message) {
				p.holdsCommits = false
			}
			if p.endReplyWithoutSync(); p.advanceStatement() {
				return message
			}
		default:
			if p.storeSignal(message) || p.storeOriginReport(message) || p.collectEntry(message) || p.keyCheck.collectReport(p, message) ||
				p.conflictReports.storeReport(message) || p.storeObjectToken(message) || p.storeRowReturnCount(message) || p.storeTimeReport(message) {
				continue
			}
			if p.isClientMessage(messageType) {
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

package router

import (
	"bytes"

	"github.com/pgrekey/pgrekey/internal/pgwire"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// portal is a statement with its arguments. It lasts until the end of the transaction.
type portal struct {
	// statement is nil if the portal is closed.
	statement *statement
	// arguments point into bindBody.
	arguments pgwire.Arguments
	bindBody  []byte
	isStarted bool

	// A suspended single-shard portal is the portal cursorName on the connection of cursor.
	cursor        *participant
	cursorName    string
	cursorColumns []resultColumn
	// A suspended multi-shard portal has the rest of its reply in bufferedReply.
	bufferedReply []byte
}

func (p *portal) buildRequest() sqlroute.Request {
	return sqlroute.Request{Values: p.arguments.Values, Formats: p.arguments.Formats, TypeOIDs: p.statement.parameterTypes}
}

func (s *session) findPortal(name []byte) (*portal, error) {
	found := &s.unnamedPortal
	if len(name) > 0 {
		found = s.namedPortals[string(name)]
	}
	if found == nil || found.statement == nil {
		return nil, pgwire.NewError(codeUndefinedPortal, "portal %q does not exist", name)
	}
	return found, nil
}

// closePortal resets closed, and keeps its buffers unless they are large.
func (s *session) closePortal(closed *portal) {
	closed.closeCursor()
	closed.statement, closed.isStarted, closed.bufferedReply = nil, false, nil
	if cap(closed.bindBody) > flushThresholdBytes {
		closed.bindBody, closed.arguments = nil, pgwire.Arguments{}
	}
}

func (s *session) closePortals() {
	s.closePortal(&s.unnamedPortal)
	for name, closed := range s.namedPortals {
		s.closePortal(closed)
		delete(s.namedPortals, name)
	}
}

func (p *portal) closeCursor() {
	if p.cursor != nil {
		p.cursor.closedPortalNames = append(p.cursor.closedPortalNames, p.cursorName)
		p.cursor.releaseUnlessPinned()
		p.cursor = nil
	}
}

// fetchFromCursor continues a suspended single-shard portal. Its snapshot has already passed the fence.
func (s *session) fetchFromCursor(e *execution) error {
	p := e.portal.cursor
	if p.connection == nil {
		return pgwire.NewError(codeUndefinedPortal, "the portal was closed by ROLLBACK TO SAVEPOINT")
	}
	if err := p.beginCancelableBatch(); err != nil {
		return err
	}
	p.connection.QueueExecute(e.portal.cursorName, e.rowLimit)
	p.markStatement()
	if p.seesLaterCommits = e.getKind().NeedsWriteAssertion(); p.seesLaterCommits {
		p.queueCommand(postmasterCheckSQL)
	}
	p.columns, p.readsSequence = e.portal.cursorColumns, e.portal.statement.plan.ReadsSequence()
	p.sendBatch()
	e.participants, e.outputStart = append(e.participantArray[:0], p), len(s.output)
	if err := s.relayReply(e, p); err != nil {
		s.output = s.output[:e.outputStart]
		return refuseRetry(err)
	}
	if !p.isSuspended() {
		e.portal.closeCursor()
	}
	return nil
}

// sendBufferedRows continues a suspended multi-shard portal.
func (s *session) sendBufferedRows(suspended *portal, rowLimit int) {
	for rowCount := 0; len(suspended.bufferedReply) > 0; {
		if rowLimit > 0 && rowCount == rowLimit {
			s.sendEmpty(pgwire.TypePortalSuspended)
			return
		}
		var message pgwire.Message
		message, suspended.bufferedReply = pgwire.SplitMessage(suspended.bufferedReply)
		s.output = append(s.output, message...)
		if message.GetType() == pgwire.TypeDataRow {
			rowCount++
		}
	}
	suspended.bufferedReply = nil
}

// suspendReply applies the row limit of the execution to its complete reply.
func (s *session) suspendReply(e *execution) {
	if e.rowLimit > 0 {
		e.portal.bufferedReply = bytes.Clone(s.output[e.outputStart:])
		s.output = s.output[:e.outputStart]
		s.sendBufferedRows(e.portal, e.rowLimit)
	}
}

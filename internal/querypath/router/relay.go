package router

import (
	"bytes"
	"errors"
	"io"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/base/memory"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// replyRelay passes the replies of shards to the client.
type replyRelay struct {
	client      *clientConn
	request     *requestControl
	transaction *transaction
	stream      streamWatch
}

// relayReply copies the reply of one shard to the output.
func (r *replyRelay) relayReply(e *execution, p *participant) error {
	for message := p.readReply(e.portal); message != nil; message = p.readReply(e.portal) {
		if e.isSimpleQuery && message.GetType() == pgwire.TypeNoData {
			continue
		}
		r.client.output = append(r.client.output, message...)
		if err := r.limitOutput(e, message.GetType() == pgwire.TypeDataRow); err != nil {
			if p.commitsWrite && isTransient(err) {
				return newOutcomeUnknownError(err)
			}
			return err
		}
	}
	if err := p.confirmResult(); err != nil {
		return err
	}
	r.client.output = append(r.client.output, p.completion...)
	return nil
}

// limitOutput streams a large reply. Every participant must have begun its reply, and so have taken its snapshot.
// hasRow is true if the output ends with a row.
func (r *replyRelay) limitOutput(e *execution, hasRow bool) error {
	switch replyBytes := len(r.client.output) - e.outputStart; {
	case replyBytes <= flushThresholdBytes:
		return nil
	case e.isBuffered && replyBytes > maxBufferedResultBytes:
		return errResultTooLarge
	case e.isBuffered, e.takesLock && replyBytes <= writeFlushThresholdBytes:
		// Without memory, the reply of a write on one shard is streamed, because that write may already have committed.
		if err := r.client.memory.reserveBytes(r.request.ctx, &r.client.memory.output, valueCopyCount*replyBytes); err == nil || e.isBuffered {
			return err
		}
	}
	if isAdmitted, err := e.admitStreaming(hasRow); err != nil {
		return err
	} else if !isAdmitted {
		return r.client.memory.reserveBytes(r.request.ctx, &r.client.memory.output, valueCopyCount*(len(r.client.output)-e.outputStart))
	}
	for _, p := range e.participants {
		if !e.isStreamed {
			if err := p.connection.ConfirmLease(r.request.routerCtx); err != nil {
				return &transientError{cause: err}
			}
		}
	}
	if err := r.convertReply(e); err != nil {
		return err
	}
	e.isStreamed, e.outputStart = true, 0
	r.stream.recordProgress(r.transaction.clock.startTime, r.stream.router.readClock())
	return r.client.flushOutput()
}

// convertReply passes the unsent part of the reply to the COPY or the cursor that e runs for, if any.
func (r *replyRelay) convertReply(e *execution) error {
	switch {
	case e.copy != nil:
		return r.convertCopyReply(e)
	case e.declaredCursor != nil:
		return e.declaredCursor.storeReply(r.client, e)
	}
	return nil
}

func (r *replyRelay) mergeRows(e *execution, merger *sqlroute.Merger) (rowCount int, err error) {
	var state memory.Reservation
	defer state.Release()
	merger.Reserve = func(byteCount int) error { return r.client.memory.reserveBytes(r.request.ctx, &state, byteCount) }
	for row := (pgproto3.DataRow{}); ; rowCount++ {
		if row.Values, err = merger.ReadRow(); errors.Is(err, io.EOF) {
			return rowCount, nil
		} else if err != nil {
			return 0, err
		}
		r.client.sendMessage(&row)
		if err := r.limitOutput(e, true); err != nil {
			return 0, err
		}
	}
}

// fetchFromCursor continues a suspended single-shard portal. Its snapshot has already passed the fence.
func (r *replyRelay) fetchFromCursor(e *execution) error {
	p := e.portal.cursor
	if p.connection == nil {
		return pgwire.NewError(codeUndefinedPortal, "the portal was closed by ROLLBACK TO SAVEPOINT")
	}
	if err := p.beginCancelableBatch(); err != nil {
		return err
	}
	p.watchOtherConnections(e, p.shards.router.readClock())
	assertsObjects := e.assertsObjectsFirst() && p.bindObjectAssertion(e) // Only such a read runs functions after its first Execute.
	p.connection.QueueExecute(e.portal.cursorName, e.rowLimit)
	p.markStatement()
	if assertsObjects {
		p.executeObjectAssertion()
	}
	if p.seesLaterCommits = e.getKind().NeedsWriteAssertion(); p.seesLaterCommits {
		defer r.request.dependencies.recordLock(p.shard)
	}
	p.executeWriteCheck(e.portal.cursorName)
	p.columns, p.readsSequence = e.portal.cursorColumns, e.portal.statement.plan.ReadsSequence()
	p.sendBatch()
	e.participants, e.outputStart = append(e.participantArray[:0], p), len(r.client.output)
	if err := r.relayReply(e, p); err != nil {
		r.client.output = r.client.output[:e.outputStart]
		return refuseRetry(err)
	}
	if !p.isSuspended() {
		e.portal.closeCursor()
	}
	return nil
}

// sendBufferedRows continues a suspended multi-shard portal.
func (r *replyRelay) sendBufferedRows(suspended *portal, rowLimit int) {
	for rowCount := 0; len(suspended.bufferedReply) > 0; {
		if rowLimit > 0 && rowCount == rowLimit {
			r.client.sendEmpty(pgwire.TypePortalSuspended)
			return
		}
		var message pgwire.Message
		message, suspended.bufferedReply = pgwire.SplitMessage(suspended.bufferedReply)
		if message.GetType() == pgwire.TypeCommandComplete && bytes.HasPrefix(message.GetBody(), []byte(selectCommandTag)) {
			r.client.sendCommandTag(formatCommandTag(selectCommandTag, rowCount)) // As in PostgreSQL, it counts the rows of this fetch.
			continue
		}
		r.client.output = append(r.client.output, message...)
		if message.GetType() == pgwire.TypeDataRow {
			rowCount++
		}
	}
	suspended.bufferedReply = nil
	suspended.replyMemory.MoveTo(&r.client.memory.output)
}

// suspendReply applies the row limit of the execution to its complete reply.
func (r *replyRelay) suspendReply(e *execution) {
	if e.rowLimit > 0 {
		r.client.memory.output.MoveTo(&e.portal.replyMemory)
		e.portal.bufferedReply = bytes.Clone(r.client.output[e.outputStart:])
		r.client.output = r.client.output[:e.outputStart]
		r.sendBufferedRows(e.portal, e.rowLimit)
	}
}

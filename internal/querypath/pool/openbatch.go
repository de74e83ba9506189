package pool

import (
	"time"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// SendWithoutSync is Send, but the batch's transaction and its portals last until the next batch or Release.
// ReadyForQuery follows only an error. Otherwise the holder must call EndReply after the last reply.
func (c *Connection) SendWithoutSync() error {
	c.batch = pgwire.AppendMessage(c.batch, pgwire.TypeFlush)
	err := c.writeBatch()
	c.needsSync = true
	return err
}

// EndReply stands for a ReadyForQuery with status.
func (c *Connection) EndReply(status byte) { c.finishBatch(status) }

// sendLateSync ends the implicit transaction of SendWithoutSync, and leaves the reply to the next read. A failure closes the connection.
func (c *Connection) sendLateSync() {
	_ = c.Send()
	c.isBusy, c.hasUnreadSync = false, true
}

// readLateSync reads that reply, if there is one, and reports whether the connection is still usable.
func (c *Connection) readLateSync() bool {
	if !c.hasUnreadSync {
		return true
	}
	defer time.AfterFunc(internalQueryTimeout, c.Interrupt).Stop()
	c.hasUnreadSync = false
	message, err := c.reader.ReadMessage()
	return err == nil && message.GetType() == pgwire.TypeReadyForQuery
}

// skipLateSyncReply reports whether message is a part of that reply which concerns only the earlier holder.
// The server runs the next batch also after an error in that commit, so the error must not become that batch's result.
func (c *Connection) skipLateSyncReply(message pgwire.Message) bool {
	switch message.GetType() {
	case pgwire.TypeReadyForQuery:
		c.hasUnreadSync = false
		return true
	case pgwire.TypeErrorResponse:
		return !pgwire.DecodeError(message).IsFatal()
	case pgwire.TypeNoticeResponse:
		return pgwire.FindNoticeField(message, pgwire.FieldRoutine) != postgres.ReplicationWaitRoutine
	}
	return false
}

package pool

import (
	"time"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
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

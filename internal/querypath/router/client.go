package router

import (
	"context"
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
)

// clientConn is the buffered connection to the client.
type clientConn struct {
	// routerCtx ends the wait for the memory of a message.
	routerCtx context.Context
	conn      net.Conn
	// socket is conn, or the connection below its TLS.
	socket monitoredConn
	reader *pgwire.Reader
	output []byte
	memory sessionMemory
	// discardsRows is true during movePortal, which reports discardedRowCount.
	discardsRows      bool
	discardedRowCount int
	// copyReadDone, unless nil, is closed when the goroutine of the last COPY FROM has stopped using reader.
	copyReadDone <-chan struct{}
}

func (c *clientConn) sendMessage(message pgproto3.Message) {
	c.output = pgwire.AppendEncoded(c.output, message)
}

func (c *clientConn) sendEmpty(messageType byte) {
	c.output = pgwire.AppendMessage(c.output, messageType)
}

func (c *clientConn) sendCommandTag(tag string) {
	c.output = pgwire.AppendStringMessage(c.output, pgwire.TypeCommandComplete, tag)
}

func (c *clientConn) sendWarning(code, message string) {
	c.sendMessage(&pgproto3.NoticeResponse{Severity: "WARNING", SeverityUnlocalized: "WARNING", Code: code, Message: message})
}

func (c *clientConn) flushOutput() error {
	if len(c.output) == 0 {
		return nil
	}
	if c.discardsRows {
		c.discardRows()
	}
	_, err := c.conn.Write(c.output)
	if c.output = c.output[:0]; cap(c.output) > 2*flushThresholdBytes {
		c.output = nil
	}
	c.memory.output.Release()
	return err
}

// sendRowDescription sends description, a RowDescription or NoData, after edit has changed its fields.
func (c *clientConn) sendRowDescription(description pgwire.Message,
	edit func([]pgproto3.FieldDescription) []pgproto3.FieldDescription) error {
	if description.GetType() == pgwire.TypeNoData {
		c.sendEmpty(pgwire.TypeNoData)
		return nil
	}
	var decoded pgproto3.RowDescription
	if err := decoded.Decode(description.GetBody()); err != nil {
		return err
	}
	decoded.Fields = edit(decoded.Fields)
	c.sendMessage(&decoded)
	return nil
}

// sendPortalDescription sends description, that of a statement, with the resultFormats of a Bind.
func (c *clientConn) sendPortalDescription(description pgwire.Message, resultFormats []int16) error {
	return c.sendRowDescription(description, func(fields []pgproto3.FieldDescription) []pgproto3.FieldDescription {
		for index := range fields {
			fields[index].Format = pgwire.GetFormat(resultFormats, index)
		}
		return fields
	})
}

func (c *clientConn) isNextMessage(messageType byte) bool {
	nextType, err := c.reader.PeekType()
	return err == nil && nextType == messageType // The next read reports an error again.
}

func (c *clientConn) interruptRead() {
	_ = c.conn.SetReadDeadline(time.Now()) // It fails only if the session has ended.
}

// waitForCopyReader returns once the session may use its reader.
func (c *clientConn) waitForCopyReader() {
	if c.copyReadDone != nil {
		<-c.copyReadDone
		c.copyReadDone = nil
	}
}

// AdmitMessage implements pgwire.Admitter for the client's messages.
func (c *clientConn) AdmitMessage(messageType byte, byteCount int) error {
	copyCount := valueCopyCount
	if messageType == pgwire.TypeQuery || messageType == pgwire.TypeParse {
		copyCount = textCopyCount
	}
	return c.memory.reserveBytes(c.routerCtx, &c.memory.message, copyCount*byteCount)
}

func (c *clientConn) sendCopyData(data []byte) {
	c.output = pgwire.AppendMessage(c.output, pgwire.TypeCopyData, data...)
}

package pool

import "github.com/pgrekey/pgrekey/internal/pgwire"

// QueueCopy queues a COPY FROM STDIN with all its data. After an error the server ignores the data.
func (c *Connection) QueueCopy(sql string, data []byte) {
	c.QueueBind("", Statement{SQL: sql}, &pgwire.Arguments{})
	c.QueueExecute("", 0)
	c.batch = pgwire.AppendMessage(c.batch, pgwire.TypeCopyData, data...)
	c.batch = pgwire.AppendMessage(c.batch, pgwire.TypeCopyDone)
}

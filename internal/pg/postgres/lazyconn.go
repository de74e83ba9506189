package postgres

import (
	"context"
	"net"
	"sync"

	"github.com/jackc/pgx/v5"
)

// LazyConn is a connection that is opened on first use and after a failure. It serializes its callers.
type LazyConn struct {
	Config *pgx.ConnConfig

	mutex    sync.Mutex
	conn     *pgx.Conn
	isClosed bool
}

// Run calls use, which must leave no transaction open.
func (c *LazyConn) Run(ctx context.Context, use func(*pgx.Conn) error) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	if c.conn == nil || c.conn.IsClosed() {
		c.conn, err = pgx.ConnectConfig(ctx, c.Config)
	}
	if err != nil {
		return err
	}
	return use(c.conn)
}

// Close waits for the running call of Run, and fails later ones.
func (c *LazyConn) Close(ctx context.Context) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	if c.conn != nil {
		_ = c.conn.Close(ctx) // It has no open transaction.
	}
}

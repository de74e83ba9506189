package shardconn

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"
)

type connectionKey struct {
	shard, address string
	term           int64
}

// Cache keeps one idle connection to each server, so that a cut pays for no handshake. A nil Cache keeps none.
type Cache struct {
	mutex sync.Mutex
	idle  map[connectionKey]*pgx.Conn
}

func (c *Cache) takeConnection(key connectionKey) *pgx.Conn {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	conn := c.idle[key]
	delete(c.idle, key)
	return conn
}

func (c *Cache) returnConnection(ctx context.Context, key connectionKey, conn *pgx.Conn) {
	if c == nil {
		_ = conn.Close(ctx) // The caller has its result.
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.idle[key] != nil || conn.IsClosed() || conn.PgConn().TxStatus() != 'I' {
		_ = conn.Close(ctx) // The caller has its result.
		return
	}
	if c.idle == nil {
		c.idle = map[connectionKey]*pgx.Conn{}
	}
	c.idle[key] = conn
}

// IsInUse reports whether c has a connection.
func (c *Cache) IsInUse() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.idle) > 0
}

// CloseConnections closes the idle connections.
func (c *Cache) CloseConnections(ctx context.Context) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, conn := range c.idle {
		_ = conn.Close(ctx) // The connection is idle.
	}
	c.idle = nil
}

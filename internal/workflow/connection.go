package workflow

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/cutover"
)

// connectionCache keeps one idle connection to each server, so that a cut pays for no handshake.
type connectionCache struct {
	mutex sync.Mutex
	// idle is by address.
	idle map[string]*pgx.Conn
}

func (c *connectionCache) takeConnection(address string) *pgx.Conn {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	conn := c.idle[address]
	delete(c.idle, address)
	return conn
}

func (c *connectionCache) returnConnection(ctx context.Context, address string, conn *pgx.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.idle[address] != nil || conn.IsClosed() || conn.PgConn().TxStatus() != 'I' {
		_ = conn.Close(ctx) // The caller has its result.
		return
	}
	if c.idle == nil {
		c.idle = map[string]*pgx.Conn{}
	}
	c.idle[address] = conn
}

func (c *connectionCache) isInUse() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.idle) > 0
}

func (c *connectionCache) closeAll(ctx context.Context) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, conn := range c.idle {
		_ = conn.Close(ctx) // The connection is idle.
	}
	c.idle = nil
}

// shardFunc does something on the primary of shard.
type shardFunc func(ctx context.Context, conn *pgx.Conn, shard string) error

// runOnPrimary calls run with a context that is cancelled if the primary of shard changes.
func (d *driver) runOnPrimary(ctx context.Context, shard string, run shardFunc) error {
	state := d.Shuffle.View.GetState()
	group, err := state.FindGroup(shard)
	if err != nil {
		return err
	}
	ctx, cancel := d.Shuffle.View.BindToPrimary(ctx, group)
	defer cancel()
	address := state.FormatReplicaAddress(group.GetPrimary())
	conn := d.connections.takeConnection(address)
	if conn == nil {
		if conn, err = d.Connector.Connect(ctx, address, state.Map.Database); err != nil {
			return err
		}
	}
	defer d.connections.returnConnection(ctx, address, conn)
	return run(ctx, conn, shard)
}

// runOnPrimaries is runOnPrimary for several shards in parallel.
func (d *driver) runOnPrimaries(ctx context.Context, shards []string, run shardFunc) error {
	return cutover.RunOnShards(ctx, shards, func(ctx context.Context, shard string) error { return d.runOnPrimary(ctx, shard, run) })
}

package workflow

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/fanout"
	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

type connectionKey struct {
	shard, address string
	term           int64
}

// connectionCache keeps one idle connection to each server, so that a cut pays for no handshake.
type connectionCache struct {
	mutex sync.Mutex
	idle  map[connectionKey]*pgx.Conn
}

func (c *connectionCache) takeConnection(key connectionKey) *pgx.Conn {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	conn := c.idle[key]
	delete(c.idle, key)
	return conn
}

func (c *connectionCache) returnConnection(ctx context.Context, key connectionKey, conn *pgx.Conn) {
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
type shardFunc = func(ctx context.Context, conn *pgx.Conn, shard string) error

// runOnPrimary calls run with a context that is cancelled if the primary of shard changes.
func (d *driver) runOnPrimary(ctx context.Context, shard string, run shardFunc) error {
	state := d.Shuffle.View.GetState()
	group, err := state.FindGroup(shard)
	if err != nil {
		return err
	}
	ctx, cancel := d.Shuffle.View.BindToPrimary(ctx, group)
	defer cancel()
	// The address of an attached shard can lead to another server in the next term.
	key := connectionKey{shard: shard, address: state.FormatPrimaryAddress(group), term: group.Term}
	conn := d.connections.takeConnection(key)
	if conn == nil {
		if conn, err = d.Connector.WithLogin(group.GetLogin()).Connect(ctx, key.address, state.Map.Database); err != nil {
			return err
		}
	}
	defer d.connections.returnConnection(ctx, key, conn)
	return run(ctx, conn, shard)
}

// findPrimary returns what a client program needs to reach the primary of shard.
func (d *driver) findPrimary(shard string) (connector *postgres.Connector, address string, err error) {
	state := d.Shuffle.View.GetState()
	group, err := state.FindGroup(shard)
	if err != nil {
		return nil, "", err
	}
	return d.Connector.WithLogin(group.GetLogin()), state.FormatPrimaryAddress(group), nil
}

// runOnPrimaries is runOnPrimary for several shards in parallel.
func (d *driver) runOnPrimaries(ctx context.Context, shards []string, run shardFunc) error {
	return fanout.RunOnShards(ctx, shards, func(ctx context.Context, shard string) error { return d.runOnPrimary(ctx, shard, run) })
}

// runRestricted returns a shardFunc that calls run with a session that may use the application's tables.
func runRestricted(run shardFunc) shardFunc {
	return func(ctx context.Context, conn *pgx.Conn, shard string) error {
		return postgres.RunRestricted(ctx, conn, func(restricted *pgx.Conn) error { return run(ctx, restricted, shard) })
	}
}

// runExclusively is runOnPrimaries for a function that installs or removes the move of shardMap.
func (d *driver) runExclusively(ctx context.Context, shardMap *shardmap.Map, shards []string, run shardFunc) error {
	return d.runOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		return fence.RunExclusively(ctx, conn, shardMap.Epoch, func() error { return run(ctx, conn, shard) })
	})
}

package migration

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

const (
	// pollInterval is how often a lock or a busy map is tried again. A waiting statement
	// would hold a snapshot, for which CREATE INDEX CONCURRENTLY waits in turn.
	pollInterval = 10 * time.Millisecond
	// storeTimeout bounds one update of the map, which an etcd election can leave unanswered.
	storeTimeout = 5 * time.Second
)

// Cluster is how routers and controllers reach the map and, as the administrator, the shards.
type Cluster struct {
	View      *shardmap.View
	Store     shardmap.MapStore
	Connector *postgres.Connector
}

// findMigration returns the record of migration id, or nil if it has been resolved.
func findMigration(shardMap *shardmap.Map, id int64) *shardmap.Migration {
	if shardMap.Migration == nil || shardMap.Migration.ID != id {
		return nil
	}
	return shardMap.Migration
}

// updateMigration applies update to the map, or returns ErrAborted if that no longer has migration id.
func (c *Cluster) updateMigration(ctx context.Context, id int64, update func(*shardmap.Map) error) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	_, err := c.Store.UpdateMap(ctx, func(shardMap *shardmap.Map) error {
		if findMigration(shardMap, id) == nil {
			return ErrAborted
		}
		return update(shardMap)
	})
	return err
}

// connections has an administrator's connection to the primary of each of a list of shards.
type connections []*pgx.Conn

// connectToPrimaries also returns the connections that it has opened before an error.
func (c *Cluster) connectToPrimaries(ctx context.Context, shards []string) (connections, error) {
	state, conns := c.View.GetState(), make(connections, len(shards))
	return conns, conns.runOnAll(ctx, func(ctx context.Context, _ *pgx.Conn, shardIndex int) (err error) {
		if conns[shardIndex], err = shardconn.ConnectToPrimary(ctx, c.Connector, state, shards[shardIndex]); err != nil {
			return fmt.Errorf("shard %s: %w", shards[shardIndex], err)
		}
		return nil
	})
}

func (c connections) runOnAll(ctx context.Context, run ShardFunc) error {
	group, ctx := errgroup.WithContext(ctx)
	for shardIndex, conn := range c {
		group.Go(func() error { return run(ctx, conn, shardIndex) })
	}
	return group.Wait()
}

func (c connections) close(ctx context.Context) {
	for _, conn := range c {
		if conn != nil {
			_ = conn.Close(ctx) // No transaction is open.
		}
	}
}

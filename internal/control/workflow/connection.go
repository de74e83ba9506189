package workflow

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// shardFunc does something on the primary of shard.
type shardFunc = shardconn.ShardFunc

// getPrimaries returns a runner that keeps its connections in cache, which may be nil.
func (w *Workflow) getPrimaries(cache *shardconn.Cache) *shardconn.Primaries {
	return &shardconn.Primaries{View: w.Shuffle.View, Connector: w.Connector, Cache: cache}
}

func (d *driver) runOnPrimary(ctx context.Context, shard string, run shardFunc) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer d.waits.beginWait(shard, cancel)()
	err := d.retryOnNewPrimary(ctx, shard, func() error { return d.getPrimaries(&d.connections).RunOnShard(ctx, shard, run) })
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		return errStalled
	}
	return err
}

// findPrimary returns what a client program needs to reach the primary of shard.
func (d *driver) findPrimary(shard string) (connector *postgres.Connector, address string, err error) {
	state := d.Shuffle.View.GetState()
	group, err := state.FindGroup(shard)
	if err != nil {
		return nil, "", err
	}
	return shardconn.BuildGroupConnector(d.Connector, state.Map, group), state.FormatPrimaryAddress(group), nil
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

// runOnReaders calls run, for each of shards in parallel, with a session of a shardconn.Reader. It repeats run if a standby fails.
func (d *driver) runOnReaders(ctx context.Context, shards []string, run shardFunc) error {
	return fanout.RunOnShards(ctx, shards, func(ctx context.Context, shard string) error {
		return d.getPrimaries(&d.connections).RunWithReader(ctx, shard, func(ctx context.Context, reader *shardconn.Reader) error {
			return reader.RunScan(ctx, func(conn *pgx.Conn) error { return run(ctx, conn, shard) })
		})
	})
}

// runExclusively is runOnPrimaries for a function that installs or removes the move of shardMap.
func (d *driver) runExclusively(ctx context.Context, shardMap *shardmap.Map, shards []string, run shardFunc) error {
	return d.runOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		return fence.RunExclusively(ctx, conn, shardMap.Epoch, func() error { return run(ctx, conn, shard) })
	})
}

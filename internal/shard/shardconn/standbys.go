package shardconn

import (
	"context"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// RunWithReader calls run with a Reader of shard.
func (p *Primaries) RunWithReader(ctx context.Context, shard string, run func(context.Context, *Reader) error) error {
	return p.RunOnShard(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		reader, err := OpenReader(ctx, conn, FindStandbys(p.Connector, p.View.GetState(), shard))
		if err != nil {
			return err
		}
		defer reader.Close(ctx)
		return run(ctx, reader)
	})
}

// FindStandbys is ListStandbys for the group of shard. It returns none if that has no primary.
func FindStandbys(connector *postgres.Connector, state *shardmap.State, shard string) Standbys {
	group, err := state.FindGroup(shard)
	if err != nil {
		return Standbys{}
	}
	return ListStandbys(connector, state, group)
}

// RunOnAll calls run, in parallel, with an administrator's connection to each standby. An error cancels nothing.
func (s Standbys) RunOnAll(ctx context.Context, run func(context.Context, *pgx.Conn) error) error {
	var calls errgroup.Group
	for _, config := range s.configs {
		calls.Go(func() error {
			conn, err := pgx.ConnectConfig(ctx, config)
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			return run(ctx, conn)
		})
	}
	return calls.Wait()
}

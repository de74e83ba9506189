package bootstrap

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// restoreSequences runs sequence.Cluster.Restore for each layout of shards, on those that still have their fence.
func (s *Session) restoreSequences(ctx context.Context, state *shardmap.State, shards []string) error {
	primaries := &shardconn.Primaries{View: s.View, Connector: s.Connector, Cache: &shardconn.Cache{}}
	defer primaries.Cache.CloseConnections(ctx)
	isFenced := make([]bool, len(shards))
	err := primaries.RunOnAllShards(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		epoch, hasRanges, err := fence.ReadEpoch(ctx, conn)
		if err != nil || epoch == 0 || !hasRanges && !state.Map.Current.HasShard(shard) {
			return err
		}
		if _, err := conn.Exec(ctx, sequence.SchemaSQL); err != nil { // A retired shard is not upgraded.
			return err
		}
		isFenced[slices.Index(shards, shard)] = true
		return nil
	})
	shardsByLayout := map[int][]string{}
	for index, shard := range shards {
		if layoutID := state.FindLayoutID(state.Groups[shard]); isFenced[index] {
			shardsByLayout[layoutID] = append(shardsByLayout[layoutID], shard)
		}
	}
	cluster := sequence.Cluster{Map: state.Map, MaxLockTimeout: sequence.RequiredLockTimeout, RunOnPrimaries: primaries.RunOnShards}
	for _, shards := range shardsByLayout {
		if err == nil {
			err = cluster.RestoreSequences(ctx, shards)
		}
	}
	return err
}

// skipStoredValues follows the installation of the fences.
func (a *attachment) skipStoredValues(ctx context.Context) error {
	cluster := sequence.Cluster{Map: a.state.Map, MaxLockTimeout: sequence.RequiredLockTimeout}
	cluster.RunOnPrimaries = a.openPrimaries(a.state, a.state.Map.Database).RunOnAllShards
	if len(a.groups) == 1 { // The shard's own indexes refuse a duplicate.
		return nil
	}
	return cluster.SkipStoredValues(ctx, a.state.Map.Current.Shards)
}

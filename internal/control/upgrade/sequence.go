package upgrade

import (
	"context"
	"log/slog"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
)

// releaseIntervals lets a new shard that has never owned a range begin near the values of the old ones.
// Every other shard keeps its intervals until the next cut, or until one of them is almost used up.
func releaseIntervals(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string) error {
	if shardMap.Current.HasShard(shard) || shardMap.Move.EverMoved.CountRanges() > 0 {
		return nil
	}
	return sequence.ReleaseIntervals(ctx, conn, shardMap.Sequences)
}

// ReadSequences returns the converted Sequences of the map of cluster.
func ReadSequences(ctx context.Context, cluster *sequence.Cluster) ([]shardmap.Sequence, error) {
	if cluster.Map.IsDetached {
		return nil, nil
	}
	names := cluster.Map.GetServingLayout().Shards
	shards := make([]sequence.ShardStates, len(names))
	err := cluster.RunOnPrimaries(ctx, names, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		return postgres.RunRestricted(ctx, conn, func(restricted *pgx.Conn) error {
			states, err := sequence.ReadStates(ctx, restricted)
			shards[slices.Index(names, shard)] = sequence.ShardStates{Shard: shard, States: states}
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	upgraded := sequence.UpgradeRecords(cluster.Map, shards)
	for _, problem := range upgraded.Errors {
		slog.Warn("the next move will be refused", "error", problem.Error())
	}
	return upgraded.Sequences, nil
}

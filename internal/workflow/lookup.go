package workflow

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/cutover"
	"github.com/pgrekey/pgrekey/internal/lookup"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

func (d *driver) runOnLookupShards(ctx context.Context, shards []string, run func(context.Context, *pgx.Conn, string) error) error {
	return d.runOnPrimaries(ctx, shards, run)
}

// flushLookupQueues stores the lookup entries of the rows that the followers of ranges have applied.
// A call before the cut leaves only the newest entries for the call that holds writes.
func (d *driver) flushLookupQueues(ctx context.Context, shardMap *shardmap.Map, ranges []int, isRollback bool) error {
	layout := shardMap.Move.Target
	if isRollback {
		layout = shardMap.Current
	}
	_, followers := cutover.ListParticipants(shardMap, ranges, isRollback)
	return lookup.FlushQueues(ctx, d.runOnLookupShards, layout, followers)
}

// PrepareFollowers implements cutover.Cluster.
func (d *driver) PrepareFollowers(ctx context.Context, shardMap *shardmap.Map) error {
	move := shardMap.Move
	if !lookup.IsComplete(shardMap, move.Target) {
		if err := lookup.RevokeEpochs(ctx, d.runOnLookupShards, move.Target, move.Cut.ID); err != nil {
			return err
		}
	}
	return d.flushLookupQueues(ctx, shardMap, move.Cut.Ranges, move.Cut.IsRollback)
}

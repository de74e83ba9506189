package workflow

import (
	"context"
	"fmt"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/lookup"
)

// prepareLookups makes the lookup indexes valid for the map that a cut of ranges leads to. A call before the
// cut finds an unavailable index shard, and leaves only the newest entries for the call that holds writes.
func (d *driver) prepareLookups(ctx context.Context, shardMap *shardmap.Map, ranges []int, isRollback bool) error {
	move, layout := shardMap.Move, shardMap.Move.Target
	if isRollback {
		layout = shardMap.Current
	}
	if isRollback && move.IsFullyMoved() {
		if err := lookup.RevokeEpochs(ctx, d.runOnPrimaries, move.Target, shardMap.Epoch); err != nil {
			return fmt.Errorf("update the lookup index: %w", err)
		}
	}
	_, followers := shardMap.ListOwnersAndFollowers(ranges, isRollback)
	return lookup.FlushQueues(ctx, d.runOnPrimaries, layout, followers)
}

// AdvanceFollowers implements cutover.Cluster.
func (d *driver) AdvanceFollowers(ctx context.Context, shardMap *shardmap.Map) error {
	if err := d.advanceSequences(ctx, shardMap); err != nil {
		return err
	}
	return d.waitForPreparedOnFollowers(ctx, shardMap)
}

// PrepareFollowers implements cutover.Cluster.
func (d *driver) PrepareFollowers(ctx context.Context, shardMap *shardmap.Map) error {
	if err := d.checkNoParkedRows(ctx, shardMap); err != nil {
		return err
	}
	return d.prepareLookups(ctx, shardMap, shardMap.Move.Cut.Ranges, shardMap.Move.Cut.IsRollback)
}

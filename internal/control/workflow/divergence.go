package workflow

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/datapath/applier"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// readDivergentRanges returns the union of applier.ListDivergentRanges on shards.
func (d *driver) readDivergentRanges(ctx context.Context, shards []string) (ranges []int, err error) {
	var mutex sync.Mutex
	err = d.runProbes(ctx, shards, verificationProbeTimeout, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		shardRanges, err := applier.ListDivergentRanges(ctx, conn)
		mutex.Lock()
		defer mutex.Unlock()
		ranges = append(ranges, shardRanges...)
		return err
	})
	return slices.Compact(slices.Sorted(slices.Values(ranges))), err
}

// collectDivergence moves the divergent ranges of shards to the map, and returns them. A crash can only leave them in both.
func (d *driver) collectDivergence(ctx context.Context, shardMap *shardmap.Map, shards []string) ([]int, error) {
	ranges, err := d.readDivergentRanges(ctx, shards)
	if err != nil || len(ranges) == 0 {
		return nil, err
	}
	d.Logger.Warn("the streams show that follower rows differ from their owners', so they need a verification", "range_count", len(ranges))
	err = d.updateMove(ctx, shardMap, func(newest *shardmap.Map) {
		newest.Move.RequireVerification(shardmap.NewRangeSet(newest.Move.Target.CountRanges(), ranges...))
	})
	if err != nil {
		return nil, err
	}
	return ranges, d.runProbes(ctx, shards, verificationProbeTimeout, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		return applier.DeleteDivergentRanges(ctx, conn, ranges)
	})
}

// checkNoNewDivergence aborts a drained rollback if a change since collectDivergence has found no row on an old shard.
func (d *driver) checkNoNewDivergence(ctx context.Context, shardMap *shardmap.Map) error {
	move := shardMap.Move
	canMissRows := func(table catalog.Table) bool { return !table.IsReference && table.HasVariableLengthKey() }
	if !move.Cut.IsRollback || move.Request.SkipVerification || !slices.ContainsFunc(shardMap.Tables, canMissRows) {
		return nil
	}
	_, followers := shardMap.ListOwnersAndFollowers(move.Cut.Ranges, true)
	ranges, err := d.readDivergentRanges(ctx, followers)
	if err == nil && slices.ContainsFunc(ranges, func(rangeIndex int) bool { return slices.Contains(move.Cut.Ranges, rangeIndex) }) {
		return errors.New("a change has matched no row of an old shard, so its range needs a verification")
	}
	return err
}

// drainEvictions clears Move.MayHaveEvictions once every stream has passed a barrier. Only a cutover
// waits for that, because a broken forward stream must not prevent a rollback.
func (d *driver) drainEvictions(ctx context.Context, shardMap *shardmap.Map) error {
	move := shardMap.Move
	if !move.MayHaveEvictions {
		return nil
	}
	err := d.probeStreams(ctx, shardMap.ListMoveShards(), move.Target.ListAllRanges(), verificationProbeTimeout)
	if err == nil {
		return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) { newest.Move.MayHaveEvictions, newest.Move.Verification = false, nil })
	} else if move.Request.Command == shardmap.CommandCutover {
		return err
	}
	return nil
}

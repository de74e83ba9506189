package workflow

import (
	"cmp"
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/control/upgrade"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
)

// upgradeFormats returns when the map and the shards have the present formats, or ctx has ended.
func (d *driver) upgradeFormats(ctx context.Context) {
	var loggedReason string
	for d.Shuffle.View.GetState().Map.NeedsUpgrade() {
		err := d.attemptUpgrade(ctx)
		if err == nil {
			d.Logger.Info("the stored formats are upgraded", "version", shardmap.FormatVersion)
			return
		}
		if err.Error() != loggedReason {
			loggedReason = err.Error()
			d.Logger.Warn("the upgrade of the stored formats is waiting", "error", err)
		}
		if timeutil.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
}

func (d *driver) attemptUpgrade(ctx context.Context) error {
	// The earlier release cannot read the map after this write, so none of its migrations or steps can begin.
	shardMap, err := d.updateOutdatedMap(ctx, func(newest *shardmap.Map) error {
		state := shardmap.State{Map: newest, Groups: d.Shuffle.View.GetState().Groups}
		newest.ClusterID = cmp.Or(newest.ClusterID, state.DeriveClusterID())
		return nil
	})
	if err != nil {
		return err
	} else if shardMap.Migration != nil {
		return errors.New("a migration has not ended")
	}
	required, optional := upgrade.ListShards(shardMap)
	var completedMap *shardmap.Map
	var sourceLimits sequence.Limits
	err = d.runOnPrimaries(ctx, required[:min(len(required), 1)], func(ctx context.Context, conn *pgx.Conn, _ string) (err error) {
		if completedMap, err = upgrade.CompleteTables(ctx, conn, shardMap); err == nil {
			sourceLimits, err = sequence.ReadLimits(ctx, conn, shardMap.Sequences)
		}
		return err
	})
	if err != nil {
		return err
	}
	var catalogs upgrade.Catalogs
	convertShard := func(ctx context.Context, conn *pgx.Conn, shard string) (err error) {
		if err = upgrade.ConvertShard(ctx, conn, completedMap, shard, sourceLimits); err == nil && shard == required[0] {
			catalogs, err = upgrade.ReadCatalogs(ctx, conn, shardMap)
		}
		return err
	}
	if err := d.runExclusively(ctx, shardMap, required, convertShard); err != nil {
		return err
	}
	fanout.RunOnAll(optional, func(shard string) {
		if err := d.runOnClosedShard(ctx, shardMap, shard, convertShard); err != nil {
			d.Logger.Warn("a shard of the aborted move keeps the earlier format", "shard", shard, "error", err)
		}
	})
	sequences, err := upgrade.ReadSequences(ctx, d.openSequences(shardMap))
	if err != nil {
		return err
	}
	_, err = d.updateOutdatedMap(ctx, func(newest *shardmap.Map) error {
		if newest.CommandEpoch != shardMap.CommandEpoch { // The command can have started a move, or replaced an abort.
			return errSuperseded
		}
		upgrade.ConvertMap(newest, catalogs, sequences)
		return nil
	})
	return err
}

// updateOutdatedMap returns errUnchanged if another controller has finished the upgrade.
func (d *driver) updateOutdatedMap(ctx context.Context, update func(*shardmap.Map) error) (*shardmap.Map, error) {
	return d.UpdateMap(ctx, func(newest *shardmap.Map) error {
		if !newest.NeedsUpgrade() {
			return errUnchanged
		} else if err := checkNotStale(newest); err != nil {
			return err
		}
		return update(newest)
	})
}

package workflow

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/lookup"
)

// Every new shard stores a part of the lookup indexes, also before it owns a range. This file takes a shardmap.IndexOutage
// through its stages, so that an absent one stops neither the cuts of other shards nor the writes to their ranges.

const (
	// indexProbeInterval plus absenceTimeout is well below the time for which a router holds a write.
	indexProbeInterval = time.Second
	// indexRecoveryTimeout is how long a step waits for the end of the outages.
	indexRecoveryTimeout = 2 * time.Second
)

var errOutageLimit = errors.New("no further index shard can be skipped")

// skipIndexShard makes shard enter shardmap.OutageSkipped, unless cuts already skip it.
func (d *driver) skipIndexShard(ctx context.Context, shardMap *shardmap.Map, shard string) (*shardmap.Map, error) {
	written, err := d.UpdateMap(ctx, func(newest *shardmap.Map) error {
		switch move := newest.Move; {
		case move == nil || move.Target.ID != shardMap.Move.Target.ID:
			return errSuperseded
		case !move.CanSkipIndexShard(shard):
			return errOutageLimit
		case move.GetOutageStage(shard) != shardmap.OutageQueued:
			newest.SetOutageStage(shard, shardmap.OutageSkipped)
		}
		return nil
	})
	if err == nil {
		d.Logger.Warn("an index shard does not answer, so its lookups become fan-outs", "shard", shard)
	}
	return written, err
}

// waitForIndexRecovery returns an error that names the shards that still have an outage after indexRecoveryTimeout.
func (d *driver) waitForIndexRecovery(ctx context.Context) error {
	var shards []string
	if d.Shuffle.View.WaitWithTimeout(ctx, indexRecoveryTimeout, func(state *shardmap.State) bool {
		shards = listOutageShards(state.Map.Move)
		return len(shards) == 0
	}) {
		return nil
	}
	return fmt.Errorf("waiting until the lookup index is complete on %s; %s", strings.Join(shards, ", "), serverRemedy)
}

// listOutageShards accepts a nil move.
func listOutageShards(move *shardmap.Move) []string {
	if move == nil || move.Phase != shardmap.PhaseStreaming {
		return nil
	}
	return slices.Sorted(maps.Keys(move.IndexOutages))
}

// listWatchedIndexShards returns the shards with an outage, and those without a range that a write to another new shard can need.
func listWatchedIndexShards(shardMap *shardmap.Map) []string {
	move := shardMap.Move
	if move == nil || move.Phase != shardmap.PhaseStreaming || len(move.Target.Lookups) == 0 || move.IsPartial() ||
		shardMap.IsUnconfirmed || shardMap.StaleReason != "" {
		return nil
	}
	owners := move.Target.ListShards(move.ListMovedRanges())
	return slices.DeleteFunc(slices.Clone(move.Target.Shards), func(shard string) bool {
		return move.GetOutageStage(shard) == "" && (len(owners) == 0 || slices.Contains(owners, shard))
	})
}

// manageIndexOutages returns when ctx ends.
func (w *Workflow) manageIndexOutages(ctx context.Context) {
	d := &driver{Workflow: w}
	defer d.connections.CloseConnections(ctx)
	for timeutil.Sleep(ctx, retryInterval) == nil {
		w.Shuffle.View.WaitWithTimeout(ctx, indexProbeInterval, func(state *shardmap.State) bool { return len(listOutageShards(state.Map.Move)) > 0 })
		shardMap := w.Shuffle.View.GetState().Map
		if shards := listWatchedIndexShards(shardMap); len(shards) == 0 {
			d.connections.CloseConnections(ctx)
		} else if err := d.advanceIndexOutages(ctx, shardMap, shards); err != nil && ctx.Err() == nil {
			w.Logger.Debug("cannot advance the outages of the index shards yet", "error", err)
		}
	}
}

// advanceIndexOutages probes shards, and moves each to the stage that its answer calls for.
func (d *driver) advanceIndexOutages(ctx context.Context, shardMap *shardmap.Map, shards []string) error {
	isPresent := fanout.CollectResults(shards, func(shard string) (bool, error) {
		return true, d.probeIndexShard(ctx, shard)
	})
	var errs []error
	var returnedShards []string
	for _, shard := range shards {
		if !isPresent[shard] {
			errs = append(errs, d.bypassIndexShard(ctx, shardMap, shard))
		} else if shardMap.Move.GetOutageStage(shard) != "" {
			returnedShards = append(returnedShards, shard)
		}
	}
	if len(returnedShards) > 0 {
		errs = append(errs, d.recoverIndexShards(ctx, shardMap, returnedShards))
	}
	return errors.Join(errs...)
}

// probeIndexShard fails unless shard commits through its standbys within absenceTimeout.
func (d *driver) probeIndexShard(ctx context.Context, shard string) error {
	ctx, cancel := context.WithTimeout(ctx, absenceTimeout)
	defer cancel()
	for {
		err := d.runOnPrimary(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
			_, err := fence.EmitBarrier(ctx, conn)
			return err
		})
		if err == nil || timeutil.Sleep(ctx, retryInterval) != nil {
			return err
		}
	}
}

// bypassIndexShard lets cuts skip an absent shard and, if it owns no range, lets routers queue its entries.
// A statement that uses a lookup also runs on an owner, so a router that does not know the outage is refused from then on.
func (d *driver) bypassIndexShard(ctx context.Context, shardMap *shardmap.Map, shard string) (err error) {
	if stage := shardMap.Move.GetOutageStage(shard); stage == "" || stage == shardmap.OutageRecovering {
		if shardMap, err = d.skipIndexShard(ctx, shardMap, shard); err != nil {
			return err
		}
	}
	outage, newOwners := shardMap.Move.IndexOutages[shard], shardMap.Move.Target.ListShards(shardMap.Move.ListMovedRanges())
	if outage.Stage == shardmap.OutageQueued || slices.Contains(newOwners, shard) {
		return nil
	}
	if err := lookup.RaiseEpochs(ctx, d.runWithEntryTimeout, slices.Concat(shardMap.Current.Shards, newOwners), outage.Epoch); err != nil {
		return err
	}
	_, err = d.updateOutages(ctx, shardMap, []string{shard}, func(newest *shardmap.Map) error {
		newest.SetOutageStage(shard, shardmap.OutageQueued)
		return nil
	})
	return err
}

// beginIndexRecovery makes shards enter shardmap.OutageRecovering. Those in that stage keep their epoch, so a failing recovery writes no map.
func (d *driver) beginIndexRecovery(ctx context.Context, shardMap *shardmap.Map, shards []string) (*shardmap.Map, error) {
	shards = slices.DeleteFunc(slices.Clone(shards), func(shard string) bool {
		return shardMap.Move.GetOutageStage(shard) == shardmap.OutageRecovering
	})
	if len(shards) == 0 {
		return shardMap, nil
	}
	d.Shuffle.View.WaitWithTimeout(ctx, indexRecoveryTimeout, func(state *shardmap.State) bool { return state.Map.Move.GetCut() == nil })
	return d.updateOutages(ctx, shardMap, shards, func(newest *shardmap.Map) error {
		if newest.Move.Cut != nil { // Its followers can queue entries after the recovery's flush, and skip these shards.
			return errSuperseded
		}
		for _, shard := range shards {
			newest.SetOutageStage(shard, shardmap.OutageRecovering)
		}
		return nil
	})
}

// recoverIndexShards ends the outages of shards. A new shard that owns no range is flushed by its next cut.
func (d *driver) recoverIndexShards(ctx context.Context, shardMap *shardmap.Map, shards []string) error {
	shardMap, err := d.beginIndexRecovery(ctx, shardMap, shards)
	if err != nil {
		return err
	}
	move := shardMap.Move
	var minEpoch int64
	for _, shard := range shards {
		switch outage := move.IndexOutages[shard]; {
		case outage.Stage != shardmap.OutageRecovering: // A cut has skipped the shard again.
			return errSuperseded
		case outage.WasQueued:
			minEpoch = max(minEpoch, outage.Epoch)
		}
	}
	owners := move.Target.ListShards(move.ListMovedRanges())
	if minEpoch > 0 {
		if err := lookup.RaiseEpochs(ctx, d.runWithEntryTimeout, owners, minEpoch); err != nil {
			return err
		}
	}
	err = lookup.FlushQueues(ctx, d.runWithEntryTimeout, move.Target, owners,
		func(ctx context.Context, indexShard string, entries *lookupindex.Batch) (bool, error) {
			if !slices.Contains(shards, indexShard) {
				return false, nil
			}
			return d.storeEntries(ctx, indexShard, entries)
		})
	if err != nil {
		return err
	}
	_, err = d.updateOutages(ctx, shardMap, shards, func(newest *shardmap.Map) error {
		maps.DeleteFunc(newest.Move.IndexOutages, func(shard string, _ shardmap.IndexOutage) bool { return slices.Contains(shards, shard) })
		return nil
	})
	if err == nil {
		d.Logger.Info("the lookup index is complete again", "shards", shards)
	}
	return err
}

// updateOutages applies update if shards still have the outages of expected.
func (d *driver) updateOutages(ctx context.Context, expected *shardmap.Map, shards []string, update func(*shardmap.Map) error,
) (*shardmap.Map, error) {
	return d.UpdateMap(ctx, func(newest *shardmap.Map) error {
		move := newest.Move
		if move == nil || move.Phase != shardmap.PhaseStreaming ||
			slices.ContainsFunc(shards, func(shard string) bool { return move.IndexOutages[shard] != expected.Move.IndexOutages[shard] }) {
			return errSuperseded
		}
		return update(newest)
	})
}

// runWithEntryTimeout is runOnPrimaries within entryStoreTimeout. run must be idempotent.
func (d *driver) runWithEntryTimeout(ctx context.Context, shards []string, run shardFunc) error {
	ctx, cancel := context.WithTimeout(ctx, entryStoreTimeout)
	defer cancel()
	return d.runOnPrimaries(withShardRetries(ctx), shards, run)
}

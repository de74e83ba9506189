package workflow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/maprestore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/mapcopy"
)

// Controllers that continue from an old disk have an old map, whose steps would reopen shards that a later map has closed.
// So a leader compares the map with each shard before its first step. The finding is stored, because the old map's epoch can catch up.

// epochReadTimeout is what an absent shard adds to a step.
const epochReadTimeout = 500 * time.Millisecond

// confirmationInterval is the time between two reads of the shards that an unconfirmed map waits for.
const confirmationInterval = 100 * time.Millisecond

// checkNotStale refuses every command and step on a map that a shard has contradicted.
func checkNotStale(shardMap *shardmap.Map) error {
	if shardMap.StaleReason == "" {
		return nil
	}
	return newRefusalError("the controllers' map is out of date, because %s; stop all controllers, start them with empty data directories, "+
		"and run `pgrekey cluster restore`, or `pgrekey cluster attach` for attached shards", shardMap.StaleReason)
}

// compareEpochs fails if a shard has seen a later map than the stored one. It skips the shards in checkedShards, and adds those that answer.
func (w *Workflow) compareEpochs(ctx context.Context, shardMap *shardmap.Map, checkedShards map[string]bool) error {
	shards := slices.DeleteFunc(slices.Clone((&maprestore.Copy{Map: shardMap}).ListFencedShards()),
		func(shard string) bool { return checkedShards[shard] })
	if err := checkNotStale(shardMap); err != nil || len(shards) == 0 || shardMap.IsDetached {
		return err
	}
	readCtx, cancelRead := context.WithTimeout(ctx, epochReadTimeout)
	defer cancelRead()
	epochs := fanout.CollectResults(shards, func(shard string) (epoch int64, err error) {
		err = w.getPrimaries(nil).RunOnShard(readCtx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) (err error) {
			epoch, err = readStoredEpoch(ctx, conn)
			return err
		})
		return epoch, err
	})
	state, err := w.loadState(ctx) // It follows the reads, so a current map has at least their epochs.
	if err != nil {
		return err
	}
	for shard, epoch := range epochs {
		if epoch > state.Map.Epoch {
			return w.markStale(ctx, fmt.Sprintf("shard %s has seen epoch %d, and the map had epoch %d", shard, epoch, state.Map.Epoch))
		}
		checkedShards[shard] = true
	}
	return nil
}

// readStoredEpoch returns the highest epoch that the controllers have certainly stored, by the shard's fence and its copy of the map.
func readStoredEpoch(ctx context.Context, conn *pgx.Conn) (int64, error) {
	fenceEpoch, _, err := fence.ReadEpoch(ctx, conn)
	if err != nil || fenceEpoch == 0 {
		return 0, err
	}
	state, err := fence.ReadState(ctx, conn)
	if err != nil {
		return 0, err
	}
	header, err := mapcopy.ReadHeader(ctx, conn)
	epoch := max(fenceEpoch, header.Epoch-1) // A tentative copy is one epoch ahead.
	for _, fencedRange := range state.Ranges {
		epoch = max(epoch, fencedRange.CutID)
	}
	return epoch, err
}

func (w *Workflow) markStale(ctx context.Context, reason string) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	marked, err := w.Store.UpdateMap(ctx, func(shardMap *shardmap.Map) error {
		shardMap.IsUnconfirmed = false
		if shardMap.StaleReason = reason; shardMap.Move != nil {
			shardMap.Move.BlockedReason = checkNotStale(shardMap).Error()
		}
		return nil
	})
	if err != nil {
		return err
	}
	w.Logger.Error("the map is out of date", "reason", reason)
	return checkNotStale(marked)
}

// detectStaleMap also finds a stale map that needs no step. It returns when every shard has answered.
func (w *Workflow) detectStaleMap(ctx context.Context) {
	checkedShards := map[string]bool{}
	for {
		state, err := w.Shuffle.View.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Map != nil })
		if err != nil || state.Map.StaleReason != "" || state.Map.IsDetached {
			return
		}
		err = w.compareEpochs(ctx, state.Map, checkedShards)
		isUnchecked := func(shard string) bool { return !checkedShards[shard] }
		if err == nil && !slices.ContainsFunc((&maprestore.Copy{Map: state.Map}).ListFencedShards(), isUnchecked) ||
			timeutil.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
}

// confirmMaps clears Map.IsUnconfirmed whenever it is set, unless the map is stale. It returns when ctx ends.
func (w *Workflow) confirmMaps(ctx context.Context) {
	for {
		state, err := w.Shuffle.View.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Map != nil && state.Map.IsUnconfirmed })
		if err != nil {
			return
		}
		if err := w.confirmMap(ctx, state.Map); err != nil {
			w.Logger.Debug("cannot confirm the map yet", "error", err)
		}
		if timeutil.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
}

// confirmMap requires the answers of one whole layout, because every cut changes a shard of each. So a lost shard does not block it in a move.
func (w *Workflow) confirmMap(ctx context.Context, shardMap *shardmap.Map) error {
	checkedShards := map[string]bool{}
	isChecked := func(layout *shardmap.Layout) bool {
		return !slices.ContainsFunc(layout.Shards, func(shard string) bool { return !checkedShards[shard] })
	}
	for !isChecked(shardMap.Current) && (shardMap.Move == nil || !isChecked(shardMap.Move.Target)) {
		if err := errors.Join(w.compareEpochs(ctx, shardMap, checkedShards), timeutil.Sleep(ctx, confirmationInterval)); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	_, err := w.Store.UpdateMap(ctx, func(newest *shardmap.Map) error {
		if !newest.IsUnconfirmed || newest.Epoch != shardMap.Epoch+1 {
			return errSuperseded
		}
		if newest.IsUnconfirmed = false; newest.Move != nil {
			newest.Move.BlockedReason = ""
		}
		return nil
	})
	return err
}

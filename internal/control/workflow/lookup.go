package workflow

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/lookup"
)

const (
	// A cut skips an index shard that needs longer than skipTimeout, or heldSkipTimeout while it holds writes.
	skipTimeout, heldSkipTimeout = time.Second, cutover.Deadline * 4 / 10
	// entryStoreTimeout applies to an index shard that cannot be skipped.
	entryStoreTimeout = 10 * time.Second
	// timeoutPerEntry is added to each of those.
	timeoutPerEntry = 100 * time.Microsecond
)

// prepareLookups makes the lookup indexes valid for the map that a cut of ranges leads to. A call before the
// cut finds an unavailable index shard, and leaves only the newest entries for the call that holds writes.
func (d *driver) prepareLookups(ctx context.Context, shardMap *shardmap.Map, ranges []int, isRollback bool) error {
	move := shardMap.Move
	if move.IsPartial() { // Both layouts use one index.
		return nil
	}
	_, followers := shardMap.ListOwnersAndFollowers(ranges, isRollback)
	if !isRollback {
		return lookup.FlushQueues(ctx, d.runOnPrimaries, move.Target, followers, d.newSkippingStore(shardMap, followers))
	}
	if move.IsFullyMoved() && len(move.Target.Lookups) > 0 { // See lookupindex.IsComplete.
		if err := lookup.RaiseEpochs(ctx, d.runOnPrimaries, move.Target.Shards, shardMap.Epoch); err != nil {
			return fmt.Errorf("update the lookup index: %w", err)
		}
	}
	return lookup.FlushQueues(ctx, d.runOnPrimaries, shardMap.Current, followers, d.storeEntries)
}

// storeEntries is a lookup.StoreFunc that skips no shard.
func (d *driver) storeEntries(ctx context.Context, indexShard string, entries *lookupindex.Batch) (bool, error) {
	return true, d.addEntries(ctx, indexShard, entries, entryStoreTimeout)
}

func (d *driver) addEntries(ctx context.Context, indexShard string, entries *lookupindex.Batch, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout+timeoutPerEntry*time.Duration(len(entries.Hashes)))
	defer cancel()
	return d.runOnPrimary(ctx, indexShard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		return lookup.AddEntries(ctx, conn, entries)
	})
}

// newSkippingStore returns the lookup.StoreFunc of a forward cut. It records an outage for an index shard that fails and is
// not one of followers. A recovery cannot begin during a cut, so a shard that the pending cut has skipped stays skipped until its end.
func (d *driver) newSkippingStore(shardMap *shardmap.Map, followers []string) lookup.StoreFunc {
	timeout := skipTimeout
	if shardMap.Move.Cut != nil {
		timeout = heldSkipTimeout
	}
	var mutex sync.Mutex
	move := shardMap.Move // The mutex guards it and the updates of the map.
	return func(ctx context.Context, indexShard string, entries *lookupindex.Batch) (bool, error) {
		mutex.Lock()
		stage, canSkip := move.GetOutageStage(indexShard), move.CanSkipIndexShard(indexShard)
		mutex.Unlock()
		switch {
		case slices.Contains(followers, indexShard) || !canSkip:
			return d.storeEntries(ctx, indexShard, entries)
		case stage == shardmap.OutageSkipped || stage == shardmap.OutageQueued:
			return false, nil
		}
		storeError := d.addEntries(ctx, indexShard, entries, timeout)
		if storeError == nil || ctx.Err() != nil {
			return true, storeError
		}
		mutex.Lock()
		defer mutex.Unlock()
		written, err := d.skipIndexShard(ctx, shardMap, indexShard)
		if err != nil {
			return false, fmt.Errorf("%w; %w", storeError, err)
		}
		move = written.Move
		return false, nil
	}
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
	if err := d.checkNoNewDivergence(ctx, shardMap); err != nil {
		return err
	}
	return d.prepareLookups(ctx, shardMap, shardMap.Move.Cut.Ranges, shardMap.Move.Cut.IsRollback)
}

package restore

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/lookup"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// A lost lookup entry leaves no trace on another shard. So a repaired shard serves at once, routers fan out instead of reading
// its entries, and the leader meanwhile stores them again from the rows of all shards.

const (
	maxConcurrentScanCount = 8
	scanRetryInterval      = time.Second
)

// rebuild describes the work for one layout. A change of any field restarts it.
type rebuild struct {
	layoutID      int
	schemaVersion int64
	// repairIDs has the shardmap.Restore.RepairID of each shard that can lack entries.
	repairIDs map[string]int64
}

// findRebuild returns nil unless a layout without closed shards needs a rebuild. A move's target has its indexes only once it streams.
// A rebuild waits for the end of a partial move, whose one index has the rows of both layouts.
func findRebuild(state *shardmap.State) *rebuild {
	if !canGuideRepair(state.Map) || state.Map.Move.IsPartial() {
		return nil
	}
	layouts := []*shardmap.Layout{state.Map.GetServingLayout()}
	if move := state.Map.Move; move != nil && move.Phase == shardmap.PhaseStreaming {
		layouts = []*shardmap.Layout{move.Target, state.Map.Current}
	}
	for _, layout := range layouts {
		found, hasClosedShard := &rebuild{layoutID: layout.ID, schemaVersion: state.Map.SchemaVersion, repairIDs: map[string]int64{}}, false
		for _, shard := range layout.Shards {
			if group := state.Groups[shard]; group != nil && group.CanLackLookupEntries() {
				found.repairIDs[shard], hasClosedShard = group.RepairID, hasClosedShard || group.NeedsRepair
			}
		}
		if len(layout.Lookups) > 0 && len(found.repairIDs) > 0 && !hasClosedShard {
			return found
		}
	}
	return nil
}

func (b *rebuild) isObsolete(state *shardmap.State) bool {
	newest := findRebuild(state)
	return newest == nil || newest.layoutID != b.layoutID || newest.schemaVersion != b.schemaVersion || !maps.Equal(newest.repairIDs, b.repairIDs)
}

// rebuildIndexes returns when ctx ends.
func (r *Repairer) rebuildIndexes(ctx context.Context) {
	view := r.Primaries.View
	for timeutil.Sleep(ctx, retryInterval) == nil {
		state, err := view.WaitUntil(ctx, func(state *shardmap.State) bool { return findRebuild(state) != nil })
		if err != nil {
			return
		}
		work := findRebuild(state)
		shards := slices.Sorted(maps.Keys(work.repairIDs))
		r.Logger.Info("rebuilding the lookup entries of repaired shards", "shards", shards)
		scanCtx, cancel := context.WithCancel(ctx)
		go func() {
			_, _ = view.WaitUntil(scanCtx, work.isObsolete) // It also returns when scanCtx ends.
			cancel()
		}()
		err = r.scanLayout(scanCtx, state.Map, state.Map.FindLayout(shards[0]), work)
		if cancel(); err == nil && !work.isObsolete(view.GetState()) && r.storeRebuild(ctx, work) == nil {
			r.Logger.Info("rebuilt the lookup entries of repaired shards", "shards", shards)
		}
	}
}

// scanLayout retries each shard of layout until its scan has finished or ctx ends.
func (r *Repairer) scanLayout(ctx context.Context, shardMap *shardmap.Map, layout *shardmap.Layout, work *rebuild) error {
	indexShards := *r.Primaries
	indexShards.Cache = &shardconn.Cache{}
	defer indexShards.Cache.CloseConnections(ctx)
	storeEntries := func(ctx context.Context, entries *lookupindex.Batch) error {
		batches := lookupindex.Batches{}
		for index, hash := range entries.Hashes {
			shard := lookupindex.FindIndexShard(layout, hash)
			if _, canLackEntries := work.repairIDs[shard]; canLackEntries {
				batches.AddToShard(shard, lookupindex.Entry{Hash: hash, RangeIndex: entries.RangeIndexes[index]})
			}
		}
		return indexShards.RunOnShards(ctx, slices.Collect(maps.Keys(batches)), func(ctx context.Context, conn *pgx.Conn, shard string) error {
			return lookup.AddEntries(ctx, conn, batches[shard])
		})
	}
	var scans errgroup.Group
	scans.SetLimit(maxConcurrentScanCount)
	for _, shard := range layout.Shards {
		scans.Go(func() error {
			scan := &lookup.Rescan{Layout: layout, Tables: shardMap.Tables, Store: storeEntries}
			for lastMessage := ""; ; {
				err := r.Primaries.RunOnShard(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error { return scan.Run(ctx, conn) })
				if err == nil || timeutil.Sleep(ctx, scanRetryInterval) != nil {
					return err
				} else if err.Error() != lastMessage {
					lastMessage = err.Error()
					r.Logger.Warn("the rebuild of lookup entries is waiting", "shard", shard, "error", err)
				}
			}
		})
	}
	return scans.Wait()
}

// storeRebuild lets the routers read the entries of the shards of work again.
func (r *Repairer) storeRebuild(ctx context.Context, work *rebuild) error {
	var errs []error
	for shard, repairID := range work.repairIDs {
		storeCtx, cancel := context.WithTimeout(ctx, storeTimeout)
		_, err := r.Store.UpdateGroup(storeCtx, shard, func(group *shardmap.Group) error {
			if group.RepairID != repairID {
				return errUnchanged
			}
			group.HasRebuiltIndex = true
			return nil
		})
		cancel()
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

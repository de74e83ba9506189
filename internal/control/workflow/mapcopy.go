package workflow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/failpoint"
	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/maprestore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/mapcopy"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

const (
	mapCopyInterval = time.Second
	// mapCopyTimeout ends the wait for one shard's commit.
	mapCopyTimeout = 5 * time.Second
	// nextCopyDelay is the time after which a copyBarrier also tries another shard.
	nextCopyDelay = 100 * time.Millisecond
	// mapCopyBatchSize limits the handshakes that share the cores with the leader's etcd member.
	mapCopyBatchSize = 16
)

// errCopyRequired makes an update of the map write nothing.
var errCopyRequired = errors.New("no shard has the updated map yet")

// copyBarrier stores the map on one serving shard before the driver depends on it.
// One is enough, because a restore reads all of them. So an absent shard delays no rollback.
type copyBarrier struct {
	primaries *shardconn.Primaries
	// written is the last copy, or nil if it was tentative or has failed.
	written *maprestore.Copy
}

// updateMap is store.UpdateMap. Routers and agents act on a new phase at once, so its copy precedes the compare-and-set.
func (b *copyBarrier) updateMap(ctx context.Context, store shardmap.MapStore, update func(*shardmap.Map) error) error {
	for copiedEpoch := int64(0); ; {
		var updated *shardmap.Map
		_, err := store.UpdateMap(ctx, func(shardMap *shardmap.Map) error {
			updated = shardMap
			err := update(shardMap)
			if move := shardMap.Move; err == nil && shardMap.Epoch != copiedEpoch && (move == nil || move.PhaseEpoch == shardMap.Epoch) {
				return errCopyRequired
			}
			return err
		})
		if !errors.Is(err, errCopyRequired) {
			return err
		}
		tentative := maprestore.NewCopy(b.primaries.View.GetState(), updated)
		tentative.IsTentative = true
		if err := b.writeToAnyShard(ctx, tentative); err != nil {
			return err
		}
		failpoint.Reach("phase-copied")
		copiedEpoch = updated.Epoch
	}
}

// ensureCopy returns when a shard has a copy that is equivalent to the stored shardMap. That supersedes every earlier tentative copy.
func (b *copyBarrier) ensureCopy(ctx context.Context, shardMap *shardmap.Map) error {
	required := maprestore.NewCopy(b.primaries.View.GetState(), shardMap)
	if required.IsEquivalent(b.written) {
		return nil
	}
	if err := b.writeToAnyShard(ctx, required); err != nil {
		return err
	}
	b.written = required
	return nil
}

// requireMapCopy returns a step that runs next after ensureCopy.
func requireMapCopy(next step) step {
	return func(d *driver, ctx context.Context, shardMap *shardmap.Map) error {
		if err := d.mapCopies.ensureCopy(ctx, shardMap); err != nil {
			return err
		}
		return next(d, ctx, shardMap)
	}
}

func (b *copyBarrier) writeToAnyShard(ctx context.Context, mapCopy *maprestore.Copy) error {
	b.written = nil
	writer, err := mapcopy.NewWriter(mapCopy)
	if err != nil {
		return err
	}
	err = fanout.RunUntilSuccess(ctx, mapCopy.Map.GetServingLayout().Shards, nextCopyDelay, func(ctx context.Context, shard string) error {
		ctx, cancel := context.WithTimeout(ctx, mapCopyTimeout)
		defer cancel()
		return b.primaries.RunOnShard(ctx, shard, writer.WriteCopy)
	})
	if err != nil {
		return fmt.Errorf("store a copy of the map on %w", err)
	}
	return nil
}

// distributeMapCopies keeps an equivalent copy of the map on every shard, until ctx ends.
func (w *Workflow) distributeMapCopies(ctx context.Context) {
	var current *maprestore.Copy
	var pendingShards []string
	for timeutil.Sleep(ctx, mapCopyInterval) == nil {
		state := w.Shuffle.View.GetState()
		if state.Map == nil || state.Map.IsDetached || state.Map.StaleReason != "" || state.Map.IsUnconfirmed ||
			state.Map.NeedsUpgrade() || state.Map.Move.GetCut() != nil {
			continue
		}
		if newest := maprestore.NewCopy(state, state.Map); !newest.IsEquivalent(current) {
			current, pendingShards = newest, state.Map.ListShards()
		}
		if len(pendingShards) > 0 {
			pendingShards = w.writeMapCopies(ctx, current, pendingShards)
		}
	}
}

// writeMapCopies skips a shard without a fence, which gets the copy of the next phase.
func (w *Workflow) writeMapCopies(ctx context.Context, mapCopy *maprestore.Copy, shards []string) (failedShards []string) {
	writer, err := mapcopy.NewWriter(mapCopy)
	if err != nil {
		w.Logger.Error("cannot copy the map to the shards", "error", err)
		return nil
	}
	writeCopy := func(ctx context.Context, conn *pgx.Conn, shard string) error {
		if exists, err := mapcopy.HasTable(ctx, conn); err != nil || !exists {
			return err
		}
		return writer.WriteCopy(ctx, conn, shard)
	}
	for batch := range slices.Chunk(shards, mapCopyBatchSize) {
		batchCtx, cancel := context.WithTimeout(ctx, mapCopyTimeout)
		isWritten := fanout.CollectResults(batch, func(shard string) (bool, error) {
			return true, w.getPrimaries(nil).RunOnShard(batchCtx, shard, writeCopy)
		})
		cancel()
		failedShards = append(failedShards, slices.DeleteFunc(batch, func(shard string) bool { return isWritten[shard] })...)
	}
	return failedShards
}

package workflow

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/lookupindex"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/lookup"
)

// A shard that leaves in a partial move keeps its part of the lookup indexes until the retirement, so no cut and no rollback
// involves them. Entries are only inserted. Once the shard refuses the routers that omit its successor, one copy therefore completes that.

const (
	transferredEntryCount = 1 << 14
	// transferStepDuration bounds the work that a new leader repeats.
	transferStepDuration = 5 * time.Second
)

func needsLookupTransfer(move *shardmap.Move) bool {
	copiedShardCount := 0
	if transfer := move.GetLookupTransfer(); transfer != nil {
		copiedShardCount = transfer.CopiedShardCount
	}
	return copiedShardCount < len(move.ListLeavingIndexShards())
}

// transferLookupEntries advances the shardmap.LookupTransfer of the running retirement by one step.
func (d *driver) transferLookupEntries(ctx context.Context, shardMap *shardmap.Map) error {
	move := shardMap.Move
	if move.GetLookupTransfer() == nil {
		return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) {
			newest.Move.LookupTransfer = &shardmap.LookupTransfer{RequestID: move.Request.ID, Epoch: newest.Epoch, NextHash: math.MinInt64}
		})
	}
	transfer := *move.LookupTransfer
	shard := move.ListLeavingIndexShards()[transfer.CopiedShardCount]
	isLost := move.Request.SkipVerification && len(d.listShardsWithoutCommit(ctx, []string{shard})) > 0
	isCopied := isLost
	if !isLost {
		var err error
		if isCopied, err = d.copyLookupEntries(ctx, shard, move.Target.FindSuccessor(shard), &transfer); err != nil {
			return fmt.Errorf("copy the lookup entries of shard %s: %w", shard, err)
		}
	}
	if isCopied {
		if err := d.inheritIndexRebuild(ctx, shard, move.Target.FindSuccessor(shard), isLost); err != nil {
			return err
		}
		transfer.CopiedShardCount, transfer.NextHash = transfer.CopiedShardCount+1, math.MinInt64
	}
	return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) { newest.Move.LookupTransfer = &transfer })
}

// inheritIndexRebuild makes routers fan out instead of reading successor until its entries are rebuilt, if shard is lost or can lack some.
func (d *driver) inheritIndexRebuild(ctx context.Context, shard, successor string, isLost bool) error {
	state, err := d.loadState(ctx)
	if err != nil || !isLost && !state.Groups[shard].CanLackLookupEntries() {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	_, err = d.Store.UpdateGroup(ctx, successor, func(group *shardmap.Group) error {
		group.RequireIndexRebuild()
		return nil
	})
	return err
}

// copyLookupEntries advances transfer.NextHash for up to transferStepDuration, and reports whether successor has every entry of shard.
func (d *driver) copyLookupEntries(ctx context.Context, shard, successor string, transfer *shardmap.LookupTransfer) (bool, error) {
	if err := lookup.RaiseEpochs(ctx, d.runOnPrimaries, []string{shard}, transfer.Epoch); err != nil {
		return false, err
	}
	for startTime := time.Now(); time.Since(startTime) < transferStepDuration; {
		var entries *lookupindex.Batch
		err := d.runOnPrimary(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) (err error) {
			entries, err = lookup.ReadEntries(ctx, conn, transfer.NextHash, transferredEntryCount)
			return err
		})
		if err != nil || len(entries.Hashes) == 0 {
			return err == nil, err
		}
		if err := d.addEntries(ctx, successor, entries, entryStoreTimeout); err != nil {
			return false, err
		}
		lastHash := entries.Hashes[len(entries.Hashes)-1]
		if lastHash == math.MaxInt64 {
			return true, nil
		}
		transfer.NextHash = lastHash + 1
	}
	return false, nil
}

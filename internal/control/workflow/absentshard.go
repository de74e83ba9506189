package workflow

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// absenceTimeout is the time in which a shard must commit, or else count as absent.
const absenceTimeout = 3 * time.Second

// listAbsentShards returns those of shards that do not commit, or whose agent does not answer.
func (w *Workflow) listAbsentShards(ctx context.Context, shards []string) []string {
	progress, stopped := w.collectProgress(ctx, w.Shuffle.View.GetState()), w.listShardsWithoutCommit(ctx, shards)
	return slices.DeleteFunc(slices.Clone(shards), func(shard string) bool {
		return !slices.Contains(stopped, shard) && progress.hosts[shard].GetEpoch() > 0
	})
}

// listShardsWithoutCommit returns those of shards that do not commit within absenceTimeout.
func (w *Workflow) listShardsWithoutCommit(ctx context.Context, shards []string) []string {
	ctx, cancel := context.WithTimeout(ctx, absenceTimeout)
	defer cancel()
	hasCommitted := fanout.CollectResults(shards, func(shard string) (bool, error) {
		return true, w.getPrimaries(nil).RunOnShard(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
			_, err := fence.EmitBarrier(ctx, conn)
			return err
		})
	})
	return slices.DeleteFunc(slices.Clone(shards), func(shard string) bool { return hasCommitted[shard] })
}

// listOmittedShards returns shardmap.Verification.OmittedShards for a verification of ranges.
func (w *Workflow) listOmittedShards(ctx context.Context, move *shardmap.Move, ranges shardmap.RangeSet) []string {
	required := move.Target.ListShards(ranges.ListRanges())
	others := slices.DeleteFunc(slices.Clone(move.Target.Shards), func(shard string) bool { return slices.Contains(required, shard) })
	if len(others) == 0 || move.MayDifferInReferenceTables() {
		return nil
	}
	return w.listAbsentShards(ctx, others)
}

// selectVerifiableRanges returns those of ranges that a rollback verifies next. The ranges of an absent new shard come last.
func (w *Workflow) selectVerifiableRanges(ctx context.Context, shardMap *shardmap.Map, ranges shardmap.RangeSet) shardmap.RangeSet {
	move := shardMap.Move
	if running := shardMap.GetVerification(); running != nil && running.IsForRollback && running.Ranges.Subtract(ranges).CountRanges() == 0 {
		return running.Ranges
	}
	selected := ranges
	for _, shard := range w.listAbsentShards(ctx, move.Target.ListShards(ranges.ListRanges())) {
		selected = selected.Subtract(move.GetAssignedRanges(shard))
	}
	if selected.CountRanges() == 0 {
		return ranges
	}
	return selected
}

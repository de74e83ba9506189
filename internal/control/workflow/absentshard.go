package workflow

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

const (
	// absenceTimeout is the time in which a shard must commit, or else count as absent.
	absenceTimeout = 3 * time.Second
	// lossTimeout is how long verifyAvailableRanges waits for an absent shard. It is longer than a failover, because the restart loses the progress.
	lossTimeout = 15 * time.Second
)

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
	hasCommitted := fanout.CollectResults(shards, func(shard string) (bool, error) { return true, w.commitProbe(ctx, shard) })
	return slices.DeleteFunc(slices.Clone(shards), func(shard string) bool { return hasCommitted[shard] })
}

// commitProbe commits a barrier on a new connection to shard.
func (w *Workflow) commitProbe(ctx context.Context, shard string) error {
	return w.getPrimaries(nil).RunOnShard(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		_, err := fence.EmitBarrier(ctx, conn)
		return err
	})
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

// selectVerifiableRanges returns those of ranges that are verified next. The ranges of an absent new shard come last.
func (w *Workflow) selectVerifiableRanges(ctx context.Context, shardMap *shardmap.Map, ranges shardmap.RangeSet) shardmap.RangeSet {
	move := shardMap.Move
	if running := shardMap.GetVerification(); running != nil && running.Ranges.Subtract(ranges).CountRanges() == 0 {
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

// verifyAvailableRanges advances the verification of ranges by one step, and watches the running one for a lost new shard.
func (d *driver) verifyAvailableRanges(ctx context.Context, shardMap *shardmap.Map, ranges shardmap.RangeSet, onMatch func(*shardmap.Map),
) error {
	watchCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for timeutil.Sleep(watchCtx, absenceTimeout) == nil {
			d.endVerificationOfLostShard(watchCtx, shardMap)
		}
	}()
	err := d.verifyRanges(ctx, shardMap, d.selectVerifiableRanges(ctx, shardMap, ranges), onMatch)
	if cancel(); err != nil {
		d.endVerificationOfLostShard(ctx, shardMap)
	}
	return err
}

// endVerificationOfLostShard ends the verification of shardMap if new shards of it are absent for lossTimeout,
// and the next verification can omit them.
func (d *driver) endVerificationOfLostShard(ctx context.Context, shardMap *shardmap.Map) {
	move, running := shardMap.Move, shardMap.GetVerification()
	if running == nil || move.MayDifferInReferenceTables() {
		return
	}
	absentShards := slices.DeleteFunc(running.ListShards(shardMap), shardMap.Current.HasShard)
	for deadline := time.Now().Add(lossTimeout); time.Now().Before(deadline); {
		absentShards = d.listAbsentShards(ctx, absentShards)
		remainingRanges := running.Ranges
		for _, shard := range absentShards {
			remainingRanges = remainingRanges.Subtract(move.GetAssignedRanges(shard))
		}
		if len(absentShards) == 0 || remainingRanges.CountRanges() == 0 || timeutil.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
	err := d.updateVerification(ctx, shardMap, func(newest *shardmap.Map) { newest.Move.Verification = nil })
	d.Logger.Warn("restarting the verification without the shards that do not answer", "shards", absentShards, "error", err)
}

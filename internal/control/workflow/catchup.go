package workflow

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/lookup"
)

const (
	// caughtUpLag is the lag below which a stream counts as caught up.
	caughtUpLag = 2 * time.Second
	// progressInterval is how often the agents are asked whether the streams have caught up.
	// It grows with the shard count, as the cost of an answer does.
	progressInterval         = 25 * time.Millisecond
	progressIntervalPerShard = time.Millisecond
)

// waitForStreams ends PhaseCopying or PhaseReversing when each stream of that direction has passed a barrier.
func (d *driver) waitForStreams(ctx context.Context, shardMap *shardmap.Map) error {
	sources, destinations, nextPhase := shardMap.ListSources(), shardMap.Move.Target.Shards, shardmap.PhaseReversing
	if shardMap.Move.Phase == shardmap.PhaseReversing {
		sources, destinations, nextPhase = destinations, sources, shardmap.PhaseStreaming
	}
	progress := d.collectProgress(ctx, d.Shuffle.View.GetState())
	isLoading, err := d.probeMissingStreams(ctx, shardMap.Move, progress, sources, destinations)
	if err != nil && isLoading {
		_ = timeutil.Sleep(ctx, progressInterval+progressIntervalPerShard*time.Duration(len(progress.shards))) // The caller checks ctx.
		return waitingError{err}
	} else if err != nil {
		return err
	}
	// One flush of every shard's backfill costs each index shard one commit, where the cuts would cost one for each shard.
	if layout := shardMap.Move.Target; nextPhase == shardmap.PhaseReversing {
		queueShards := layout.Shards
		if layout.IsPartial() { // Its rows have their entries.
			queueShards = nil
		}
		if err := lookup.FlushQueues(withShardRetries(ctx), d.runOnPrimaries, layout, queueShards, d.storeEntries); err != nil {
			return err
		}
		if err := d.installTimeWrappers(withShardRetries(ctx), shardMap, layout.Shards); err != nil {
			return err
		}
	} else if err := runSQLAlignment(withShardRetries(ctx), d.newSQLAlignment(shardMap, true)); err != nil {
		return err
	}
	return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) {
		newest.Move.CopiedBytes = max(newest.Move.CopiedBytes, progress.sumCopiedBytes(newest.Move.Target))
		setPhase(newest, nextPhase)
	})
}

// probeMissingStreams sends a barrier through each stream of sources that has yet to pass one, and fails if one remains.
// isLoading is true if one of those has not reported shufflepb.StreamState_STAGE_STREAMING.
func (d *driver) probeMissingStreams(ctx context.Context, move *shardmap.Move, progress clusterProgress, sources, destinations []string,
) (isLoading bool, err error) {
	isStreaming := func(shard string) bool {
		return progress.shards[shard].GetReader().GetStage() == int32(shufflepb.StreamState_STAGE_STREAMING)
	}
	maps.DeleteFunc(d.passedStreams.passTimes, func(shard string, _ time.Time) bool { // It can be copying again.
		return progress.shards[shard].GetReader() != nil && !isStreaming(shard)
	})
	missing := d.passedStreams.listMissingSources(move, sources)
	errs := make([]error, len(missing))
	fanout.RunOnAll(missing, func(shard string) {
		err := errors.New("the streams are loading")
		// A source would learn that its destinations are done only at its next poll. The probe makes it ask at once.
		if isStreaming(shard) || progress.areSchemasComplete([]string{shard}, destinations) {
			err = d.probeStreams(ctx, []string{shard}, move.Target.ListAllRanges(), caughtUpLag)
		}
		errs[slices.Index(missing, shard)] = err
	})
	for index, shard := range missing {
		if errs[index] == nil {
			d.passedStreams.passTimes[shard] = time.Now()
		} else {
			isLoading, err = isLoading || !isStreaming(shard), cmp.Or(err, errs[index])
		}
	}
	return isLoading, err
}

// areStreamsOpen reports whether the readers of sources and the appliers of destinations are running.
func (p clusterProgress) areStreamsOpen(sources, destinations []string) bool {
	return !slices.ContainsFunc(sources, func(shard string) bool { return p.shards[shard].GetReader() == nil }) &&
		!slices.ContainsFunc(destinations, func(shard string) bool { return !p.shards[shard].GetIsApplierRunning() })
}

// areSchemasComplete reports whether the streams of sources are open and their destinations have built every index.
func (p clusterProgress) areSchemasComplete(sources, destinations []string) bool {
	return p.areStreamsOpen(sources, destinations) &&
		!slices.ContainsFunc(destinations, func(shard string) bool { return p.shards[shard].GetPendingDdlCount() > 0 })
}

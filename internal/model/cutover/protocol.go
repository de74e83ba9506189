package cutover

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/failpoint"
	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// Cluster performs the steps of a cut on one shard. Each step that succeeds is durable on the shard's standbys.
type Cluster interface {
	shardmap.MapStore
	// HasWriters reports whether a transaction holds one of ranges on an owner.
	HasWriters(ctx context.Context, shard string, ranges []int) (bool, error)
	// Freeze refuses further writes to the ranges on an owner, and returns a barrier after all earlier ones.
	Freeze(ctx context.Context, shard string, cut *shardmap.Cut) (walpos.LSN, error)
	// WaitForBarrier returns when the followers of ranges have applied the log of shard up to barrier.
	WaitForBarrier(ctx context.Context, shard string, barrier walpos.LSN, ranges []int) error
	// AdvanceFollowers does the followers' work that needs every owner of the pending cut of shardMap frozen, but not drained.
	AdvanceFollowers(ctx context.Context, shardMap *shardmap.Map) error
	// PrepareFollowers completes what the followers need besides their rows, once the pending cut of shardMap is drained.
	PrepareFollowers(ctx context.Context, shardMap *shardmap.Map) error
	// Close refuses reads of the ranges on an owner. It fails if the owner has thawed them.
	Close(ctx context.Context, shard string, cut *shardmap.Cut) error
	// ApplyDecision makes shard serve the ranges, unless a later cut has reached it.
	ApplyDecision(ctx context.Context, shard string, cut *shardmap.Cut) error
}

// Run performs one cut, and returns how long its writes were held. After an error
// the cut may still be in the map; Resolve completes it.
func Run(ctx context.Context, cluster Cluster, batch Batch) (*Timing, error) {
	timing := &Timing{}
	shardMap, err := cluster.UpdateMap(ctx, func(shardMap *shardmap.Map) error { return beginCut(shardMap, batch) })
	if err != nil {
		return timing, err
	}
	failpoint.Reach("cut-pending")
	timing.startTime = time.Now()
	decision := shardmap.DecisionCommitted
	prepareErr := prepareCut(ctx, cluster, shardMap, timing)
	if prepareErr != nil {
		decision = shardmap.DecisionAborted
	}
	decidedMap, err := DecideCut(ctx, cluster, shardMap.Move.Cut.ID, decision)
	if err != nil {
		return timing, errors.Join(prepareErr, err)
	}
	timing.endStep(stepDecide, "")
	failpoint.Reach("cut-decided")
	if err := applyDecision(ctx, cluster, decidedMap); err != nil {
		return timing, errors.Join(prepareErr, err)
	}
	timing.WritePause = timing.endStep(stepOpen, "")
	failpoint.Reach("cut-applied")
	if decidedMap.Move.Cut.Decision != decision && prepareErr == nil {
		prepareErr = fmt.Errorf("the cut passed its deadline of %s", Deadline)
	}
	return timing, errors.Join(prepareErr, removeCut(ctx, cluster, decidedMap, timing.WritePause))
}

// prepareCut freezes, drains and closes every owner. Only then may the cut commit.
func prepareCut(ctx context.Context, cluster Cluster, shardMap *shardmap.Map, timing *Timing) error {
	ctx, cancel := context.WithTimeout(ctx, Deadline)
	defer cancel()
	cut := shardMap.Move.Cut
	owners, _ := shardMap.ListOwnersAndFollowers(cut.Ranges, cut.IsRollback)
	if shardMap.Move.NeedsQuiescence() {
		if err := waitForQuiescence(ctx, cluster, owners, cut.Ranges); err != nil {
			return err
		}
		timing.endStep(stepQuiesce, "")
	}
	if err := freezeAndDrain(ctx, cluster, shardMap, owners, timing); err != nil {
		return err
	}
	failpoint.Reach("cut-drained")
	if err := cluster.PrepareFollowers(ctx, shardMap); err != nil {
		return err
	}
	timing.endStep(stepPrepare, "")
	err := fanout.RunOnShards(ctx, owners, func(ctx context.Context, shard string) error {
		if err := cluster.Close(ctx, shard, cut); err != nil {
			return fmt.Errorf("close: %w", err)
		}
		timing.endStep(stepClose, shard)
		failpoint.Reach("cut-partly-closed")
		return nil
	})
	failpoint.Reach("cut-closed")
	return err
}

// freezeAndDrain also runs AdvanceFollowers, from the last freeze on.
func freezeAndDrain(ctx context.Context, cluster Cluster, shardMap *shardmap.Map, owners []string, timing *Timing) error {
	cut := shardMap.Move.Cut
	var frozenCount atomic.Int64
	group, groupCtx := errgroup.WithContext(ctx)
	drainOwner := func(ctx context.Context, shard string) error {
		barrier, err := cluster.Freeze(ctx, shard, cut)
		if err != nil {
			return fmt.Errorf("freeze: %w", err)
		}
		timing.endStep(stepFreeze, shard)
		failpoint.Reach("cut-frozen")
		if frozenCount.Add(1) == int64(len(owners)) {
			group.Go(func() error { return cluster.AdvanceFollowers(groupCtx, shardMap) })
		}
		if err := cluster.WaitForBarrier(ctx, shard, barrier, cut.Ranges); err != nil {
			return fmt.Errorf("drain: %w", err)
		}
		timing.endStep(stepDrain, shard)
		return nil
	}
	group.Go(func() error { return fanout.RunOnShards(groupCtx, owners, drainOwner) })
	if err := group.Wait(); err != nil {
		return err
	}
	timing.endStep(stepAdvance, "")
	return nil
}

// DecideCut records decision unless the cut has one, and returns a map with the decision that stands.
func DecideCut(ctx context.Context, store shardmap.MapStore, cutID int64, decision shardmap.Decision) (*shardmap.Map, error) {
	var seenMap *shardmap.Map
	decidedMap, err := store.UpdateMap(ctx, func(shardMap *shardmap.Map) error {
		seenMap = shardMap
		return setDecision(shardMap, cutID, decision)
	})
	if errors.Is(err, errDecided) {
		return seenMap, nil
	}
	return decidedMap, err
}

// ResolveCut completes a cut that an earlier Run left in the map. It aborts the cut if it is pending.
func ResolveCut(ctx context.Context, cluster Cluster, cutID int64) error {
	decidedMap, err := DecideCut(ctx, cluster, cutID, shardmap.DecisionAborted)
	if errors.Is(err, ErrNoSuchCut) {
		return nil
	} else if err != nil {
		return err
	}
	if err := applyDecision(ctx, cluster, decidedMap); err != nil {
		return err
	}
	return removeCut(ctx, cluster, decidedMap, 0)
}

// applyDecision gives every shard its chance, also if another one fails.
func applyDecision(ctx context.Context, cluster Cluster, decidedMap *shardmap.Map) error {
	return fanout.RunOnShards(ctx, ListServingShards(decidedMap), func(_ context.Context, shard string) error {
		defer failpoint.Reach("cut-partly-applied")
		return cluster.ApplyDecision(ctx, shard, decidedMap.Move.Cut)
	})
}

func removeCut(ctx context.Context, store shardmap.MapStore, decidedMap *shardmap.Map, writePause time.Duration) error {
	_, err := store.UpdateMap(ctx, func(shardMap *shardmap.Map) error { return finishCut(shardMap, decidedMap.Move.Cut.ID, writePause) })
	if errors.Is(err, ErrNoSuchCut) {
		return nil
	}
	return err
}

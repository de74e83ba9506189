package cutover

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// The agents' watchdogs keep a dead or paused process from holding a range. None of these durations affects safety.
const (
	watchdogInterval = 200 * time.Millisecond
	// decisionGracePeriod leaves a decided cut to a live controller first.
	decisionGracePeriod = 100 * time.Millisecond
	// abortTimeout bounds one attempt to abort a cut, which an etcd election can delay.
	abortTimeout    = 300 * time.Millisecond
	abortRetryDelay = 20 * time.Millisecond
	// thawDelay is how long a shard stays frozen when no decision reaches it.
	thawDelay = Deadline + watchdogInterval
)

func getCut(state *shardmap.State) *shardmap.Cut {
	if state.Map == nil {
		return nil
	}
	return state.Map.Move.GetCut()
}

// AbortOverdueCuts aborts each cut that is still pending at its Deadline, until ctx ends.
func AbortOverdueCuts(ctx context.Context, view *shardmap.View, store shardmap.MapStore, logger *slog.Logger) {
	for {
		state, err := view.WaitUntil(ctx, func(state *shardmap.State) bool {
			return getCut(state) != nil && getCut(state).Decision == shardmap.DecisionPending
		})
		if err != nil || ctx.Err() != nil { // The view stops with ctx, so its cut can stay pending.
			return
		}
		cutID := getCut(state).ID
		isDecided := func(state *shardmap.State) bool {
			cut := getCut(state)
			return cut == nil || cut.ID != cutID || cut.Decision != shardmap.DecisionPending
		}
		for timeout := Deadline; !view.WaitWithTimeout(ctx, timeout, isDecided) && ctx.Err() == nil; timeout = abortRetryDelay {
			abortCtx, cancel := context.WithTimeout(ctx, abortTimeout)
			if _, err := DecideCut(abortCtx, store, cutID, shardmap.DecisionAborted); err != nil && !errors.Is(err, ErrNoSuchCut) {
				logger.Warn("cannot abort an overdue cut", "cut_id", cutID, "error", err)
			}
			cancel()
		}
	}
}

// Fence is one connection to the fence of a primary.
type Fence interface {
	ApplyDecision(ctx context.Context, cut *shardmap.Cut) error
	// FindFrozenCut returns the cut that has ranges frozen but not yet closed, with only ID and Ranges set, or nil.
	FindFrozenCut(ctx context.Context) (*shardmap.Cut, error)
	// ThawRanges makes those ranges serve again, after which cut cannot close them.
	ThawRanges(ctx context.Context, cut *shardmap.Cut) error
}

// Watchdog finishes the cuts of one primary without the leader. It lasts as long as the connection of Fence.
type Watchdog struct {
	Shard  string
	View   *shardmap.View
	Fence  Fence
	Logger *slog.Logger

	appliedCutID int64
	// hasSeenThawed is true once this connection has found no frozen range. A server
	// that restarted or was promoted with a frozen range waits for the map's decision.
	hasSeenThawed bool
	frozenCutID   int64
	frozenTime    time.Time
}

// CheckFence applies decisions until there has been none for one interval, and then thaws overdue ranges. Call it in a loop.
func (w *Watchdog) CheckFence(ctx context.Context) error {
	for w.View.WaitWithTimeout(ctx, watchdogInterval, w.hasDecisionToApply) {
		if err := w.applyDecision(ctx); err != nil {
			return err
		}
	}
	return w.thawOverdueRanges(ctx)
}

func (w *Watchdog) hasDecisionToApply(state *shardmap.State) bool {
	cut := getCut(state)
	return cut != nil && cut.Decision != shardmap.DecisionPending && cut.ID != w.appliedCutID &&
		slices.Contains(ListServingShards(state.Map), w.Shard)
}

func (w *Watchdog) applyDecision(ctx context.Context) error {
	state := w.View.GetState()
	if !w.hasDecisionToApply(state) {
		return nil
	}
	cut := getCut(state)
	isFinished := func(state *shardmap.State) bool { return getCut(state) == nil || getCut(state).ID != cut.ID }
	if !w.View.WaitWithTimeout(ctx, decisionGracePeriod, isFinished) {
		if err := w.Fence.ApplyDecision(ctx, cut); err != nil {
			return err
		}
	}
	w.appliedCutID = cut.ID
	return nil
}

// thawOverdueRanges ends a freeze even if the map is unreachable.
func (w *Watchdog) thawOverdueRanges(ctx context.Context) error {
	if !w.View.GetState().Map.Move.IsFencedByRange() {
		return nil
	}
	cut, err := w.Fence.FindFrozenCut(ctx)
	switch {
	case err != nil:
		return err
	case cut == nil:
		w.hasSeenThawed = true
	case cut.ID != w.frozenCutID:
		w.frozenCutID, w.frozenTime = cut.ID, time.Now()
	case w.hasSeenThawed && time.Since(w.frozenTime) >= thawDelay:
		w.Logger.Warn("thawing the ranges of an undecided cut", "cut_id", cut.ID)
		return w.Fence.ThawRanges(ctx, cut)
	}
	return nil
}

package workflow

import (
	"cmp"
	"context"
	"time"

	"github.com/pgrekey/pgrekey/internal/cluster/eventlog"
	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

// recordEvent calls write in the background, because no step of a move may wait for a report.
func (w *Workflow) recordEvent(ctx context.Context, write func(context.Context) error) {
	go func() {
		if err := write(context.WithoutCancel(ctx)); err != nil {
			w.Logger.Warn("cannot record an event", "error", err)
		}
	}()
}

func (w *Workflow) recordPlan(ctx context.Context, plan *preflight.Plan) {
	convertEstimates := func(estimates []preflight.ShardEstimate) (loads []eventlog.ShardLoad) {
		for _, estimate := range estimates {
			loads = append(loads, eventlog.ShardLoad(estimate))
		}
		return loads
	}
	event := eventlog.Plan{
		LayoutID: plan.Target.ID, OldKeyColumns: plan.CurrentKeyColumns, Before: convertEstimates(plan.Before),
		After: convertEstimates(plan.After),
	}
	w.recordEvent(ctx, func(ctx context.Context) error {
		return eventlog.Plans.PutRecord(ctx, w.Store, int64(event.LayoutID), event)
	})
}

func (w *Workflow) recordCutEvent(ctx context.Context, move *shardmap.Move, batch cutover.Batch, writePause time.Duration, cutError error) {
	event := eventlog.Cut{
		Time: time.Now(), LayoutID: move.Target.ID, RangeCount: len(batch.Ranges), IsRollback: batch.IsRollback,
		HasFailed: cutError != nil, WritePauseMS: 1000 * writePause.Seconds(),
	}
	w.recordEvent(ctx, func(ctx context.Context) error {
		return eventlog.Cuts.PutRecord(ctx, w.Store, event.Time.UnixNano(), event)
	})
}

// recordVerification records the end of move.Verification. mismatch is empty if the layouts match.
func (w *Workflow) recordVerification(ctx context.Context, move *shardmap.Move, mismatch string) {
	event := eventlog.Verification{
		Time: time.Now(), LayoutID: move.Target.ID, Seconds: time.Since(move.Verification.StartTime).Seconds(),
		RangeCount: move.Verification.Ranges.CountRanges(), Mismatch: eventlog.TruncateText(mismatch),
	}
	w.recordEvent(ctx, func(ctx context.Context) error {
		return eventlog.Verifications.PutRecord(ctx, w.Store, event.Time.UnixNano(), event)
	})
}

// recordOutcomes completes the audit log until ctx ends. It begins with the newest request, which a deposed leader may have missed.
func (w *Workflow) recordOutcomes(ctx context.Context) {
	var previous shardmap.Request
	record := func(request shardmap.Request) {
		w.recordEvent(ctx, func(ctx context.Context) error { return eventlog.RecordOutcome(ctx, w.Store, &request) })
	}
	// The condition sees each new state, and never ends the wait.
	_, _ = w.Shuffle.View.WaitUntil(ctx, func(state *shardmap.State) bool {
		if state.Map == nil {
			return false
		}
		move := cmp.Or(state.Map.Move, state.Map.LastMove)
		if move == nil || move.Request == nil || *move.Request == previous {
			return false
		}
		if previous.ID != 0 && previous.ID != move.Request.ID && !previous.IsDone {
			record(previous)
		}
		if previous = *move.Request; previous.IsDone {
			record(previous)
		}
		return false
	})
}

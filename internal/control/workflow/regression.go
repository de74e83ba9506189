package workflow

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/regression"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A task judges the routers' statements in the background, and each step of a cutover only reads its newest result.
// So neither the comparison nor an absent router delays a cut.

const (
	// samplesPerInterval is how often the routers are asked in each of the regression.IntervalCount parts of a window.
	samplesPerInterval = 4
	// holdPollInterval is the time that one step waits during a hold.
	holdPollInterval = 250 * time.Millisecond
)

// trafficVerdict is the result of one comparison, over the window that ends at endTime.
type trafficVerdict struct {
	layoutID int
	window   time.Duration
	// startTime is when this leader's observation began.
	startTime, endTime time.Time
	findings           []regression.Finding
}

// getGuardWindow returns the period that the running request of move judges.
func getGuardWindow(move *shardmap.Move) (window time.Duration, isHeld bool) {
	if request := move.Request; request != nil && !request.IsDone && request.Hold > 0 {
		return min(request.Hold, regression.MaxWindow), true
	}
	return regression.MaxWindow, false
}

// needsTrafficVerdict reports whether a cutover could use one, now or later.
func needsTrafficVerdict(state *shardmap.State) bool {
	if state.Map == nil || state.Map.Move == nil || !state.Map.Move.HasMovedRanges() {
		return false
	}
	_, isHeld := getGuardWindow(state.Map.Move)
	return isHeld || !state.Map.Move.IsFullyMoved()
}

// judgeTraffic stores a new verdict after each collection of the routers' reports, until ctx ends.
func (w *Workflow) judgeTraffic(ctx context.Context, verdict *atomic.Pointer[trafficVerdict]) {
	if w.Traffic == nil {
		return
	}
	client := w.Traffic.NewMeterClient()
	defer client.CloseIdleConnections()
	var history regression.History
	for ctx.Err() == nil {
		state := w.Shuffle.View.GetState()
		if previous := verdict.Load(); !needsTrafficVerdict(state) || previous != nil && previous.layoutID != state.Map.Move.Target.ID {
			history = regression.History{}
			verdict.Store(nil)
			_, _ = w.Shuffle.View.WaitUntil(ctx, needsTrafficVerdict) // The loop's condition checks ctx.
			continue
		}
		layoutID := state.Map.Move.Target.ID
		window, isHeld := getGuardWindow(state.Map.Move)
		sampleInterval, sampleTime := window/(regression.IntervalCount*samplesPerInterval), time.Now()
		history.AddReports(sampleTime, w.Traffic.CollectMeterReports(ctx, client, layoutID))
		verdict.Store(&trafficVerdict{layoutID, window, history.StartTime, history.EndTime, history.ListFindings(window, !isHeld)})
		w.Shuffle.View.WaitWithTimeout(ctx, sampleInterval-time.Since(sampleTime), func(newest *shardmap.State) bool {
			if !needsTrafficVerdict(newest) {
				return true
			}
			newWindow, _ := getGuardWindow(newest.Map.Move)
			return newWindow != window
		})
	}
}

// requireHealthyTraffic ends a cutover instead of running next if statements got worse, and holds each of its steps.
func requireHealthyTraffic(next step) step {
	return func(d *driver, ctx context.Context, shardMap *shardmap.Map) error {
		move, request, verdict := shardMap.Move, shardMap.Move.Request, d.trafficVerdict.Load()
		window, _ := getGuardWindow(move)
		if _, pendingCount := cutover.ListPendingRanges(move, request, false); !move.HasMovedRanges() || pendingCount == 0 && request.Hold == 0 {
			return next(d, ctx, shardMap)
		}
		isCurrent := verdict != nil && verdict.layoutID == move.Target.ID && verdict.window == window
		if isCurrent && len(verdict.findings) > 0 && request.OnRegression != shardmap.RegressionContinue {
			return d.endCutover(ctx, shardMap, verdict)
		}
		switch {
		case !cutover.IsAtEndOfStep(move):
			return next(d, ctx, shardMap)
		case move.Hold.TransferEpoch != move.TransferEpoch || move.Hold.StartTime.IsZero():
			return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) {
				newest.Move.Hold = shardmap.Hold{TransferEpoch: move.TransferEpoch, StartTime: time.Now()}
			})
		// A new leader observes a whole window itself.
		case isCurrent && verdict.endTime.Sub(move.Hold.StartTime) >= request.Hold && verdict.endTime.Sub(verdict.startTime) >= window:
			return next(d, ctx, shardMap)
		}
		return timeutil.Sleep(ctx, holdPollInterval)
	}
}

// endCutover fails the running cutover, or replaces it by a rollback.
func (d *driver) endCutover(ctx context.Context, shardMap *shardmap.Map, verdict *trafficVerdict) error {
	move := shardMap.Move
	reason := fmt.Sprintf("with %d of %d ranges moved, these statements were worse on the new layout throughout the last %s:%s",
		move.CountMovedRanges(), move.Target.CountAssignedRanges(), verdict.window, regression.DescribeFindings(verdict.findings))
	d.Logger.Warn("a cutover has made statements worse", "reason", reason)
	remedy := "Run `pgrekey reshard rollback`, or remove the cause and repeat the cutover; `--on-regression continue` accepts it"
	if move.Request.OnRegression == shardmap.RegressionRollback {
		rollback := shardmap.Request{
			Command: shardmap.CommandRollback, IgnoredSlots: move.Request.IgnoredSlots, CutoverID: move.Request.ID, Regression: reason,
		}
		refusal := d.checkRequestConsumers(ctx, &rollback)
		if refusal == nil {
			return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) {
				rollback.ID = newest.Epoch
				newest.ReplaceRequest(&rollback)
			})
		}
		remedy = "Its rollback is refused: " + refusal.Error()
	}
	return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) {
		newest.Move.Request.IsDone, newest.Move.Request.Error = true, "the cutover has stopped: "+reason+"\n"+remedy
	})
}

// checkGuardOptions refuses values that the command line cannot express or that give no evidence.
func checkGuardOptions(request *shardmap.Request) error {
	switch action := cmp.Or(request.OnRegression, shardmap.RegressionStop); {
	case action != shardmap.RegressionStop && action != shardmap.RegressionRollback && action != shardmap.RegressionContinue:
		return newRefusalError("--on-regression is %q; use stop, rollback or continue", action)
	case request.Hold != 0 && request.Hold < regression.MinWindow:
		return newRefusalError("--hold is %s; use at least %s", request.Hold, regression.MinWindow)
	case request.StepPercent < 0 || request.StepPercent > 100:
		return newRefusalError("--step must be from 1 to 100, not %d", request.StepPercent)
	case request.StepPercent > 0 && request.Hold == 0:
		return newRefusalError("--step needs --hold")
	}
	return nil
}

// MirrorReads has the routers repeat a share of their reads on the new layout, and returns after request.Duration.
func (w *Workflow) MirrorReads(ctx context.Context, request regression.MirrorRequest) (*regression.MirrorReport, error) {
	state, err := w.loadState(ctx)
	if err != nil {
		return nil, err
	}
	switch move := state.Map.Move; {
	case !(request.Percent > 0 && request.Percent <= 100):
		return nil, newRefusalError("--percent must be above 0 and at most 100, not %v", request.Percent)
	case move == nil:
		return nil, errNoMove
	case move.Phase != shardmap.PhaseStreaming:
		return nil, newRefusalError("reads are mirrored in the phase streaming, but the phase is %s; `pgrekey reshard status` shows the progress", move.Phase)
	case move.HasMovedRanges():
		return nil, newRefusalError("reads are mirrored only while no range is moved, but %d are; `pgrekey reshard rollback` moves them back",
			move.CountMovedRanges())
	}
	return w.Traffic.MirrorReads(ctx, request)
}

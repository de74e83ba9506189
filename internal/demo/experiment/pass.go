package experiment

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/demo/measure"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
)

// warmUpDuration is the unmeasured load that fills the routers' pools and plan caches.
const warmUpDuration = 3 * time.Second

// runPass returns the figures so far, also with an error.
func (r *runner) runPass(ctx context.Context, pass Pass) (move *Move, err error) {
	move = &Move{Name: pass.Name, MachineRoles: r.describeMachines(), passTime: history.GetTime()}
	for _, load := range pass.Loads {
		move.WriteRate, move.ReadRate = move.WriteRate+load.WriteRate, move.ReadRate+load.ReadRate
	}
	if pass.Prepare != nil {
		if err := r.runStep(ctx, Step{Text: "prepare", Action: pass.Prepare}); err != nil {
			return move, err
		}
	}
	for ; len(pass.Steps) > 1 && strings.HasPrefix(pass.Steps[0].Text, "throttle"); pass.Steps = pass.Steps[1:] {
		if err := r.runStep(ctx, pass.Steps[0]); err != nil {
			return move, err
		}
	}
	type stage func(context.Context, Pass, *Move) error
	stages := []stage{r.measureBaselines, r.predictDuration, r.repeatSteps, r.measureAfter, r.checkPass}
	if pass.Undo != nil {
		stages = []stage{r.measureBaselines, r.predictDuration, r.repeatSteps, r.checkPass, r.undoPass, r.measureAfter}
	}
	for index := 0; index < len(stages) && err == nil; index++ {
		err = stages[index](ctx, pass, move)
	}
	return move, err
}

func (r *runner) runStep(ctx context.Context, step Step) error {
	ReportProgress(r.Progress, "step %s", step.Text)
	ctx, cancel := context.WithTimeoutCause(ctx, r.StepTimeout+step.Delay, fmt.Errorf("the step %q took over %s", step.Text, r.StepTimeout))
	defer cancel()
	if step.Action != nil {
		return step.Action(ctx, r.Connection)
	}
	return step.Run(ctx, r.Testbed.Cluster)
}

func (r *runner) measureBaselines(ctx context.Context, pass Pass, move *Move) (err error) {
	// Only the first layout has the placement of the dataset.
	if r.MeasuresReferences && r.BaselineDuration > 0 && r.View.GetState().Map.Current.ID == 1 {
		ReportProgress(r.Progress, "measuring bare PostgreSQL")
		dsns, err := r.Testbed.ListPrimaryDSNs(ctx, tempcluster.LayoutCurrent)
		if err != nil {
			return err
		}
		if err := r.startLoad(ctx, pass, Load.splitByShard, dsns); err != nil {
			return err
		}
		move.Bare = r.measureLoad(ctx, r.BaselineDuration)
	}
	if err := r.startLoad(ctx, pass, Load.splitByRouter, r.ListRouterDSNs()); err != nil {
		return err
	}
	ReportProgress(r.Progress, "the load is running: %g writes/s and %g reads/s", move.WriteRate, move.ReadRate)
	move.Before = r.measureLoad(ctx, r.BaselineDuration)
	return context.Cause(ctx)
}

func (r *runner) startLoad(ctx context.Context, pass Pass, split func(Load, []string) []Load, dsns []string) error {
	var loads []Load
	for _, load := range pass.Loads {
		loads = append(loads, split(load, dsns)...)
	}
	if err := r.cluster.SetLoad(ctx, loads); err != nil {
		return err
	}
	return timeutil.Sleep(ctx, min(warmUpDuration, r.BaselineDuration))
}

// measureLoad returns early if ctx ends.
func (r *runner) measureLoad(ctx context.Context, duration time.Duration) measure.Interval {
	startTime := r.sampler.TakeSample(ctx)
	_ = timeutil.Sleep(ctx, duration)
	return r.sampler.MeasureInterval(startTime, r.sampler.TakeSample(ctx))
}

func (r *runner) measureAfter(ctx context.Context, _ Pass, move *Move) error {
	move.After = r.measureLoad(ctx, r.FinalDuration)
	return context.Cause(ctx)
}

func (r *runner) undoPass(ctx context.Context, pass Pass, _ *Move) error {
	if err := r.runStep(ctx, Step{Text: "undo", Action: pass.Undo}); err != nil {
		return err
	}
	return r.startLoad(ctx, pass, Load.splitByRouter, r.ListRouterDSNs())
}

// predictDuration runs `reshard plan` with the flags of the first step, if that starts a move.
func (r *runner) predictDuration(ctx context.Context, pass Pass, move *Move) error {
	arguments := slices.DeleteFunc(slices.Clone(pass.Steps[0].Arguments), func(argument string) bool { return argument == "--wait" })
	if !r.MeasuresReferences || len(arguments) == 0 || arguments[1] != "start" && arguments[1] != "run" {
		return nil
	}
	arguments[1] = "plan"
	output, err := r.Testbed.RunCommand(ctx, append(arguments, "--json")...)
	if err != nil {
		return err
	}
	var plan struct {
		EstimatedSeconds float64 `json:"estimated_seconds"`
	}
	err = json.Unmarshal(output, &plan)
	move.PredictedSeconds = plan.EstimatedSeconds
	return err
}

func (r *runner) repeatSteps(ctx context.Context, pass Pass, move *Move) error {
	startTime := time.Now()
	err := r.measureSteps(ctx, pass, move)
	for err == nil && time.Since(startTime) < r.MinDuration {
		err = r.measureSteps(ctx, pass, &Move{})
	}
	return err
}

// measureSteps runs the steps once and sets the figures of move, also if a step fails.
func (r *runner) measureSteps(ctx context.Context, pass Pass, move *Move) (err error) {
	startTime := r.sampler.TakeSample(ctx)
	var stepChanges []PhaseChange
	var cutOverTime history.Time
	for index := 0; index < len(pass.Steps) && err == nil; index++ {
		stepChanges = append(stepChanges, PhaseChange{Time: history.GetTime(), Phase: pass.Steps[index].Text})
		if err = r.runStep(ctx, pass.Steps[index]); err == nil && pass.Peer == nil && !move.IsComplete {
			err = r.updateMove(ctx, move)
			cutOverTime = r.sampler.TakeSample(ctx)
		}
	}
	changes := slices.DeleteFunc(slices.Clone(r.getTimeline().Phases), func(change PhaseChange) bool { return change.Time < startTime })
	changes = slices.Insert(changes, 0, PhaseChange{Time: startTime, Phase: phasePlanning})
	endTime := r.sampler.TakeSample(ctx)
	if !move.IsComplete {
		cutOverTime = endTime
	}
	if pass.Peer != nil {
		changes, move.IsComplete, move.CopiedBytes = stepChanges, err == nil, pass.Peer.GetCopiedBytes()
	}
	move.measurePhases(r.sampler, r.statuses, append(changes, PhaseChange{Time: endTime}), cutOverTime)
	return err
}

// updateMove copies the figures of the running move. If every range is cut over, it also waits until all standbys have the data.
func (r *runner) updateMove(ctx context.Context, move *Move) error {
	ctx, cancel := context.WithTimeout(ctx, r.StepTimeout)
	defer cancel()
	state, err := r.Store.LoadState(ctx)
	if err != nil || !state.Map.Move.IsFencedByRange() {
		return err
	}
	stored := state.Map.Move
	move.IsComplete = stored.IsFullyMoved()
	move.CopiedBytes, move.Prediction = stored.CopiedBytes, stored.Prediction
	move.MedianWritePauseMS, move.MaxWritePauseMS = stored.WritePauses.ComputeMedianMS(), stored.MaxWritePause.Milliseconds()
	if !move.IsComplete || r.ExpectsFaults {
		return nil
	}
	return r.WaitForReplicas(ctx, tempcluster.LayoutTarget)
}

// checkPass stops the load. A peer promises no limit on errors and waits, so they are only reported.
func (r *runner) checkPass(ctx context.Context, pass Pass, move *Move) error {
	limits := Limits{StartTime: move.passTime, AllowErrors: r.ExpectsFaults || pass.Peer != nil}
	if !limits.AllowErrors {
		limits.WriteWaitLimit = tempcluster.WriteWaitLimit
	}
	listDSNs := r.listRecoveredOwners
	if pass.Peer != nil {
		listDSNs = pass.Peer.WaitForTargets
	}
	return r.runStep(ctx, Step{Text: "check the history", Action: func(ctx context.Context, _ *Connection) error {
		if err := r.cluster.SetLoad(ctx, nil); err != nil {
			return err
		}
		dsns, err := listDSNs(ctx)
		if err != nil {
			return err
		}
		move.Report, err = r.cluster.CheckHistory(ctx, dsns, limits)
		return err
	}})
}

func (r *runner) listRecoveredOwners(ctx context.Context) ([]string, error) {
	if err := r.WaitForReplicas(ctx, tempcluster.LayoutCurrent); err != nil {
		return nil, err
	}
	return r.Testbed.ListOwnerDSNs(ctx)
}

package deployment

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/bootstrap"
	"github.com/pgrekey/pgrekey/internal/timeutil"
	"github.com/pgrekey/pgrekey/test/deployment/worker"
	"github.com/pgrekey/pgrekey/test/experiment"
	"github.com/pgrekey/pgrekey/test/harness"
	"github.com/pgrekey/pgrekey/test/history"
)

// warmUpDuration is the unmeasured load that fills the routers' pools and plan caches.
const warmUpDuration = 3 * time.Second

// runPass measures the load at loadFactor without a move, and then runs the script until MinDuration has passed.
func (r *runner) runPass(ctx context.Context, steps []experiment.Step, loadFactor float64) (move *Move, err error) {
	move = &Move{WriteRate: r.WriteRate * loadFactor, ReadRate: r.ReadRate * loadFactor}
	if r.BaselineDuration > 0 {
		if move.Bare, err = r.measureBareLoad(ctx, move); err != nil {
			return nil, err
		}
	}
	// With one generator for each router, a failed router blocks only its own clients.
	var loads []worker.Load
	generatorCount := float64(len(r.routerDSNs) * len(r.machines.loadAddresses))
	for _, dsn := range r.routerDSNs {
		for range r.machines.loadAddresses {
			loads = append(loads, worker.Load{DSN: dsn, WriteRate: move.WriteRate / generatorCount, ReadRate: move.ReadRate / generatorCount, PartialKeyShare: r.PartialKeyShare})
		}
	}
	if move.Before, err = r.measureLoad(ctx, loads); err != nil {
		return nil, err
	}
	if move.PredictedSeconds, err = r.predictSeconds(ctx, steps); err != nil {
		return nil, err
	}
	reportProgress(r.Progress, "the load is running")
	startTime := time.Now()
	err = r.measureScript(ctx, steps, move)
	for err == nil && time.Since(startTime) < r.MinDuration {
		err = r.measureScript(ctx, steps, &Move{})
	}
	return move, err
}

// measureBareLoad sends an equal share of the move's load to each primary, without a router. The cluster must be on its first layout.
func (r *runner) measureBareLoad(ctx context.Context, move *Move) (Interval, error) {
	dsns, err := r.testbed.ListPrimaryDSNs(ctx, harness.LayoutCurrent)
	if err != nil || r.view.GetState().Map.Current.ID != r.firstLayoutID {
		return Interval{}, err
	}
	reportProgress(r.Progress, "measuring bare PostgreSQL")
	const connectionCount = 32
	var loads []worker.Load
	for index, dsn := range dsns {
		loads = append(loads, worker.Load{
			IsDirect: true, ShardIndex: index, DSN: dsn + "&search_path=public", ConnectionCount: connectionCount,
			WriteRate: move.WriteRate / float64(len(dsns)), ReadRate: move.ReadRate / float64(len(dsns)),
		})
	}
	return r.measureLoad(ctx, loads)
}

// measureLoad replaces the load, and measures it for BaselineDuration.
func (r *runner) measureLoad(ctx context.Context, loads []worker.Load) (Interval, error) {
	if err := r.machines.setLoad(ctx, loads); err != nil || r.BaselineDuration == 0 {
		return Interval{}, err
	}
	startTime := history.GetTime() + int64(warmUpDuration)
	err := timeutil.Sleep(ctx, warmUpDuration+r.BaselineDuration)
	return r.sampler.measureInterval(startTime, r.sampler.takeSample(ctx)), err
}

// predictSeconds runs `reshard plan` with the flags of the script's first step, if that starts a move.
func (r *runner) predictSeconds(ctx context.Context, steps []experiment.Step) (float64, error) {
	arguments := slices.DeleteFunc(slices.Clone(steps[0].Arguments), func(argument string) bool { return argument == "--wait" })
	if len(arguments) == 0 || arguments[1] != "start" && arguments[1] != "run" {
		return 0, nil
	}
	arguments[1] = "plan"
	output, err := r.testbed.RunCommand(ctx, append(arguments, "--json")...)
	if err != nil {
		return 0, err
	}
	var plan struct {
		EstimatedSeconds float64 `json:"estimated_seconds"`
	}
	err = json.Unmarshal(output, &plan)
	reportProgress(r.Progress, "the plan predicts %.0f s", plan.EstimatedSeconds)
	return plan.EstimatedSeconds, err
}

// measureScript runs steps once and sets the figures of move, also if a step fails.
func (r *runner) measureScript(ctx context.Context, steps []experiment.Step, move *Move) error {
	startTime, endTime := r.sampler.takeSample(ctx), history.Time(0)
	defer func() {
		scriptEndTime := r.sampler.takeSample(ctx)
		if !move.IsCutOver {
			endTime = scriptEndTime
		}
		move.measurePhases(r.sampler, r.getTimeline().Phases, startTime, endTime, scriptEndTime)
	}()
	for _, step := range steps {
		reportProgress(r.Progress, "step %s", step.Text)
		stepCtx, cancel := context.WithTimeoutCause(ctx, r.StepTimeout+step.Delay, fmt.Errorf("the step took over %s", r.StepTimeout))
		err := step.Run(stepCtx, r.testbed.Cluster)
		if err == nil && !move.IsCutOver {
			err = r.updateMove(stepCtx, move)
			endTime = r.sampler.takeSample(ctx)
		}
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

// updateMove copies the move's status. If every range is cut over, it also waits until all standbys have the data.
func (r *runner) updateMove(ctx context.Context, move *Move) error {
	status, err := r.testbed.GetMoveStatus(ctx)
	if err != nil {
		return err
	}
	move.IsCutOver, move.CopiedBytes = status.IsCutOver(), status.CopiedBytes
	move.MedianWritePauseMS, move.MaxWritePauseMS = status.MedianWritePauseMS, status.MaxWritePauseMS
	if !move.IsCutOver || r.ExpectsFaults {
		return nil
	}
	return r.waitForReplicas(ctx, harness.LayoutTarget)
}

// waitForReplicas waits until every standby of layout has replayed the present WAL of its primary.
func (r *runner) waitForReplicas(ctx context.Context, layout string) error {
	shardMap := r.view.GetState().Map
	shards := shardMap.Current.Shards
	if layout == harness.LayoutTarget {
		shards = shardMap.Move.Target.Shards
	}
	if err := bootstrap.WaitUntilReady(ctx, r.view, r.connector, shards); err != nil {
		return err
	}
	dsns, err := r.testbed.ListPrimaryDSNs(ctx, layout)
	if err != nil {
		return err
	}
	return experiment.WaitForStandbys(ctx, dsns, r.Cluster.ReplicaCount-1)
}

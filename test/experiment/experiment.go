// Package experiment runs a script of reshard commands under load on a temporary
// cluster, and measures it. The demo and the benchmark are both experiments.
package experiment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/pgrekey/pgrekey/internal/timeutil"
	"github.com/pgrekey/pgrekey/test/harness"
	"github.com/pgrekey/pgrekey/test/history"
	"github.com/pgrekey/pgrekey/test/workload"
)

// warmUpDuration is the unmeasured load that fills the routers' pools and plan caches.
const warmUpDuration = 3 * time.Second

// Config describes one experiment.
type Config struct {
	Cluster          harness.ClusterOptions
	TargetShardCount int
	Shape            workload.Shape
	// ByteCount is the logical size of the dataset.
	ByteCount int64
	Load      workload.Config
	// Script is the input of ParseScript.
	Script string
	// BaselineDuration is the time under load before the script, and FinalDuration the time after it.
	BaselineDuration, FinalDuration time.Duration
	// HistoryPath, unless empty, receives the history.
	HistoryPath string
	// KeepCluster leaves the cluster running.
	KeepCluster bool
	// Progress receives one line for each stage, and the figures of a script that fails or is interrupted.
	Progress io.Writer
}

// runner holds the state of Run. The measured move ends when every range is
// first cut over and replicated or, if that never happens, with the script.
type runner struct {
	Config
	testbed   *harness.Testbed
	result    *Result
	startTime time.Time

	baselineStart, moveStart, provisioningEnd, moveEnd *usage
	moveEndTime, scriptEndTime                         history.Time
}

// Run runs the experiment and removes its cluster, also if ctx is cancelled. A violation is not an error: see Result.Report.
func Run(ctx context.Context, config Config) (result *Result, err error) {
	steps, err := ParseScript(config.Script, config.TargetShardCount)
	if err != nil {
		return nil, err
	}
	config.Cluster.ReplicaCount = cmp.Or(config.Cluster.ReplicaCount, 3)
	testbed, err := harness.CreateTestbed(config.Cluster, config.Shape, config.ByteCount)
	if err != nil {
		return nil, err
	}
	r := &runner{Config: config, testbed: testbed, result: newResult(config, testbed.Dataset), startTime: time.Now()}
	defer func() {
		if ctx.Err() == nil && (err != nil || !result.Report.HasPassed()) {
			fmt.Fprint(config.Progress, testbed.FormatLogTails())
		}
		if config.KeepCluster {
			r.reportStage("Keeping the cluster; stop it with `pgrekey cluster down --data-dir %s`", testbed.DataDirectory)
			return
		}
		r.reportStage("Removing the cluster")
		err = errors.Join(err, testbed.Destroy())
	}()
	return r.result, r.runStages(ctx, steps)
}

func (r *runner) reportStage(format string, arguments ...any) {
	fmt.Fprintf(r.Progress, "[%5.1f s] %s\n", time.Since(r.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

func (r *runner) runStages(ctx context.Context, steps []Step) error {
	initialRows, err := r.prepareCluster(ctx)
	if err != nil {
		return err
	}
	if err := r.runBaseline(ctx); err != nil {
		return err
	}
	getStreamSamples := r.watchStreams(ctx)
	defer getStreamSamples()
	if err = r.runScript(ctx, steps); err == nil {
		err = timeutil.Sleep(ctx, r.FinalDuration)
	}
	if err != nil {
		return errors.Join(err, r.reportIncompleteRun(getStreamSamples()))
	}
	r.computeStreams(getStreamSamples())
	r.testbed.StopLoad()
	r.computeThroughput()
	r.computeLatency()
	if r.HistoryPath != "" {
		if err := r.testbed.History.Save(r.HistoryPath); err != nil {
			return err
		}
	}

	r.reportStage("Checking %d requests against the rows on the shards", len(r.testbed.History))
	dsns, err := r.testbed.ListOwnerDSNs(ctx)
	if err != nil {
		return err
	}
	finalRows, err := readDistribution(ctx, dsns)
	if err != nil {
		return err
	}
	// The plan has seen the earlier writes, so they would flatter its layout.
	r.result.BalanceBefore, r.result.BalanceAfter = initialRows.computeBalance(r.testbed.History, 0), finalRows.computeBalance(r.testbed.History, r.provisioningEnd.time)
	r.result.Report, err = r.testbed.CheckHistory(ctx, dsns)
	return err
}

func (r *runner) prepareCluster(ctx context.Context) (distribution, error) {
	r.reportStage("Starting %d shards of %d replicas, keyed by %s", r.Cluster.ShardCount, r.Cluster.ReplicaCount, workload.OldKey)
	if err := r.testbed.Start(ctx); err != nil {
		return nil, err
	}
	r.reportStage("Seeding %d invoices (%s)", r.result.RowCount, humanize.SI(float64(r.ByteCount), "B"))
	dsns, err := r.testbed.ListOwnerDSNs(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.testbed.Dataset.Seed(ctx, dsns); err != nil {
		return nil, err
	}
	if err := WaitForStandbys(ctx, dsns, r.Cluster.ReplicaCount-1); err != nil {
		return nil, err
	}
	if err := checkpointReplicas(ctx, r.testbed.Cluster); err != nil {
		return nil, err
	}
	syscall.Sync() // The kernel would write the standbys' copies of the seed in one burst, 30 s later.
	return readDistribution(ctx, dsns)
}

func (r *runner) runBaseline(ctx context.Context) (err error) {
	r.reportStage("Sending %g writes/s and %g reads/s", r.Load.WriteRate, r.Load.ReadRate)
	if err := r.testbed.StartLoad(ctx, r.Load); err != nil {
		return err
	}
	if err := timeutil.Sleep(ctx, warmUpDuration); err != nil {
		return err
	}
	if r.baselineStart, err = measureUsage(ctx, r.testbed.Cluster); err != nil {
		return err
	}
	if err := timeutil.Sleep(ctx, r.BaselineDuration); err != nil {
		return err
	}
	if r.moveStart, err = measureUsage(ctx, r.testbed.Cluster); err != nil {
		return err
	}
	for role, seconds := range r.moveStart.cpuSeconds {
		r.result.CoresBeforeByRole[role] = divide(seconds-r.baselineStart.cpuSeconds[role], computeSeconds(r.baselineStart.time, r.moveStart.time))
	}
	return nil
}

// watchProvisioning measures the usage when the target shards have started.
// getUsage stops the watch and returns that usage, or nil if the move has not got so far.
func (r *runner) watchProvisioning(ctx context.Context) (getUsage func() *usage) {
	ctx, cancel := context.WithCancel(ctx)
	measured := make(chan *usage, 1)
	go func() {
		defer close(measured)
		_, err := r.testbed.WaitForMoveStatus(ctx, func(status *harness.MoveStatus) bool {
			return !slices.Contains([]string{harness.PhaseNone, harness.PhaseProvisioning}, status.Phase)
		})
		if err == nil {
			result, _ := measureUsage(ctx, r.testbed.Cluster)
			measured <- result
		}
	}()
	return func() *usage {
		cancel()
		return <-measured
	}
}

func (r *runner) runScript(ctx context.Context, steps []Step) error {
	getProvisioningUsage := r.watchProvisioning(ctx)
	defer getProvisioningUsage()
	for index, step := range steps {
		if err := r.runStep(ctx, step); err != nil {
			return err
		}
		r.scriptEndTime = history.GetTime()
		status, err := r.testbed.GetMoveStatus(ctx)
		if err != nil {
			return err
		}
		r.result.MaxWritePauseMS = max(r.result.MaxWritePauseMS, status.MaxWritePauseMS)
		r.result.MedianWritePauseMS, r.result.Prediction = status.MedianWritePauseMS, nil
		if status.IsCutOver() || status.Phase == harness.PhaseRetired {
			r.result.Prediction = &status.Prediction
		}
		if r.moveEnd == nil && (status.IsCutOver() || index == len(steps)-1) {
			r.provisioningEnd = cmp.Or(getProvisioningUsage(), r.moveStart)
			if err := r.endMove(ctx, status); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *runner) runStep(ctx context.Context, step Step) error {
	stepStart := history.GetTime()
	if len(step.Arguments) > 0 {
		r.reportStage("pgrekey %s", strings.Join(step.Arguments, " "))
	}
	err := step.Run(ctx, r.testbed.Cluster)
	r.result.Steps = append(r.result.Steps, StepResult{Text: step.Text, Seconds: computeSeconds(stepStart, history.GetTime()), startTime: stepStart})
	return err
}

func (r *runner) endMove(ctx context.Context, status *harness.MoveStatus) error {
	dsns, err := r.testbed.ListPrimaryDSNs(ctx, harness.LayoutTarget)
	if err != nil {
		return err
	}
	if err := WaitForStandbys(ctx, dsns, r.Cluster.ReplicaCount-1); err != nil {
		return err
	}
	r.moveEndTime = history.GetTime()
	r.result.IsCutOver, r.result.CopiedBytes, r.result.PhaseSeconds = status.IsCutOver(), status.CopiedBytes, status.PhaseSeconds
	r.moveEnd, err = measureUsage(ctx, r.testbed.Cluster)
	return err
}

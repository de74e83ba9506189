// Package experiment moves a cluster under load, measures the move, and checks the clients' history.
// It is the one runner of the demo, the fault tests and the benchmarks.
// All times come from history.GetTime, so a step of the wall clock affects no result.
package experiment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/demo/measure"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
)

const (
	defaultStepTimeout = time.Hour
	// stopTimeout exceeds the timeout of a request of the load.
	stopTimeout = time.Minute
)

// Pass is one measured move.
type Pass struct {
	Name string
	// Loads has total rates.
	Loads []Load
	// Steps that begin the script with `throttle` configure the move, so they precede its plan and its clock.
	Steps []Step
	// Peer is nil unless Steps move the data without pgrekey. Each step is then a phase, and the clock ends with the last.
	Peer Peer
	// Prepare, unless nil, runs before anything is measured.
	Prepare Action
	// Undo, unless nil, returns the cluster to its layout before Steps. It runs after the check, without load.
	Undo Action
}

// Peer is the copy of the data that another system has made.
type Peer interface {
	// WaitForTargets returns the DSNs of the new primaries, when they have every committed change.
	WaitForTargets(ctx context.Context) ([]string, error)
	// GetCopiedBytes returns the logical size of the copy.
	GetCopiedBytes() int64
}

// Config describes one experiment.
type Config struct {
	Passes []Pass
	// BaselineDuration is the time under load before the steps of a pass, and FinalDuration the time after them and after Pass.Undo.
	BaselineDuration, FinalDuration time.Duration
	// MeasuresReferences also measures the load without routers, and records the duration that `reshard plan` predicts.
	MeasuresReferences bool
	// MinDuration is the time for which each pass repeats its steps. Only the first repetition is measured.
	MinDuration time.Duration
	// ExpectsFaults accepts client errors and slow writes.
	ExpectsFaults bool
	// StepTimeout bounds each step and each check. 0 means an hour.
	StepTimeout time.Duration
	// StatusInterval is the time between two runs of `reshard status`, or 0 for none.
	StatusInterval time.Duration
	// ObserveStatus, unless nil, receives each of their results.
	ObserveStatus func(*tempcluster.MoveStatus)
	// ObserveMove, unless nil, receives the figures at the end of each pass, also of one that failed.
	ObserveMove func(*Move)
	// Progress receives a line for each step, phase, election and cause that blocks the move.
	Progress io.Writer
	// ProgressInterval is the time between two lines with the current figures, or 0 for none.
	ProgressInterval time.Duration
}

// Result is the result of Run.
type Result struct {
	Timeline
	Moves []*Move `json:"moves"`
}

// GetViolationError returns an error if the checker found a violation in any pass.
func (r *Result) GetViolationError() (err error) {
	for _, move := range r.Moves {
		if move.Report != nil && !move.Report.HasPassed() {
			err = errors.Join(err, fmt.Errorf("the checker found violations: %v", move.Report.ListViolationKinds()))
		}
	}
	return err
}

// runner holds the state of Run.
type runner struct {
	Config
	*Connection
	cluster     Cluster
	sampler     *measure.Sampler
	statuses    *statusLog
	getTimeline func() Timeline
}

// Run runs the passes without repeating or repairing anything, and stops the load. The result is never nil:
// after an error it has the figures so far. A violation of the history is not an error: see Result.GetViolationError.
func Run(ctx context.Context, cluster Cluster, config Config) (result *Result, err error) {
	ctx, cancel := context.WithCancel(ctx)
	config.StepTimeout = cmp.Or(config.StepTimeout, defaultStepTimeout)
	r := &runner{Config: config, Connection: cluster.GetConnection(), cluster: cluster, statuses: &statusLog{}}
	r.sampler, r.getTimeline = measure.StartSampler(ctx, cluster.ReadSample), recordTimeline(ctx, r.View, r.Progress)
	waitForWatchers := r.startWatchers(ctx)
	result = &Result{}
	for index := 0; index < len(r.Passes) && err == nil; index++ {
		var move *Move
		move, err = r.runPass(ctx, r.Passes[index])
		result.Moves = append(result.Moves, move)
		if r.ObserveMove != nil {
			r.ObserveMove(move)
		}
	}
	result.Timeline = r.getTimeline()
	cancel() // Abandons the local requests that a failed step has left blocked.
	waitForWatchers()
	stopCtx, cancelStop := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
	defer cancelStop()
	return result, errors.Join(err, cluster.SetLoad(stopCtx, nil))
}

// ReportProgress writes one line with the time of day.
func ReportProgress(output io.Writer, format string, arguments ...any) {
	fmt.Fprintf(output, "%.12s %s\n", history.FormatTime(history.GetTime()), fmt.Sprintf(format, arguments...))
}

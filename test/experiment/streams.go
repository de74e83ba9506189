package experiment

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/timeutil"
	"github.com/pgrekey/pgrekey/test/checker"
	"github.com/pgrekey/pgrekey/test/harness"
	"github.com/pgrekey/pgrekey/test/history"
)

const streamSampleInterval = 200 * time.Millisecond

// StreamResult has the figures that come from sampling `reshard status`. docs/testing.md defines them.
type StreamResult struct {
	BackfillSeconds     float64 `json:"backfill_seconds"`
	BackfillMBPerSecond float64 `json:"backfill_mb_per_second"`
	// LagByStep has one element for each step of the script, and one for the time after it.
	LagByStep []checker.Percentiles `json:"lag_by_step"`
}

type streamSample struct {
	time   history.Time
	status *harness.MoveStatus
}

func (s streamSample) isCopying() bool {
	return slices.ContainsFunc(s.status.Sources, func(source harness.SourceStatus) bool {
		return source.Direction == "forward" && source.State == "copying"
	})
}

// watchStreams samples the status until getSamples is called.
func (r *runner) watchStreams(ctx context.Context) (getSamples func() []streamSample) {
	ctx, cancel := context.WithCancel(ctx)
	var samples []streamSample
	var sampling sync.WaitGroup
	sampling.Go(func() {
		for timeutil.Sleep(ctx, streamSampleInterval) == nil {
			if status, err := r.testbed.GetMoveStatus(ctx); err == nil {
				samples = append(samples, streamSample{time: history.GetTime(), status: status})
			}
		}
	})
	return func() []streamSample {
		cancel()
		sampling.Wait()
		return samples
	}
}

func (r *runner) computeStreams(samples []streamSample) {
	result := &r.result.Streams
	if first := slices.IndexFunc(samples, streamSample.isCopying); first >= 0 {
		last := first
		for last < len(samples)-1 && samples[last].isCopying() {
			last++
		}
		result.BackfillSeconds = computeSeconds(samples[first].time, samples[last].time)
		result.BackfillMBPerSecond = divide(float64(samples[last].status.CopiedBytes)/bytesPerMB, result.BackfillSeconds)
	}
	lags := make([][]time.Duration, len(r.result.Steps)+1)
	for _, sample := range samples {
		stepIndex := slices.IndexFunc(r.result.Steps, func(step StepResult) bool { return computeSeconds(step.startTime, sample.time) < step.Seconds })
		if stepIndex < 0 {
			stepIndex = len(r.result.Steps)
		}
		if len(sample.status.Sources) > 0 {
			lags[stepIndex] = append(lags[stepIndex], time.Duration(sample.status.MaxLagSeconds*float64(time.Second)))
		}
	}
	for _, stepLags := range lags {
		result.LagByStep = append(result.LagByStep, checker.ComputePercentiles(stepLags))
	}
}

func (r *Result) writeStreams(table io.Writer) {
	var lags []string
	for stepIndex, lag := range r.Streams.LagByStep {
		name := "after"
		if stepIndex < len(r.Steps) {
			name = r.Steps[stepIndex].Text
		}
		lags = append(lags, fmt.Sprintf("%s %.0f/%.0f/%.0f", name, lag.P50, lag.P99, lag.Max))
	}
	fmt.Fprintf(table, "Backfill\t%.1f s, %.1f MB/s\nLag p50/p99/max ms\t%s\n", r.Streams.BackfillSeconds, r.Streams.BackfillMBPerSecond, strings.Join(lags, ", "))
}

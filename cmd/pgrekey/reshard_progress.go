package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	"github.com/pgrekey/pgrekey/internal/cli/movestatus"
	"github.com/pgrekey/pgrekey/internal/control/api"
	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// The interval between polls is 1/statusPollDivisor of the time waited so far, within these limits.
	minStatusPollInterval = 10 * time.Millisecond
	maxStatusPollInterval = 100 * time.Millisecond
	statusPollDivisor     = 100
	// progressLineInterval spaces the progress lines of an output that is not a terminal, and the reports of a block.
	progressLineInterval = 5 * time.Second
	// blockReportDelay hides a block that resolves by itself at once.
	blockReportDelay = time.Second
	progressBarWidth = 30
)

// activity is what the cluster is doing, and how far it is. Its total is 0 if it has no measure.
type activity struct {
	name           string
	current, total int64
	formatAmount   func(int64) string
}

func describeActivity(status *workflow.Status) activity {
	formatRanges := func(rangeCount int64) string { return fmt.Sprintf("%d ranges", rangeCount) }
	rangeCount, movedCount := int64(status.RangeCount), int64(status.MovedRangeCount)
	request := status.Request
	switch {
	case status.Phase == shardmap.PhaseCopying && status.HasSourceInState(workflow.StateCopying, workflow.StateStarting):
		return activity{"copying", status.CopiedBytes, max(status.EstimatedBytes, status.CopiedBytes), movestatus.FormatByteCount}
	case status.Phase == shardmap.PhaseCopying:
		return activity{name: "building indexes and catching up"}
	case status.Phase != shardmap.PhaseStreaming:
		return activity{name: string(status.Phase)}
	case request == nil || request.IsDone:
		return activity{name: "resynchronizing"}
	case status.AssumptionCheck.CheckedCount < status.AssumptionCheck.ConstraintCount && request.Command != shardmap.CommandAbort:
		return activity{name: "checking the assumptions"}
	case status.HoldSeconds > 0:
		return activity{name: fmt.Sprintf("holding at %d ranges for %s", movedCount, request.Hold)}
	case request.Command == shardmap.CommandCutover && status.IsVerified && status.VerificationTotalBytes == 0:
		return activity{
			"cutting over", movedCount, max(movedCount, int64(cutover.CountRangesAtPercent(status.RangeCount, request.Percent))), formatRanges,
		}
	case request.Command == shardmap.CommandRollback,
		request.Command == shardmap.CommandAbort && movedCount > 0 && status.VerificationTotalBytes == 0:
		return activity{"rolling back", rangeCount - movedCount, rangeCount, formatRanges}
	}
	return activity{"verifying", status.VerificationScannedBytes, status.VerificationTotalBytes, movestatus.FormatByteCount}
}

// progressReporter shows one bar per activity on a terminal, and periodic lines elsewhere.
type progressReporter struct {
	output io.Writer
	// bars is nil unless the output is a terminal.
	bars *mpb.Progress
	bar  *mpb.Bar
	// summary passes the newest text to the goroutine that draws bar.
	summary *atomic.Pointer[string]

	first, last             activity
	startTime, lineTime     time.Time
	blockTime, blockLogTime time.Time
}

// watchStatus shows the progress until isDone returns true. It outlasts an outage of all controllers.
func (r *reshardInvocation) watchStatus(ctx context.Context, isDone func(*workflow.Status) (bool, error)) error {
	reporter := &progressReporter{output: r.stderr}
	if file, isFile := r.stderr.(*os.File); isFile && term.IsTerminal(int(file.Fd())) { //nolint:gosec // A descriptor is small.
		reporter.bars = mpb.New(mpb.WithOutput(file), mpb.WithWidth(progressBarWidth))
		reporter.output = reporter.bars
		defer reporter.bars.Wait()
	}
	for startTime := time.Now(); ; {
		status, err := r.client.GetStatus(ctx)
		if errors.Is(err, api.ErrUnavailable) {
			fmt.Fprintf(reporter.output, "still waiting: %s\n", err)
			continue
		}
		hasEnded := err != nil
		if !hasEnded {
			hasEnded, err = isDone(status)
		}
		if hasEnded {
			reporter.endActivity(err == nil)
			return err
		}
		reporter.reportActivity(describeActivity(status))
		reporter.reportBlock(status.BlockedReason)
		time.Sleep(min(max(time.Since(startTime)/statusPollDivisor, minStatusPollInterval), maxStatusPollInterval))
	}
}

func (p *progressReporter) reportActivity(next activity) {
	if next.name != p.first.name {
		p.endActivity(true)
		p.first, p.last, p.startTime, p.lineTime = next, next, time.Now(), time.Now()
		if p.bars != nil {
			summary := &atomic.Pointer[string]{}
			summary.Store(new(string))
			p.summary = summary
			p.bar = p.bars.AddBar(0, mpb.PrependDecorators(decor.Name(next.name, decor.WCSyncSpaceR)),
				mpb.AppendDecorators(decor.Any(func(decor.Statistics) string { return *summary.Load() })))
		}
	}
	if next.total > 0 {
		p.last = next
	}
	if p.bar != nil {
		p.summary.Store(new(p.formatProgress()))
		p.bar.SetTotal(p.last.total, false)
		p.bar.SetCurrent(p.last.current)
	} else if time.Since(p.lineTime) >= progressLineInterval {
		p.lineTime = time.Now()
		fmt.Fprintf(p.output, "%s: %s\n", next.name, p.formatProgress())
	}
}

// formatProgress returns the amount, the rate since the activity was first seen, and the time left at that rate.
func (p *progressReporter) formatProgress() string {
	elapsed, last := time.Since(p.startTime), p.last
	if last.total == 0 {
		return elapsed.Round(time.Second).String()
	}
	text := fmt.Sprintf("%s of %s", last.formatAmount(last.current), last.formatAmount(last.total))
	if rate := float64(last.current-p.first.current) / elapsed.Seconds(); rate > 0 {
		remaining := time.Duration(float64(last.total-last.current) / rate * float64(time.Second))
		text += fmt.Sprintf(", %s/s, ETA %s", last.formatAmount(int64(rate)), remaining.Round(time.Second))
	}
	return text
}

func (p *progressReporter) endActivity(isComplete bool) {
	if p.first.name == "" {
		return
	}
	text := fmt.Sprintf("done in %.1f s", time.Since(p.startTime).Seconds())
	switch {
	case p.bar != nil && isComplete:
		p.summary.Store(&text)
		p.bar.SetCurrent(max(p.last.total, 1))
		p.bar.SetTotal(-1, true)
	case p.bar != nil:
		p.bar.Abort(false)
	case isComplete:
		fmt.Fprintf(p.output, "%s: %s\n", p.first.name, text)
	}
}

func (p *progressReporter) reportBlock(reason string) {
	switch {
	case reason == "":
		p.blockTime = time.Time{}
	case p.blockTime.IsZero():
		p.blockTime = time.Now()
	case time.Since(p.blockTime) >= blockReportDelay && time.Since(p.blockLogTime) >= progressLineInterval:
		p.blockLogTime = time.Now()
		fmt.Fprintf(p.output, "blocked: %s\n", reason)
	}
}

package experiment

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/checker"
	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
)

// numberPattern matches what changes between two reports of the same cause.
var numberPattern = regexp.MustCompile(`[0-9.]+`)

// statusLog has the results of `reshard status`. It is safe for concurrent use.
type statusLog struct {
	mutex  sync.Mutex
	newest *tempcluster.MoveStatus
	lags   []lagSample
}

type lagSample struct {
	time history.Time
	lag  time.Duration
}

func (l *statusLog) addStatus(status *tempcluster.MoveStatus) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.newest = status
	if len(status.Sources) > 0 {
		l.lags = append(l.lags, lagSample{time: history.GetTime(), lag: time.Duration(status.MaxLagSeconds * float64(time.Second))})
	}
}

// measureLag returns the percentiles of the lag of the slowest stream in [start, end).
func (l *statusLog) measureLag(start, end history.Time) checker.Percentiles {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var lags []time.Duration
	for _, sample := range l.lags {
		if start <= sample.time && sample.time < end {
			lags = append(lags, sample.lag)
		}
	}
	return checker.ComputePercentiles(lags)
}

func (l *statusLog) formatNewest() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status := l.newest
	if status == nil || len(status.Sources) == 0 {
		return ""
	}
	var retainedBytes, inboxChangeCount int64
	for _, source := range status.Sources {
		retainedBytes, inboxChangeCount = max(retainedBytes, source.RetainedWALBytes), inboxChangeCount+source.InboxChangeCount
	}
	return fmt.Sprintf("; %s: copied %d MB, verified %d MB, moved %d/%d, lag %.1f s, inbox %d, WAL %d MB",
		status.Phase, status.CopiedBytes/bytesPerMB, status.ScannedBytes/bytesPerMB, status.MovedRangeCount, status.RangeCount,
		status.MaxLagSeconds, inboxChangeCount, retainedBytes/bytesPerMB)
}

// startWatchers returns a function that waits until the watchers have noticed the end of ctx.
func (r *runner) startWatchers(ctx context.Context) (wait func()) {
	var watchers sync.WaitGroup
	if r.StatusInterval > 0 {
		watchers.Go(func() { r.watchStatus(ctx) })
	}
	if r.ProgressInterval > 0 {
		watchers.Go(func() { r.reportFigures(ctx) })
	}
	return watchers.Wait
}

func (r *runner) watchStatus(ctx context.Context) {
	reportedCause := ""
	for timeutil.Sleep(ctx, r.StatusInterval) == nil {
		if r.View.GetState().Map.Move == nil {
			r.statuses.addStatus(&tempcluster.MoveStatus{})
			continue
		}
		cause := r.readStatus(ctx)
		switch {
		case ctx.Err() != nil || numberPattern.ReplaceAllString(cause, "") == numberPattern.ReplaceAllString(reportedCause, ""):
		case cause == "":
			ReportProgress(r.Progress, "no longer blocked")
		default:
			ReportProgress(r.Progress, "blocked: %s", cause)
		}
		reportedCause = cause
	}
}

// readStatus returns what blocks the move, or "".
func (r *runner) readStatus(ctx context.Context) string {
	status, err := r.Testbed.GetMoveStatus(ctx)
	if err != nil {
		return strings.Join(strings.Fields(err.Error()), " ")
	}
	r.statuses.addStatus(status)
	if r.ObserveStatus != nil {
		r.ObserveStatus(status)
	}
	return status.BlockedReason
}

func (r *runner) reportFigures(ctx context.Context) {
	for startTime := history.GetTime(); timeutil.Sleep(ctx, r.ProgressInterval) == nil; {
		endTime := history.GetTime()
		ReportProgress(r.Progress, "  %s%s", formatRequests(r.sampler.MeasureInterval(startTime, endTime)), r.statuses.formatNewest())
		startTime = endTime
	}
}

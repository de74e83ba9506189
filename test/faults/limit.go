package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
)

// schedulingDelayMeter sums the time for which a sleeping thread wakes too late. That is 0 while the machine has a free core.
type schedulingDelayMeter struct{ totalNanoseconds atomic.Int64 }

func (m *schedulingDelayMeter) run(ctx context.Context) {
	const interval, tolerance = 5 * time.Millisecond, 2 * time.Millisecond
	for startTime := time.Now(); timeutil.Sleep(ctx, interval) == nil; startTime = time.Now() {
		m.totalNanoseconds.Add(int64(max(time.Since(startTime)-interval-tolerance, 0)))
	}
}

func (m *schedulingDelayMeter) getTotal() time.Duration {
	return time.Duration(m.totalNanoseconds.Load())
}

// GetTime reads the clock of Event and Probe.
func GetTime() history.Time { return history.GetTime() }

// CheckTimeLimits describes each probe that waited longer than its limit.
//
// The limit is tempcluster.WriteWaitLimit, also between two faults. That of a probe whose shard lost its primary is
// CrashLimit or SilenceLimit from that moment, plus its SchedulingDelay.
// None applies during a fault without a class, or to the clients of a failed router.
func CheckTimeLimits(events []Event, probes []Probe) (violations []string) {
	for _, probe := range probes {
		deadline, cause := findDeadline(events, probe)
		if excess := time.Duration(probe.EndTime - deadline); excess > 0 {
			violations = append(violations, fmt.Sprintf("the %s through %s at %s waited %s (scheduling delay %s), %s too long, during %s",
				probe.Kind, probe.Router, history.FormatTime(probe.StartTime), time.Duration(probe.EndTime-probe.StartTime).Round(time.Millisecond),
				probe.SchedulingDelay.Round(time.Millisecond), excess.Round(time.Millisecond), cause))
		}
	}
	return violations
}

// findDeadline requires that events is in chronological order.
func findDeadline(events []Event, probe Probe) (deadline history.Time, cause string) {
	deadline, cause = probe.StartTime+int64(tempcluster.WriteWaitLimit), "no fault"
	for _, event := range events {
		if event.EndTime < probe.StartTime || event.StartTime > min(probe.EndTime, deadline) {
			continue
		}
		cause = strings.TrimSpace(event.Kind + " " + event.Target)
		hasFailedShard := slices.ContainsFunc(probe.RequiredShards, func(shard string) bool { return slices.Contains(event.FailedShards, shard) })
		switch startTime := max(probe.StartTime, event.StartTime); {
		case event.IsOverlapping || event.Class == "" || event.Target == probe.Router:
			deadline = event.EndTime + int64(tempcluster.WriteWaitLimit)
		case hasFailedShard && event.Class == ClassPrimaryCrash:
			deadline = startTime + int64(CrashLimit+probe.SchedulingDelay)
		case hasFailedShard:
			deadline = startTime + int64(SilenceLimit+probe.SchedulingDelay)
		}
	}
	return deadline, cause
}

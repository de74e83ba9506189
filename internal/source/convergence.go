package source

import (
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"
)

const (
	// rateWindow is the time over which rates are measured.
	rateWindow = 5 * time.Second
	// laggingThreshold is the lag from which a stream has not converged.
	laggingThreshold = time.Second
)

// Convergence says whether and when a stream catches up with its source.
type Convergence struct {
	// WriteRate and ApplyRate are row changes per second. A change in an inbox is not applied.
	// The changes in the log that is not decoded yet are estimated from its size.
	WriteRate, ApplyRate float64
	// InboxChangeCount is the number of the stream's changes in the destinations' inboxes.
	InboxChangeCount int64
	// RemainingTime is 0 if the stream has converged, and nil if the time is unknown or infinite.
	RemainingTime *time.Duration
	// DivergenceReason is empty unless the stream does not converge at the present rates.
	DivergenceReason string
}

// rateSample has the counters of a tail at one time.
type rateSample struct {
	time                       time.Time
	logEnd, decoded, delivered pglogrepl.LSN
	decodedCount, appliedCount int64
	// drainingCounts has, for each queue, the shufflepb.StreamState.DrainingChangeCount.
	drainingCounts []int64
}

// recordRates adds a sample to t.rateSamples. The caller holds t.mutex.
func (t *tail) recordRates() {
	sample := rateSample{time: time.Now(), logEnd: t.logEnd, decoded: t.decoded.LSN, decodedCount: t.decodedCount, appliedCount: t.acknowledgedCount}
	_, sample.delivered = t.findSlowestQueue()
	for _, q := range t.queues {
		sample.appliedCount -= q.state.GetInboxChangeCount()
		sample.drainingCounts = append(sample.drainingCounts, q.state.GetDrainingChangeCount())
	}
	if count := len(t.rateSamples); count > 0 {
		previous := t.rateSamples[count-1]
		if float64(sample.decodedCount-previous.decodedCount) >= busyChangeRate*sample.time.Sub(previous.time).Seconds()*float64(len(t.queues)) {
			t.busyTime = sample.time
		}
		t.isBusy.Store(sample.time.Sub(t.busyTime) < minBusyDuration)
	}
	t.rateSamples = append(t.rateSamples, sample)
	for len(t.rateSamples) > 2 && sample.time.Sub(t.rateSamples[1].time) >= rateWindow {
		t.rateSamples = t.rateSamples[1:]
	}
	first := t.rateSamples[0]
	// While decoding is blocked, the last density remains.
	if sample.decoded > first.decoded {
		t.changesPerLogByte = float64(sample.decodedCount-first.decodedCount) / float64(sample.decoded-first.decoded)
	}
}

// measureConvergence returns Progress.Convergence. The caller holds t.mutex.
func (t *tail) measureConvergence(lag time.Duration) Convergence {
	var result Convergence
	for _, q := range t.queues {
		result.InboxChangeCount += q.state.GetInboxChangeCount()
	}
	if len(t.rateSamples) == 0 {
		return result
	}
	first, last := t.rateSamples[0], t.rateSamples[len(t.rateSamples)-1]
	if seconds := last.time.Sub(first.time).Seconds(); seconds > 0 {
		result.WriteRate = float64(last.logEnd-first.logEnd) * t.changesPerLogByte / seconds
		result.ApplyRate = float64(max(0, last.appliedCount-first.appliedCount)) / seconds
	}
	var remainingTime time.Duration
	if lag >= laggingThreshold {
		var isShrinking bool
		if remainingTime, isShrinking = t.predictDelivery(); !isShrinking {
			result.DivergenceReason = t.describeBottleneck(lag)
			return result
		}
	}
	isKnown := true
	for peerIndex, q := range t.queues {
		before, after := first.drainingCounts[peerIndex], last.drainingCounts[peerIndex]
		switch {
		case q.isStreaming():
		case before == 0 || after == 0: // The destination loads rows or builds indexes, or did within the window.
			isKnown = false
		case after >= before:
			result.DivergenceReason = fmt.Sprintf("shard %s drains its inbox no faster than its sources fill it (%d changes are left)", q.stream.GetDestination(), after)
			return result
		default:
			remainingTime = max(remainingTime, extrapolateToZero(float64(before), float64(after), last.time.Sub(first.time)))
		}
	}
	if isKnown {
		result.RemainingTime = &remainingTime
	}
	return result
}

// predictDelivery returns when the log that some destination lacks will be gone,
// unless it is at its peak of the window. The caller holds t.mutex.
func (t *tail) predictDelivery() (remainingTime time.Duration, isShrinking bool) {
	computeBacklog := func(sample rateSample) float64 { return max(0, float64(sample.logEnd)-float64(sample.delivered)) }
	first, last := t.rateSamples[0], t.rateSamples[len(t.rateSamples)-1]
	// After a stall the window starts anew, since the backlog at its start would hide the recovery.
	for _, sample := range t.rateSamples {
		if sample.delivered == first.delivered {
			first = sample
		}
	}
	if computeBacklog(last) >= computeBacklog(first) || t.measureReleaseStall() >= laggingThreshold {
		return 0, false
	}
	return extrapolateToZero(computeBacklog(first), computeBacklog(last), last.time.Sub(first.time)), true
}

// extrapolateToZero returns how long a quantity that fell from before to after within elapsed needs to reach 0.
func extrapolateToZero(before, after float64, elapsed time.Duration) time.Duration {
	const maxTime = 10 * 365 * 24 * time.Hour
	return time.Duration(min(after/(before-after)*float64(elapsed), float64(maxTime)))
}

// describeBottleneck names the stage that holds a lagging stream back. The caller holds t.mutex.
func (t *tail) describeBottleneck(lag time.Duration) string {
	slowest, _ := t.findSlowestQueue()
	// Decoding also lags behind a slow destination, once its queue has filled the budget.
	isQueueSlow := slowest != nil && (t.queuedBytes > t.reader.TailBudgetBytes/2 || t.clock.measureAge(t.decoded.LSN) < lag/2)
	switch {
	case t.measureReleaseStall() >= lag/2: // A short stall does not explain a long lag.
		return "the source or its standbys do not confirm its log"
	case t.hold != nil && (slowest == nil || slowest.entries[0].position.IsAfter(t.released)):
		return "a verification holds the stream"
	case !isQueueSlow:
		return "the source writes its log faster than its walsender decodes it"
	case len(slowest.state.GetParkedRanges()) > 0:
		return fmt.Sprintf("shard %s applies the changes too slowly while it has rows that violate a unique index; `pgrekey reshard conflicts list` shows them",
			slowest.stream.GetDestination())
	}
	return fmt.Sprintf("shard %s is unavailable, or applies the changes more slowly than the source writes them", slowest.stream.GetDestination())
}

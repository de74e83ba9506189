package reader

import (
	"fmt"
	"time"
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

// measureConvergence returns Progress.Convergence.
func (m *meter) measureConvergence(now time.Time, lag time.Duration) Convergence {
	var result Convergence
	for _, q := range m.buffer.queues {
		result.InboxChangeCount += q.state.GetInboxChangeCount()
	}
	if len(m.rateSamples) == 0 {
		return result
	}
	first, last := m.rateSamples[0], m.rateSamples[len(m.rateSamples)-1]
	if seconds := last.time.Sub(first.time).Seconds(); seconds > 0 {
		result.WriteRate = float64(last.logEnd-first.logEnd) * m.changesPerLogByte / seconds
		result.ApplyRate = float64(max(0, last.appliedCount-first.appliedCount)) / seconds
	}
	var remainingTime time.Duration
	if lag >= laggingThreshold {
		var isShrinking bool
		if remainingTime, isShrinking = m.predictDelivery(now); !isShrinking {
			result.DivergenceReason = m.describeBottleneck(now, lag)
			return result
		}
	}
	isKnown := true
	for peerIndex, q := range m.buffer.queues {
		before, after := first.drainingCounts[peerIndex], last.drainingCounts[peerIndex]
		switch {
		case q.isStreaming():
		case before == 0 || after == 0: // The destination loads rows or builds indexes, or did within the window.
			isKnown = false
		case after >= before:
			result.DivergenceReason = fmt.Sprintf("shard %s drains its inbox no faster than its sources fill it (%d changes are left)",
				q.stream.GetDestination(), after)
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

// predictDelivery returns when the backlog will be gone, at the rate since its last peak.
// An earlier sample can precede a burst or a stall, and would hide the recovery. A growing backlog also falls
// with each delivery, so the peak must be laggingThreshold old.
func (m *meter) predictDelivery(now time.Time) (remainingTime time.Duration, isShrinking bool) {
	peak, last := m.rateSamples[0], m.rateSamples[len(m.rateSamples)-1]
	for _, sample := range m.rateSamples {
		if sample.backlogBytes >= peak.backlogBytes {
			peak = sample
		}
	}
	elapsed := last.time.Sub(peak.time)
	if elapsed < laggingThreshold || m.measureReleaseStall(now) >= laggingThreshold {
		return 0, false
	}
	return extrapolateToZero(float64(peak.backlogBytes), float64(last.backlogBytes), elapsed), true
}

// extrapolateToZero returns how long a quantity that fell from before to after within elapsed needs to reach 0.
func extrapolateToZero(before, after float64, elapsed time.Duration) time.Duration {
	const maxTime = 10 * 365 * 24 * time.Hour
	return time.Duration(min(after/(before-after)*float64(elapsed), float64(maxTime)))
}

// describeBottleneck names the stage that holds a lagging stream back.
func (m *meter) describeBottleneck(now time.Time, lag time.Duration) string {
	slowest, delivered := m.buffer.findSlowestQueue()
	// Decoding also lags behind a slow destination, once its queue has filled the budget.
	isQueueSlow := slowest != nil &&
		(slowest.needsSpool() || m.buffer.queuedBytes > m.buffer.budgetBytes/2 || m.clock.measureAge(now, m.buffer.decoded.LSN) < lag/2)
	switch {
	case m.measureReleaseStall(now) >= lag/2: // A short stall does not explain a long lag.
		return "the source or its standbys do not confirm its log"
	case m.buffer.hold != nil && delivered >= m.buffer.released.LSN:
		return "a verification holds the stream"
	case !isQueueSlow:
		return "the source writes its log faster than its walsender decodes it"
	case len(slowest.state.GetParkedRanges()) > 0:
		return fmt.Sprintf("shard %s applies the changes too slowly while it has rows that violate a unique index; "+
			"`pgrekey reshard conflicts list` shows them",
			slowest.stream.GetDestination())
	}
	return fmt.Sprintf("shard %s is unavailable, or applies the changes more slowly than the source writes them",
		slowest.stream.GetDestination())
}

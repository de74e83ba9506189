package throttle

import (
	"maps"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// A trial has quietLength quiet intervals, of which the first lets the queues drain.
	quietLength = 2
	// A trial is due after quietPeriod, or after isolatedQuietPeriod if all probed hosts are isolated.
	// Only one in each quietPeriod updates the baselines.
	quietPeriod, isolatedQuietPeriod = 5 * time.Second, 20 * time.Second
	// That one lets the queues drain for up to maxDrainLength intervals, while the pooled excess is above maxDrainedExcess.
	maxDrainLength, maxDrainedExcess = 15, 2
	// maxStartDelayLength is the number of intervals for which a new monitor waits for the first probe.
	maxStartDelayLength = 20
	// A rise of hostRiseExcess on a single host starts a trial, but only minBusyLength intervals after the last one.
	// One of many hosts is nearly always slow by itself.
	hostRiseExcess, minBusyLength = 7, 15

	// effectFactor times the trials' effect is the most that counts against the move.
	// The effect can be steeper than linear, and queues do not drain completely within a trial.
	effectFactor = 3
	// maxHostEffect is the number of margins that the move may add on a single host.
	maxHostEffect = 3
	// confirmationCount is the number of consecutive trials that must show an effect on a single host.
	confirmationCount = 3
	// minHostMargin is the used margin from which a single host counts. The highest of many small values is noise.
	minHostMargin = 0.75
	// A pooled excess of maxPooledNoise, or one of maxHostNoise on a single host, uses the whole margin whatever
	// the trials show, because a queue that takes seconds to drain looks like noise to them.
	maxPooledNoise, maxHostNoise = 6, 24
)

// latencyMonitor schedules the trials, and computes how much of the margin the move uses.
// An excess is a mean latency above the baseline, in margins.
type latencyMonitor struct {
	hosts map[string]*hostLatency
	// pooled has the mean excess of all hosts.
	pooled effectEstimator
	// quietCount is the number of quiet intervals to come, including the running one.
	quietCount int
	// busyCount is the number of intervals since the last quiet one. The next trial begins when it equals nextTrialCount.
	busyCount, nextTrialCount int
	baselineAge               time.Duration
	// startDelayCount is the number of initial intervals that had no probe.
	startDelayCount int
	// running is nil between trials.
	running *runningTrial
}

type runningTrial struct {
	beforeRate      float64
	updatesBaseline bool
	drainCount      int
	// quietSamples enter the baselines at the end of the trial, so that all its excesses are comparable.
	quietSamples map[string]Sample
}

func newLatencyMonitor() *latencyMonitor {
	return &latencyMonitor{hosts: map[string]*hostLatency{}, quietCount: minBaselineLength}
}

func (m *latencyMonitor) isQuiet() bool { return m.quietCount > 0 }

// discardTrials makes the whole pooled excess count until the next trial.
func (m *latencyMonitor) discardTrials() { m.pooled = effectEstimator{} }

// recordExcesses passes the excess of each host that has one, and their mean, to record.
func (m *latencyMonitor) recordExcesses(limits shardmap.Throttle, samples map[string]Sample, record func(*effectEstimator, float64),
) (pooledExcess float64, isKnown bool) {
	var excesses []float64
	for name, h := range m.hosts {
		if excess, hasExcess := h.computeExcess(limits, samples[name]); hasExcess {
			record(&h.effect, excess)
			excesses = append(excesses, excess)
		}
	}
	if pooledExcess, isKnown = computeMean(excesses), len(excesses) > 0; isKnown {
		record(&m.pooled, pooledExcess)
	}
	return pooledExcess, isKnown
}

func (m *latencyMonitor) recordBaselines(limits shardmap.Throttle, samples map[string]Sample) {
	m.baselineAge = 0
	for name, sample := range samples {
		if len(sample.Latencies) == 0 {
			continue
		}
		if m.hosts[name] == nil {
			m.hosts[name] = &hostLatency{}
		}
		m.hosts[name].recordBaseline(limits, sample)
	}
}

func (m *latencyMonitor) recordQuietInterval(limits shardmap.Throttle, samples map[string]Sample) {
	switch m.quietCount--; {
	case m.running == nil:
		if m.recordBaselines(limits, samples); len(m.hosts) == 0 && m.startDelayCount < maxStartDelayLength {
			m.quietCount, m.startDelayCount = m.quietCount+1, m.startDelayCount+1
		}
	case m.isQuiet():
		excess, _ := m.recordExcesses(limits, samples, func(*effectEstimator, float64) {})
		if m.running.drainCount++; m.running.updatesBaseline && m.running.drainCount < maxDrainLength && excess > maxDrainedExcess {
			m.quietCount++
		}
	default:
		m.recordExcesses(limits, samples, (*effectEstimator).recordQuietInterval)
		m.running.quietSamples = maps.Clone(samples)
	}
}

// recordBusyInterval returns the margins that the move uses at rate, which must be positive. isKnown is false without probes.
func (m *latencyMonitor) recordBusyInterval(limits shardmap.Throttle, samples map[string]Sample, rate float64,
) (usedMargin float64, isKnown bool) {
	m.busyCount, m.baselineAge = m.busyCount+1, m.baselineAge+Interval
	pooledExcess, isKnown := m.recordExcesses(limits, samples, (*effectEstimator).recordBusyInterval)
	if m.running != nil && m.busyCount > windowLength { // The queues fill in the first interval.
		m.finishTrial(limits, rate)
	}
	// The intervals that prompt a trial are no part of it: they were selected for being slow, and would bias it.
	if m.running == nil && m.nextTrialCount == 0 && m.needsTrial(limits, samples, rate) {
		m.nextTrialCount = m.busyCount + windowLength
	}
	if m.busyCount == m.nextTrialCount {
		m.quietCount, m.busyCount, m.nextTrialCount = quietLength, 0, 0
		m.running = &runningTrial{beforeRate: rate, updatesBaseline: m.isPeriodOver(quietPeriod)}
	}
	return m.computeUsedMargin(limits, samples, pooledExcess, rate), isKnown
}

func (m *latencyMonitor) computeUsedMargin(limits shardmap.Throttle, samples map[string]Sample, pooledExcess, rate float64) float64 {
	usedMargin := pooledExcess
	if len(m.pooled.trials) > 0 && !m.hasAbsoluteLimit(limits) {
		usedMargin = min(max(usedMargin, 0), max(effectFactor*m.pooled.estimateMeanEffect(rate), m.pooled.getMinExcess()/maxPooledNoise))
	}
	for name, h := range m.hosts {
		effect := min(computeMean(h.effect.window), h.effect.estimateMinEffect(rate, confirmationCount))
		hostMargin := max(effect/maxHostEffect, h.effect.getMinExcess()/maxHostNoise)
		if len(samples[name].Latencies) > 0 && hostMargin > minHostMargin {
			usedMargin = max(usedMargin, hostMargin)
		}
	}
	return usedMargin
}

// hasAbsoluteLimit reports whether most hosts are so fast that the limit of their p99 is 10 ms, and no multiple
// of that without a move. The whole pooled excess then counts, because it uses up that limit whatever its cause is.
func (m *latencyMonitor) hasAbsoluteLimit(limits shardmap.Throttle) bool {
	fastCount := 0
	for _, h := range m.hosts {
		if baselineShare*float64(h.lowestBaseline) < float64(limits.LatencyMargin) {
			fastCount++
		}
	}
	return 2*fastCount > len(m.hosts)
}

func (m *latencyMonitor) finishTrial(limits shardmap.Throttle, afterRate float64) {
	rate := (m.running.beforeRate + afterRate) / 2
	m.pooled.finishTrial(rate)
	for _, h := range m.hosts {
		h.effect.finishTrial(rate)
	}
	if m.running.updatesBaseline {
		m.recordBaselines(limits, m.running.quietSamples)
	}
	m.running = nil
}

// isPeriodOver counts the intervals of a trial as part of period.
func (m *latencyMonitor) isPeriodOver(period time.Duration) bool {
	return m.baselineAge+(2*windowLength+1+quietLength)*Interval >= period
}

// needsTrial reports whether the period is over, the latency has risen since the last trial, or that one must be confirmed.
func (m *latencyMonitor) needsTrial(limits shardmap.Throttle, samples map[string]Sample, rate float64) bool {
	period := isolatedQuietPeriod
	for name, sample := range samples {
		if len(sample.Latencies) == 0 {
			continue
		}
		h := m.hosts[name]
		if h == nil || !sample.IsIsolated {
			period = quietPeriod
		}
		if h == nil {
			continue
		}
		isUnconfirmed := h.effect.testedExcess > hostRiseExcess && h.effect.estimateMinEffect(rate, 1) > maxHostEffect &&
			h.effect.estimateMinEffect(rate, confirmationCount) < maxHostEffect
		if isUnconfirmed || m.busyCount > minBusyLength && h.effect.computeUntestedExcess() > hostRiseExcess {
			return true
		}
	}
	return m.isPeriodOver(period) || !m.hasAbsoluteLimit(limits) && m.pooled.computeUntestedExcess() > 1
}

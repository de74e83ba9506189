// Package throttle chooses the rate of a host's backfill from the latency of
// commits on the shards that serve traffic. It does no I/O.
//
// It compares the mean latency of each interval with that of quiet intervals, in
// which all hosts run at the floor. The mean of ten commits follows the queues of
// disks and cores within one interval, and the 99th percentile rises with it; the
// percentile itself would take seconds to estimate. journal/backfill-pacing.md has the measurements.
package throttle

import (
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// Interval is the time between two calls of Controller.AdjustRate.
const Interval = 100 * time.Millisecond

const (
	// The wall clock aligns the quiet intervals of hosts that share disks or destinations. Their first lets the queues drain.
	quietPeriod   = 5 * time.Second
	quietDuration = 2 * Interval
	// The baseline is the median of up to baselineLength quiet intervals. A new Controller starts with minBaselineLength.
	baselineLength    = 5
	minBaselineLength = 3

	// baselineShare is the part of the baseline that the backfill may add if that exceeds the margin, as on slow disks.
	baselineShare = 0.2
	// outlierFactor caps one commit's added latency, in margins, so that a single stall does not reach the floor.
	outlierFactor = 10

	initialRate = 24e6
	// The rate grows by slowStartFactor until half of the margin is used, and then changes by gain for each margin of error.
	slowStartFactor = 1.5
	gain            = 0.1
	minFactor       = 0.7
	// maxHeadroom bounds the rate by the achieved one, so that a decrease takes effect at once.
	maxHeadroom = 2
	// inboxRateLength is the number of intervals that the moving average of the inbox rate spans.
	inboxRateLength = 10
)

// Controller raises the rate while commits are fast and lowers it while they are slow.
type Controller struct {
	limits      shardmap.Throttle
	rate        float64
	isSlowStart bool
	// quietLatencies has the latency of each recent quiet interval, oldest first.
	quietLatencies []time.Duration
	// quietCount is the number of consecutive quiet intervals, including the running one.
	quietCount int
	// achievedRate and inboxRate are moving averages.
	achievedRate, inboxRate float64
}

// NewController returns a Controller that begins with quiet intervals.
func NewController() *Controller {
	c := &Controller{limits: shardmap.Throttle{}.WithDefaults(), quietCount: 2}
	c.Restart()
	return c
}

// Restart makes the Controller find the rate again, for work of another kind. It keeps the baseline.
func (c *Controller) Restart() {
	c.rate, c.isSlowStart = max(c.rate, initialRate), true
	c.achievedRate, c.inboxRate = c.rate, 0
}

// SetLimits takes effect at once. limits must have its defaults.
func (c *Controller) SetLimits(limits shardmap.Throttle) {
	c.limits = limits
	c.rate = min(max(c.rate, float64(limits.MinRate), c.inboxRate), float64(limits.MaxRate))
}

// RecordInboxBytes records the byteCount of changes that entered inboxes in one interval. Their rate is
// a second floor: a slower backfill would write more to the inboxes than to the tables, and have to drain it.
func (c *Controller) RecordInboxBytes(byteCount int64) {
	c.inboxRate += (float64(byteCount)/Interval.Seconds() - c.inboxRate) / inboxRateLength
}

// GetRate returns the permitted bytes per second.
func (c *Controller) GetRate() float64 {
	if c.quietCount > 0 {
		return float64(c.limits.MinRate)
	}
	return c.rate
}

// AdjustRate records the interval that ended at now, with the latencies of its commits and the byteCount of the backfill.
func (c *Controller) AdjustRate(now time.Time, latencies []time.Duration, byteCount int64) {
	switch {
	case c.quietCount == 0:
		c.achievedRate = (c.achievedRate + float64(byteCount)/Interval.Seconds()) / 2
		c.rate *= c.chooseFactor(latencies)
		c.SetLimits(c.limits)
	case c.quietCount > 1:
		c.quietLatencies = append(c.quietLatencies, c.computeCappedMean(latencies, computeMedian(latencies)))
		c.quietLatencies = c.quietLatencies[max(0, len(c.quietLatencies)-baselineLength):]
	}
	if c.quietCount++; len(c.quietLatencies) >= minBaselineLength && now.Sub(now.Truncate(quietPeriod)) >= quietDuration {
		c.quietCount = 0
	}
}

func (c *Controller) chooseFactor(latencies []time.Duration) float64 {
	baseline := computeMedian(c.quietLatencies)
	usedMargin := float64(c.computeCappedMean(latencies, baseline)-baseline) / float64(c.computeMargin(baseline))
	c.isSlowStart = c.isSlowStart && usedMargin < 0.5
	switch {
	case usedMargin < 1 && c.rate > maxHeadroom*c.achievedRate:
		return 1
	case c.isSlowStart:
		return slowStartFactor
	}
	return max(minFactor, 1+gain*(1-max(usedMargin, 0)))
}

func (c *Controller) computeMargin(baseline time.Duration) time.Duration {
	return max(c.limits.LatencyMargin, time.Duration(baselineShare*float64(baseline)))
}

func (c *Controller) computeCappedMean(latencies []time.Duration, baseline time.Duration) time.Duration {
	var sum time.Duration
	for _, latency := range latencies {
		sum += min(latency, baseline+outlierFactor*c.computeMargin(baseline))
	}
	return sum / time.Duration(len(latencies))
}

func computeMedian(latencies []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(latencies))[len(latencies)/2]
}

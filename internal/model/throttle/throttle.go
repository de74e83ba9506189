// Package throttle chooses the backfill rates of a cluster's hosts from the latency
// of commits on the shards that serve traffic. It does no I/O.
//
// It compares the mean latency of each interval with that of quiet intervals, in
// which all hosts run at the floor. The mean of a few commits on each host follows the queues
// of disks and cores within one interval, and the 99th percentile rises with it; the
// percentile itself would take seconds to estimate. There is one loop for all hosts, because most
// of a host's latency comes from the rows of the others. journal/decisions/backfill-pacing.md has the measurements.
package throttle

import (
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// Interval is the time between two calls of Controller.AssignRates.
const Interval = 100 * time.Millisecond

const (
	// Each quietPeriod begins with quietLength quiet intervals, of which the first lets the queues drain.
	quietPeriod = 5 * time.Second
	quietLength = 2
	// A host's baseline comes from up to baselineLength quiet intervals. A new Controller starts with minBaselineLength.
	baselineLength    = 8
	minBaselineLength = 3

	// baselineShare is the part of the baseline that the backfill may add if that exceeds the margin, as on slow disks.
	baselineShare = 0.2
	// isolatedBaselineShare replaces it for an isolated move.
	// The probes then measure mostly noise, and must only detect a shared disk or link.
	isolatedBaselineShare = 2
	isolatedQuietPeriod   = time.Minute
	// outlierFactor caps one commit's added latency, in margins, so that a single stall does not reach the floor.
	outlierFactor = 10

	initialRate = 24e6
	// The rate grows by slowStartFactor until half of the margin is used, and then changes by the gain for each margin of error.
	slowStartFactor = 1.5
	// The gain falls by gainDecay in each interval.
	// A high one finds the rate quickly, and a low one does not follow the probes' noise, whose peaks would set the p99.
	initialGain, minGain, gainDecay = 0.1, 0.025, 0.99
	// maxError is the same in both directions, so that noise does not move the rate on average.
	maxError = 3
	// maxHeadroom bounds the rate by the achieved one, so that a decrease takes effect at once.
	maxHeadroom = 2
	// minShare keeps a host moving whose remaining bytes are underestimated.
	minShare = 0.1
	// inboxRateLength is the number of intervals that the moving average of the inbox rate spans.
	inboxRateLength = 10
)

// Sample describes one interval on a host that is copying or verifying.
type Sample struct {
	// Latencies has those of the probe commits.
	Latencies []time.Duration
	// SentRate is the bytes per second of the backfill, and InboxRate those of the changes that entered inboxes.
	SentRate, InboxRate float64
	RemainingBytes      int64
}

type host struct {
	// quietLatencies has the mean latency of each recent quiet interval, oldest first.
	quietLatencies []time.Duration
	// inboxRate is a moving average.
	inboxRate float64
}

// Controller raises the rates while commits are fast and lowers them while they are slow. Each
// host's rate is in proportion to its remaining bytes, so that none finishes early at the others' expense.
type Controller struct {
	// IsIsolated is the newest result of the function IsIsolated. The caller sets it.
	IsIsolated bool

	hosts map[string]*host
	// rate and its moving average achievedRate are those of the host with the most remaining bytes.
	rate, achievedRate float64
	isSlowStart        bool
	gain               float64
	// quietCount is the number of quiet intervals to come, including the running one.
	quietCount int
	// busyCount is the number of intervals since the last quiet one.
	busyCount int
}

// NewController returns a Controller that begins with quiet intervals.
func NewController() *Controller {
	return &Controller{
		hosts: map[string]*host{}, rate: initialRate, achievedRate: initialRate, isSlowStart: true, gain: initialGain,
		quietCount: quietLength - 1 + minBaselineLength,
	}
}

// AssignRates records an interval's samples by host name, and returns the bytes per second of each of hostNames for the next.
func (c *Controller) AssignRates(stored shardmap.Throttle, samples map[string]Sample, hostNames []string) map[string]float64 {
	limits, shares := stored.WithDefaults(), computeShares(samples)
	for name, sample := range samples {
		if c.hosts[name] == nil {
			c.hosts[name] = &host{}
		}
		c.hosts[name].inboxRate += (sample.InboxRate - c.hosts[name].inboxRate) / inboxRateLength
	}
	switch {
	case len(samples) == 0: // The next work is of another kind, so its rate must be found again.
		c.rate, c.isSlowStart, c.gain = max(c.rate, initialRate), true, initialGain
		c.achievedRate = c.rate
	case c.quietCount > 0:
		c.recordQuietInterval(limits, samples)
	default:
		c.adjustRate(limits, samples, shares)
	}
	c.rate = min(max(c.rate, float64(limits.MinRate)), float64(limits.MaxRate))

	rates := map[string]float64{}
	for _, name := range hostNames {
		rate := c.rate
		if share, isBusy := shares[name]; isBusy {
			// A backfill that is slower than the inboxes fill would write more to them than to the tables, and have to drain it.
			if rate *= share; stored.MinRate == 0 {
				rate = max(rate, c.hosts[name].inboxRate)
			}
		}
		if c.quietCount > 0 {
			rate = 0
		}
		rates[name] = min(max(rate, float64(limits.MinRate)), float64(limits.MaxRate))
	}
	return rates
}

// computeShares returns each host's remaining bytes as a part of the highest.
func computeShares(samples map[string]Sample) map[string]float64 {
	var highest int64
	for _, sample := range samples {
		highest = max(highest, sample.RemainingBytes)
	}
	shares := map[string]float64{}
	for name, sample := range samples {
		shares[name] = max(minShare, float64(sample.RemainingBytes+1)/float64(highest+1))
	}
	return shares
}

func (c *Controller) recordQuietInterval(limits shardmap.Throttle, samples map[string]Sample) {
	c.quietCount--
	if isDraining := c.busyCount > 0; isDraining {
		c.busyCount = 0
		return
	}
	for name, sample := range samples {
		if h := c.hosts[name]; len(sample.Latencies) > 0 {
			median := slices.Sorted(slices.Values(sample.Latencies))[len(sample.Latencies)/2]
			h.quietLatencies = append(h.quietLatencies[max(0, len(h.quietLatencies)+1-baselineLength):],
				c.computeCappedMean(limits, sample.Latencies, median))
		}
	}
}

func (c *Controller) adjustRate(limits shardmap.Throttle, samples map[string]Sample, shares map[string]float64) {
	period := quietPeriod
	if c.IsIsolated {
		period = isolatedQuietPeriod
	}
	c.busyCount++
	if c.busyCount >= int(period/Interval)-quietLength {
		c.quietCount = quietLength
	}
	var weightedSum, weightSum, sentRate float64
	for name, sample := range samples {
		if shares[name] == 1 {
			sentRate = max(sentRate, sample.SentRate)
		}
		if baseline := c.computeBaseline(limits, c.hosts[name]); baseline > 0 && len(sample.Latencies) > 0 {
			weightedSum += shares[name] * float64(c.computeCappedMean(limits, sample.Latencies,
				baseline)-baseline) / float64(c.computeMargin(limits, baseline))
			weightSum += shares[name]
		}
	}
	if c.achievedRate = (c.achievedRate + sentRate) / 2; weightSum == 0 {
		return
	}
	usedMargin := weightedSum / weightSum
	switch c.isSlowStart = c.isSlowStart && usedMargin < 0.5; {
	case usedMargin < 1 && c.rate > maxHeadroom*c.achievedRate:
	case c.isSlowStart:
		c.rate *= slowStartFactor
	default:
		c.rate *= 1 + c.gain*min(max(1-usedMargin, -maxError), maxError)
		c.gain = max(c.gain*gainDecay, minGain)
	}
}

// computeBaseline returns the mean of the quiet intervals of h, or 0 before its first one.
// The slowest, such as the first of a move, is capped. Omitting it would count the usual stalls of a noisy host against the backfill.
func (c *Controller) computeBaseline(limits shardmap.Throttle, h *host) (baseline time.Duration) {
	latencies := slices.Sorted(slices.Values(h.quietLatencies))
	if last := len(latencies) - 1; last > 0 {
		latencies[last] = min(latencies[last], latencies[last-1]+maxError*c.computeMargin(limits, latencies[last-1]))
	}
	for _, latency := range latencies {
		baseline += latency / time.Duration(len(latencies))
	}
	return baseline
}

func (c *Controller) computeMargin(limits shardmap.Throttle, baseline time.Duration) time.Duration {
	if c.IsIsolated {
		return max(limits.LatencyMargin, isolatedBaselineShare*baseline)
	}
	return max(limits.LatencyMargin, time.Duration(baselineShare*float64(baseline)))
}

func (c *Controller) computeCappedMean(limits shardmap.Throttle, latencies []time.Duration, baseline time.Duration) time.Duration {
	var sum time.Duration
	for _, latency := range latencies {
		sum += min(latency, baseline+outlierFactor*c.computeMargin(limits, baseline))
	}
	return sum / time.Duration(len(latencies))
}

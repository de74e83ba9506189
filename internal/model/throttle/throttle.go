// Package throttle chooses the backfill rates of a cluster's hosts from the latency
// of commits on the shards that serve traffic. It does no I/O.
//
// It compares the mean latency of each interval with that of quiet intervals, in
// which all hosts run at the floor. The mean of a few commits on each host follows the queues
// of disks and cores within one interval, and the 99th percentile rises with it; the
// percentile itself would take seconds to estimate. A rise counts against the move only as far as trials
// show that it vanishes in a quiet interval, because machines also get slower by themselves. There is one loop for all hosts,
// because most of a host's latency comes from the rows of the others. journal/decisions/backfill-pacing.md
// and throttle-trials.md have the measurements.
package throttle

import (
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// Interval is the time between two calls of Controller.AssignRates.
const Interval = 100 * time.Millisecond

const (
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
	// Above maxHeadroomMargin used margins there is no headroom.
	maxHeadroomMargin = 2
	// minShare keeps a host moving whose remaining bytes are underestimated.
	minShare = 0.1
	// inboxRateLength is the number of intervals that the moving average of the inbox rate spans.
	inboxRateLength = 10
)

// Sample describes one interval on a host that is copying, verifying or probing.
type Sample struct {
	// Latencies has those of the probe commits.
	Latencies []time.Duration
	// IsIsolated is that of the host's ProbeTarget.
	IsIsolated bool
	// IsIdle is true if the host neither copies nor verifies. It then has no share of the rate.
	IsIdle bool
	// SentRate is the bytes per second of the backfill, and InboxRate those of the changes that entered inboxes.
	SentRate, InboxRate float64
	RemainingBytes      int64
}

// Controller raises the rates while commits are fast and lowers them while they are slow. Each host's rate
// is in proportion to its remaining bytes, so that none uses the margin to finish early at the others' expense.
type Controller struct {
	monitor *latencyMonitor
	// inboxRates has a moving average for each host name.
	inboxRates map[string]float64
	// rate is that of the host with the most remaining bytes. achievedRate is a moving average of the lowest rate that would
	// have permitted what each host has sent. So the shares hold no host back while something else limits the largest one.
	rate, achievedRate float64
	// totalRate is a moving average of what all hosts have sent.
	totalRate   float64
	isSlowStart bool
	gain        float64
}

// NewController returns a Controller that begins with quiet intervals.
func NewController() *Controller {
	return &Controller{
		monitor: newLatencyMonitor(), inboxRates: map[string]float64{},
		rate: initialRate, achievedRate: initialRate, isSlowStart: true, gain: initialGain,
	}
}

// AssignRates records an interval's samples by host name, and returns the bytes per second of each of hostNames for the next.
func (c *Controller) AssignRates(stored shardmap.Throttle, samples map[string]Sample, hostNames []string) map[string]float64 {
	limits, shares := stored.WithDefaults(), computeShares(samples)
	for name, sample := range samples {
		c.inboxRates[name] += (sample.InboxRate - c.inboxRates[name]) / inboxRateLength
	}
	switch {
	case len(shares) == 0: // The next work is of another kind, so its rate must be found again.
		c.rate, c.isSlowStart, c.gain = max(c.rate, initialRate), true, initialGain
		c.achievedRate = c.rate
		c.monitor.discardTrials()
	case c.monitor.isQuiet():
		c.monitor.recordQuietInterval(limits, samples)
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
				rate = max(rate, c.inboxRates[name])
			}
		}
		if c.monitor.isQuiet() {
			rate = 0
		}
		rates[name] = min(max(rate, float64(limits.MinRate)), float64(limits.MaxRate))
	}
	return rates
}

// computeShares returns each busy host's remaining bytes as a part of the highest.
func computeShares(samples map[string]Sample) map[string]float64 {
	var highest int64
	for _, sample := range samples {
		if !sample.IsIdle {
			highest = max(highest, sample.RemainingBytes)
		}
	}
	shares := map[string]float64{}
	for name, sample := range samples {
		if !sample.IsIdle {
			shares[name] = max(minShare, float64(sample.RemainingBytes+1)/float64(highest+1))
		}
	}
	return shares
}

func (c *Controller) adjustRate(limits shardmap.Throttle, samples map[string]Sample, shares map[string]float64) {
	var neededRate, totalRate float64
	for name, share := range shares {
		neededRate, totalRate = max(neededRate, samples[name].SentRate/share), totalRate+samples[name].SentRate
	}
	c.achievedRate, c.totalRate = (c.achievedRate+neededRate)/2, (c.totalRate+totalRate)/2
	usedMargin, isKnown := c.monitor.recordBusyInterval(limits, samples, max(c.totalRate, 1))
	if !isKnown {
		return
	}
	if usedMargin > maxHeadroomMargin {
		c.rate = min(c.rate, c.achievedRate)
	}
	switch c.isSlowStart = c.isSlowStart && usedMargin < 0.5; {
	case usedMargin < 1 && c.rate > maxHeadroom*c.achievedRate:
	case c.isSlowStart:
		c.rate *= slowStartFactor
	default:
		c.rate *= 1 + c.gain*min(max(1-usedMargin, -maxError), maxError)
		c.gain = max(c.gain*gainDecay, minGain)
	}
}

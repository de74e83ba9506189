// Package throttle chooses the rate of a host's backfill from the latency of
// commits on the shards that serve traffic. It does no I/O.
package throttle

import (
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/shardmap"
)

const (
	// initialRate doubles in every interval until the first slow one.
	initialRate = 16 << 20

	// Interval is the time between two calls of Controller.AdjustRate.
	Interval = 100 * time.Millisecond
	// historyLength is the number of intervals that the baseline latency is taken from.
	historyLength = 100

	decreaseFactor = 0.8
	increaseFactor = 1.06
	// maxHeadroom bounds the rate by the achieved one, so that a decrease takes effect at once.
	maxHeadroom = 2
)

// Controller raises the rate while commits are fast and lowers it while they are slow.
type Controller struct {
	limits       shardmap.Throttle
	rate         float64
	hasDecreased bool
	// latencies has the latency of each recent interval, oldest first.
	latencies []time.Duration
	// achievedRate is a moving average.
	achievedRate float64
}

// NewController returns a Controller at the initial rate.
func NewController() *Controller {
	return &Controller{limits: shardmap.Throttle{}.WithDefaults(), rate: initialRate, achievedRate: initialRate}
}

// SetLimits takes effect at once. limits must have its defaults.
func (c *Controller) SetLimits(limits shardmap.Throttle) {
	c.limits = limits
	c.rate = min(max(c.rate, float64(limits.MinRate)), float64(limits.MaxRate))
}

// GetRate returns the permitted bytes per second.
func (c *Controller) GetRate() float64 { return c.rate }

// AdjustRate records one interval, in which the slowest commit took latency and the backfill read byteCount bytes.
func (c *Controller) AdjustRate(latency time.Duration, byteCount int64) {
	if c.latencies = append(c.latencies, latency); len(c.latencies) > historyLength {
		c.latencies = c.latencies[1:]
	}
	c.achievedRate = (3*c.achievedRate + float64(byteCount)/Interval.Seconds()) / 4
	// The best recent interval stands for the latency without a backfill, which slow disks or distant standbys raise.
	switch baseline := slices.Min(c.latencies); {
	case latency > baseline+max(c.limits.LatencyMargin, baseline):
		c.rate, c.hasDecreased = c.rate*decreaseFactor, true
	case c.rate > maxHeadroom*c.achievedRate:
	case c.hasDecreased:
		c.rate *= increaseFactor
	default:
		c.rate *= 2
	}
	c.SetLimits(c.limits)
}

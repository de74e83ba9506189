package cutover

import "time"

// A cut needs streams without a backlog. If the writers supply changes as fast as the old layout applies them, a rollback or
// an abort would therefore never end. Routers then delay each writing transaction; see journal/decisions/cuts-under-load.md.
const (
	// maxWriteDelay plus the hold of a cut stays below 2 s.
	maxWriteDelay = Deadline / 2
	minWriteDelay = maxWriteDelay / 16
	// delayChangeInterval lets the streams' rates show the effect of a change.
	delayChangeInterval = 2 * time.Second
	// The probe of a cut usually passes up to maxCaughtUpLag, and fails from minBlockingLag.
	maxCaughtUpLag, minBlockingLag = Deadline / 4, Deadline / 2
	// A stream is stalled if it applies less than minStreamAdvance of its log within streamStallTimeout. No delay helps it.
	minStreamAdvance   = 500 * time.Millisecond
	streamStallTimeout = 20 * time.Second
)

// StreamSample describes the reverse stream with the highest lag. The rates are in row changes per second.
type StreamSample struct {
	Time                 time.Time
	Lag                  time.Duration
	WriteRate, ApplyRate float64
}

// DelayController chooses shardmap.Request.WriteDelay. The zero value is ready.
type DelayController struct {
	// appliedTime is the time of the write up to which the stream had been applied at advanceTime.
	appliedTime, advanceTime time.Time
	changeTime               time.Time
}

// ChooseDelay returns the successor of delay. It doubles while the writers of a lagging stream use over half of its capacity.
func (c *DelayController) ChooseDelay(delay time.Duration, sample StreamSample) time.Duration {
	appliedTime := sample.Time.Add(-sample.Lag)
	if c.changeTime.IsZero() {
		c.appliedTime, c.advanceTime, c.changeTime = appliedTime, sample.Time, sample.Time
	}
	if sample.Time.Sub(c.changeTime) < delayChangeInterval {
		return delay
	}
	hasAdvanced := appliedTime.Sub(c.appliedTime).Abs() >= minStreamAdvance // It is negative if another stream has become the slowest.
	if hasAdvanced {
		c.appliedTime, c.advanceTime = appliedTime, sample.Time
	}
	switch {
	case sample.Time.Sub(c.advanceTime) >= streamStallTimeout:
		return 0
	case sample.Lag <= maxCaughtUpLag:
		if c.changeTime = sample.Time; delay <= minWriteDelay {
			return 0
		}
		return delay / 2
	case hasAdvanced && sample.Lag >= minBlockingLag && sample.WriteRate > sample.ApplyRate/2:
		c.changeTime = sample.Time
		return min(max(2*delay, minWriteDelay), maxWriteDelay)
	}
	return delay
}

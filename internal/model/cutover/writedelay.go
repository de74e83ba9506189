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
	// A stream is stalled if it applies less than minStreamAdvance of its log within its stall timeout. No delay helps it.
	// A stream advances only when its applier commits a batch, so that timeout is twice the expected duration of the next batch.
	minStreamAdvance                 = 500 * time.Millisecond
	minStallTimeout, maxStallTimeout = 20 * time.Second, 5 * time.Minute
	// minLongBatchDuration is the time between two advances from which one doubling for each of them is too slow.
	minLongBatchDuration = 2 * delayChangeInterval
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
	stallTimeout             time.Duration
}

// ChooseDelay returns the successor of delay. It doubles while the writers of a lagging stream use over half of its capacity.
// It leaves 0 only if the stream has advanced, so that an outage of an old shard begins no delay.
// It becomes maxWriteDelay at once after a long batch that applied less than half of its duration in writes.
func (c *DelayController) ChooseDelay(delay time.Duration, sample StreamSample) time.Duration {
	appliedTime := sample.Time.Add(-sample.Lag)
	if c.changeTime.IsZero() {
		c.appliedTime, c.advanceTime, c.changeTime, c.stallTimeout = appliedTime, sample.Time, sample.Time, minStallTimeout
	}
	if sample.Time.Sub(c.changeTime) < delayChangeInterval {
		return delay
	}
	advance, batchDuration := appliedTime.Sub(c.appliedTime), sample.Time.Sub(c.advanceTime)
	hasAdvanced := advance.Abs() >= minStreamAdvance // It is negative if another stream has become the slowest.
	if hasAdvanced {
		nextBatchDuration := float64(sample.Lag) * float64(batchDuration) / float64(advance.Abs())
		c.appliedTime, c.advanceTime = appliedTime, sample.Time
		c.stallTimeout = max(minStallTimeout, time.Duration(min(2*nextBatchDuration, float64(maxStallTimeout))))
	}
	switch {
	case sample.Time.Sub(c.advanceTime) >= c.stallTimeout:
		return 0
	case sample.Lag <= maxCaughtUpLag:
		if c.changeTime = sample.Time; delay <= minWriteDelay {
			return 0
		}
		return delay / 2
	case (hasAdvanced || delay > 0) && sample.Lag >= minBlockingLag && sample.WriteRate > sample.ApplyRate/2:
		if c.changeTime = sample.Time; batchDuration >= minLongBatchDuration && advance >= minStreamAdvance && advance < batchDuration/2 {
			return maxWriteDelay
		}
		return min(max(2*delay, minWriteDelay), maxWriteDelay)
	}
	return delay
}

package source

import (
	"sort"
	"time"

	"github.com/jackc/pglogrepl"
)

// lagResolution bounds the samples of a logClock: it keeps this many for each doubling of the lag.
const lagResolution = 256

// logClock tells how long ago a position of the log was written. It uses only the agent's clock.
type logClock struct {
	// samples has the ends of the log that some destination lacked at the last sample, oldest first.
	samples []logSample
}

// logSample states that the log up to end, and after the previous sample's, was written at about time.
type logSample struct {
	time time.Time
	end  pglogrepl.LSN
}

// record adds the present end of the log, and forgets the log up to delivered.
func (c *logClock) record(now time.Time, end, delivered pglogrepl.LSN) {
	c.samples = c.samples[c.findSampleAfter(delivered):]
	if count := len(c.samples); count > 0 && now.Sub(c.samples[count-1].time) < now.Sub(c.samples[0].time)/lagResolution {
		c.samples[count-1].end = end
	} else if end > delivered && (count == 0 || end > c.samples[count-1].end) {
		c.samples = append(c.samples, logSample{time: now, end: end})
	}
}

func (c *logClock) findSampleAfter(position pglogrepl.LSN) int {
	return sort.Search(len(c.samples), func(index int) bool { return c.samples[index].end > position })
}

// measureAge returns the age of the oldest log after position, or 0 if there is none.
func (c *logClock) measureAge(position pglogrepl.LSN) time.Duration {
	if index := c.findSampleAfter(position); index < len(c.samples) {
		return time.Since(c.samples[index].time)
	}
	return 0
}

// findSlowestQueue returns the queue that has the oldest change, or nil, and the
// position before which every destination has every change. The caller holds t.mutex.
func (t *tail) findSlowestQueue() (slowest *queue, delivered pglogrepl.LSN) {
	delivered = t.decoded.LSN
	for _, q := range t.queues {
		if len(q.entries) > 0 && q.entries[0].position.LSN <= delivered {
			slowest, delivered = q, q.entries[0].position.LSN
		}
	}
	return slowest, delivered
}

// measureLag returns Progress.Lag. The caller holds t.mutex.
func (t *tail) measureLag() time.Duration {
	_, delivered := t.findSlowestQueue()
	return max(t.clock.measureAge(delivered), t.measureReleaseStall())
}

// measureReleaseStall returns for how long the source or its standbys have not answered
// releaseChanges, beyond its usual pause. Unknown lag is not zero lag. The caller holds t.mutex.
func (t *tail) measureReleaseStall() time.Duration {
	return max(0, time.Since(t.releaseTime)-2*sampleInterval)
}

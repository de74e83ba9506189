package reader

import (
	"sort"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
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
	end  walpos.LSN
}

// recordSample adds the present end of the log, and forgets the log up to delivered.
func (c *logClock) recordSample(now time.Time, end, delivered walpos.LSN) {
	c.samples = c.samples[c.findSampleAfter(delivered):]
	if count := len(c.samples); count > 0 && now.Sub(c.samples[count-1].time) < now.Sub(c.samples[0].time)/lagResolution {
		c.samples[count-1].end = end
	} else if end > delivered && (count == 0 || end > c.samples[count-1].end) {
		c.samples = append(c.samples, logSample{time: now, end: end})
	}
}

func (c *logClock) findSampleAfter(position walpos.LSN) int {
	return sort.Search(len(c.samples), func(index int) bool { return c.samples[index].end > position })
}

// measureAge returns the age of the oldest log after position, or 0 if there is none.
func (c *logClock) measureAge(now time.Time, position walpos.LSN) time.Duration {
	if index := c.findSampleAfter(position); index < len(c.samples) {
		return now.Sub(c.samples[index].time)
	}
	return 0
}

// measureLag returns Progress.Lag.
func (m *meter) measureLag(now time.Time) time.Duration {
	_, delivered := m.buffer.findSlowestQueue()
	return max(m.clock.measureAge(now, delivered), m.measureReleaseStall(now))
}

// measureReleaseStall returns for how long the source or its standbys have not answered
// releaseChanges, beyond its usual pause. Unknown lag is not zero lag.
func (m *meter) measureReleaseStall(now time.Time) time.Duration {
	return max(0, now.Sub(m.releaseTime)-2*sampleInterval)
}

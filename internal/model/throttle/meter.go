package throttle

import (
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// meterWindow is one quietPeriod, so that the quiet intervals do not make the rate oscillate.
const meterWindow = quietPeriod

// Limit is what keeps the backfill of a host from being faster.
type Limit string

// The values of Limit.
const (
	LimitPaused    Limit = "paused"
	LimitDiskSpace Limit = "disk_space"
	LimitMaxRate   Limit = "max_rate"
	// LimitLatency means that the feedback chose the rate, and LimitMinRate that it would choose one below the floor.
	LimitLatency Limit = "latency"
	LimitMinRate Limit = "min_rate"
	// LimitShards means that the sources or the destinations do not reach the permitted rate.
	LimitShards Limit = "shards"
)

// Usage describes the recent work of a host's rate limiter.
type Usage struct {
	BytesPerSecond float64
	// WaitShare is the part of the time in which a caller waited for the limiter.
	WaitShare float64
}

// FindLimit explains u. limits must have its defaults.
func (u Usage) FindLimit(limits shardmap.Throttle) Limit {
	const minWaitShare, tolerance = 0.5, 0.1
	switch {
	case u.WaitShare < minWaitShare:
		return LimitShards
	case limits.MinRate == limits.MaxRate || u.BytesPerSecond >= (1-tolerance)*float64(limits.MaxRate):
		return LimitMaxRate
	case u.BytesPerSecond <= (1+tolerance)*float64(limits.MinRate):
		return LimitMinRate
	}
	return LimitLatency
}

// Meter measures a Usage over the last meterWindow. Its zero value is idle, and it is safe for concurrent use.
type Meter struct {
	mutex sync.Mutex
	// buckets has one element for each Interval with a step, oldest first.
	buckets []meterBucket
}

type meterBucket struct {
	startTime time.Time
	byteCount int
	waitTime  time.Duration
}

// RecordStep records that byteCount bytes waited for the limiter from startTime to endTime. Steps must not overlap.
func (m *Meter) RecordStep(startTime, endTime time.Time, byteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.dropOldBuckets(endTime); len(m.buckets) == 0 || startTime.Sub(m.buckets[len(m.buckets)-1].startTime) >= Interval {
		m.buckets = append(m.buckets, meterBucket{startTime: startTime})
	}
	bucket := &m.buckets[len(m.buckets)-1]
	bucket.byteCount += byteCount
	bucket.waitTime += endTime.Sub(startTime)
}

func (m *Meter) dropOldBuckets(now time.Time) {
	for len(m.buckets) > 0 && now.Sub(m.buckets[0].startTime) > meterWindow {
		m.buckets = m.buckets[1:]
	}
}

// MeasureUsage averages from the oldest step of the window, so work that has just begun shows its full rate.
func (m *Meter) MeasureUsage(now time.Time) (usage Usage) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.dropOldBuckets(now)
	for _, bucket := range m.buckets {
		seconds := max(now.Sub(m.buckets[0].startTime), Interval).Seconds()
		usage.BytesPerSecond += float64(bucket.byteCount) / seconds
		usage.WaitShare += bucket.waitTime.Seconds() / seconds
	}
	return usage
}

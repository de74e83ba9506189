package reader

import (
	"time"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
)

// fallingBehindLag is the age of the undecoded WAL from which its growth counts as divergence.
const fallingBehindLag = 3 * time.Second

// meter measures the rates and the lag of a buffer, which it does not modify. It does no I/O and reads no clock.
type meter struct {
	buffer *buffer
	clock  logClock
	// logEnd is the end of the WAL at the last sample, and releaseTime the end of the last release.
	logEnd      walpos.LSN
	releaseTime time.Time
	// restartLSN is the start of the WAL that the slot retained at the last sample, or 0.
	restartLSN walpos.LSN
	// rateSamples covers rateWindow, oldest first.
	rateSamples       []rateSample
	changesPerLogByte float64
	// busyTime is when the changes between two rateSamples last reached busyChangeRate.
	busyTime time.Time
}

// rateSample has the counters of a buffer at one time.
type rateSample struct {
	time                       time.Time
	logEnd, decoded            walpos.LSN
	decodedCount, appliedCount int64
	// backlogBytes is the undecoded WAL and the unacknowledged changes. The WAL after the delivered
	// position would not do, because the spool adds to it as fast as a slow destination receives changes.
	backlogBytes int64
	// drainingCounts has, for each queue, the shufflepb.StreamState.DrainingChangeCount.
	drainingCounts []int64
}

func (m *meter) recordLogEnd(now time.Time, logEnd, restartLSN walpos.LSN) {
	_, delivered := m.buffer.findSlowestQueue()
	m.logEnd, m.restartLSN = logEnd, restartLSN
	m.clock.recordSample(now, logEnd, delivered)
	if count := len(m.rateSamples); count == 0 || now.Sub(m.rateSamples[count-1].time) >= sampleInterval {
		m.recordRates(now)
	}
}

func (m *meter) recordRates(now time.Time) {
	b := m.buffer
	sample := rateSample{
		time: now, logEnd: m.logEnd, decoded: b.decoded.LSN, decodedCount: b.decodedCount, appliedCount: b.acknowledgedCount,
		//nolint:gosec // A difference of positions is small.
		backlogBytes: int64(max(m.logEnd, b.decoded.LSN)-b.decoded.LSN) + b.queuedBytes + b.countSpooledBytes(),
	}
	for _, q := range b.queues {
		sample.appliedCount -= q.state.GetInboxChangeCount()
		sample.drainingCounts = append(sample.drainingCounts, q.state.GetDrainingChangeCount())
	}
	if count := len(m.rateSamples); count > 0 {
		previous := m.rateSamples[count-1]
		if float64(sample.decodedCount-previous.decodedCount) >= busyChangeRate*now.Sub(previous.time).Seconds()*float64(len(b.queues)) {
			m.busyTime = now
		}
	}
	m.rateSamples = append(m.rateSamples, sample)
	for len(m.rateSamples) > 2 && now.Sub(m.rateSamples[1].time) >= rateWindow {
		m.rateSamples = m.rateSamples[1:]
	}
	// While decoding is blocked, the density of the last whole window remains. The window's last decoded bytes can have no change.
	if first, count := m.rateSamples[0], len(m.rateSamples); count > 1 && sample.decoded > m.rateSamples[count-2].decoded {
		m.changesPerLogByte = float64(sample.decodedCount-first.decodedCount) / float64(sample.decoded-first.decoded)
	}
}

func (m *meter) isBusy(now time.Time) bool { return now.Sub(m.busyTime) < minBusyDuration }

// isDecodingFallingBehind reports whether the undecoded WAL is old and has grown during rateWindow.
func (m *meter) isDecodingFallingBehind(now time.Time) bool {
	if m.clock.measureAge(now, m.buffer.decoded.LSN) < fallingBehindLag {
		return false
	}
	first, last := m.rateSamples[0], m.rateSamples[len(m.rateSamples)-1]
	return last.logEnd-first.logEnd >= last.decoded-first.decoded+idleAdvanceBytes
}

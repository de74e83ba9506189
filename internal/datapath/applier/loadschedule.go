package applier

import "time"

// A commit costs three flushes and several round trips whatever its size. So a batch below minConcurrentLoadBytes runs alone, and
// only every loadSpacingFactor times the fastest one's duration.
// Large batches are bursts of WAL that the application's commits queue behind.
const (
	loadSpacingFactor      = 8
	maxLoadSpacing         = 100 * time.Millisecond
	minConcurrentLoadBytes = 2 << 20
	maxLoadBytes           = 4 << 20
	// maxLoadCount is the number of batches that a shard runs at once.
	maxLoadCount = 4
)

// loadSchedule decides when the waiting requests become a batch. It does no I/O.
type loadSchedule struct {
	waitingCount, waitingBytes int
	runningCount               int
	lastStartTime              time.Time
	spacing                    time.Duration
}

// getStartDelay returns the time until the next batch starts. canStart is false if that depends on a later request or end.
func (s *loadSchedule) getStartDelay(now time.Time) (delay time.Duration, canStart bool) {
	if s.waitingBytes >= minConcurrentLoadBytes {
		return 0, s.runningCount < maxLoadCount
	}
	return s.lastStartTime.Add(s.spacing).Sub(now), s.waitingCount > 0 && s.runningCount == 0
}

func (s *loadSchedule) isFull() bool { return s.waitingBytes >= maxLoadBytes }

func (s *loadSchedule) recordRequest(byteCount int) {
	s.waitingCount, s.waitingBytes = s.waitingCount+1, s.waitingBytes+byteCount
}

func (s *loadSchedule) recordStart(now time.Time) {
	s.waitingCount, s.waitingBytes, s.runningCount, s.lastStartTime = 0, 0, s.runningCount+1, now
}

func (s *loadSchedule) recordEnd(duration time.Duration) {
	s.runningCount, s.spacing = s.runningCount-1, min(s.spacing, loadSpacingFactor*duration)
}

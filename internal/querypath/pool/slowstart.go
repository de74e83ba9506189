package pool

import (
	"math"
	"time"
)

// After a failover all held requests ask for a connection at once. A few backends serve them sooner than one for each,
// because a backend's first statements cost as much CPU time as a hundred later ones. See journal/decisions/failover-backlog.md.
const (
	// minSlowStartCount includes the connection of the heartbeats.
	minSlowStartCount         = 4
	slowStartDoublingInterval = 500 * time.Millisecond
)

// slowStart limits the connections of a role pool that replaces one of an earlier primary. The zero value has no limit.
type slowStart struct {
	// initialCount is the limit at startTime.
	initialCount float64
	// startTime is the value of readClock when the first connection was opened, or 0.
	startTime time.Duration
}

// newSlowStart returns the slowStart of the pool that replaces that of previous, whose ordinary load it admits at once.
func newSlowStart(previous *admission) slowStart {
	previous.mutex.Lock()
	defer previous.mutex.Unlock()
	return slowStart{initialCount: minSlowStartCount + previous.meanUsedCount}
}

func (s *slowStart) recordConnection(now time.Duration) {
	if s.startTime == 0 {
		s.startTime = now
	}
}

// allowsDial has no limit while no connection is released, since the holders can be waiting for locks or for their clients.
func (s *slowStart) allowsDial(state dialState, now time.Duration) bool {
	age := now - s.startTime
	if s.initialCount == 0 || s.startTime == 0 || min(age, state.sinceRelease) >= maxStallDuration {
		return true
	}
	return float64(state.openCount+state.handshakeCount+1) <= s.initialCount*math.Exp2(float64(age)/float64(slowStartDoublingInterval))
}

package pool

import "time"

// A new backend costs its server as much as a hundred statements. If requests queue because the server lacks CPU,
// a handshake for each of them turns a delay of milliseconds into seconds. See journal/measurements/separate-machines.md.
const (
	// minPacedCount is the number of connections in use from which a pool grows slowly.
	minPacedCount = 8
	// maxReleaseInterval separates connections that are busy from those that are blocked.
	maxReleaseInterval = 50 * time.Millisecond
	// A login is a few milliseconds of CPU and at most loginRoundTripCount round trips. A server that adds minSaturatedDelay lacks CPU.
	loginRoundTripCount = 8
	minSaturatedDelay   = 50 * time.Millisecond
	// saturatedIntervalFactor times that delay replaces maxReleaseInterval, and covers a backend's first write.
	saturatedIntervalFactor = 4
)

// computeLoginDelay returns the part of a login's duration that the network does not explain. connectDuration is one round trip.
func computeLoginDelay(connectDuration, loginDuration time.Duration) time.Duration {
	return loginDuration - loginRoundTripCount*connectDuration
}

// dialDemand describes a role pool without an idle connection.
type dialDemand struct {
	// openedCount includes the connections that have been closed.
	waiterCount, usedCount, openedCount int
	// loginDelay is the result of computeLoginDelay for the last connection.
	sinceRelease, loginDelay time.Duration
}

// countDials returns the number of handshakes that may run at once. They at most double openedCount,
// because on a new primary one for every held request would delay its standby's attachment and the first commits.
func (d dialDemand) countDials() int {
	isLarge := d.usedCount >= minPacedCount && d.sinceRelease < maxReleaseInterval
	// A saturated server stretches the intervals between releases as it stretches logins.
	isSaturated := d.loginDelay >= minSaturatedDelay && d.sinceRelease < saturatedIntervalFactor*d.loginDelay
	if isLarge || isSaturated {
		return min(d.waiterCount, 1)
	}
	return min(d.waiterCount, d.openedCount+1)
}

// A busy pool serves a burst sooner with the connections that it has than with cold ones, whose first statements
// cause the next burst. See journal/decisions/pool-growth.md.
const (
	// minBusyReleaseCount is the number of releases without a gap of maxStallDuration from which a pool is busy.
	minBusyReleaseCount = 32
	// coldBackendCost is about the CPU time of a backend's first statements.
	coldBackendCost = 50 * time.Millisecond
	maxDialInterval = 10 * time.Second
)

// growthPacer delays the dials of a busy pool. Its times are values of readClock.
type growthPacer struct {
	// releaseTime is when a connection was last released, and dialTime when a handshake last ended.
	releaseTime, dialTime time.Duration
	// releaseCount is the number of releases since the last gap of maxStallDuration.
	releaseCount int
	// totalWait is the sum of the waits for a connection that have ended since dialTime.
	totalWait time.Duration
}

func (g *growthPacer) recordRelease(now time.Duration) {
	if now-g.releaseTime >= maxStallDuration {
		g.releaseCount = 0
	}
	g.releaseTime = now
	g.releaseCount++
}

func (g *growthPacer) isBusy(now time.Duration) bool {
	return g.releaseCount >= minBusyReleaseCount && now-g.releaseTime < maxStallDuration
}

// isDialDue reports whether the square of loginDelay has passed since the last dial: 25 ms for 5 ms, and 2.5 s for 50 ms.
func (g *growthPacer) isDialDue(now, loginDelay time.Duration) bool {
	return now-g.dialTime >= min(time.Duration(max(loginDelay.Milliseconds(), 0))*loginDelay, maxDialInterval)
}

// defersDial reports whether the waiters of state should get released connections instead of a new one.
func (g *growthPacer) defersDial(state dialState, now, loginDelay time.Duration) bool {
	// The holders of the connections can be waiting for a waiter with priority.
	isBlocked := state.oldestWait >= maxStallDuration || state.hasPriorityWaiter && min(state.oldestWait, state.sinceRelease) >= maxReleaseInterval
	if !g.isBusy(now) || state.usedCount <= 0 || isBlocked {
		return false
	}
	return state.handshakeCount > 0 || !g.isDialDue(now, loginDelay) || g.totalWait+state.oldestWait < coldBackendCost
}

// allowsWarmDial reports whether the pool may open a connection that no request waits for. A busy pool grows by its waiters.
func (r *rolePool) allowsWarmDial() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := readClock()
	return !r.growth.isBusy(now) && r.growth.isDialDue(now, time.Duration(r.loginDelay.Load()))
}

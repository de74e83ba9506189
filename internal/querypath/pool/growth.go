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

package pool

import "time"

// A new backend costs its server as much as a hundred statements. If requests queue because the server lacks CPU,
// a handshake for each of them turns a delay of milliseconds into seconds. See journal/separate-machines.md.
const (
	// minPacedCount is the number of connections in use from which a pool grows slowly.
	minPacedCount = 8
	// maxReleaseInterval separates connections that are busy from those that are blocked.
	maxReleaseInterval = 50 * time.Millisecond
)

// dialDemand describes a role pool without an idle connection.
type dialDemand struct {
	// openedCount includes the connections that have been closed.
	waiterCount, usedCount, openedCount int
	sinceRelease                        time.Duration
}

// countDials returns the number of handshakes that may run at once. They at most double openedCount,
// because on a new primary one for every held request would delay its standby's attachment and the first commits.
func (d dialDemand) countDials() int {
	if d.usedCount >= minPacedCount && d.sinceRelease < maxReleaseInterval {
		return min(d.waiterCount, 1)
	}
	return min(d.waiterCount, d.openedCount+1)
}

package backfill

import "time"

// joinStatus describes the destinations of a pass that has read nothing yet. One that joins later needs another pass.
type joinStatus struct {
	destinationCount, joinedCount int
	// hasPurge is true if a destination has recently answered that it deletes the rows of an earlier generation.
	hasPurge bool
	// elapsed is the time since the start, and halfJoinedElapsed its value when half of the destinations had joined.
	elapsed, halfJoinedElapsed time.Duration
	// lastJoinElapsed is its value when the last destination joined.
	lastJoinElapsed time.Duration
}

// canStart waits while destinations keep joining, and briefly for an absent one. It waits for a purge until that has taken twice as long as most.
func (s joinStatus) canStart() bool {
	switch {
	case s.joinedCount == s.destinationCount:
		return true
	case s.hasPurge:
		return s.elapsed >= 2*s.halfJoinedElapsed+maxCallDuration
	}
	return s.elapsed >= min(s.lastJoinElapsed+stallTimeout, maxCallDuration)
}

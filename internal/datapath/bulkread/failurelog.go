package bulkread

import "time"

const (
	// The primary is read when each standby has maxFailureCount failures, or each has one and their sum is maxTotalFailureCount.
	maxFailureCount, maxTotalFailureCount    = 2, 4
	minFailureRetention, maxFailureRetention = 15 * time.Second, time.Hour
	// healthyDuration is longer than any timeout of a read, so a scan that has lasted for it has advanced.
	healthyDuration = time.Minute
)

// failureLog has the recent failures of a shard's standbys.
//
// They expire together, so the primary is reached however long each attempt takes. If the standbys
// then fail again, the retention doubles, so the primary is eventually read for as long as one row needs.
type failureLog struct {
	// counts is by address.
	counts    map[string]int
	lastTime  time.Time
	retention time.Duration
}

// addFailure notes that a read of server from startTime has failed at now.
func (l *failureLog) addFailure(server Server, startTime, now time.Time) {
	switch interval := startTime.Sub(l.lastTime); {
	case interval > 2*l.retention || now.Sub(startTime) > healthyDuration:
		l.counts, l.retention = map[string]int{}, minFailureRetention
	case interval >= l.retention:
		l.counts, l.retention = map[string]int{}, min(2*l.retention, maxFailureRetention)
	}
	l.counts[server.Address]++
	l.lastTime = now
}

// chooseServer returns the first of standbys with the fewest failures, or primary.
func (l *failureLog) chooseServer(primary Server, standbys []Server, now time.Time) Server {
	if now.Sub(l.lastTime) >= l.retention {
		return standbys[0]
	}
	chosen, fewestCount, totalCount := primary, maxFailureCount, 0
	for _, standby := range standbys {
		count := l.counts[standby.Address]
		if totalCount += count; count < fewestCount {
			chosen, fewestCount = standby, count
		}
	}
	if fewestCount > 0 && totalCount >= maxTotalFailureCount {
		return primary
	}
	return chosen
}

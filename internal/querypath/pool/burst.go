package pool

import (
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A move's DDL stalls a table briefly, and makes every backend plan its statements and compile its triggers again.
// If the requests that queued took all connections of all routers, hundreds of backends would do that at once, which
// saturates a busy primary for seconds. In the phases with DDL, a role's limit therefore follows its mean usage.
// Failovers and cuts are not slowed: a new pool has the full limit, as has every pool in PhaseStreaming. See journal/measurements/scale.md.

const (
	// The burst limit is burstLimitFactor times the mean number of slots in use, and at least minBurstLimit.
	minBurstLimit    = 16
	burstLimitFactor = 2
	// limitedSampleWeight replaces usageSampleWeight under the burst limit, so that a backlog raises it by only 2% per second.
	limitedSampleWeight = 0.01
	// A longer wait for a slot restores the full limit. Writes must finish within 2 s; the backlog of reads is longer, and drains later.
	maxLockingBurstWait = 750 * time.Millisecond
	maxBurstWait        = 3 * time.Second
	// burstDrainDuration extends the limit beyond those phases, for the backlog of their last statement.
	burstDrainDuration = 2 * time.Second
)

// liveDDLPhases are those in which a move alters the tables of the serving shards.
var liveDDLPhases = []shardmap.Phase{shardmap.PhasePreparing, shardmap.PhaseCopying, shardmap.PhaseAborting, shardmap.PhaseRetiring}

// burstLimiter has the state of the goroutine that sets the limits of the role pools.
type burstLimiter struct {
	pool *Pool
	// The times are values of readClock.
	nextSampleTime, limitEndTime time.Duration
}

func (b *burstLimiter) updateLimits(now time.Duration) {
	if shardMap := b.pool.options.View.GetState().Map; shardMap != nil && shardMap.Move != nil {
		if slices.Contains(liveDDLPhases, shardMap.Move.Phase) {
			b.limitEndTime = now + burstDrainDuration
		} else if shardMap.Move.Phase == shardmap.PhaseStreaming {
			b.limitEndTime = 0
		}
	}
	isLimited, isSampleDue := now < b.limitEndTime, now >= b.nextSampleTime
	if isSampleDue {
		b.nextSampleTime = now + maintenanceInterval/2
	}
	b.pool.mutex.RLock()
	defer b.pool.mutex.RUnlock()
	for _, rolePool := range b.pool.rolePools {
		if isSampleDue {
			rolePool.admission.sampleUsage(isLimited)
		}
		rolePool.admission.updateLimit(isLimited, now)
	}
}

func (a *admission) sampleUsage(isLimited bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	weight := usageSampleWeight
	if isLimited {
		weight = limitedSampleWeight
	}
	a.meanUsedCount += weight * (float64(a.usedCount) - a.meanUsedCount)
}

// updateLimit applies the burst limit if isLimited, and else the full limit. now is a value of readClock.
func (a *admission) updateLimit(isLimited bool, now time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !isLimited {
		a.setLimit(a.maxLimit)
		return
	}
	if a.hasHolderSince(now - maxLockingBurstWait) { // Others wait for its locks with a timeout.
		a.resetBurstLimit()
		return
	}
	for _, queue := range a.queues {
		if wait := now - queue.waiters[0].startTime; wait > maxBurstWait || queue.slot.mayHoldLocks && wait > maxLockingBurstWait {
			a.resetBurstLimit()
			return
		}
	}
	a.setLimit(min(max(minBurstLimit, int(burstLimitFactor*a.meanUsedCount)), a.maxLimit))
}

// resetBurstLimit sets the full limit, and a mean from which the burst limit declines gradually. It requires mutex.
func (a *admission) resetBurstLimit() {
	a.meanUsedCount = float64(a.maxLimit) / burstLimitFactor
	a.setLimit(a.maxLimit)
}

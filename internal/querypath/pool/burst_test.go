package pool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const burstTestLimit = 48

// burstFixture runs the limiter of one role pool on a simulated clock.
type burstFixture struct {
	*admission
	limiter burstLimiter
	now     time.Duration
}

// newBurstFixture returns a pool that has had usedCount slots in use for a minute without DDL.
func newBurstFixture(usedCount int) *burstFixture {
	f := &burstFixture{admission: newAdmission(burstTestLimit)}
	f.limiter.pool = &Pool{
		options: Options{View: shardmap.NewView(&shardmap.State{})}, rolePools: map[Key]*rolePool{{}: {admission: f.admission}},
	}
	f.requestSlots(slot{}, usedCount)
	f.runPhase(shardmap.PhaseProvisioning, time.Minute)
	return f
}

// runPhase returns the number of slots in use after duration in phase.
func (f *burstFixture) runPhase(phase shardmap.Phase, duration time.Duration) int {
	f.limiter.pool.options.View.SetState(&shardmap.State{Map: &shardmap.Map{Move: &shardmap.Move{Phase: phase}}})
	f.limiter.updateLimits(f.now)
	for range duration / maintenanceInterval {
		f.now += maintenanceInterval
		f.limiter.updateLimits(f.now)
	}
	return f.usedCount
}

// requestSlots returns the number of slots in use after requestCount more requests.
func (f *burstFixture) requestSlots(requested slot, requestCount int) int {
	for range requestCount {
		switch {
		case f.requestSlot(requested, 0) == nil:
		case requested.isHolder:
			f.otherHolders.waiters[len(f.otherHolders.waiters)-1].startTime = f.now
		default:
			waiters := f.queues[requested].waiters
			waiters[len(waiters)-1].startTime = f.now
		}
	}
	return f.usedCount
}

func TestBurstLimiter_FollowsTheMeanUsageDuringDDL(t *testing.T) {
	t.Parallel()
	for _, phase := range []shardmap.Phase{shardmap.PhasePreparing, shardmap.PhaseCopying, shardmap.PhaseAborting, shardmap.PhaseRetiring} {
		for meanCount, expectedCount := range map[int]int{0: 16, 5: 16, 12: 24, 40: burstTestLimit} {
			f := newBurstFixture(meanCount)
			f.runPhase(phase, 0)
			require.Equal(t, expectedCount, f.requestSlots(slot{}, 100), "phase %s, mean %d", phase, meanCount)
		}
	}
}

func TestBurstLimiter_RestoresTheFullLimit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, checkFullLimitIsRestored) // No overdraft timer expires.
}

func checkFullLimitIsRestored(t *testing.T) {
	for name, test := range map[string]struct {
		requested       slot
		phase           shardmap.Phase
		limitedDuration time.Duration
	}{
		"a write waits":       {slot{mayHoldLocks: true}, shardmap.PhaseCopying, 500 * time.Millisecond},
		"a transaction waits": {newSlot(&Request{IsInTransaction: true}), shardmap.PhaseCopying, 500 * time.Millisecond},
		"a read waits":        {slot{}, shardmap.PhaseCopying, 3 * time.Second},
		"the move has ended":  {slot{}, shardmap.PhaseAborted, 1500 * time.Millisecond},
	} {
		f := newBurstFixture(0)
		f.runPhase(shardmap.PhaseCopying, 0)
		limitedCount := f.requestSlots(test.requested, 40)
		require.Less(t, limitedCount, 40, name)
		require.Equal(t, limitedCount, f.runPhase(test.phase, test.limitedDuration), name)
		require.Equal(t, 40, f.runPhase(test.phase, maintenanceInterval), name)
	}
}

func TestBurstLimiter_LimitsNeitherACutNorANewPrimary(t *testing.T) {
	t.Parallel()
	f := newBurstFixture(0)
	f.runPhase(shardmap.PhaseCopying, 0)
	require.Equal(t, minBurstLimit, f.requestSlots(slot{}, 40))
	require.Equal(t, 40, f.runPhase(shardmap.PhaseStreaming, 0))

	f.admission = newAdmission(burstTestLimit)
	f.limiter.pool.rolePools[Key{}].admission = f.admission
	f.runPhase(shardmap.PhaseCopying, 2*time.Second)
	require.Equal(t, 40, f.requestSlots(slot{}, 40))
}

func TestBurstLimiter_AdmitsNoTenantAboveALoweredLimit(t *testing.T) {
	t.Parallel()
	f := newBurstFixture(0)
	f.requestSlots(slot{}, 30)
	f.runPhase(shardmap.PhasePreparing, 0)
	require.Equal(t, 30, f.requestSlots(slot{tenant: 1}, 1))
	for range 30 {
		f.releaseSlot(slot{})
	}
	require.Equal(t, 1, f.usedCount)
}

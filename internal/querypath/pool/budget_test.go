package pool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestSessionCount_CountFreeConnections(t *testing.T) {
	count := sessionCount{maxCount: 300, superuserReservedCount: 3, routedCount: 200, internalCount: 20}
	require.Equal(t, 36, count.countFreeConnections(false))
	require.Equal(t, 52, count.countFreeConnections(true))

	count.internalCount = 90
	require.Equal(t, 7, count.countFreeConnections(true), "pgrekey has more than its reserved connections")

	count = sessionCount{maxCount: 100, superuserReservedCount: 3, internalCount: 2, directCount: 70}
	require.Equal(t, 20, count.countFreeConnections(false), "the reserve is a third of what direct clients leave")
}

func TestComputeBudgetLimit_DividesTheBudgetAmongBusyPools(t *testing.T) {
	const budget = 236
	for _, poolCount := range []int{1, 5, 20, 50} {
		// The first pool has the whole budget when the others start.
		openCounts, freeCount := make([]int, poolCount), 0
		openCounts[0] = budget
		for range 100 {
			for index, openCount := range openCounts {
				openCounts[index] = min(computeBudgetLimit(openCount, freeCount, slotsPerFreeSlot), openCount+freeCount)
				freeCount -= openCounts[index] - openCount
			}
		}
		for _, openCount := range openCounts {
			require.GreaterOrEqual(t, openCount, budget/poolCount/2, openCounts)
		}
	}
}

func TestAdmission_BudgetLimitKeepsTheReserve(t *testing.T) {
	a := newAdmission(48)
	a.setBudgetLimit(minBudgetLimit)
	a.updateLimit(false, 0)
	require.Nil(t, a.requestSlot(slot{mayHoldLocks: true}, 0))
	granted := a.requestSlot(slot{mayHoldLocks: true}, 0)
	require.NotNil(t, granted)
	require.Nil(t, a.requestSlot(slot{}, 0), "a read")
	require.Nil(t, a.requestSlot(slot{mayHoldLocks: true, isHolder: true}, 0), "a holder")

	a.setBudgetLimit(48)
	<-granted
}

func TestAdmission_LoweredBudgetLimitDelaysOnlyHeavyTenants(t *testing.T) {
	a, heavy, light := newAdmission(48), slot{tenant: 1, mayHoldLocks: true}, slot{tenant: 2, mayHoldLocks: true}
	for range 26 {
		require.Nil(t, a.requestSlot(heavy, 0))
	}
	a.setBudgetLimit(21)
	require.NotNil(t, a.requestSlot(heavy, 0))
	require.Nil(t, a.requestSlot(light, 0))
	require.True(t, a.needsFirstConnection([]slot{light}))
	require.False(t, a.needsFirstConnection([]slot{heavy}))
	require.False(t, a.revokeSlot(light))
	require.True(t, a.revokeSlot(heavy))
}

func TestDialState_AllowsDial(t *testing.T) {
	stalled := dialState{
		usedCount: 1, openCount: 2, isCongested: true, oldestWait: 100 * time.Millisecond, sinceRelease: time.Second,
		releaseTimeout: selectReleaseTimeout(&shardmap.Map{Move: &shardmap.Move{Phase: shardmap.PhasePreparing}}),
	}
	streaming := &shardmap.Map{Move: &shardmap.Move{Phase: shardmap.PhaseStreaming}}
	for name, testCase := range map[string]struct {
		change    func(*dialState)
		isAllowed bool
	}{
		"a stall":                          {func(*dialState) {}, false},
		"no congestion":                    {func(s *dialState) { s.isCongested = false }, true},
		"more handshakes than connections": {func(s *dialState) { s.isCongested, s.handshakeCount = false, 3 }, false},
		"no connection to wait for":        {func(s *dialState) { s.usedCount = 0 }, true},
		"a transaction":                    {func(s *dialState) { s.hasPriorityWaiter = true }, true},
		"a busy router":                    {func(s *dialState) { s.sinceRelease = time.Millisecond }, true},
		"a second handshake":               {func(s *dialState) { s.sinceRelease, s.handshakeCount = time.Millisecond, 1 }, false},
		"no move":                          {func(s *dialState) { s.releaseTimeout = selectReleaseTimeout(&shardmap.Map{}) }, true},
		"a move between cuts":              {func(s *dialState) { s.releaseTimeout = selectReleaseTimeout(streaming) }, true},
		"a long holder":                    {func(s *dialState) { s.oldestWait = maxStallDuration }, true},
		"a stalled primary":                {func(s *dialState) { s.oldestWait, s.isHeartbeatOverdue = time.Second, true }, false},
	} {
		state := stalled
		testCase.change(&state)
		require.Equal(t, testCase.isAllowed, state.allowsDial(), name)
	}
}

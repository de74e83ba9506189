package pool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDialDemand_CountDials(t *testing.T) {
	t.Parallel()
	const slowLogin = 70 * time.Millisecond
	for name, test := range map[string]struct {
		demand        dialDemand
		expectedCount int
	}{
		"new pool":              {dialDemand{waiterCount: 30}, 1},
		"small pool":            {dialDemand{waiterCount: 30, usedCount: 3, openedCount: 3}, 4},
		"busy connections":      {dialDemand{waiterCount: 30, usedCount: 16, openedCount: 40}, 1},
		"blocked connections":   {dialDemand{waiterCount: 30, usedCount: 16, openedCount: 40, sinceRelease: time.Second}, 30},
		"saturated server":      {dialDemand{waiterCount: 30, usedCount: 3, openedCount: 3, sinceRelease: slowLogin, loginDelay: slowLogin}, 1},
		"saturated and blocked": {dialDemand{waiterCount: 30, usedCount: 3, openedCount: 3, sinceRelease: time.Second, loginDelay: slowLogin}, 4},
		"distant server":        {dialDemand{waiterCount: 30, usedCount: 3, openedCount: 3, loginDelay: computeLoginDelay(slowLogin, 6*slowLogin)}, 4},
		"no waiter":             {dialDemand{usedCount: 16, openedCount: 40}, 0},
	} {
		require.Equal(t, test.expectedCount, test.demand.countDials(), name)
	}
}

func TestGrowthPacer_DefersDial(t *testing.T) {
	t.Parallel()
	const now, fastLogin, slowLogin = time.Minute, 5 * time.Millisecond, 50 * time.Millisecond
	busy := growthPacer{releaseTime: now, dialTime: now - time.Second, releaseCount: minBusyReleaseCount}
	quiet, stalled, contended := busy, busy, busy
	quiet.releaseCount, stalled.releaseTime, contended.totalWait = 1, now-maxStallDuration, coldBackendCost
	blockedTransaction := dialState{usedCount: 3, oldestWait: maxReleaseInterval, sinceRelease: maxReleaseInterval, hasPriorityWaiter: true}
	for name, test := range map[string]struct {
		pacer      growthPacer
		state      dialState
		loginDelay time.Duration
		isDeferred bool
	}{
		"short burst":           {busy, dialState{usedCount: 3, oldestWait: time.Millisecond}, fastLogin, true},
		"repeated waits":        {contended, dialState{usedCount: 3}, fastLogin, false},
		"running handshake":     {contended, dialState{usedCount: 3, handshakeCount: 1}, fastLogin, true},
		"saturated server":      {contended, dialState{usedCount: 3}, slowLogin, true},
		"long wait":             {busy, dialState{usedCount: 3, oldestWait: maxStallDuration}, slowLogin, false},
		"blocked transaction":   {busy, blockedTransaction, slowLogin, false},
		"no connection in use":  {busy, dialState{}, slowLogin, false},
		"quiet pool":            {quiet, dialState{usedCount: 3}, slowLogin, false},
		"no release for a time": {stalled, dialState{usedCount: 3}, slowLogin, false},
	} {
		require.Equal(t, test.isDeferred, test.pacer.defersDial(test.state, now, test.loginDelay), name)
	}
}

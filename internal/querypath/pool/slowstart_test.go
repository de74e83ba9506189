package pool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowStart_AllowsDial(t *testing.T) {
	t.Parallel()
	const startTime, never = time.Hour, 2 * time.Hour
	for name, test := range map[string]struct {
		meanUsedCount float64
		age           time.Duration
		state         dialState
		isAllowed     bool
	}{
		"below the initial limit": {0, 0, dialState{openCount: 2, handshakeCount: 1, sinceRelease: never}, true},
		"at the initial limit":    {0, 0, dialState{openCount: 2, handshakeCount: 2, sinceRelease: never}, false},
		"busy former pool":        {20, 0, dialState{openCount: 20, sinceRelease: never}, true},
		"below the doubled limit": {0, slowStartDoublingInterval, dialState{openCount: 7}, true},
		"at the doubled limit":    {0, slowStartDoublingInterval, dialState{openCount: 8}, false},
		"blocked connections":     {0, maxStallDuration, dialState{openCount: 8, sinceRelease: never}, true},
		"long after the failover": {0, time.Hour, dialState{openCount: 10000}, true},
	} {
		limiter := newSlowStart(&admission{meanUsedCount: test.meanUsedCount})
		limiter.recordConnection(startTime)
		limiter.recordConnection(startTime + test.age)
		require.Equal(t, test.isAllowed, limiter.allowsDial(test.state, startTime+test.age), name)
	}
	var firstPrimary slowStart
	firstPrimary.recordConnection(startTime)
	require.True(t, firstPrimary.allowsDial(dialState{openCount: 100}, startTime))
}

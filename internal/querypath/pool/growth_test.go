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

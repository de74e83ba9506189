package cutover_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/cutover"
)

// The lag of each case changes by a constant amount in each of 60 seconds.
func TestDelayController_ChooseDelay(t *testing.T) {
	const maxDelay = 500 * time.Millisecond
	for name, test := range map[string]struct {
		initialDelay, initialLag, lagChange time.Duration
		writeRate                           float64
		expectedDelay                       time.Duration
	}{
		"overloaded":                  {0, time.Second, 900 * time.Millisecond, 1000, maxDelay},
		"constant lag":                {0, time.Second, 0, 100, maxDelay},
		"stalled from the beginning":  {0, time.Second, time.Second, 1000, 0},
		"stalled later":               {maxDelay, time.Second, time.Second, 1000, 0},
		"backlog with few writers":    {0, time.Hour, -time.Second, 10, 0},
		"backlog with slowed writers": {maxDelay / 4, time.Hour, -time.Second, 10, maxDelay / 4},
		"caught up":                   {maxDelay, 0, 0, 100, 0},
	} {
		var controller cutover.DelayController
		delay, sample := test.initialDelay, cutover.StreamSample{Time: time.Now(), Lag: test.initialLag, WriteRate: test.writeRate, ApplyRate: 100}
		for range 60 {
			delay = controller.ChooseDelay(delay, sample)
			sample.Time, sample.Lag = sample.Time.Add(time.Second), sample.Lag+test.lagChange
		}
		require.Equal(t, test.expectedDelay, delay, name)
	}
}

package throttle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/throttle"
)

// simulateDisk returns the mean achieved rate over the second half of a minute, on a host
// whose reader achieves at most maxRate and whose commits take getLatency(achieved rate).
func simulateDisk(controller *throttle.Controller, maxRate float64, getLatency func(rate float64) time.Duration) float64 {
	const intervalCount = int(time.Minute / throttle.Interval)
	var rateSum float64
	for intervalIndex := range intervalCount {
		rate := min(controller.GetRate(), maxRate)
		controller.AdjustRate(getLatency(rate), int64(rate*throttle.Interval.Seconds()))
		if intervalIndex >= intervalCount/2 {
			rateSum += rate
		}
	}
	return rateSum / float64(intervalCount/2)
}

func TestController_AdjustRate(t *testing.T) {
	t.Parallel()
	const capacity = 200e6
	createDisk := func(baseline time.Duration) func(float64) time.Duration {
		return func(rate float64) time.Duration {
			if rate > capacity {
				return 5 * max(baseline, 10*time.Millisecond)
			}
			return baseline
		}
	}
	t.Run("stays near the rate at which commits slow down", func(t *testing.T) {
		t.Parallel()
		for _, baseline := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
			require.InEpsilon(t, capacity, simulateDisk(throttle.NewController(), 10*capacity, createDisk(baseline)), 0.15, "baseline %s", baseline)
		}
	})
	t.Run("does not limit a reader that does no harm, but stays close to it", func(t *testing.T) {
		t.Parallel()
		controller := throttle.NewController()
		require.InEpsilon(t, capacity/2, simulateDisk(controller, capacity/2, createDisk(time.Millisecond)), 0.01)
		require.Less(t, controller.GetRate(), 2*capacity)
	})
	t.Run("keeps the floor however slow commits get", func(t *testing.T) {
		t.Parallel()
		latency := time.Millisecond
		rate := simulateDisk(throttle.NewController(), capacity, func(float64) time.Duration {
			latency += latency / 32
			return latency
		})
		require.InEpsilon(t, shardmap.DefaultMinRate, rate, 0.01)
	})
}

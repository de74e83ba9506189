package throttle_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/throttle"
)

// simulateHost returns the mean achieved rate over the second half of ten minutes, on a host
// whose reader achieves at most maxRate and whose commits take getLatency(achieved rate).
func simulateHost(controller *throttle.Controller, maxRate float64, getLatency func(rate float64) time.Duration) float64 {
	const intervalCount = int(10 * time.Minute / throttle.Interval)
	var rateSum float64
	for intervalIndex := range intervalCount {
		rate, latencies := min(controller.GetRate(), maxRate), make([]time.Duration, 10)
		for probeIndex := range latencies {
			latencies[probeIndex] = getLatency(rate)
		}
		controller.AdjustRate(time.Unix(0, 0).Add(time.Duration(intervalIndex)*throttle.Interval), latencies, int64(rate*throttle.Interval.Seconds()))
		if intervalIndex >= intervalCount/2 {
			rateSum += rate
		}
	}
	return rateSum / float64(intervalCount/2)
}

const capacity = 200e6

// createQueue returns the latency of a server that takes baseline when idle and saturates at capacity.
func createQueue(baseline time.Duration) func(float64) time.Duration {
	return func(rate float64) time.Duration { return time.Duration(float64(baseline) / max(1-rate/capacity, 0.01)) }
}

func TestController_AdjustRate(t *testing.T) {
	t.Parallel()
	t.Run("adds the margin to the latency and does not drift", func(t *testing.T) {
		t.Parallel()
		getLatency := createQueue(time.Millisecond)
		rate := simulateHost(throttle.NewController(), 10*capacity, getLatency)
		require.InEpsilon(t, shardmap.DefaultLatencyMargin, getLatency(rate)-getLatency(shardmap.DefaultMinRate), 0.2)
	})
	t.Run("stays near the rate at which commits slow down", func(t *testing.T) {
		t.Parallel()
		for _, baseline := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
			rate := simulateHost(throttle.NewController(), 10*capacity, func(rate float64) time.Duration {
				if rate > capacity {
					return 5 * max(baseline, 10*time.Millisecond)
				}
				return baseline
			})
			require.InEpsilon(t, capacity, rate, 0.15, "baseline %s", baseline)
		}
	})
	t.Run("is not held at the floor by stalls that it does not cause", func(t *testing.T) {
		t.Parallel()
		random := rand.New(rand.NewPCG(1, 0))
		rate := simulateHost(throttle.NewController(), capacity, func(float64) time.Duration {
			return 4*time.Millisecond + time.Duration(random.ExpFloat64()*random.ExpFloat64()*float64(3*time.Millisecond))
		})
		require.Greater(t, rate, capacity/2)
	})
	t.Run("does not limit a reader that does no harm, but stays close to it", func(t *testing.T) {
		t.Parallel()
		controller := throttle.NewController()
		require.InEpsilon(t, capacity, simulateHost(controller, capacity, func(float64) time.Duration { return time.Millisecond }), 0.05)
		require.Less(t, controller.GetRate(), 4*capacity)
	})
	t.Run("keeps the operator's bounds", func(t *testing.T) {
		t.Parallel()
		for _, limits := range []shardmap.Throttle{{MinRate: 0.9 * capacity, MaxRate: 0.9 * capacity}, {MaxRate: 0.1 * capacity}} {
			controller := throttle.NewController()
			controller.SetLimits(limits.WithDefaults())
			require.InEpsilon(t, limits.MaxRate, simulateHost(controller, capacity, createQueue(time.Millisecond)), 0.05)
		}
	})
	t.Run("keeps the floor however slow commits get", func(t *testing.T) {
		t.Parallel()
		latency := 10 * time.Millisecond
		rate := simulateHost(throttle.NewController(), capacity, func(float64) time.Duration {
			latency += latency / 3200
			return latency
		})
		require.InEpsilon(t, shardmap.DefaultMinRate, rate, 0.01)
	})
	t.Run("keeps the floor if anything above it slows the commits", func(t *testing.T) {
		t.Parallel()
		rate := simulateHost(throttle.NewController(), capacity, func(rate float64) time.Duration {
			return time.Duration(rate/shardmap.DefaultMinRate*rate/shardmap.DefaultMinRate*100) * time.Millisecond
		})
		require.InEpsilon(t, 1.1*shardmap.DefaultMinRate, rate, 0.1)
	})
}

func TestController_RecordInboxBytes(t *testing.T) {
	t.Parallel()
	const inboxRate = 5 * shardmap.DefaultMinRate
	controller := throttle.NewController()
	// Any rate above the floor slows the commits.
	measureRate := func(inboxRate float64) float64 {
		return simulateHost(controller, capacity, func(rate float64) time.Duration {
			controller.RecordInboxBytes(int64(inboxRate * throttle.Interval.Seconds()))
			return time.Duration(rate/shardmap.DefaultMinRate*rate/shardmap.DefaultMinRate*100) * time.Millisecond
		})
	}
	require.InEpsilon(t, inboxRate, measureRate(inboxRate), 0.1)
	require.InEpsilon(t, 1.1*shardmap.DefaultMinRate, measureRate(0), 0.1)
	controller.SetLimits(shardmap.Throttle{MaxRate: inboxRate / 2}.WithDefaults())
	require.InEpsilon(t, inboxRate/2, measureRate(inboxRate), 0.1)
}

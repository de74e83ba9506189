package throttle_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/throttle"
)

const capacity = 200e6

// simulation is a cluster whose commits take getLatency(the rate of all hosts together).
type simulation struct {
	controller *throttle.Controller
	limits     shardmap.Throttle
	// remainingBytes is by host name, and has one host if it is nil.
	remainingBytes map[string]int64
	// A host's reader achieves at most maxRate.
	maxRate, inboxRate float64
	getLatency         func(rate float64) time.Duration
	// rates is the last assignment.
	rates map[string]float64
}

// measureRates returns each host's mean achieved rate over the second half of ten minutes.
func (s *simulation) measureRates() map[string]float64 {
	const intervalCount = int(10 * time.Minute / throttle.Interval)
	if s.controller == nil {
		s.controller = throttle.NewController()
	}
	if s.remainingBytes == nil {
		s.remainingBytes = map[string]int64{"a": 1e12}
	}
	names, meanRates := slices.Sorted(maps.Keys(s.remainingBytes)), map[string]float64{}
	samples := map[string]throttle.Sample{}
	for intervalIndex := range intervalCount {
		s.rates = s.controller.AssignRates(s.limits, samples, names)
		var totalRate float64
		for _, name := range names {
			totalRate += min(s.rates[name], s.maxRate)
		}
		for _, name := range names {
			sample := throttle.Sample{SentRate: min(s.rates[name], s.maxRate), InboxRate: s.inboxRate, RemainingBytes: s.remainingBytes[name]}
			for range 5 {
				sample.Latencies = append(sample.Latencies, s.getLatency(totalRate))
			}
			if samples[name] = sample; intervalIndex >= intervalCount/2 {
				meanRates[name] += sample.SentRate / float64(intervalCount/2)
			}
		}
	}
	return meanRates
}

// createQueue returns the latency of a server that takes baseline when idle and saturates at capacity.
func createQueue(baseline time.Duration) func(float64) time.Duration {
	return func(rate float64) time.Duration { return time.Duration(float64(baseline) / max(1-rate/capacity, 0.01)) }
}

// computeSteepLatency makes any rate above the floor slow the commits.
func computeSteepLatency(rate float64) time.Duration {
	return time.Duration(rate/shardmap.DefaultMinRate*rate/shardmap.DefaultMinRate*100) * time.Millisecond
}

func TestController_AssignRates(t *testing.T) {
	t.Parallel()
	t.Run("adds the margin to the latency and does not drift", func(t *testing.T) {
		t.Parallel()
		getLatency := createQueue(time.Millisecond)
		rate := (&simulation{maxRate: 10 * capacity, getLatency: getLatency}).measureRates()["a"]
		require.InEpsilon(t, shardmap.DefaultLatencyMargin, getLatency(rate)-getLatency(shardmap.DefaultMinRate), 0.2)
	})
	t.Run("stays near the rate at which commits slow down", func(t *testing.T) {
		t.Parallel()
		for _, baseline := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
			s := &simulation{maxRate: 10 * capacity, getLatency: func(rate float64) time.Duration {
				if rate > capacity {
					return 5 * max(baseline, 10*time.Millisecond)
				}
				return baseline
			}}
			require.InEpsilon(t, capacity, s.measureRates()["a"], 0.15, "baseline %s", baseline)
		}
	})
	t.Run("is not held at the floor by stalls that it does not cause", func(t *testing.T) {
		t.Parallel()
		random := rand.New(rand.NewPCG(1, 0))
		s := &simulation{maxRate: capacity, getLatency: func(float64) time.Duration {
			return 4*time.Millisecond + time.Duration(random.ExpFloat64()*random.ExpFloat64()*float64(3*time.Millisecond))
		}}
		require.Greater(t, s.measureRates()["a"], capacity/2)
	})
	t.Run("uses the whole margin although whole intervals are slow without the backfill", func(t *testing.T) {
		t.Parallel()
		const seedCount, marginRate, probeCount = 20, 80e6, 5
		const meanLatency = 6.2 * float64(time.Millisecond) // Of the lognormal distribution below. The margin is a quarter of it.
		var meanRate float64
		for seed := range uint64(seedCount) {
			random, callCount, sharedNoise := rand.New(rand.NewPCG(seed, 0)), 0, 0.0
			s := &simulation{maxRate: 10 * capacity, getLatency: func(rate float64) time.Duration {
				if callCount++; callCount%probeCount == 1 {
					sharedNoise = 0.7*sharedNoise + 0.7*random.NormFloat64()
				}
				return time.Duration(4*float64(time.Millisecond)*math.Exp(0.5*sharedNoise+0.8*random.NormFloat64()) + meanLatency/4*rate/marginRate)
			}}
			meanRate += s.measureRates()["a"] / seedCount
		}
		require.InEpsilon(t, marginRate+shardmap.DefaultMinRate, meanRate, 0.2)
	})
	t.Run("divides the margin of noisy hosts by their remaining bytes", func(t *testing.T) {
		t.Parallel()
		const marginRate = 1e9
		random := rand.New(rand.NewPCG(2, 0))
		s := &simulation{maxRate: capacity, remainingBytes: map[string]int64{"whale": 2e12}, getLatency: func(rate float64) time.Duration {
			return time.Duration((2 + rate/marginRate + 3*random.ExpFloat64()) * float64(time.Millisecond))
		}}
		for hostIndex := range 15 {
			s.remainingBytes[fmt.Sprint(hostIndex)] = 1e12
		}
		rates := s.measureRates()
		require.InEpsilon(t, marginRate*2/17, rates["whale"], 0.25)
		for hostIndex := range 15 {
			require.InEpsilon(t, rates["whale"]/2, rates[fmt.Sprint(hostIndex)], 0.02)
		}
	})
	t.Run("does not limit a reader that does no harm, but stays close to it", func(t *testing.T) {
		t.Parallel()
		s := &simulation{maxRate: capacity, getLatency: func(float64) time.Duration { return time.Millisecond }}
		require.InEpsilon(t, capacity, s.measureRates()["a"], 0.05)
		require.Less(t, s.rates["a"], 4*capacity)
	})
	t.Run("holds no host back while something else limits the largest", func(t *testing.T) {
		t.Parallel()
		s := &simulation{
			maxRate: capacity, remainingBytes: map[string]int64{"whale": 2e12, "small": 1e11},
			getLatency: func(float64) time.Duration { return time.Millisecond },
		}
		require.InEpsilon(t, capacity, s.measureRates()["small"], 0.05)
	})
	t.Run("keeps the operator's bounds", func(t *testing.T) {
		t.Parallel()
		for _, limits := range []shardmap.Throttle{{MinRate: 0.9 * capacity, MaxRate: 0.9 * capacity}, {MaxRate: 0.1 * capacity}} {
			s := &simulation{limits: limits, maxRate: capacity, getLatency: createQueue(time.Millisecond)}
			require.InEpsilon(t, limits.MaxRate, s.measureRates()["a"], 0.05)
		}
	})
	t.Run("keeps the floor however slow commits get", func(t *testing.T) {
		t.Parallel()
		latency := time.Millisecond
		s := &simulation{maxRate: capacity, getLatency: func(float64) time.Duration {
			latency += latency / 1600
			return latency
		}}
		require.InEpsilon(t, shardmap.DefaultMinRate, s.measureRates()["a"], 0.01)
	})
	t.Run("keeps the floor if anything above it slows the commits", func(t *testing.T) {
		t.Parallel()
		s := &simulation{maxRate: capacity, getLatency: computeSteepLatency}
		require.InEpsilon(t, 1.1*shardmap.DefaultMinRate, s.measureRates()["a"], 0.1)
	})
	t.Run("is as fast as the inboxes fill", func(t *testing.T) {
		t.Parallel()
		const inboxRate = 5 * shardmap.DefaultMinRate
		s := &simulation{maxRate: capacity, inboxRate: inboxRate, getLatency: computeSteepLatency}
		require.InEpsilon(t, inboxRate, s.measureRates()["a"], 0.1)
		s.inboxRate = 0
		require.InEpsilon(t, 1.1*shardmap.DefaultMinRate, s.measureRates()["a"], 0.1)
		s.inboxRate, s.limits.MaxRate = inboxRate, inboxRate/2
		require.InEpsilon(t, inboxRate/2, s.measureRates()["a"], 0.1)
	})
}

package throttle_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/throttle"
)

const (
	intervalsPerSecond = int(time.Second / throttle.Interval)
	// requestsPerInterval is the number of each host's requests in an interval. The probes are further ones.
	requestsPerInterval, probesPerInterval = 4, 5
)

// noiseProfile describes the commit latency without a move, in milliseconds.
type noiseProfile struct {
	median float64
	// spread is the standard deviation of a commit's logarithm, and drift that of a part that changes within about 20 s.
	// Each host has its own drift, and all hosts share another.
	spread, drift float64
	// A host spends burstShare of its time in bursts of about 300 ms, which add burstDelay on average.
	burstShare, burstDelay float64
	// A host spends episodeShare of its time in episodes of about 20 s, which triple its latency. All hosts share further episodes of 2 s.
	episodeShare float64
}

var (
	// quietProfile has a p99 of 3 ms.
	quietProfile = noiseProfile{median: 1, spread: 0.4, drift: 0.03, burstShare: 0.005, burstDelay: 2}
	// noisyProfile has about the p50 and p99 of the writes on oversubscribed virtual machines: 13 and 110 ms.
	noisyProfile = noiseProfile{median: 11, spread: 0.5, drift: 0.25, burstShare: 0.08, burstDelay: 30, episodeShare: 0.05}
)

// noiseState is the state of one host's noise, or of the shared one.
type noiseState struct {
	drift              float64
	isBurst, isEpisode bool
}

// advanceMarkovState returns the next value of a state that holds for share of the time, and for meanLength intervals at a time.
func advanceMarkovState(random *rand.Rand, isSet bool, share, meanLength float64) bool {
	if isSet {
		return random.Float64() >= 1/meanLength
	}
	return random.Float64() < share/(1-share)/meanLength
}

func (s *noiseState) advanceInterval(random *rand.Rand, profile noiseProfile, episodeLength float64) (factor float64) {
	const correlation = 0.995
	s.drift = correlation*s.drift + math.Sqrt(1-correlation*correlation)*random.NormFloat64()
	s.isBurst = advanceMarkovState(random, s.isBurst, profile.burstShare, 3)
	if s.isEpisode = advanceMarkovState(random, s.isEpisode, profile.episodeShare, episodeLength); s.isEpisode {
		return 3 * math.Exp(profile.drift*s.drift)
	}
	return math.Exp(profile.drift * s.drift)
}

// noisyCluster is a closed loop of hosts that each serve a shard and copy at most capacity.
type noisyCluster struct {
	profile   noiseProfile
	hostCount int
	// The last isolatedCount hosts are isolated.
	isolatedCount int
	// drainShare is the part of a change of the load that the queues follow in one interval. The default is 0.7.
	drainShare float64
	// getDelay returns the mean that the move adds to the commits of a host, in medians, at load times capacity. The delay is exponential.
	getDelay func(hostIndex int, second, load float64) float64
}

// noisyRun is the result of noisyCluster.simulateMove.
type noisyRun struct {
	// loads has the achieved rate of each interval, as a part of capacity.
	loads []float64
	// p99OverLimit is the p99 of the requests over the higher of 10 ms and 1.25 times the p99 of the same requests without the move.
	p99OverLimit float64
}

func computeAverage(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}

func computeP99(values []float64) float64 {
	slices.Sort(values)
	return values[len(values)*99/100]
}

func (c noisyCluster) simulateMove(seed uint64, seconds int) (run noisyRun) {
	random, states := rand.New(rand.NewPCG(seed, 0)), make([]noiseState, c.hostCount+1)
	var names []string
	for hostIndex := range c.hostCount {
		names, states[hostIndex].drift = append(names, fmt.Sprint(hostIndex)), random.NormFloat64()
	}
	var bareLatencies, moveLatencies []float64
	var queuedLoad float64
	controller, samples := throttle.NewController(), map[string]throttle.Sample{}
	for intervalIndex := range seconds * intervalsPerSecond {
		load := min(controller.AssignRates(shardmap.Throttle{}, samples, names)[names[0]]/capacity, 1)
		queuedLoad += cmp.Or(c.drainShare, 0.7) * (load - queuedLoad)
		run.loads = append(run.loads, load)
		sharedFactor := states[c.hostCount].advanceInterval(random, c.profile, 20)
		for hostIndex, name := range names {
			median := c.profile.median * sharedFactor * states[hostIndex].advanceInterval(random, c.profile, 200)
			meanDelay := c.profile.median * c.getDelay(hostIndex, float64(intervalIndex)/float64(intervalsPerSecond), queuedLoad)
			sample := throttle.Sample{SentRate: load * capacity, RemainingBytes: 1e12, IsIsolated: hostIndex >= c.hostCount-c.isolatedCount}
			for index := range requestsPerInterval + probesPerInterval {
				bare := median * math.Exp(c.profile.spread*random.NormFloat64())
				if states[hostIndex].isBurst {
					bare += c.profile.burstDelay * random.ExpFloat64()
				}
				if latency := bare + meanDelay*random.ExpFloat64(); index < requestsPerInterval {
					bareLatencies, moveLatencies = append(bareLatencies, bare), append(moveLatencies, latency)
				} else {
					sample.Latencies = append(sample.Latencies, time.Duration(latency*float64(time.Millisecond)))
				}
			}
			samples[name] = sample
		}
	}
	run.p99OverLimit = computeP99(moveLatencies) / max(10, 1.25*computeP99(bareLatencies))
	return run
}

func getNoDelay(int, float64, float64) float64 { return 0 }

// getQueueDelay is the delay of a queue that saturates just above capacity.
func getQueueDelay(_ int, _, load float64) float64 { return load / (1.05 - load) }

// getKneeDelay is harmless up to half of capacity, and rises steeply from there.
func getKneeDelay(_ int, _, load float64) float64 { return 60 * max(load-0.5, 0) }

// getSingleHostDelay is harmless except on the first host.
func getSingleHostDelay(hostIndex int, _, load float64) float64 {
	if hostIndex > 0 {
		return 0
	}
	return 60 * max(load-0.3, 0)
}

// delayOnset makes getDelay apply from onsetSecond on.
func delayOnset(onsetSecond float64, getDelay func(int, float64, float64) float64) func(int, float64, float64) float64 {
	return func(hostIndex int, second, load float64) float64 {
		if second < onsetSecond {
			return 0
		}
		return getDelay(hostIndex, second, load)
	}
}

// simulateMoves simulates two minutes with each of several seeds.
func (c noisyCluster) simulateMoves() (runs []noisyRun) {
	for seed := range uint64(7) {
		runs = append(runs, c.simulateMove(seed, 120))
	}
	return runs
}

func computeMedian(runs []noisyRun, getValue func(noisyRun) float64) float64 {
	var values []float64
	for _, run := range runs {
		values = append(values, getValue(run))
	}
	slices.Sort(values)
	return values[len(values)/2]
}

func getMeanLoad(run noisyRun) float64 { return computeAverage(run.loads) }

func TestController_AssignRates_Noise(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		cluster noisyCluster
		minLoad float64
	}{
		"harmless on 3 noisy hosts":  {noisyCluster{profile: noisyProfile, hostCount: 3, getDelay: getNoDelay}, 0.8},
		"harmless on 16 noisy hosts": {noisyCluster{profile: noisyProfile, hostCount: 16, getDelay: getNoDelay}, 0.8},
		"harmless on 64 noisy hosts": {noisyCluster{profile: noisyProfile, hostCount: 64, getDelay: getNoDelay}, 0.7},
		"one host is not isolated":   {noisyCluster{profile: noisyProfile, hostCount: 16, isolatedCount: 15, getDelay: getNoDelay}, 0.9},
		"queue on quiet hosts":       {noisyCluster{profile: quietProfile, hostCount: 16, getDelay: getQueueDelay}, 0.4},
		"queue on noisy hosts":       {noisyCluster{profile: noisyProfile, hostCount: 16, getDelay: getQueueDelay}, 0.18},
		"knee on noisy hosts":        {noisyCluster{profile: noisyProfile, hostCount: 16, getDelay: getKneeDelay}, 0.35},
		"knee that drains in 2 s":    {noisyCluster{profile: noisyProfile, hostCount: 16, getDelay: getKneeDelay, drainShare: 0.05}, 0.35},
		"one of 16 quiet hosts":      {noisyCluster{profile: quietProfile, hostCount: 16, getDelay: getSingleHostDelay}, 0.3},
		"one of 16 noisy hosts":      {noisyCluster{profile: noisyProfile, hostCount: 16, getDelay: getSingleHostDelay}, 0.25},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runs := test.cluster.simulateMoves()
			require.Greater(t, computeMedian(runs, getMeanLoad), test.minLoad)
			require.Less(t, computeMedian(runs, func(run noisyRun) float64 { return run.p99OverLimit }), 1.0)
		})
	}
}

func TestController_AssignRates_Onset(t *testing.T) {
	t.Parallel()
	const onsetSecond, maxLoad = 60, 0.6
	// The quiet intervals of a trial are no reaction, so the load must stay low for 2 s.
	getReactionSeconds := func(run noisyRun) float64 {
		loads := run.loads[onsetSecond*intervalsPerSecond:]
		index := 0
		for index < len(loads) && slices.Max(loads[index:min(index+2*intervalsPerSecond, len(loads))]) > maxLoad {
			index++
		}
		return float64(index) / float64(intervalsPerSecond)
	}
	for _, profile := range []noiseProfile{quietProfile, noisyProfile} {
		cluster := noisyCluster{profile: profile, hostCount: 16, getDelay: delayOnset(onsetSecond, getKneeDelay)}
		require.Less(t, computeMedian(cluster.simulateMoves(), getReactionSeconds), 2.0, "all hosts, %+v", profile)
		cluster.getDelay = delayOnset(onsetSecond, getSingleHostDelay)
		require.Less(t, computeMedian(cluster.simulateMoves(), getReactionSeconds), 4.0, "one host, %+v", profile)
	}
}

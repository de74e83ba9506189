package throttle

import (
	"math"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// A host's baseline comes from up to baselineLength quiet intervals. A new Controller starts with minBaselineLength.
	baselineLength    = 8
	minBaselineLength = 3

	// baselineShare is the part of the baseline that the backfill may add if that exceeds the margin, as on slow disks.
	baselineShare = 0.25
	// isolatedBaselineShare replaces it for an isolated host. The move cannot take that one's cores, which would
	// multiply its p99. It can only add the delay of a shared disk or link, and the p99 is several baselines.
	isolatedBaselineShare = 1
	// Above outlierFactor margins, a commit's added latency counts by its logarithm, so that a single stall does not reach the floor.
	// With a fixed cap, a trial could not see a long queue shrink.
	outlierFactor = 10
)

// hostLatency converts the probes of one host to margins above its baseline.
type hostLatency struct {
	// quietLatencies has the mean latency of each recent quiet interval, oldest first.
	quietLatencies []time.Duration
	// lowestBaseline is unaffected by queues that the move has filled since.
	lowestBaseline time.Duration
	effect         effectEstimator
}

// recordBaseline adds the probes of a quiet interval, of which sample must have one.
func (h *hostLatency) recordBaseline(limits shardmap.Throttle, sample Sample) {
	median := slices.Sorted(slices.Values(sample.Latencies))[len(sample.Latencies)/2]
	h.quietLatencies = append(h.quietLatencies[max(0, len(h.quietLatencies)+1-baselineLength):], computeRobustMean(limits, sample, median))
	if baseline := h.computeBaseline(limits, sample); len(h.quietLatencies) <= minBaselineLength || baseline < h.lowestBaseline {
		h.lowestBaseline = baseline
	}
}

// computeBaseline returns the mean of the quiet intervals, or 0 before the first one.
// The slowest, such as the first of a move, is capped. Omitting it would count the usual stalls of a noisy host against the backfill.
func (h *hostLatency) computeBaseline(limits shardmap.Throttle, sample Sample) (baseline time.Duration) {
	latencies := slices.Sorted(slices.Values(h.quietLatencies))
	if last := len(latencies) - 1; last > 0 {
		latencies[last] = min(latencies[last], latencies[last-1]+maxError*computeMargin(limits, sample, latencies[last-1]))
	}
	for _, latency := range latencies {
		baseline += latency / time.Duration(len(latencies))
	}
	return baseline
}

// computeExcess returns the mean latency of sample above the baseline, in margins. isKnown is false without a baseline or a probe.
func (h *hostLatency) computeExcess(limits shardmap.Throttle, sample Sample) (excess float64, isKnown bool) {
	baseline := h.computeBaseline(limits, sample)
	if baseline == 0 || len(sample.Latencies) == 0 {
		return 0, false
	}
	return float64(computeRobustMean(limits, sample, baseline)-baseline) / float64(computeMargin(limits, sample, baseline)), true
}

func computeMargin(limits shardmap.Throttle, sample Sample, baseline time.Duration) time.Duration {
	if sample.IsIsolated {
		return max(limits.LatencyMargin, isolatedBaselineShare*baseline)
	}
	return max(limits.LatencyMargin, time.Duration(baselineShare*float64(baseline)))
}

func computeRobustMean(limits shardmap.Throttle, sample Sample, baseline time.Duration) time.Duration {
	var sum time.Duration
	outlierExcess := outlierFactor * computeMargin(limits, sample, baseline)
	for _, latency := range sample.Latencies {
		if ratio := float64(latency-baseline) / float64(outlierExcess); ratio > 1 {
			latency = baseline + time.Duration(float64(outlierExcess)*(1+math.Log(ratio)))
		}
		sum += latency
	}
	return sum / time.Duration(len(sample.Latencies))
}

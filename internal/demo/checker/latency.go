package checker

import (
	"slices"
	"time"
)

// Percentiles summarizes latencies from the intended send time, in milliseconds.
type Percentiles struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	Max   float64 `json:"max_ms"`
}

// Latency summarizes the requests of one time window.
type Latency struct {
	Reads  Percentiles `json:"reads"`
	Writes Percentiles `json:"writes"`
	All    Percentiles `json:"all"`
}

// FindWorstWindows returns, for reads, writes and all requests separately, the window with the highest p99.
func FindWorstWindows(windows []Latency) (worst Latency) {
	keepWorse := func(current *Percentiles, candidate Percentiles) {
		if candidate.P99 > current.P99 {
			*current = candidate
		}
	}
	for _, window := range windows {
		keepWorse(&worst.Reads, window.Reads)
		keepWorse(&worst.Writes, window.Writes)
		keepWorse(&worst.All, window.All)
	}
	return worst
}

// ComputePercentiles sorts samples, and returns their nearest-rank percentiles in milliseconds.
func ComputePercentiles(samples []time.Duration) Percentiles {
	if len(samples) == 0 {
		return Percentiles{}
	}
	slices.Sort(samples)
	getPercentile := func(percent int) float64 {
		return float64(samples[(len(samples)*percent+99)/100-1]) / float64(time.Millisecond)
	}
	return Percentiles{Count: len(samples), P50: getPercentile(50), P99: getPercentile(99), Max: getPercentile(100)}
}

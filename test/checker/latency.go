package checker

import (
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/test/history"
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

// MeasureLatency summarizes the requests, failed ones too, whose intended send time is in [start, end).
func MeasureLatency(operations history.History, start, end history.Time) Latency {
	if end <= start {
		return Latency{}
	}
	return MeasureWindows(operations, start, end, time.Duration(end-start))[0]
}

// MeasureWindows is MeasureLatency for consecutive windows of length width. The last one also covers the remainder.
func MeasureWindows(operations history.History, start, end history.Time, width time.Duration) []Latency {
	windowCount := max((end-start)/int64(width), 1)
	reads, writes := make([][]time.Duration, windowCount), make([][]time.Duration, windowCount)
	for index := range operations {
		operation := &operations[index]
		if operation.IntendedTime < start || operation.IntendedTime >= end {
			continue
		}
		samples := reads
		if operation.Kind.IsWrite() {
			samples = writes
		}
		window := min((operation.IntendedTime-start)/int64(width), windowCount-1)
		samples[window] = append(samples[window], operation.GetLatency())
	}
	windows := make([]Latency, windowCount)
	for index := range windows {
		windows[index] = Latency{
			Reads:  ComputePercentiles(reads[index]),
			Writes: ComputePercentiles(writes[index]),
			All:    ComputePercentiles(slices.Concat(reads[index], writes[index])),
		}
	}
	return windows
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

// ComputePercentiles sorts samples and uses the nearest-rank method.
// ComputePercentiles sorts samples, and returns their percentiles in milliseconds.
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

// Package measure samples the latency of requests and the resource usage of machines, and summarizes them for any interval.
package measure

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/demo/checker"
)

// bucketRatio is the ratio of consecutive bucket bounds, so a percentile is at most 1% too high.
const bucketRatio = 1.01

// Histogram has, at each index, the number of latencies whose next higher bound is bucketRatio^index nanoseconds.
type Histogram map[int]int

// AddLatency counts one latency.
func (h Histogram) AddLatency(latency time.Duration) {
	h[int(math.Ceil(math.Log(float64(max(latency, 1)))/math.Log(bucketRatio)))]++
}

func (h Histogram) addHistogram(other Histogram) {
	for index, count := range other {
		h[index] += count
	}
}

func (h Histogram) computePercentiles() (result checker.Percentiles) {
	for _, count := range h {
		result.Count += count
	}
	lowerCount := 0
	for _, index := range slices.Sorted(maps.Keys(h)) {
		result.Max = math.Pow(bucketRatio, float64(index)) / float64(time.Millisecond)
		if lowerCount*100 < result.Count*50 {
			result.P50 = result.Max
		}
		if lowerCount*100 < result.Count*99 {
			result.P99 = result.Max
		}
		lowerCount += h[index]
	}
	return result
}

// Latencies summarizes requests in a form that can be added up over machines and over time.
type Latencies struct {
	Reads, Writes Histogram
	ErrorCount    int
}

// NewLatencies returns the summary of no request.
func NewLatencies() *Latencies { return &Latencies{Reads: Histogram{}, Writes: Histogram{}} }

// AddRequest counts one request.
func (l *Latencies) AddRequest(isWrite bool, latency time.Duration) {
	histogram := l.Reads
	if isWrite {
		histogram = l.Writes
	}
	histogram.AddLatency(latency)
}

// AddLatencies counts the requests of other.
func (l *Latencies) AddLatencies(other *Latencies) {
	l.Reads.addHistogram(other.Reads)
	l.Writes.addHistogram(other.Writes)
	l.ErrorCount += other.ErrorCount
}

// ComputePercentiles uses the nearest-rank method.
func (l *Latencies) ComputePercentiles() checker.Latency {
	all := maps.Clone(l.Reads)
	all.addHistogram(l.Writes)
	return checker.Latency{Reads: l.Reads.computePercentiles(), Writes: l.Writes.computePercentiles(), All: all.computePercentiles()}
}

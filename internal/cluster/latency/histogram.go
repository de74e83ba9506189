// Package latency counts the durations of a router's requests, and keeps the history of their 99th percentile over all routers.
package latency

import (
	"slices"
	"sync/atomic"
	"time"
)

// Path is where a router's admin listener serves its Report.
const Path = "/v1/latency"

// Kind classifies a request by its last statement.
type Kind int

// The kinds of requests. KindWrite includes COMMIT.
const (
	KindRead Kind = iota
	KindWrite
	KindOther
	KindCount
)

func (k Kind) String() string { return [KindCount]string{"read", "write", "other"}[k] }

// UpperBounds has the bounds of the buckets, in seconds. They are densest around 10 ms, and 2 s is the limit of a write pause.
var UpperBounds = [...]float64{.00025, .0005, .001, .002, .003, .005, .0075, .01, .015, .02, .03, .05, .075, .1, .2, .5, 1, 2, 5, 10}

// stripeCount spreads the sessions over cache lines, so that cores rarely write to the same one.
const stripeCount = 64

// Histogram has the requests of one kind.
type Histogram struct {
	// Counts has the requests of each bucket alone. The last bucket has no upper bound.
	Counts [len(UpperBounds) + 1]uint64 `json:"counts"`
	Sum    time.Duration                `json:"sum_ns"`
}

// Report has the requests of a router since its start, by Kind.
type Report [KindCount]Histogram

// Recorder is safe for concurrent use. Its zero value is empty.
type Recorder struct {
	stripes [stripeCount][KindCount]struct {
		sum    atomic.Int64
		counts [len(UpperBounds) + 1]atomic.Uint64
	}
}

// RecordRequest counts one request of the session with sessionID.
func (r *Recorder) RecordRequest(sessionID uint32, kind Kind, duration time.Duration) {
	stripe := &r.stripes[sessionID%stripeCount][kind]
	bucketIndex, _ := slices.BinarySearch(UpperBounds[:], duration.Seconds())
	stripe.counts[bucketIndex].Add(1)
	stripe.sum.Add(int64(duration))
}

// BuildReport sums the stripes.
func (r *Recorder) BuildReport() *Report {
	var report Report
	for stripeIndex := range r.stripes {
		for kind := range report {
			stripe := &r.stripes[stripeIndex][kind]
			report[kind].Sum += time.Duration(stripe.sum.Load())
			for bucketIndex := range stripe.counts {
				report[kind].Counts[bucketIndex] += stripe.counts[bucketIndex].Load()
			}
		}
	}
	return &report
}

// AddIncrease adds the requests between two reports of one router. It adds nothing if the router restarted in between.
func (r *Report) AddIncrease(earlier, later *Report) {
	sum := *r
	for kind := range sum {
		sum[kind].Sum += later[kind].Sum - earlier[kind].Sum
		for bucketIndex, count := range later[kind].Counts {
			if count < earlier[kind].Counts[bucketIndex] {
				return
			}
			sum[kind].Counts[bucketIndex] += count - earlier[kind].Counts[bucketIndex]
		}
	}
	*r = sum
}

// ComputeQuantile interpolates within a bucket, as PromQL's histogram_quantile does. It returns seconds, or 0 without requests.
func (h *Histogram) ComputeQuantile(quantile float64) float64 {
	var totalCount uint64
	for _, count := range h.Counts {
		totalCount += count
	}
	if totalCount == 0 {
		return 0
	}
	rank, lowerBound := quantile*float64(totalCount), 0.0
	for bucketIndex, upperBound := range UpperBounds {
		count := float64(h.Counts[bucketIndex])
		if rank <= count {
			return lowerBound + (upperBound-lowerBound)*rank/count
		}
		rank, lowerBound = rank-count, upperBound
	}
	return lowerBound
}

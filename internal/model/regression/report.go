// Package regression finds the statements that a cutover has made worse.
//
// During a move each router counts the durations and errors of its statements in a Meter. The leading controller keeps the recent
// increases of all routers in a History, which compares the executions that use a new shard with those before the first cut,
// and with those that stay on the old shards at the same time. See journal/decisions/guarded-cutover.md.
package regression

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

// Path is where a router's admin listener serves the Report of its Meter.
const Path = "/v1/statements"

// Group classifies an execution.
type Group int

// The groups. GroupOld and GroupNew occur while a range is moved.
const (
	// GroupBaseline ran while no range was moved.
	GroupBaseline Group = iota
	// GroupOld used only old shards.
	GroupOld
	// GroupNew used a new shard, or failed without a route.
	GroupNew
	groupCount
)

const (
	// Each doubling of a duration has bucketsPerDoubling buckets, so a quantile is within 10% of the truth.
	bucketsPerDoubling = 4
	// maxMicroseconds is the longest duration that has its own bucket.
	maxMicroseconds = 1<<26 - 1
	bucketCount     = 27 * bucketsPerDoubling
)

// findBucket returns the position of the highest bit of the microseconds, followed by the next two bits.
func findBucket(duration time.Duration) int {
	microseconds := uint(min(max(duration.Microseconds(), bucketsPerDoubling), maxMicroseconds)) //nolint:gosec // Positive.
	exponent := bits.Len(microseconds) - 1
	return exponent*bucketsPerDoubling + int(microseconds>>(exponent-2))%bucketsPerDoubling //nolint:gosec // Below 8.
}

func computeBucketMidpoint(bucketIndex int) time.Duration {
	mantissa := 1 + (float64(bucketIndex%bucketsPerDoubling)+0.5)/bucketsPerDoubling
	return time.Duration(math.Ldexp(mantissa, bucketIndex/bucketsPerDoubling) * float64(time.Microsecond))
}

// Series has the executions of one statement in one Group.
type Series struct {
	// BucketCounts has the successful executions by findBucket.
	BucketCounts map[int]int64 `json:"buckets,omitempty"`
	ErrorCount   int64         `json:"error_count,omitempty"`
	// ErrorCode is the SQLSTATE of a recent error.
	ErrorCode string `json:"error_code,omitempty"`
}

// CountSuccesses returns the number of executions without an error.
func (s Series) CountSuccesses() (successCount int64) {
	for _, count := range s.BucketCounts {
		successCount += count
	}
	return successCount
}

// CountExecutions includes those that failed.
func (s Series) CountExecutions() int64 { return s.CountSuccesses() + s.ErrorCount }

func (s Series) computeErrorShare() float64 {
	return float64(s.ErrorCount) / float64(max(1, s.CountExecutions()))
}

// ComputeQuantile returns 0 without a successful execution.
func (s Series) ComputeQuantile(quantile float64) time.Duration {
	rank := quantile * float64(s.CountSuccesses())
	for _, bucketIndex := range slices.Sorted(maps.Keys(s.BucketCounts)) {
		if rank -= float64(s.BucketCounts[bucketIndex]); rank <= 0 {
			return computeBucketMidpoint(bucketIndex)
		}
	}
	return 0
}

// addIncrease adds the executions of later that earlier lacks.
func (s *Series) addIncrease(earlier, later Series) {
	for bucketIndex, count := range later.BucketCounts {
		if increase := count - earlier.BucketCounts[bucketIndex]; increase > 0 {
			if s.BucketCounts == nil {
				s.BucketCounts = map[int]int64{}
			}
			s.BucketCounts[bucketIndex] += increase
		}
	}
	if increase := later.ErrorCount - earlier.ErrorCount; increase > 0 {
		s.ErrorCount, s.ErrorCode = s.ErrorCount+increase, later.ErrorCode
	}
}

// Statement has the executions of one fingerprint.
type Statement struct {
	// Text has no values.
	Text   string             `json:"text"`
	Groups [groupCount]Series `json:"groups"`
}

// Statements has a Statement for each hash of a fingerprint.
type Statements map[uint64]Statement

// AddIncrease adds the executions of later that earlier, which may be nil, lacks.
func (s Statements) AddIncrease(earlier, later Statements) {
	for hash, statement := range later {
		sum := s[hash]
		sum.Text = statement.Text
		for group := range groupCount {
			sum.Groups[group].addIncrease(earlier[hash].Groups[group], statement.Groups[group])
		}
		s[hash] = sum
	}
}

// Report has all executions that one Meter has counted.
type Report struct {
	// MeterID differs after a router's restart.
	MeterID uint64 `json:"meter_id"`
	// LayoutID is that of the move's target.
	LayoutID   int        `json:"layout_id"`
	Statements Statements `json:"statements"`
}

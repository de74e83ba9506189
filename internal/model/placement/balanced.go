package placement

import (
	"math"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// RangesPerShard is the mean number of ranges for each shard that Balance aims for and never exceeds.
const RangesPerShard = shardmap.MaxRangeCount / shardmap.MaxShardCount

// Weight is the size and the write load of a set of rows.
type Weight struct {
	Bytes float64
	// Load is in write transactions per second.
	Load float64
}

// Add returns the sum of w and other.
func (w Weight) Add(other Weight) Weight { return Weight{w.Bytes + other.Bytes, w.Load + other.Load} }

func (w Weight) subtract(other Weight) Weight {
	return Weight{w.Bytes - other.Bytes, w.Load - other.Load}
}

func (w Weight) computeMaximum(other Weight) Weight {
	return Weight{max(w.Bytes, other.Bytes), max(w.Load, other.Load)}
}

func (w Weight) computeDotProduct(other Weight) float64 {
	return w.Bytes*other.Bytes + w.Load*other.Load
}

// Sample is the estimated weight of the rows that one observation of an id represents.
type Sample struct {
	ID keyspace.ID
	Weight
	// Variance is the observation's part of the squared sampling error of any sum that includes it.
	Variance Weight
}

// SumWeights returns the total weight of samples.
func SumWeights(samples []Sample) Weight {
	var total Weight
	for _, sample := range samples {
		total = total.Add(sample.Weight)
	}
	return total
}

// BalanceRanges returns layout with new ranges, assigned so that its shards have about
// equal bytes and about equal load. Every shard gets a range, even without samples.
//
// A tenant stays within one range unless canSplitTenants is true and it has more than half of
// the mean shard's bytes or load. What cannot be split and has more than the mean shard's load
// gets one of the last shards to itself, and so does each of layout.IsolatedTenants.
func BalanceRanges(layout shardmap.Layout, samples []Sample, canSplitTenants bool) *shardmap.Layout {
	others := slices.DeleteFunc(slices.Clone(samples), func(sample Sample) bool {
		return slices.ContainsFunc(layout.IsolatedTenants, func(tenant shardmap.IsolatedTenant) bool { return tenant.Interval.Contains(sample.ID) })
	})
	hotSpots, others := extractHotSpots(others, len(layout.Shards)-len(layout.IsolatedTenants), canSplitTenants)
	for _, tenant := range layout.IsolatedTenants {
		hotSpots = append(hotSpots, HotSpot{Interval: tenant.Interval})
	}
	sharedCount := len(layout.Shards) - len(hotSpots)
	largeTenantThreshold := Weight{math.Inf(1), math.Inf(1)}
	if canSplitTenants {
		// Segments are in units of the mean shared shard, and the limit refers to the mean of all shards.
		total, sharedTotal, limit := SumWeights(samples), SumWeights(others), whaleWeight*float64(sharedCount)/float64(len(layout.Shards))
		largeTenantThreshold = Weight{limit * computeRatio(total.Bytes, sharedTotal.Bytes), limit * computeRatio(total.Load, sharedTotal.Load)}
	}
	ranges := createRanges(mergeTenants(normalizeSamples(others, sharedCount), largeTenantThreshold), sharedCount*RangesPerShard)
	layout.LowerBounds = make([]keyspace.ID, len(ranges))
	for rangeIndex := range ranges {
		layout.LowerBounds[rangeIndex] = ranges[rangeIndex].ID
	}
	layout.RangeShards = packRanges(ranges, sharedCount)
	for index, hot := range hotSpots {
		isolateInterval(&layout, hot.Interval, sharedCount+index)
	}
	return &layout
}

// computeRatio returns total / part, or 1 if part is 0.
func computeRatio(total, part float64) float64 {
	if part == 0 {
		return 1
	}
	return total / part
}

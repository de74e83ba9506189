package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// hotSpotDeviationCount is the number of standard errors by which a hot spot's load must exceed the mean shard's.
const hotSpotDeviationCount = 3

// HotSpot is an indivisible set of ids, one id or one tenant, with its load.
type HotSpot struct {
	Interval keyspace.Interval
	Load     float64
}

// getIndivisibleInterval returns the ids that must be in the same range as id.
func getIndivisibleInterval(id keyspace.ID, canSplitTenants bool) keyspace.Interval {
	if canSplitTenants {
		return keyspace.Interval{First: id, Last: id}
	}
	return keyspace.Interval{First: GetTenantStart(id), Last: id | (1<<tenantShift - 1)}
}

// extractHotSpots returns the hot spots that have more than the mean shard's load, hottest
// first, and the other samples. At least half of the shards remain for those.
func extractHotSpots(samples []Sample, shardCount int, canSplitTenants bool) (hotSpots []HotSpot, others []Sample) {
	meanLoad := SumWeights(samples).Load / float64(shardCount)
	var loads []Sample
	for _, sample := range samples {
		if sample.Load > 0 {
			sample.ID = getIndivisibleInterval(sample.ID, canSplitTenants).First
			loads = append(loads, sample)
		}
	}
	for _, sample := range mergeEqualIDs(loads) {
		if sample.Load-hotSpotDeviationCount*math.Sqrt(sample.Variance.Load) > meanLoad {
			hotSpots = append(hotSpots, HotSpot{getIndivisibleInterval(sample.ID, canSplitTenants), sample.Load})
		}
	}
	slices.SortStableFunc(hotSpots, func(left, right HotSpot) int { return cmp.Compare(right.Load, left.Load) })
	hotSpots = hotSpots[:min(len(hotSpots), shardCount/2)]
	return hotSpots, slices.DeleteFunc(slices.Clone(samples), func(sample Sample) bool {
		return slices.ContainsFunc(hotSpots, func(hot HotSpot) bool { return hot.Interval.First <= sample.ID && sample.ID <= hot.Interval.Last })
	})
}

// isolateInterval gives the ids of interval to the shard at shardIndex.
func isolateInterval(layout *shardmap.Layout, interval keyspace.Interval, shardIndex int) {
	splitRange := func(bound keyspace.ID) int {
		index := layout.FindRange(bound)
		if layout.LowerBounds[index] != bound {
			index++
			layout.LowerBounds = slices.Insert(layout.LowerBounds, index, bound)
			layout.RangeShards = slices.Insert(layout.RangeShards, index, layout.RangeShards[index-1])
		}
		return index
	}
	if interval.Last != math.MaxInt64 {
		splitRange(interval.Last + 1)
	}
	for rangeIndex := splitRange(interval.First); rangeIndex < layout.CountRanges() && layout.LowerBounds[rangeIndex] <= interval.Last; rangeIndex++ {
		layout.RangeShards[rangeIndex] = shardIndex
	}
}

// listIsolated finds the results of isolateInterval in layout.
func listIsolated(layout *shardmap.Layout, shardWeights []Weight) (isolated []HotSpot) {
	rangeCounts := make([]int, len(layout.Shards))
	for _, rangeIndex := range layout.ListAllRanges() {
		rangeCounts[layout.RangeShards[rangeIndex]]++
	}
	for _, rangeIndex := range layout.ListAllRanges() {
		interval, shardIndex := layout.GetInterval(rangeIndex), layout.RangeShards[rangeIndex]
		isIndivisible := interval == getIndivisibleInterval(interval.First, true) || interval == getIndivisibleInterval(interval.First, false)
		if rangeCounts[shardIndex] == 1 && isIndivisible && shardWeights[shardIndex].Load > 0 {
			isolated = append(isolated, HotSpot{interval, shardWeights[shardIndex].Load})
		}
	}
	return isolated
}

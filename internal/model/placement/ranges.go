package placement

import (
	"cmp"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// In this file and pack.go a Sample is a segment of the keyspace: ID is its first
// id, it ends where the next one begins, and its Weight is in units of the mean shard.

const (
	// whaleWeight is the bytes or load above which a tenant is split. Smaller
	// segments can be packed, because the other ranges of a shard compensate.
	whaleWeight = 0.5
	// priorSegmentsPerRange is the resolution of the uniform prior.
	priorSegmentsPerRange = 4
)

// GetTenantStart returns the first id of the tenant of id.
func GetTenantStart(id keyspace.ID) keyspace.ID { return id >> tenantShift << tenantShift }

// mergeEqualIDs returns one sample for each id, in ascending order.
func mergeEqualIDs(samples []Sample) []Sample {
	sorted := slices.Clone(samples)
	slices.SortFunc(sorted, func(left, right Sample) int { return cmp.Compare(left.ID, right.ID) })
	merged := sorted[:0]
	for _, sample := range sorted {
		if last := len(merged) - 1; last >= 0 && merged[last].ID == sample.ID {
			merged[last].Weight, merged[last].Variance = merged[last].Add(sample.Weight), merged[last].Variance.Add(sample.Variance)
		} else {
			merged = append(merged, sample)
		}
	}
	return merged
}

// normalizeSamples returns segments from the minimum id. They include a uniform
// prior that weighs as much as one sample for each range: it decides the layout of
// empty tables, whose future tenants hash uniformly, and is negligible for large ones.
func normalizeSamples(samples []Sample, shardCount int) []Sample {
	total := SumWeights(samples)
	rangeCount := shardCount * RangesPerShard
	priorShare := 1.0
	var bytesScale, loadScale float64
	if total.Bytes > 0 {
		priorShare = float64(rangeCount) / float64(rangeCount+len(samples))
		bytesScale = (1 - priorShare) * float64(shardCount) / total.Bytes
	}
	if total.Load > 0 {
		loadScale = float64(shardCount) / total.Load
	}
	priorCount := rangeCount * priorSegmentsPerRange
	segments := make([]Sample, 0, len(samples)+priorCount)
	for _, sample := range samples {
		segments = append(segments, Sample{ID: sample.ID, Weight: Weight{sample.Bytes * bytesScale, sample.Load * loadScale}})
	}
	for index := range priorCount {
		segments = append(segments, Sample{
			ID: computeUniformBound(index, priorCount), Weight: Weight{Bytes: priorShare / RangesPerShard / priorSegmentsPerRange},
		})
	}
	return mergeEqualIDs(segments)
}

// mergeTenants returns one segment for each tenant, except that one above largeTenantThreshold keeps one
// for each id. Each tenant's first segment begins at the tenant's first possible id.
func mergeTenants(segments []Sample, largeTenantThreshold Weight) []Sample {
	var merged []Sample
	for len(segments) > 0 {
		start := GetTenantStart(segments[0].ID)
		count := 1
		for count < len(segments) && GetTenantStart(segments[count].ID) == start {
			count++
		}
		weight := SumWeights(segments[:count])
		if weight.Bytes > largeTenantThreshold.Bytes || weight.Load > largeTenantThreshold.Load {
			merged = append(merged, Sample{ID: start, Weight: segments[0].Weight})
			merged = append(merged, segments[1:count]...)
		} else {
			merged = append(merged, Sample{ID: start, Weight: weight})
		}
		segments = segments[count:]
	}
	return merged
}

// createRanges merges adjacent segments into at most maxRangeCount ranges, with
// the smallest limit on the weight of a range that achieves it.
func createRanges(segments []Sample, maxRangeCount int) []Sample {
	const bisectionCount = 24
	total := SumWeights(segments)
	// Two adjacent ranges together exceed the limit, so the initial upperLimit is feasible.
	lowerLimit, upperLimit := 0.0, 4*(total.Bytes+total.Load)/float64(maxRangeCount)
	var ranges []Sample
	for range bisectionCount {
		limit := (lowerLimit + upperLimit) / 2
		if ranges = appendRanges(ranges[:0], segments, limit); len(ranges) > maxRangeCount {
			lowerLimit = limit
		} else {
			upperLimit = limit
		}
	}
	return appendRanges(nil, segments, upperLimit)
}

// appendRanges appends ranges whose bytes plus load is at most limit, or that are one segment.
func appendRanges(ranges, segments []Sample, limit float64) []Sample {
	current := segments[0]
	for _, segment := range segments[1:] {
		if sum := current.Add(segment.Weight); sum.Bytes+sum.Load <= limit {
			current.Weight = sum
		} else {
			ranges, current = append(ranges, current), segment
		}
	}
	return append(ranges, current)
}

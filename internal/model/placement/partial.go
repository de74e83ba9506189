package placement

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// maxPartWeight is the share of a new shard above which a range is divided, into parts of about partWeight.
	// A lookup entry names an undivided range, so it selects several shards after a division.
	maxPartWeight, partWeight = 0.3, 1.0 / 8
	// excessTolerance is the share by which the ranges that a source gives to added shards may miss its excess.
	excessTolerance = 0.1
	// priorSegmentCount is the number of segments of the uniform prior in each range.
	priorSegmentCount = 256
)

// PartialRequest selects the ranges of a partial move. It has Sources, or Tenant, or else adds shards.
type PartialRequest struct {
	// Sources has the shards whose ranges all move.
	Sources []string
	// Tenant gets the only new shard.
	Tenant *shardmap.IsolatedTenant
	// CanSplitTenants is as for BalanceRanges.
	CanSplitTenants bool
}

// part is one range of the target while it is being planned.
type part struct {
	// segments is not empty. The first ID is the lower bound, and the weights are shares of the total.
	segments []Sample
	// oldIndex is in the Shards of the current layout, and newIndex in those of the target.
	oldIndex, newIndex int
	isMoving           bool
}

// computeSize returns the larger of the shares of bytes and of load.
func computeSize(segments ...Sample) float64 {
	weight := SumWeights(segments)
	return max(weight.Bytes, weight.Load)
}

// computeScore returns the sum of the shares of bytes and of load, which unlike computeSize is additive.
func computeScore(segments ...Sample) float64 {
	weight := SumWeights(segments)
	return weight.Bytes + weight.Load
}

// CreatePartialLayout returns the target of a partial move from current to newShards. It has no ID and no lookup indexes.
// samples must cover every shard that can be a source.
func CreatePartialLayout(current *shardmap.Layout, newShards []string, samples []Sample, request PartialRequest) (*shardmap.Layout, error) {
	layout := &shardmap.Layout{
		KeyColumns: current.KeyColumns, TableKeys: current.TableKeys, Shards: newShards, IsolatedTenants: slices.Clone(current.IsolatedTenants),
		Origin: &shardmap.Origin{Shards: current.Shards},
	}
	parts := createParts(current, samples, request, len(newShards))
	var err error
	switch {
	case request.Tenant != nil:
		parts, err = isolateTenant(parts, request.Tenant.Interval)
		layout.IsolatedTenants = append(layout.IsolatedTenants, *request.Tenant)
	case request.Sources != nil:
		for index := range parts {
			parts[index].isMoving = slices.Contains(request.Sources, current.Shards[parts[index].oldIndex])
		}
		parts, err = packParts(parts, keepTenantsIsolated(layout, parts))
	default:
		parts, err = packParts(selectExcess(current, parts, len(newShards)), len(newShards))
	}
	if err != nil {
		return nil, err
	} else if len(parts) > shardmap.MaxRangeCount {
		return nil, fmt.Errorf("the layout would have %d ranges, and the limit is %d", len(parts), shardmap.MaxRangeCount)
	}
	for _, next := range parts {
		layout.LowerBounds, layout.RangeShards = append(layout.LowerBounds, next.segments[0].ID), append(layout.RangeShards, next.newIndex)
		layout.Origin.RangeShards = append(layout.Origin.RangeShards, next.oldIndex)
	}
	return layout, nil
}

// createParts returns one part for each range of current. Each segment begins at an id at which its range can be divided.
func createParts(current *shardmap.Layout, samples []Sample, request PartialRequest, newShardCount int) []part {
	prior := createPrior(current, request)
	total, priorShare := SumWeights(samples), 1.0
	if total.Bytes > 0 {
		priorShare = RangesPerShard / float64(RangesPerShard+len(samples))
	}
	segments, priorBytes := make([]Sample, 0, len(samples)+len(prior)), SumWeights(prior).Bytes
	for _, sample := range samples {
		segments = append(segments, Sample{ID: sample.ID, Weight: Weight{
			(1 - priorShare) * sample.Bytes / cmp.Or(total.Bytes, 1), sample.Load / cmp.Or(total.Load, 1),
		}})
	}
	for _, sample := range prior {
		segments = append(segments, Sample{ID: sample.ID, Weight: Weight{Bytes: priorShare * sample.Bytes / priorBytes}})
	}
	if segments = mergeEqualIDs(segments); len(current.KeyColumns) > 1 {
		threshold := math.Inf(1)
		if request.CanSplitTenants {
			threshold = whaleWeight / float64(newShardCount)
		}
		segments = mergeTenantsInRanges(current, segments, threshold)
	}
	parts := make([]part, current.CountRanges())
	for rangeIndex := range parts {
		end := 0
		for last := current.GetInterval(rangeIndex).Last; end < len(segments) && segments[end].ID <= last; {
			end++
		}
		rangeSegments := slices.Clone(segments[:end])
		if end == 0 {
			rangeSegments = []Sample{{}}
		}
		rangeSegments[0].ID, segments = current.LowerBounds[rangeIndex], segments[end:]
		parts[rangeIndex] = part{segments: rangeSegments, oldIndex: current.RangeShards[rangeIndex], newIndex: shardmap.NoShard}
	}
	return parts
}

// mergeTenantsInRanges is mergeTenants, except that no segment begins before the range of its samples.
func mergeTenantsInRanges(current *shardmap.Layout, segments []Sample, threshold float64) (merged []Sample) {
	for len(segments) > 0 {
		interval, end := current.GetInterval(current.FindRange(segments[0].ID)), 1
		for end < len(segments) && segments[end].ID <= interval.Last {
			end++
		}
		rangeSegments := mergeTenants(segments[:end], Weight{threshold, threshold})
		rangeSegments[0].ID = max(rangeSegments[0].ID, interval.First)
		merged, segments = append(merged, rangeSegments...), segments[end:]
	}
	return merged
}

// createPrior returns evenly spaced ids of the ranges that can move, with the width that each stands for as its bytes.
func createPrior(current *shardmap.Layout, request PartialRequest) (prior []Sample) {
	isCandidate := func(id keyspace.ID) bool {
		return request.Sources == nil || slices.Contains(request.Sources, current.Shards[current.FindShardIndex(id)])
	}
	for _, key := range current.TableKeys {
		if len(key.Columns) == 0 || key.Columns[0].Function == nil {
			continue
		}
		for bucket := range key.Columns[0].Function.BucketCount { // An existing key function has only these ids.
			if id := keyspace.ID(bucket + 1); isCandidate(id) {
				prior = append(prior, Sample{ID: id, Weight: Weight{Bytes: 1}})
			}
		}
		return prior
	}
	segmentCount := min(priorSegmentCount, max(priorSegmentsPerRange, priorSegmentCount*RangesPerShard/current.CountRanges()))
	for rangeIndex, first := range current.LowerBounds {
		step := (float64(current.GetInterval(rangeIndex).Last) - float64(first)) / float64(segmentCount)
		for index := 0; index < segmentCount && isCandidate(first); index++ {
			id := max(first, GetTenantStart(first+keyspace.ID(uint64(step*float64(index))))) //nolint:gosec // Two's complement.
			prior = append(prior, Sample{ID: id, Weight: Weight{Bytes: step + 1}})
		}
	}
	return prior
}

// isolateTenant gives the ids of interval to the first new shard.
func isolateTenant(parts []part, interval keyspace.Interval) ([]part, error) {
	divideAt := func(bound keyspace.ID) int {
		index, isBound := slices.BinarySearchFunc(parts, bound, func(p part, id keyspace.ID) int { return cmp.Compare(p.segments[0].ID, id) })
		if !isBound {
			parts = slices.Insert(parts, index, part{segments: []Sample{{ID: bound}}, oldIndex: parts[index-1].oldIndex, newIndex: shardmap.NoShard})
		}
		return index
	}
	first := divideAt(interval.First)
	end := len(parts)
	if interval.Last != math.MaxInt64 {
		end = divideAt(interval.Last + 1)
	}
	for index := first; index < end; index++ {
		parts[index].newIndex = 0
	}
	oldIndex := parts[first].oldIndex
	if !slices.ContainsFunc(parts, func(p part) bool { return (p.oldIndex == oldIndex) != (p.newIndex == 0) }) {
		return nil, errors.New("the tenant already has a shard to itself")
	}
	return parts, nil
}

// keepTenantsIsolated gives each isolated tenant among the moving parts one of the last shards of layout, and returns the number of other
// shards. If that leaves none for the other parts, it removes as few of those tenants from layout.IsolatedTenants as it must.
func keepTenantsIsolated(layout *shardmap.Layout, parts []part) (sharedCount int) {
	sharedCount = len(layout.Shards)
	layout.IsolatedTenants = slices.DeleteFunc(layout.IsolatedTenants, func(tenant shardmap.IsolatedTenant) bool {
		isOfTenant := func(p part) bool { return p.isMoving && tenant.Interval.Contains(p.segments[0].ID) }
		isOfOthers := func(p part) bool { return p.isMoving && p.newIndex == shardmap.NoShard && !isOfTenant(p) }
		if !slices.ContainsFunc(parts, isOfTenant) {
			return false
		} else if sharedCount == 1 && slices.ContainsFunc(parts, isOfOthers) {
			return true
		}
		sharedCount--
		for index := range parts {
			if isOfTenant(parts[index]) {
				parts[index].newIndex = sharedCount
			}
		}
		return false
	})
	return sharedCount
}

// selectExcess marks as moving what each shard has above the level at which the sources and addedCount new shards are equal.
// It omits the shards of isolated tenants, and leaves every shard a part.
func selectExcess(current *shardmap.Layout, parts []part, addedCount int) []part {
	scores, partsByShard := make([]float64, len(current.Shards)), make([][]part, len(current.Shards))
	for _, next := range parts {
		scores[next.oldIndex] += computeScore(next.segments...)
		partsByShard[next.oldIndex] = append(partsByShard[next.oldIndex], next)
	}
	for _, tenant := range current.IsolatedTenants {
		scores[current.FindShardIndex(tenant.Interval.First)] = 0
	}
	var level, sum float64
	for rank, score := range slices.Backward(slices.Sorted(slices.Values(scores))) {
		if score <= level {
			break
		}
		sum += score
		level = sum / float64(len(scores)-rank+addedCount)
	}
	// What one source misses, the next one makes up.
	var shortfall float64
	for shardIndex, score := range scores {
		if score > level {
			var movedScore float64
			partsByShard[shardIndex], movedScore = selectParts(partsByShard[shardIndex], min(score-level+shortfall, score-level/2))
			shortfall += score - level - movedScore
		}
	}
	return slices.SortedFunc(slices.Values(slices.Concat(partsByShard...)), func(a, b part) int {
		return cmp.Compare(a.segments[0].ID, b.segments[0].ID)
	})
}

// selectParts marks parts of one shard with a score of about excess as moving. It prefers whole parts, and divides at most one.
func selectParts(parts []part, excess float64) (_ []part, movedScore float64) {
	slices.SortStableFunc(parts, func(a, b part) int { return cmp.Compare(computeScore(b.segments...), computeScore(a.segments...)) })
	stayingCount := len(parts)
	for index := range parts {
		if score := computeScore(parts[index].segments...); stayingCount > 1 && movedScore < excess*(1-excessTolerance) &&
			score > 0 && movedScore+score <= excess*(1+excessTolerance) {
			parts[index].isMoving, movedScore, stayingCount = true, movedScore+score, stayingCount-1
		}
	}
	if movedScore >= excess*(1-excessTolerance) {
		return parts, movedScore
	}
	// The best run of consecutive segments avoids those that are too heavy.
	bestIndex, bestFirst, bestEnd, bestScore, remainder := 0, 0, 0, 0.0, excess-movedScore
	for index, next := range parts {
		first, score := 0, 0.0
		for end := 1; !next.isMoving && end <= len(next.segments); end++ {
			for score += computeScore(next.segments[end-1]); first < end && score > remainder*(1+excessTolerance); first++ {
				score -= computeScore(next.segments[first])
			}
			isBetter := math.Abs(score-remainder) < math.Abs(bestScore-remainder) && math.Abs(bestScore-remainder) > remainder*excessTolerance/2
			if isBetter && first < end && end-first < len(next.segments) {
				bestIndex, bestFirst, bestEnd, bestScore = index, first, end, score
			}
		}
	}
	if bestEnd == 0 {
		return parts, movedScore
	}
	divided := parts[bestIndex]
	parts[bestIndex].segments, parts[bestIndex].isMoving = divided.segments[bestFirst:bestEnd], true
	for _, segments := range [][]Sample{divided.segments[:bestFirst], divided.segments[bestEnd:]} {
		if divided.segments = segments; len(segments) > 0 {
			parts = append(parts, divided)
		}
	}
	return parts, movedScore + bestScore
}

// packParts gives one of the first shardCount new shards to each moving part that has none. It divides those that are too heavy for that.
func packParts(parts []part, shardCount int) ([]part, error) {
	isPending := func(p part) bool { return p.isMoving && p.newIndex == shardmap.NoShard }
	var total Weight
	for _, next := range parts {
		if isPending(next) {
			total = total.Add(SumWeights(next.segments))
		}
	}
	scale := Weight{float64(shardCount) / cmp.Or(total.Bytes, 1), float64(shardCount) / cmp.Or(total.Load, 1)}
	var divided []part
	var ranges []Sample
	for _, next := range parts {
		if !isPending(next) {
			divided = append(divided, next)
			continue
		}
		segments := slices.Clone(next.segments)
		for index, segment := range segments {
			segments[index].Weight = Weight{segment.Bytes * scale.Bytes, segment.Load * scale.Load}
		}
		pieces := []Sample{{ID: segments[0].ID, Weight: SumWeights(segments)}}
		if shardCount > 1 && computeSize(pieces...) > maxPartWeight {
			pieces = appendRanges(nil, segments, partWeight*computeScore(pieces...)/computeSize(pieces...))
		}
		for _, piece := range pieces {
			next.segments = []Sample{piece}
			divided, ranges = append(divided, next), append(ranges, piece)
		}
	}
	if len(ranges) < shardCount {
		return nil, fmt.Errorf("the rows that would move have only %d parts that can be on different shards, and %d shards need them",
			len(ranges), shardCount)
	}
	newIndexes := packRanges(ranges, shardCount)
	for index := range divided {
		if isPending(divided[index]) {
			divided[index].newIndex, newIndexes = newIndexes[0], newIndexes[1:]
		}
	}
	return divided, nil
}

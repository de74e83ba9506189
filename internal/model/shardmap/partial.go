package shardmap

import (
	"maps"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// A partial move keeps the key, and moves only some ranges to new shards. Its target has only those shards, and gives NoShard
// to each range that stays. No range of the target spans two old shards. See journal/decisions/partial-moves.md.
//
// An old shard with a range that moves is a source. It leaves at the retirement unless one of its ranges stays.
// Every other old shard is unaffected: it asserts its ranges like any shard, but has no stream and no follower row.

// NoShard is the element of Layout.RangeShards for a range that is not assigned to a shard of the layout.
const NoShard = -1

// Origin has the shards that the ranges of a partial move start on.
type Origin struct {
	// Shards is that of Map.Current during the move.
	Shards []string `json:"shards"`
	// RangeShards[r] is the index in Shards of the shard of the target's range r.
	RangeShards []int `json:"range_shards"`
}

// IsolatedTenant is a value of the first key column that plans give a shard to itself.
type IsolatedTenant struct {
	// Value is in PostgreSQL's text format.
	Value    string            `json:"value"`
	Interval keyspace.Interval `json:"interval"`
}

// IsPartial reports whether l is the target of a partial move.
func (l *Layout) IsPartial() bool { return l.Origin != nil }

// IsPartial reports whether m is a partial move. m may be nil.
func (m *Move) IsPartial() bool { return m != nil && m.Target.IsPartial() }

// GetOldShard returns the shard that a range of the partial target l starts on.
func (l *Layout) GetOldShard(rangeIndex int) string {
	return l.Origin.Shards[l.Origin.RangeShards[rangeIndex]]
}

// getOriginLayout returns the ranges of the partial target l on their old shards.
func (l *Layout) getOriginLayout() *Layout {
	return &Layout{Shards: l.Origin.Shards, LowerBounds: l.LowerBounds, RangeShards: l.Origin.RangeShards}
}

// ListSources returns the old shards from which the partial target l takes ranges, in the order of Origin.Shards.
func (l *Layout) ListSources() []string { return l.getOriginLayout().ListShards(l.ListAllRanges()) }

// ListSources returns the old shards that have streams in the running move.
func (m *Map) ListSources() []string {
	if m.Move.IsPartial() {
		return m.Move.Target.ListSources()
	}
	return m.Current.Shards
}

// ListMoveShards returns a new slice with the sources and then the new shards of the running move.
func (m *Map) ListMoveShards() []string { return slices.Concat(m.ListSources(), m.Move.Target.Shards) }

// IsUnaffected reports whether shard is an old shard of a partial move that takes no range from it. m may be nil.
func (m *Move) IsUnaffected(shard string) bool {
	if !m.IsPartial() {
		return false
	}
	hasMovingRange, hasStayingRange := m.Target.classifyRanges(shard)
	return hasStayingRange && !hasMovingRange
}

// IsLeaving reports whether shard is an old shard of a partial move that takes all its ranges. m may be nil.
func (m *Move) IsLeaving(shard string) bool {
	if !m.IsPartial() {
		return false
	}
	hasMovingRange, hasStayingRange := m.Target.classifyRanges(shard)
	return hasMovingRange && !hasStayingRange
}

func (l *Layout) classifyRanges(oldShard string) (hasMovingRange, hasStayingRange bool) {
	oldIndex := slices.Index(l.Origin.Shards, oldShard)
	for rangeIndex, shardIndex := range l.Origin.RangeShards {
		if shardIndex == oldIndex {
			isStaying := l.RangeShards[rangeIndex] == NoShard
			hasMovingRange, hasStayingRange = hasMovingRange || !isStaying, hasStayingRange || isStaying
		}
	}
	return hasMovingRange, hasStayingRange
}

// listStayingShards returns the old shards that keep a range of the partial target l.
func (l *Layout) listStayingShards() []string {
	var ranges []int
	for rangeIndex, shardIndex := range l.RangeShards {
		if shardIndex == NoShard {
			ranges = append(ranges, rangeIndex)
		}
	}
	return l.getOriginLayout().ListShards(ranges)
}

// ListServingSources returns the sources that keep a range after the move to l. They must delete the rows that have moved.
func (l *Layout) ListServingSources() []string {
	if !l.IsPartial() {
		return nil
	}
	staying := l.listStayingShards()
	return slices.DeleteFunc(l.ListSources(), func(shard string) bool { return !slices.Contains(staying, shard) })
}

// HasServingSource reports whether ListServingSources would return a shard.
func (l *Layout) HasServingSource() bool {
	if !l.IsPartial() {
		return false
	}
	const hasMovingRange, hasStayingRange = 1, 2
	var flags [MaxShardCount]byte
	for rangeIndex, oldIndex := range l.Origin.RangeShards {
		if l.RangeShards[rangeIndex] == NoShard {
			flags[oldIndex] |= hasStayingRange
		} else {
			flags[oldIndex] |= hasMovingRange
		}
	}
	return slices.Contains(flags[:len(l.Origin.Shards)], hasMovingRange|hasStayingRange)
}

// BuildSourceLayout returns the layout that the streams of the move from current to l regard as the old one.
// That of a partial move has only the sources, and the ranges of l.
func (l *Layout) BuildSourceLayout(current *Layout) *Layout {
	if !l.IsPartial() {
		return current
	}
	layout := *current
	layout.Shards, layout.LowerBounds, layout.RangeShards = l.ListSources(), l.LowerBounds, make([]int, l.CountRanges())
	for rangeIndex := range layout.RangeShards {
		layout.RangeShards[rangeIndex] = slices.Index(layout.Shards, l.GetOldShard(rangeIndex))
	}
	return &layout
}

// findPartialLeaderRange is FindLeaderRange. The first old shard orders the writes until the range moves, so it keeps them if it can.
func (l *Layout) findPartialLeaderRange() int {
	for rangeIndex, shardIndex := range l.Origin.RangeShards {
		if shardIndex == 0 && l.RangeShards[rangeIndex] == NoShard {
			return rangeIndex
		}
	}
	return slices.Index(l.Origin.RangeShards, 0)
}

// FindSuccessor returns the new shard that takes over the other duties of a leaving shard: its lookup entries, and being the first shard.
func (l *Layout) FindSuccessor(leavingShard string) string {
	return l.Shards[l.RangeShards[slices.Index(l.Origin.RangeShards, slices.Index(l.Origin.Shards, leavingShard))]]
}

// BuildResult returns the layout that replaces current when the move to l is retired. It is l unless that move is partial.
// Each successor has the position of the first leaving shard that it succeeds, and the other new shards come last.
func (l *Layout) BuildResult(current *Layout) *Layout {
	if !l.IsPartial() {
		return l
	}
	result, staying := *l, l.listStayingShards()
	findRemainingShard := func(shard string) string {
		if slices.Contains(staying, shard) || l.HasShard(shard) {
			return shard
		}
		return l.FindSuccessor(shard)
	}
	result.Origin, result.IsPartialResult, result.Shards, result.TableKeys = nil, true, nil, maps.Clone(l.TableKeys)
	indexes := map[string]int{}
	for _, shard := range slices.Concat(l.Origin.Shards, l.Shards) {
		shard = findRemainingShard(shard)
		if _, isListed := indexes[shard]; !isListed {
			indexes[shard], result.Shards = len(result.Shards), append(result.Shards, shard)
		}
	}
	result.RangeShards = make([]int, l.CountRanges())
	for rangeIndex, shardIndex := range l.RangeShards {
		if result.RangeShards[rangeIndex] = indexes[l.GetOldShard(rangeIndex)]; shardIndex != NoShard {
			result.RangeShards[rangeIndex] = indexes[l.Shards[shardIndex]]
		}
	}
	if result.Hosts = nil; len(current.Hosts) > 0 && len(l.Hosts) > 0 {
		result.Hosts = slices.Compact(slices.Sorted(slices.Values(slices.Concat(current.Hosts, l.Hosts))))
	}
	if l.LookupPlacement != nil {
		result.LookupPlacement = &LookupPlacement{LowerBounds: l.LookupPlacement.LowerBounds}
		for _, shard := range l.LookupPlacement.Shards {
			result.LookupPlacement.Shards = append(result.LookupPlacement.Shards, findRemainingShard(shard))
		}
	}
	return &result
}

// FindRangeOwner returns the shard that owns a range of the partial move m.
func (m *Move) FindRangeOwner(rangeIndex int) string {
	return m.ChooseOwner(rangeIndex, m.Target.GetOldShard(rangeIndex))
}

// appendPartialDestinations is AppendDestinations for the ranges from first to last of a partial move.
func (m *Move) appendPartialDestinations(destinations []Destination, first, last int) []Destination {
	if first == last {
		return append(destinations, Destination{Shard: m.FindRangeOwner(first), Range: first})
	}
	target, oldShards := m.Target, m.Target.Origin.Shards
	byShard := make([]Destination, len(oldShards)+len(target.Shards))
	for rangeIndex := first; rangeIndex <= last; rangeIndex++ {
		owner := &byShard[target.Origin.RangeShards[rangeIndex]]
		if newIndex := target.RangeShards[rangeIndex]; newIndex != NoShard {
			follower := &byShard[len(oldShards)+newIndex]
			if m.IsMoved(rangeIndex) {
				owner, follower = follower, owner
			}
			follower.NeedsFilter = true
		}
		if owner.Ranges == nil {
			*owner = Destination{
				Shard: m.FindRangeOwner(rangeIndex), Range: NoRange, Ranges: NewRangeSet(target.CountRanges()), NeedsFilter: owner.NeedsFilter,
			}
		}
		owner.Ranges.Add(rangeIndex)
	}
	return append(destinations, slices.DeleteFunc(byShard, func(destination Destination) bool { return destination.Ranges == nil })...)
}

package shardmap

import (
	"cmp"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// NoRange is the Destination.Range of a request that does not address exactly one range.
const NoRange = -1

// Destination is one shard that a statement runs on, with what the fence must
// assert there: one range, a set of ranges or, with neither, the whole shard.
type Destination struct {
	Shard string
	// Range is the only range that the statement can touch, or NoRange.
	Range int
	// Ranges is the set of ranges that the statement reads on Shard, or nil.
	Ranges RangeSet
	// NeedsFilter is true if the statement can match follower rows, which are outside Ranges.
	NeedsFilter bool
}

// GetServingLayout returns the layout that owns every range while Move.IsFencedByRange is false.
func (m *Map) GetServingLayout() *Layout {
	if m.Move != nil && m.Move.Phase == PhaseRetiring {
		return cmp.Or(m.Move.Result, m.Move.Target)
	}
	return m.Current
}

// ListFallbackShards returns the new shards if they own every range. They then answer what the serving layout would, if that is lost.
func (m *Map) ListFallbackShards() []string {
	if m.Move.IsFencedByRange() && m.Move.IsFullyMoved() {
		return m.Move.Target.Shards
	}
	return nil
}

// AppendDestinations appends the shards that together own each row exactly once,
// of the rows whose id is in currentIDs under Current and in targetIDs under
// Move.Target. targetIDs is ignored if no move is running.
func (m *Map) AppendDestinations(destinations []Destination, currentIDs, targetIDs keyspace.Interval) []Destination {
	move := m.Move
	if !move.IsFencedByRange() {
		layout, ids := m.GetServingLayout(), currentIDs
		if layout != m.Current {
			ids = targetIDs
		}
		return layout.appendDestinations(destinations, ids, Destination{Range: NoRange})
	}
	target := move.Target
	first, last := target.FindRange(targetIDs.First), target.FindRange(targetIDs.Last)
	switch {
	case move.IsPartial():
		return move.appendPartialDestinations(destinations, first, last)
	case first == last && move.Moved.Contains(first):
		return append(destinations, Destination{Shard: target.Shards[target.RangeShards[first]], Range: first})
	case first == last:
		return m.Current.appendDestinations(destinations, currentIDs, Destination{Range: first})
	case move.Moved.isEmpty():
		// This lasts for the whole copy. Later the statement reaches the new shards too, which costs far more than the loop below.
		return m.Current.appendDestinations(destinations, currentIDs,
			Destination{Range: NoRange, Ranges: newIntervalSet(target.CountRanges(), first, last)})
	}

	unmoved := Destination{Range: NoRange}
	movedByShard := make([]Destination, len(target.Shards))
	for rangeIndex := first; rangeIndex <= last; rangeIndex++ {
		owner, follower := &unmoved, &movedByShard[target.RangeShards[rangeIndex]]
		if move.Moved.Contains(rangeIndex) {
			owner, follower = follower, owner
		}
		if owner.Ranges == nil {
			owner.Ranges = NewRangeSet(target.CountRanges())
		}
		owner.Ranges.Add(rangeIndex)
		follower.NeedsFilter = true
	}
	if unmoved.Ranges != nil {
		destinations = m.Current.appendDestinations(destinations, currentIDs, unmoved)
	}
	for shardIndex, moved := range movedByShard {
		if moved.Ranges != nil {
			moved.Shard, moved.Range = target.Shards[shardIndex], NoRange
			destinations = append(destinations, moved)
		}
	}
	return destinations
}

// appendDestinations appends a copy of template for each shard that overlaps ids.
func (l *Layout) appendDestinations(destinations []Destination, ids keyspace.Interval, template Destination) []Destination {
	if ids.First == ids.Last {
		template.Shard = l.Shards[l.FindShardIndex(ids.First)]
		return append(destinations, template)
	}
	for _, template.Shard = range l.ListShards(l.ListRanges(ids)) {
		destinations = append(destinations, template)
	}
	return destinations
}

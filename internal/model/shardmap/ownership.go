package shardmap

import (
	"bytes"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// A range of Move.Target that has moved is owned by its one new shard, and followed by all old shards.
// For any other range the roles are exchanged. In a partial move, each range has only one old shard. A shard argument is in one of the two layouts.

// FindLayout returns the layout that shard belongs to, or nil if that is neither Current nor Move.Target.
func (m *Map) FindLayout(shard string) *Layout {
	switch {
	case m.Current.HasShard(shard):
		return m.Current
	case m.Move != nil && m.Move.Target.HasShard(shard):
		return m.Move.Target
	}
	return nil
}

// IsMoved reports whether Target owns the range.
func (m *Move) IsMoved(rangeIndex int) bool { return m.Moved.Contains(rangeIndex) }

// ListMovedRanges returns the ranges that Target owns, in ascending order.
func (m *Move) ListMovedRanges() []int { return m.Moved.ListRanges() }

// CountMovedRanges returns the number of ranges that Target owns.
func (m *Move) CountMovedRanges() int { return m.Moved.CountRanges() }

// HasMovedRanges reports whether Target owns any range.
func (m *Move) HasMovedRanges() bool { return !m.Moved.isEmpty() }

// HasSameOwners reports whether other, another version of the move, has the same ranges moved.
func (m *Move) HasSameOwners(other *Move) bool { return bytes.Equal(m.Moved, other.Moved) }

// WithMovedRanges returns a shallow copy of the map, in whose move Target owns exactly ranges.
func (m *Map) WithMovedRanges(ranges RangeSet) *Map {
	staged, move := *m, *m.Move
	staged.Move, move.Moved = &move, ranges
	return &staged
}

// TransferRanges makes Target the owner of ranges or, if isRollback, the old shards.
func (m *Move) TransferRanges(ranges []int, isRollback bool) {
	for _, rangeIndex := range ranges {
		if isRollback {
			m.Moved.Remove(rangeIndex)
		} else {
			m.Moved.Add(rangeIndex)
			m.EverMoved.Add(rangeIndex)
		}
	}
}

// IsFullyMoved reports whether Target owns every range that is assigned to it.
func (m *Move) IsFullyMoved() bool { return m.Moved.CountRanges() == m.Target.CountAssignedRanges() }

// GetAssignedRanges returns the ranges that shard owns or follows.
func (m *Move) GetAssignedRanges(shard string) RangeSet {
	if m.Target.HasShard(shard) {
		return m.Target.GetShardRanges(shard)
	} else if m.IsPartial() {
		return m.Target.getOriginLayout().GetShardRanges(shard)
	}
	return newIntervalSet(m.Target.CountRanges(), 0, m.Target.CountRanges()-1)
}

// GetOwnedRanges returns the ranges of which shard has the authoritative rows.
func (m *Move) GetOwnedRanges(shard string) RangeSet {
	if m.Target.HasShard(shard) {
		return m.GetAssignedRanges(shard).Intersect(m.Moved)
	}
	return m.GetAssignedRanges(shard).Subtract(m.Moved)
}

// FindOwner returns the shard that owns the rows of a range whose id under Current is currentID.
func (m *Map) FindOwner(rangeIndex int, currentID keyspace.ID) string {
	return m.Move.ChooseOwner(rangeIndex, m.Current.Shards[m.Current.FindShardIndex(currentID)])
}

// ChooseOwner returns the new shard of a range that has moved, and otherwise oldShard, which is one of its owners.
func (m *Move) ChooseOwner(rangeIndex int, oldShard string) string {
	if m.Moved.Contains(rangeIndex) {
		return m.Target.Shards[m.Target.RangeShards[rangeIndex]]
	}
	return oldShard
}

// ListOwnersAndFollowers returns the shards in each role for ranges, while those are moved or, unless areMoved, are not.
func (m *Map) ListOwnersAndFollowers(ranges []int, areMoved bool) (owners, followers []string) {
	oldShards, newShards := m.Current.Shards, m.Move.Target.ListShards(ranges)
	if m.Move.IsPartial() {
		oldShards = m.Move.Target.getOriginLayout().ListShards(ranges)
	}
	if areMoved {
		return newShards, oldShards
	}
	return oldShards, newShards
}

// FindStreams reports whether shard has a stream to the other layout, and one from it.
// A stream keeps its slot while Move.AreStreamsStopped, but does not run. m may be nil.
func (m *Map) FindStreams(shard string) (hasOutgoing, hasIncoming bool) {
	if m == nil || !m.Move.IsFencedByRange() || m.Move.Phase == PhasePurging || m.Move.IsUnaffected(shard) {
		return false, false
	}
	hasReverse := m.Move.Phase != PhaseCopying
	switch m.FindLayout(shard) {
	case m.Current:
		return true, hasReverse
	case m.Move.Target:
		return hasReverse, true
	}
	return false, false
}

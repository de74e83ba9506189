package shardmap

import (
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// Limits of one layout.
const (
	MaxShardCount = 1024
	MaxRangeCount = 16384
)

// Layout assigns every row to one shard. It is immutable once it is in the map,
// except that a migration or the start of a move updates which tables it names.
type Layout struct {
	// ID is unique over the life of the cluster.
	ID int `json:"id"`
	// KeyColumns names the columns of the shard key.
	KeyColumns []string `json:"key_columns"`
	// TableKeys has an entry for every table but the reference tables, by catalog.Table.FormatName.
	TableKeys map[string]keyspace.Key `json:"table_keys"`
	// Shards names the replica groups. Only the result of a partial move has groups that were created for an earlier layout.
	Shards []string `json:"shards"`
	// LowerBounds[r] is the first id of range r. It ascends strictly from the minimum id.
	LowerBounds []keyspace.ID `json:"lower_bounds"`
	// RangeShards[r] is the index in Shards of the shard of range r, or NoShard if Origin is set and the range stays.
	RangeShards []int `json:"range_shards"`
	// Lookups has the lookup indexes, which the move to this layout builds.
	Lookups []LookupIndex `json:"lookups,omitempty"`
	// LookupPlacement is nil unless a partial move has taken over Lookups from an earlier layout.
	LookupPlacement *LookupPlacement `json:"lookup_placement,omitempty"`
	// Origin is nil unless the layout is the target of a partial move.
	Origin *Origin `json:"origin,omitempty"`
	// IsPartialResult is true if a partial move has produced the layout, so that an application's own function no longer finds its rows.
	IsPartialResult bool `json:"is_partial_result,omitempty"`
	// IsolatedTenants has the tenants that the operator has given their own shards.
	IsolatedTenants []IsolatedTenant `json:"isolated_tenants,omitempty"`
	// Hosts has the hosts that the operator chose for the replicas of a managed layout. If it is empty, every host is used.
	Hosts []string `json:"hosts,omitempty"`
	// Libraries is the Group.Libraries of a managed layout's shards.
	Libraries []string `json:"libraries,omitempty"`
}

// FormatShardName returns the name of the shard at shardIndex of a layout.
func FormatShardName(layoutID, shardIndex int) string {
	return fmt.Sprintf("shard%d_%03d", layoutID, shardIndex)
}

// CountRanges returns the number of ranges.
func (l *Layout) CountRanges() int { return len(l.LowerBounds) }

// FindLeaderRange returns the range whose owner orders the writes to reference tables during the move to l.
// It is on the first shard, which has that role afterwards. Two leaders would deadlock while routers learn of the retirement.
func (l *Layout) FindLeaderRange() int {
	if l.IsPartial() {
		return l.findPartialLeaderRange()
	}
	return max(slices.Index(l.RangeShards, 0), 0)
}

// FindRange returns the index of the range that contains id.
func (l *Layout) FindRange(id keyspace.ID) int {
	index, isLowerBound := slices.BinarySearch(l.LowerBounds, id)
	if isLowerBound {
		return index
	}
	return index - 1
}

// GetInterval returns the ids of the range at rangeIndex.
func (l *Layout) GetInterval(rangeIndex int) keyspace.Interval {
	interval := keyspace.Interval{First: l.LowerBounds[rangeIndex], Last: keyspace.FullInterval.Last}
	if rangeIndex+1 < l.CountRanges() {
		interval.Last = l.LowerBounds[rangeIndex+1] - 1
	}
	return interval
}

// FindShardIndex returns the index in Shards of the shard that id is assigned to.
func (l *Layout) FindShardIndex(id keyspace.ID) int { return l.RangeShards[l.FindRange(id)] }

// HasShard reports whether shard is in the layout.
func (l *Layout) HasShard(shard string) bool { return slices.Contains(l.Shards, shard) }

// GetShardRanges returns the ranges that are assigned to shard.
func (l *Layout) GetShardRanges(shard string) RangeSet {
	ranges := NewRangeSet(l.CountRanges())
	for rangeIndex, shardIndex := range l.RangeShards {
		if shardIndex != NoShard && l.Shards[shardIndex] == shard {
			ranges.Add(rangeIndex)
		}
	}
	return ranges
}

// ListShards returns the shards that ranges are assigned to, in layout order.
func (l *Layout) ListShards(ranges []int) []string {
	isSelected := make([]bool, len(l.Shards))
	for _, rangeIndex := range ranges {
		if shardIndex := l.RangeShards[rangeIndex]; shardIndex != NoShard {
			isSelected[shardIndex] = true
		}
	}
	var shards []string
	for shardIndex, shard := range l.Shards {
		if isSelected[shardIndex] {
			shards = append(shards, shard)
		}
	}
	return shards
}

// ListRanges returns the ranges that overlap interval, in ascending order.
func (l *Layout) ListRanges(interval keyspace.Interval) []int {
	first := l.FindRange(interval.First)
	ranges := make([]int, l.FindRange(interval.Last)-first+1)
	for offset := range ranges {
		ranges[offset] = first + offset
	}
	return ranges
}

// ListRangesByShard returns every range, in ascending order of its shard and then of its index. Cuts move the ranges in this order.
// Those without a shard come first.
func (l *Layout) ListRangesByShard() []int {
	offsets := make([]int, len(l.Shards)+2)
	for _, shardIndex := range l.RangeShards {
		offsets[shardIndex+2]++
	}
	for index := range len(l.Shards) + 1 {
		offsets[index+1] += offsets[index]
	}
	ranges := make([]int, len(l.RangeShards))
	for rangeIndex, shardIndex := range l.RangeShards {
		ranges[offsets[shardIndex+1]] = rangeIndex
		offsets[shardIndex+1]++
	}
	return ranges
}

// ListAllRanges returns every range that is assigned to a shard of l, in ascending order.
func (l *Layout) ListAllRanges() []int {
	return slices.DeleteFunc(l.ListRanges(keyspace.FullInterval), func(rangeIndex int) bool { return l.RangeShards[rangeIndex] == NoShard })
}

// CountAssignedRanges returns the length of ListAllRanges: the number of ranges that the move to l cuts.
func (l *Layout) CountAssignedRanges() int {
	if !l.IsPartial() {
		return l.CountRanges()
	}
	count := 0
	for _, shardIndex := range l.RangeShards {
		if shardIndex != NoShard {
			count++
		}
	}
	return count
}

// GetAssignedRanges returns ListAllRanges as a set.
func (l *Layout) GetAssignedRanges() RangeSet {
	return NewRangeSet(l.CountRanges(), l.ListAllRanges()...)
}

// UsesExistingFunction reports whether l places rows by the application's own key function.
func (l *Layout) UsesExistingFunction() bool {
	for _, key := range l.TableKeys {
		if len(key.Columns) > 0 && key.Columns[0].Function != nil {
			return true
		}
	}
	return false
}

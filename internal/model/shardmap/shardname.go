package shardmap

import (
	"fmt"
	"strconv"
	"strings"
)

// DistinctLayoutCount is the period of layout IDs after which shards with equal indexes have equal WAL timelines.
const DistinctLayoutCount = 32

// ParseShardName returns the arguments of the FormatShardName call that has returned shard.
func ParseShardName(shard string) (layoutID, shardIndex int) {
	layoutText, indexText, _ := strings.Cut(strings.TrimPrefix(shard, "shard"), "_")
	layoutID, _ = strconv.Atoi(layoutText)
	shardIndex, _ = strconv.Atoi(indexText)
	return layoutID, shardIndex
}

// ChooseShardNames returns the names of count shards for a new layout. Partial moves keep shards for any number
// of layouts, so it omits the indexes that would repeat the timelines of an existing managed group, and with them its WAL file names.
// It begins at another index in each period, which keeps those of small layouts from repeating a deleted group's.
func (s *State) ChooseShardNames(layoutID, count int) (names []string, err error) {
	isUsed := map[int]bool{}
	for name, group := range s.Groups {
		if otherID, shardIndex := ParseShardName(name); group.Attachment == nil && otherID < layoutID && (layoutID-otherID)%DistinctLayoutCount == 0 {
			isUsed[shardIndex] = true
		}
	}
	const indexesPerPeriod = 64
	for offset := 0; offset < MaxShardCount && len(names) < count; offset++ {
		if shardIndex := ((layoutID-1)/DistinctLayoutCount*indexesPerPeriod + offset) % MaxShardCount; !isUsed[shardIndex] {
			names = append(names, FormatShardName(layoutID, shardIndex))
		}
	}
	if len(names) < count {
		return nil, fmt.Errorf("only %d of %d new shards can get WAL timelines that no existing shard has", len(names), count)
	}
	return names, nil
}

// FindLayoutID returns the ID of the layout that group is in, or else Group.LayoutID.
func (s *State) FindLayoutID(group *Group) int {
	if s.Map != nil && s.Map.Current != nil && s.Map.Current.ID > group.LayoutID && s.Map.Current.HasShard(group.Name) {
		return s.Map.Current.ID
	}
	return group.LayoutID
}

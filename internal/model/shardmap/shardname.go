package shardmap

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// CheckShardName fails if the attached server that was reached as shard is another shard of m, as after a change of its address.
// queryValue returns the text of the only value of a query on that server. m may be nil.
//
// The system identifier would not do: copies of one server share it, and pg_upgrade changes it.
// A name outside m is accepted, because a new shard can have one from an earlier move.
func (m *Map) CheckShardName(shard string, queryValue func(sql string) (string, error)) error {
	if m == nil {
		return nil
	}
	functionCount, err := queryValue(`SELECT pg_catalog.count(*) FROM pg_catalog.pg_proc, pg_catalog.pg_namespace AS own
		WHERE pg_catalog.oideq(pronamespace, own.oid) AND pg_catalog.nameeq(nspname, 'pgrekey') AND pg_catalog.nameeq(proname, 'get_shard_name')`)
	if err != nil || functionCount == "0" {
		return err
	}
	storedName, err := queryValue("SELECT pgrekey.get_shard_name()")
	if err == nil && storedName != shard && slices.Contains(m.ListShards(), storedName) {
		return fmt.Errorf("the address of shard %s reaches shard %s; give each server its former address", shard, storedName)
	}
	return err
}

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

package shardmap_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// findLeastImbalance returns the least sum of squares of the hosts' primary counts, by trying every placement.
func findLeastImbalance(groups []*shardmap.Group, counts map[string]int) (least int) {
	if len(groups) == 0 {
		for _, count := range counts {
			least += count * count
		}
		return least
	}
	var imbalances []int
	for _, replica := range groups[0].Replicas {
		counts[replica.Host]++
		imbalances = append(imbalances, findLeastImbalance(groups[1:], counts))
		counts[replica.Host]--
	}
	return slices.Min(imbalances)
}

func TestState_PlanSpread(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		state := &shardmap.State{Groups: map[string]*shardmap.Group{}}
		for index := range rapid.IntRange(1, 7).Draw(t, "shardCount") {
			group := &shardmap.Group{Name: fmt.Sprint("shard", index)}
			for _, host := range rapid.SliceOfNDistinct(rapid.SampledFrom([]string{"a", "b", "c", "d", "e"}), 1, 3, rapid.ID).Draw(t, "hosts") {
				group.Replicas = append(group.Replicas, shardmap.Replica{Host: host})
			}
			state.Groups[group.Name] = group
		}
		for shard, host := range state.PlanSpread() {
			require.Positive(t, state.Groups[shard].FindReplicaIndex(host))
			state.Groups[shard].PrimaryIndex = state.Groups[shard].FindReplicaIndex(host)
		}
		counts := map[string]int{}
		for _, group := range state.Groups {
			counts[group.GetPrimary().Host]++
		}
		require.Equal(t, findLeastImbalance(slices.Collect(maps.Values(state.Groups)), map[string]int{}), findLeastImbalance(nil, counts))
		require.Empty(t, state.PlanSpread())
	})
}

func TestState_SpreadsPrimariesOverDomains(t *testing.T) {
	t.Parallel()
	for _, shardCount := range []int{3, 6, 12} {
		state := &shardmap.State{
			Settings: &shardmap.Settings{ReplicaCount: 3}, Hosts: map[string]*shardmap.Host{}, Groups: map[string]*shardmap.Group{},
		}
		for index := range 18 {
			name := fmt.Sprintf("host%02d", index)
			state.Hosts[name] = &shardmap.Host{Name: name, Domain: fmt.Sprint("zone", index/6)}
		}
		layout := &shardmap.Layout{ID: 1}
		for index := range shardCount {
			layout.Shards = append(layout.Shards, shardmap.FormatShardName(1, index))
		}
		groups, err := state.PlanGroups(layout)
		require.NoError(t, err)
		requireEvenDomains := func(step string) {
			counts := map[string]int{}
			for _, group := range groups {
				counts[state.Hosts[group.GetPrimary().Host].Domain]++
			}
			require.Equal(t, map[string]int{"zone0": shardCount / 3, "zone1": shardCount / 3, "zone2": shardCount / 3}, counts, step)
		}
		requireEvenDomains("after the placement")

		for _, group := range groups {
			state.Groups[group.Name] = group
			group.PrimaryIndex = slices.IndexFunc(group.Replicas, func(replica shardmap.Replica) bool {
				return state.Hosts[replica.Host].Domain == "zone1"
			})
			if group.PrimaryIndex != 0 {
				group.FailbackIndex = new(0)
			}
		}
		require.Len(t, state.ListFailbacks(), shardCount*2/3)
		for shard, host := range state.PlanSpread() {
			state.Groups[shard].PrimaryIndex = state.Groups[shard].FindReplicaIndex(host)
		}
		requireEvenDomains("after the spread")
	}
}

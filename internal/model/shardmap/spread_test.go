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

package shardmap_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/replicastep"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/visibility"
)

// createPartialMap returns a move in which shard1_000 leaves, shard1_001 keeps one of two ranges, and shard1_002 is unaffected.
func createPartialMap() *shardmap.Map {
	current := &shardmap.Layout{
		ID: 1, Shards: []string{"shard1_000", "shard1_001", "shard1_002"}, LowerBounds: []keyspace.ID{math.MinInt64, 0, 20}, RangeShards: []int{0, 1, 2},
	}
	target := &shardmap.Layout{
		ID: 2, Shards: []string{"shard2_000"}, LowerBounds: []keyspace.ID{math.MinInt64, 0, 10, 20},
		RangeShards: []int{0, shardmap.NoShard, 0, shardmap.NoShard}, Origin: &shardmap.Origin{Shards: current.Shards, RangeShards: []int{0, 1, 1, 2}},
		LookupPlacement: new(current.GetLookupPlacement()),
	}
	move := &shardmap.Move{Target: target, Phase: shardmap.PhaseStreaming, Moved: shardmap.NewRangeSet(4, 0, 2)}
	return &shardmap.Map{Current: current, Move: move}
}

func TestMap_RoutesEachRangeOfAPartialMoveToOneShard(t *testing.T) {
	shardMap := createPartialMap()
	require.True(t, shardMap.Move.IsFullyMoved())
	require.True(t, shardMap.Move.IsPartlyMoved())
	require.Equal(t, []shardmap.Destination{
		{Shard: "shard1_001", Range: shardmap.NoRange, Ranges: shardmap.NewRangeSet(4, 1), NeedsFilter: true},
		{Shard: "shard1_002", Range: shardmap.NoRange, Ranges: shardmap.NewRangeSet(4, 3)},
		{Shard: "shard2_000", Range: shardmap.NoRange, Ranges: shardmap.NewRangeSet(4, 0, 2)},
	}, shardMap.AppendDestinations(nil, keyspace.FullInterval, keyspace.FullInterval))
	owners, followers := shardMap.ListOwnersAndFollowers([]int{2}, true)
	require.Equal(t, [][]string{{"shard2_000"}, {"shard1_001"}}, [][]string{owners, followers})
}

func TestLayout_BuildResultKeepsLookupEntriesAndCommitTagsValid(t *testing.T) {
	shardMap := createPartialMap()
	result := shardMap.Move.Target.BuildResult(shardMap.Current)
	require.Equal(t, []string{"shard2_000", "shard1_001", "shard1_002"}, result.Shards)
	require.Equal(t, shardmap.LookupPlacement{LowerBounds: shardMap.Current.LowerBounds, Shards: result.Shards}, result.GetLookupPlacement())
	ranges := shardmap.NewRangeSet(result.CountRanges())
	result.AddEntryRanges(ranges, 1)
	require.Equal(t, []int{1, 2}, ranges.ListRanges())
	require.Equal(t, visibility.FormatShardSet(shardMap, result.Shards), visibility.FormatShardSet(&shardmap.Map{Current: result}, result.Shards))
}

func TestState_ChooseShardNamesRepeatsNoTimeline(t *testing.T) {
	state, timelines := &shardmap.State{Groups: map[string]*shardmap.Group{}}, map[uint32]bool{}
	for layoutID, count := 1, 256; layoutID <= 100; layoutID, count = layoutID+1, 2 {
		names, err := state.ChooseShardNames(layoutID, count)
		require.NoError(t, err)
		for _, name := range names {
			require.NotContains(t, timelines, replicastep.ComputeFirstTimeline(name))
			state.Groups[name], timelines[replicastep.ComputeFirstTimeline(name)] = &shardmap.Group{Name: name}, true
		}
	}
}

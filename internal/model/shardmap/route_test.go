package shardmap_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// sampleIDs is few enough to enumerate every row, and includes both ends of the keyspace.
var sampleIDs = []keyspace.ID{math.MinInt64, math.MinInt64 + 1, -4, -3, -2, -1, 0, 1, 2, 3, 4, math.MaxInt64 - 1, math.MaxInt64}

func drawLayout(t *rapid.T, layoutID int) *shardmap.Layout {
	layout := &shardmap.Layout{ID: layoutID}
	for shardIndex := range rapid.IntRange(1, 4).Draw(t, "shardCount") {
		layout.Shards = append(layout.Shards, shardmap.FormatShardName(layoutID, shardIndex))
	}
	for index, id := range sampleIDs {
		if index == 0 || rapid.Bool().Draw(t, "isLowerBound") {
			layout.LowerBounds = append(layout.LowerBounds, id)
			layout.RangeShards = append(layout.RangeShards, rapid.IntRange(0, len(layout.Shards)-1).Draw(t, "shardIndex"))
		}
	}
	return layout
}

// drawInterval returns an interval and the elements of sampleIDs in it.
func drawInterval(t *rapid.T) (keyspace.Interval, []keyspace.ID) {
	first := rapid.IntRange(0, len(sampleIDs)-1).Draw(t, "first")
	last := rapid.IntRange(first, len(sampleIDs)-1).Draw(t, "last")
	return keyspace.Interval{First: sampleIDs[first], Last: sampleIDs[last]}, sampleIDs[first : last+1]
}

// findRangeLinearly is an implementation of Layout.FindRange that shares no code with it.
func findRangeLinearly(layout *shardmap.Layout, id keyspace.ID) (rangeIndex int, shard string) {
	for rangeIndex+1 < len(layout.LowerBounds) && layout.LowerBounds[rangeIndex+1] <= id {
		rangeIndex++
	}
	return rangeIndex, layout.Shards[layout.RangeShards[rangeIndex]]
}

// Every row is stored in both layouts. A destination returns each stored row that
// its filter does not hide, and that must be the owner's copy, once.
func TestMap_AppendDestinations_DuringMove(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		current, target := drawLayout(t, 1), drawLayout(t, 2)
		moved := shardmap.NewRangeSet(target.CountRanges(), rapid.SliceOf(rapid.IntRange(0, target.CountRanges()-1)).Draw(t, "moved")...)
		shardMap := &shardmap.Map{Current: current, Move: &shardmap.Move{Target: target, Phase: shardmap.PhaseStreaming, Moved: moved}}
		currentInterval, currentIDs := drawInterval(t)
		targetInterval, targetIDs := drawInterval(t)
		destinations := shardMap.AppendDestinations(nil, currentInterval, targetInterval)

		for _, destination := range destinations {
			require.NotEqual(t, destination.Range == shardmap.NoRange, destination.Ranges == nil, "exactly one of Range and Ranges is set")
			for _, rangeIndex := range listAssertedRanges(destination) {
				require.Equal(t, moved.Contains(rangeIndex), target.HasShard(destination.Shard), "the shard serves every asserted range")
				require.True(t, !moved.Contains(rangeIndex) || target.GetShardRanges(destination.Shard).Contains(rangeIndex))
			}
		}
		for _, currentID := range currentIDs {
			for _, targetID := range targetIDs {
				_, owner := findRangeLinearly(current, currentID)
				rangeIndex, follower := findRangeLinearly(target, targetID)
				if moved.Contains(rangeIndex) {
					owner, follower = follower, owner
				}
				var returningShards []string
				for _, destination := range destinations {
					isStored := destination.Shard == owner || destination.Shard == follower
					if isStored && (!destination.NeedsFilter || destination.Ranges.Contains(rangeIndex)) {
						returningShards = append(returningShards, destination.Shard)
						require.Contains(t, listAssertedRanges(destination), rangeIndex)
					}
				}
				require.Equal(t, []string{owner}, returningShards)
			}
		}
	})
}

func listAssertedRanges(destination shardmap.Destination) []int {
	if destination.Range != shardmap.NoRange {
		return []int{destination.Range}
	}
	return destination.Ranges.ListRanges()
}

func TestMap_AppendDestinations_WithOneServingLayout(t *testing.T) {
	t.Parallel()
	phases := []shardmap.Phase{"", shardmap.PhaseProvisioning, shardmap.PhasePreparing, shardmap.PhaseAborting, shardmap.PhaseRetiring}
	rapid.Check(t, func(t *rapid.T) {
		shardMap := &shardmap.Map{Current: drawLayout(t, 1)}
		currentInterval, ids := drawInterval(t)
		targetInterval, targetIDs := drawInterval(t)
		serving := shardMap.Current
		if phase := rapid.SampledFrom(phases).Draw(t, "phase"); phase != "" {
			shardMap.Move = &shardmap.Move{Target: drawLayout(t, 2), Phase: phase}
			if phase == shardmap.PhaseRetiring {
				serving, ids = shardMap.Move.Target, targetIDs
			}
		}
		expected := []shardmap.Destination{{Shard: "already present"}}
		for _, id := range ids {
			_, shard := findRangeLinearly(serving, id)
			if !slices.ContainsFunc(expected, func(destination shardmap.Destination) bool { return destination.Shard == shard }) {
				expected = append(expected, shardmap.Destination{Shard: shard, Range: shardmap.NoRange})
			}
		}
		require.ElementsMatch(t, expected, shardMap.AppendDestinations(slices.Clone(expected[:1]), currentInterval, targetInterval))
	})
}

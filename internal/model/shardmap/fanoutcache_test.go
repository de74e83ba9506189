package shardmap_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestFanOutCache_EqualsTheMapThroughChangesOfOwners(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		var cache shardmap.FanOutCache
		current, target := drawLayout(t, 1), drawLayout(t, 2)
		move := &shardmap.Move{Target: target, Moved: shardmap.NewRangeSet(target.CountRanges())}
		maps := []*shardmap.Map{{Current: current}, {Current: current, Move: move}, {Current: target}}
		for range 20 {
			move.Phase = rapid.SampledFrom([]shardmap.Phase{shardmap.PhaseStreaming, shardmap.PhaseRetiring}).Draw(t, "phase")
			if rangeIndex := rapid.IntRange(0, target.CountRanges()-1).Draw(t, "range"); move.Moved.Contains(rangeIndex) {
				move.Moved.Remove(rangeIndex)
			} else {
				move.Moved.Add(rangeIndex)
			}
			shardMap := rapid.SampledFrom(maps).Draw(t, "map")
			interval, _ := drawInterval(t)
			for _, ids := range [][2]keyspace.Interval{{interval, keyspace.FullInterval}, {keyspace.FullInterval, interval}} {
				require.Equal(t, shardMap.AppendDestinations(nil, ids[0], ids[1]), cache.AppendDestinations(shardMap, nil, ids[0], ids[1]))
			}
		}
	})
}

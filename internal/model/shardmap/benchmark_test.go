package shardmap_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// BenchmarkMap_AppendDestinations routes by the old key alone, at 50% of a move to 256 shards.
func BenchmarkMap_AppendDestinations(b *testing.B) {
	current, err := placement.CreateUniformLayout(1, 64, []string{"old"}, nil)
	require.NoError(b, err)
	target, err := placement.CreateUniformLayout(2, 256, []string{"new"}, nil)
	require.NoError(b, err)
	for len(target.LowerBounds) < 4096 {
		target.LowerBounds, target.RangeShards =
			append(target.LowerBounds, target.LowerBounds[len(target.LowerBounds)-1]+1), append(target.RangeShards, len(target.RangeShards)%256)
	}
	move := &shardmap.Move{Target: target, Phase: shardmap.PhaseStreaming, Moved: shardmap.NewAlternatingRangeSet(4096, 0)}
	for rangeIndex := range 256 {
		move.Moved.Add(rangeIndex)
	}
	shardMap := &shardmap.Map{Current: current, Move: move}
	for name, cache := range map[string]*shardmap.FanOutCache{"cached": {}, "uncached": nil} {
		b.Run(name, func(b *testing.B) {
			var destinations []shardmap.Destination
			b.ReportAllocs()
			for b.Loop() {
				destinations = cache.AppendDestinations(shardMap, destinations[:0], keyspace.Interval{}, keyspace.FullInterval)
			}
		})
	}
}

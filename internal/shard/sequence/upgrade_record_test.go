package sequence

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestUpgradeRecords_KeepsTheBoundsOfAnExhaustedSequence(t *testing.T) {
	t.Parallel()
	shardMap := &shardmap.Map{
		Current: &shardmap.Layout{ID: 1}, LastLayoutID: 2, Sequences: []shardmap.Sequence{{Name: "ids", NextValue: 999, MaxValue: 1000}},
	}
	state := State{Name: "ids", Increment: 1, Stride: 1, LastValue: 7, MaxValue: 500, TypeMaxValue: math.MaxInt64}
	upgraded := UpgradeRecords(shardMap, []ShardStates{{Shard: "a", States: []State{state}}})
	require.Len(t, upgraded.Errors, 1)
	require.Equal(t, []shardmap.Sequence{
		{Name: "ids", NextValue: 999, MaxValue: 1000, TypeMaxValue: math.MaxInt64, Increment: 1, Remainders: []int64{0}},
	}, upgraded.Sequences)
}

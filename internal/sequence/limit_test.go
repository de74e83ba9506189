package sequence_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/sequence"
)

// drawExistingStates returns one sequence on each shard, kept unique in one of the usual ways.
func drawExistingStates(t *rapid.T) []sequence.ShardStates {
	shardCount := rapid.Int64Range(1, 8).Draw(t, "shardCount")
	typeMaxValue := rapid.SampledFrom([]int64{math.MaxInt32, math.MaxInt64}).Draw(t, "typeMaxValue")
	scheme := rapid.SampledFrom([]string{"interleaved", "start", "bounds", "whole space"}).Draw(t, "scheme")
	var shards []sequence.ShardStates
	for index := range shardCount {
		state := sequence.State{Name: "ids", MinValue: 1, MaxValue: typeMaxValue, TypeMaxValue: typeMaxValue, Increment: 1, IsCalled: true}
		switch state.StartValue = 1 + index*10_000_000; scheme {
		case "interleaved":
			state.StartValue, state.Increment = 1+index, shardCount
		case "bounds":
			state.MinValue, state.MaxValue = state.StartValue, state.StartValue+9_999_999
		case "whole space":
			state.StartValue = 1 + typeMaxValue/shardCount*index
			state.MinValue, state.MaxValue = state.StartValue, typeMaxValue/shardCount*(index+1)
		}
		state.LastValue = state.StartValue + state.Increment*rapid.Int64Range(0, 1_000_000).Draw(t, "callCount")
		shards = append(shards, sequence.ShardStates{Shard: fmt.Sprint("shard", index), States: []sequence.State{state}})
	}
	return shards
}

func TestPlanLimits_LeavesUnusedValuesToTheNewShards(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		shards := drawExistingStates(t)
		limits, warnings := sequence.PlanLimits(shards)
		require.Empty(t, warnings)
		for index, shardLimits := range limits {
			for _, limit := range shardLimits {
				require.Greater(t, limit.MaxValue, shards[index].States[0].LastValue+1_000_000)
				shards[index].States[0].MaxValue = limit.MaxValue
			}
		}
		result := sequence.Reconcile(nil, shards, 16)
		require.Empty(t, result.Errors)
		for _, shard := range shards {
			require.Greater(t, result.Sequences[0].NextValue, shard.States[0].MaxValue)
		}
	})
}

func TestPlanLimits_WarnsOfEqualSequences(t *testing.T) {
	t.Parallel()
	state := sequence.State{Name: "ids", MinValue: 1, StartValue: 1, LastValue: 50, MaxValue: math.MaxInt64, TypeMaxValue: math.MaxInt64, Increment: 1}
	_, warnings := sequence.PlanLimits([]sequence.ShardStates{{Shard: "a", States: []sequence.State{state}}, {Shard: "b", States: []sequence.State{state}}})
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], "overlapping intervals")
}

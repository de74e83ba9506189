package placement_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func createEvenSamples(count int) (samples []placement.Sample) {
	random := rand.New(rand.NewPCG(1, 2))
	for range count {
		id := keyspace.ID(random.Uint64()) //nolint:gosec // Two's complement.
		samples = append(samples, placement.Sample{ID: id, Weight: placement.Weight{Bytes: 1, Load: 1}})
	}
	return samples
}

// movePartially returns the target and the result, after checking that only rows of the target's ranges have changed their shard.
func movePartially(t *testing.T, current *shardmap.Layout, count int, samples []placement.Sample, request placement.PartialRequest,
) (target, result *shardmap.Layout) {
	t.Helper()
	names, err := new(shardmap.State).ChooseShardNames(current.ID+1, count)
	require.NoError(t, err)
	target, err = placement.CreatePartialLayout(current, names, samples, request)
	require.NoError(t, err)
	target.ID = current.ID + 1
	result = target.BuildResult(current)
	require.True(t, slices.IsSorted(result.LowerBounds))
	require.Len(t, slices.Compact(slices.Clone(result.LowerBounds)), result.CountRanges())
	require.Equal(t, result.Shards, result.ListShards(result.ListAllRanges()))
	require.Equal(t, result.Shards[0], result.Shards[result.RangeShards[target.FindLeaderRange()]])
	for rangeIndex := range target.CountRanges() {
		oldShards := current.ListShards(current.ListRanges(target.GetInterval(rangeIndex)))
		require.Equal(t, []string{target.GetOldShard(rangeIndex)}, oldShards)
		require.Equal(t, target.RangeShards[rangeIndex] == shardmap.NoShard, slices.Equal(oldShards, result.ListShards([]int{rangeIndex})))
	}
	return target, result
}

func TestCreatePartialLayout_AddsAShardWithLittleMoreThanTheMinimum(t *testing.T) {
	samples := createEvenSamples(20_000)
	uniform, err := placement.CreateUniformLayout(1, 16, []string{"tenant_id", "account_id"}, nil)
	require.NoError(t, err)
	for _, current := range []*shardmap.Layout{uniform, placement.BalanceRanges(*uniform, samples, true)} {
		target, result := movePartially(t, current, 1, samples, placement.PartialRequest{})
		require.Len(t, target.ListServingSources(), len(target.ListSources()))
		for _, weight := range placement.PredictWeights(result, samples).ShardWeights {
			require.InEpsilon(t, len(samples)/17, weight.Bytes, 0.08)
		}
	}
}

func TestCreatePartialLayout_KeepsAnIsolatedTenantAloneThroughManyMoves(t *testing.T) {
	for _, keyColumns := range [][]string{{"tenant_id"}, {"tenant_id", "account_id"}} {
		samples := createEvenSamples(2000)
		layout, err := placement.CreateUniformLayout(1, 2, keyColumns, nil)
		require.NoError(t, err)
		tenant := shardmap.IsolatedTenant{Value: "7", Interval: keyspace.Interval{First: 5 << 40, Last: 5<<40 + int64(len(keyColumns)-1)*(1<<32-1)}}
		_, layout = movePartially(t, layout, 1, samples, placement.PartialRequest{Tenant: &tenant})
		_, err = placement.CreatePartialLayout(layout, []string{"other"}, samples, placement.PartialRequest{Tenant: &tenant})
		require.ErrorContains(t, err, "already has a shard to itself")
		for moveIndex := range 40 {
			request, count := placement.PartialRequest{Sources: layout.Shards[:1]}, 2
			switch moveIndex % 4 {
			case 1:
				request.Sources = nil
			case 2:
				request.Sources, count = layout.Shards[1:], 3
			case 3:
				layout = placement.BalanceRanges(*layout, samples, true)
			}
			_, layout = movePartially(t, layout, count, samples, request)
			ranges := layout.GetShardRanges(layout.Shards[layout.FindShardIndex(tenant.Interval.First)]).ListRanges()
			require.Equal(t, layout.ListRanges(tenant.Interval), ranges, "move %d", moveIndex)
			require.Equal(t, tenant.Interval, keyspace.Interval{
				First: layout.GetInterval(ranges[0]).First, Last: layout.GetInterval(ranges[len(ranges)-1]).Last,
			})
		}
	}
}

func TestCreatePartialLayout_SplitsAnEmptyShardEvenly(t *testing.T) {
	current, err := placement.CreateUniformLayout(1, 1, []string{"tenant_id"}, nil)
	require.NoError(t, err)
	_, result := movePartially(t, current, 3, nil, placement.PartialRequest{Sources: current.Shards})
	for _, weight := range placement.PredictWeights(result, createEvenSamples(9000)).ShardWeights {
		require.InEpsilon(t, 3000, weight.Bytes, 0.15)
	}
}

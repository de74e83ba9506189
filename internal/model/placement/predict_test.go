package placement_test

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
)

// drawWrites returns samples of writeCount Zipfian writes to 1,000 tenants of 50 accounts.
func drawWrites(random *rand.Rand, writeCount int) []placement.Sample {
	ids := make([]keyspace.ID, writeCount)
	for index := range ids {
		ids[index] = computeID(int(1000*math.Pow(random.Float64(), 2.5)), random.IntN(50))
	}
	return placement.DistributeLoad(ids, 1, nil)
}

func TestPredict_ExpectsTheMaximumOfUnseenWrites(t *testing.T) {
	t.Parallel()
	const shardCount, planCount = 32, 8
	random := rand.New(rand.NewPCG(1, 1))
	var unseen []placement.Sample
	for id, load := range sumLoadByID(drawWrites(random, 300_000)) {
		unseen = append(unseen, placement.Sample{ID: id, Weight: placement.Weight{Load: load}})
	}
	for _, writeCount := range []int{2000, 30_000} {
		var predicted, measured float64
		for range planCount {
			samples := drawWrites(random, writeCount)
			layout := placement.BalanceRanges(createUniformLayout(t, shardCount), samples, true)
			predicted += placement.PredictWeights(layout, samples).ExpectedMaxWeight.Load
			measured += slices.MaxFunc(placement.PredictWeights(layout, unseen).ShardWeights, func(left, right placement.Weight) int {
				return cmp.Compare(left.Load, right.Load)
			}).Load
		}
		t.Logf("%d writes: predicted %.3f, measured %.3f", writeCount, predicted*shardCount/planCount, measured*shardCount/planCount)
		require.InEpsilon(t, measured, predicted, 0.05)
	}
}

func TestBalance_IsolatesHotSpot(t *testing.T) {
	t.Parallel()
	const shardCount, hotTenantID = 8, 7
	hotID := computeID(hotTenantID, 3)
	var samples []placement.Sample
	for accountID := range 5000 {
		samples = append(samples, placement.Sample{ID: computeID(accountID%500, accountID/500), Weight: placement.Weight{Bytes: 1, Load: 1}})
	}
	samples = append(samples, placement.Sample{ID: hotID, Weight: placement.Weight{Load: 900}}) // 1.2 times the mean shard.
	for canSplitTenants, expected := range map[bool]placement.HotSpot{
		true:  {Interval: keyspace.Interval{First: hotID, Last: hotID}, Load: 901},
		false: {Interval: accountKey.ComputeInterval([]uint64{keyspace.HashInteger(hotTenantID)}), Load: 910},
	} {
		layout := placement.BalanceRanges(createUniformLayout(t, shardCount), samples, canSplitTenants)
		requireValidLayout(t, layout)
		prediction := placement.PredictWeights(layout, samples)
		require.Equal(t, []placement.HotSpot{expected}, prediction.Isolated)
		require.Equal(t, placement.GetTenantStart(hotID), prediction.Tenants[0].Start)
		for _, weight := range prediction.ShardWeights[:shardCount-1] {
			require.InEpsilon(t, 5000.0/(shardCount-1), weight.Load, 0.05)
		}
	}
}

package placement_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

var (
	keyColumns = []string{"tenant_id", "account_id"}
	accountKey = keyspace.Key{Length: 2, Columns: []keyspace.Column{
		{Name: "tenant_id", Type: keyspace.TypeInteger}, {Name: "account_id", Type: keyspace.TypeInteger},
	}}
)

func createTable(name string, columnNames ...string) catalog.Table {
	table := catalog.Table{Schema: "public", Name: name}
	for _, columnName := range columnNames {
		table.Columns = append(table.Columns, catalog.Column{Name: columnName, TypeName: "bigint", KeyType: keyspace.TypeInteger})
	}
	return table
}

func createUniformLayout(t require.TestingT, shardCount int) shardmap.Layout {
	layout, err := placement.CreateUniformLayout(2, shardCount, keyColumns, nil)
	require.NoError(t, err)
	return *layout
}

func computeID(tenantID, accountID int) keyspace.ID {
	return accountKey.ComputeID([]uint64{keyspace.HashInteger(int64(tenantID)), keyspace.HashInteger(int64(accountID))})
}

func listTenantRanges(layout *shardmap.Layout, tenantID int) []int {
	return layout.ListRanges(accountKey.ComputeInterval([]uint64{keyspace.HashInteger(int64(tenantID))}))
}

func requireValidLayout(t require.TestingT, layout *shardmap.Layout) {
	require.Equal(t, keyspace.ID(math.MinInt64), layout.LowerBounds[0])
	require.IsIncreasing(t, layout.LowerBounds)
	require.Len(t, layout.RangeShards, layout.CountRanges())
	require.LessOrEqual(t, layout.CountRanges(), placement.RangesPerShard*len(layout.Shards))
	require.Equal(t, layout.Shards, layout.ListShards(layout.ListRanges(keyspace.FullInterval)))
}

func TestCreateUniformLayout_TableKeys(t *testing.T) {
	t.Parallel()
	reference := createTable("currencies", "tenant_id")
	reference.IsReference = true
	layout, err := placement.CreateUniformLayout(7, 2, keyColumns, []catalog.Table{
		reference, createTable("invoices", "account_id", "tenant_id"), createTable("tenants", "tenant_id"), createTable("accounts", "account_id"),
	})
	require.NoError(t, err)
	require.Equal(t, &shardmap.Layout{
		ID: 7, KeyColumns: keyColumns, Shards: []string{"shard7_000", "shard7_001"}, LowerBounds: []keyspace.ID{math.MinInt64, 0},
		RangeShards: []int{0, 1},
		TableKeys: map[string]keyspace.Key{
			`"public"."invoices"`: accountKey,
			`"public"."tenants"`:  {Length: 2, Columns: accountKey.Columns[:1]},
			`"public"."accounts"`: {Length: 2},
		},
	}, layout)
}

func TestCreateUniformLayout_Errors(t *testing.T) {
	t.Parallel()
	tables := []catalog.Table{createTable("first", "tenant_id"), createTable("second", "tenant_id"), createTable("third", "tenant_id")}
	tables[0].Columns[0].KeyType, tables[2].Columns[0].KeyType = "", keyspace.TypeText
	_, err := placement.CreateUniformLayout(1, 2, keyColumns, tables)
	require.ErrorContains(t, err, `"first" has type bigint, which has no key hash`)
	require.ErrorContains(t, err, `in table "public"."second", so equal values would be on different shards`)
	require.ErrorContains(t, err, "no sharded table has every column")

	_, err = placement.CreateUniformLayout(1, 0, keyColumns, nil)
	require.ErrorContains(t, err, "the shard count is 0")
}

func TestCreateUniformLayout_SplitsNoTenant(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		layout := createUniformLayout(t, rapid.IntRange(1, shardmap.MaxShardCount).Draw(t, "shardCount"))
		requireValidLayout(t, &layout)
		require.Zero(t, placement.PredictWeights(&layout, nil).SplitTenantCount)
	})
}

func TestBalance_Invariants(t *testing.T) {
	t.Parallel()
	type account struct{ tenantID, accountID, bytes, load int }
	accountGenerator := rapid.Custom(func(t *rapid.T) account {
		return account{
			rapid.IntRange(0, 30).Draw(t, "tenantID"), rapid.IntRange(0, 30).Draw(t, "accountID"),
			rapid.IntRange(0, 1<<40).Draw(t, "bytes"), rapid.IntRange(0, 1000).Draw(t, "load"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		shardCount, canSplitTenants := rapid.IntRange(1, 20).Draw(t, "shardCount"), rapid.Bool().Draw(t, "canSplitTenants")
		var samples []placement.Sample
		tenantWeights := map[int]placement.Weight{}
		for _, drawn := range rapid.SliceOfN(accountGenerator, 0, 300).Draw(t, "accounts") {
			weight := placement.Weight{Bytes: float64(drawn.bytes), Load: float64(drawn.load)}
			samples = append(samples, placement.Sample{ID: computeID(drawn.tenantID, drawn.accountID), Weight: weight})
			tenantWeights[drawn.tenantID] = tenantWeights[drawn.tenantID].Add(weight)
		}
		original := slices.Clone(samples)
		layout := placement.BalanceRanges(createUniformLayout(t, shardCount), samples, canSplitTenants)
		require.Equal(t, original, samples)
		requireValidLayout(t, layout)
		total := placement.SumWeights(samples)
		for tenantID, weight := range tenantWeights {
			isOrdinary := weight.Bytes*float64(shardCount) <= 0.48*total.Bytes && weight.Load*float64(shardCount) <= 0.48*total.Load
			if isOrdinary || !canSplitTenants {
				require.Len(t, listTenantRanges(layout, tenantID), 1)
			}
		}
	})
}

func TestBalance_EmptyTables(t *testing.T) {
	t.Parallel()
	for _, shardCount := range []int{1, 3, 64, shardmap.MaxShardCount} {
		layout := placement.BalanceRanges(createUniformLayout(t, shardCount), nil, true)
		requireValidLayout(t, layout)
		for index, bound := range createUniformLayout(t, shardCount).LowerBounds {
			require.Equal(t, bound, layout.LowerBounds[index*placement.RangesPerShard])
		}
		for _, shard := range layout.Shards {
			require.Equal(t, placement.RangesPerShard, layout.GetShardRanges(shard).CountRanges())
		}
	}
}

func TestBalance_Whales(t *testing.T) {
	t.Parallel()
	const shardCount, tenantCount, hotTenantID, largeTenantID = 64, 2000, 0, 1
	random := rand.New(rand.NewPCG(1, 1))
	var samples []placement.Sample
	for accountID := range 50 * tenantCount {
		tenantID := accountID % tenantCount
		weight := placement.Weight{Bytes: random.ExpFloat64(), Load: random.ExpFloat64() * float64(1+tenantID%3)}
		switch tenantID {
		case hotTenantID:
			weight.Load = 300
		case largeTenantID:
			weight.Bytes = 150
		}
		samples = append(samples, placement.Sample{ID: computeID(tenantID, accountID), Weight: weight})
	}
	layout := placement.BalanceRanges(createUniformLayout(t, shardCount), samples, true)
	prediction, total := placement.PredictWeights(layout, samples), placement.SumWeights(samples)
	require.Equal(t, 2, prediction.SplitTenantCount)
	require.Equal(t, placement.Weight{Bytes: 150, Load: 300}, prediction.MaxKeyWeight)
	for _, tenantID := range []int{hotTenantID, largeTenantID} {
		require.Greater(t, len(layout.ListShards(listTenantRanges(layout, tenantID))), 4)
	}
	for _, weight := range prediction.ShardWeights {
		require.InEpsilon(t, total.Bytes/shardCount, weight.Bytes, 0.03)
		require.InEpsilon(t, total.Load/shardCount, weight.Load, 0.03)
	}
}

func sumLoadByID(samples []placement.Sample) map[keyspace.ID]float64 {
	loads := map[keyspace.ID]float64{}
	for _, sample := range samples {
		loads[sample.ID] += sample.Load
	}
	return loads
}

func TestEstimateLoad_FollowsWrites(t *testing.T) {
	t.Parallel()
	const transactionCount = 4000
	// Id 1 gets three quarters of the transactions. The bulk load before them wrote 10,000 other ids.
	var writes []placement.RecentWrite
	for age := range int64(transactionCount) {
		writes = append(writes, placement.RecentWrite{ID: min(age%4, 1), Age: age + 1})
	}
	for id := range int64(10000) {
		writes = append(writes, placement.RecentWrite{ID: 2 + id, Age: transactionCount + 1})
	}
	samples := placement.EstimateLoad(writes, 100, []placement.Sample{{ID: 2, Weight: placement.Weight{Bytes: 1}}})
	require.InDelta(t, 100, placement.SumWeights(samples).Load, 1e-6)
	require.Zero(t, placement.SumWeights(samples).Bytes)
	require.InDelta(t, 25, sumLoadByID(samples)[0], 1)
	require.InDelta(t, 75, sumLoadByID(samples)[1], 1)
}

func TestEstimateLoad_WithoutWrites(t *testing.T) {
	t.Parallel()
	byteSamples := []placement.Sample{{ID: 1, Weight: placement.Weight{Bytes: 10}}, {ID: 2, Weight: placement.Weight{Bytes: 30}}}
	require.Equal(t, map[keyspace.ID]float64{1: 2, 2: 6}, sumLoadByID(placement.EstimateLoad(nil, 8, byteSamples)))
	require.Empty(t, placement.EstimateLoad(nil, 8, nil))
}

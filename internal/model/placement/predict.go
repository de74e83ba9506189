package placement

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// trialCount gives the expected maximum a standard error of about 3% of one shard's.
const trialCount = 256

// Prediction is the distribution of samples over a layout.
type Prediction struct {
	// ShardWeights is in the order of the layout's shards.
	ShardWeights []Weight
	// ExpectedMaxWeight is the expected real weight of the largest and, separately, the busiest shard.
	// It exceeds every element of ShardWeights, because a layout fits the errors of its own samples.
	ExpectedMaxWeight Weight
	// SplitTenantCount is the number of tenants that are in more than one range.
	SplitTenantCount int
	// MaxKeyWeight has the most bytes, and separately the most load, of any one id. No layout can split that.
	MaxKeyWeight Weight
	// Tenants is in descending order of the larger of a tenant's shares of bytes and of load.
	Tenants []Tenant
	// Isolated has each id or tenant with load that is the only range of a shard.
	Isolated []HotSpot
}

// Tenant is the sampled part of one tenant.
type Tenant struct {
	Start keyspace.ID
	Weight
	// Ranges has the ranges with samples, in ascending order.
	Ranges []int
}

// PredictWeights returns the distribution of samples over layout.
func PredictWeights(layout *shardmap.Layout, samples []Sample) Prediction {
	prediction := Prediction{ShardWeights: make([]Weight, len(layout.Shards)), SplitTenantCount: CountSplitTenants(layout.LowerBounds)}
	variances := make([]Weight, len(layout.Shards))
	for _, sample := range mergeEqualIDs(samples) {
		rangeIndex := layout.FindRange(sample.ID)
		shardIndex := layout.RangeShards[rangeIndex]
		prediction.ShardWeights[shardIndex] = prediction.ShardWeights[shardIndex].Add(sample.Weight)
		variances[shardIndex] = variances[shardIndex].Add(sample.Variance)
		prediction.MaxKeyWeight = prediction.MaxKeyWeight.computeMaximum(sample.Weight)
		prediction.addToTenant(sample, rangeIndex)
	}
	prediction.ExpectedMaxWeight = computeExpectedMaximum(prediction.ShardWeights, variances)
	prediction.Isolated = listIsolated(layout, prediction.ShardWeights)
	total := SumWeights(samples).computeMaximum(Weight{math.SmallestNonzeroFloat32, math.SmallestNonzeroFloat32})
	computeShare := func(tenant Tenant) float64 { return max(tenant.Bytes/total.Bytes, tenant.Load/total.Load) }
	slices.SortStableFunc(prediction.Tenants, func(left, right Tenant) int { return cmp.Compare(computeShare(right), computeShare(left)) })
	return prediction
}

// addToTenant must be called in ascending order of ids.
func (p *Prediction) addToTenant(sample Sample, rangeIndex int) {
	if start := GetTenantStart(sample.ID); len(p.Tenants) == 0 || p.Tenants[len(p.Tenants)-1].Start != start {
		p.Tenants = append(p.Tenants, Tenant{Start: start, Ranges: []int{rangeIndex}})
	}
	tenant := &p.Tenants[len(p.Tenants)-1]
	tenant.Weight = tenant.Add(sample.Weight)
	if tenant.Ranges[len(tenant.Ranges)-1] != rangeIndex {
		tenant.Ranges = append(tenant.Ranges, rangeIndex)
	}
}

// CountSplitTenants returns the number of tenants that have one of lowerBounds after their first id.
func CountSplitTenants(lowerBounds []keyspace.ID) int {
	splitTenants := make(map[keyspace.ID]bool)
	for _, bound := range lowerBounds {
		if bound != GetTenantStart(bound) {
			splitTenants[GetTenantStart(bound)] = true
		}
	}
	return len(splitTenants)
}

// computeExpectedMaximum returns the mean maximum of independent normal variables, by a simulation with a fixed seed.
func computeExpectedMaximum(means, variances []Weight) Weight {
	random := rand.New(rand.NewPCG(1, 1))
	var sum Weight
	for range trialCount {
		var maximum Weight
		for index, mean := range means {
			deviation := random.NormFloat64()
			maximum = maximum.computeMaximum(mean.Add(Weight{
				deviation * math.Sqrt(variances[index].Bytes), deviation * math.Sqrt(variances[index].Load),
			}))
		}
		sum = sum.Add(maximum)
	}
	return Weight{sum.Bytes / trialCount, sum.Load / trialCount}
}

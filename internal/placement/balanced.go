package placement

import (
	"github.com/pgrekey/pgrekey/internal/keyspace"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// RangesPerShard is the mean number of ranges for each shard that Balance aims for and never exceeds.
const RangesPerShard = shardmap.MaxRangeCount / shardmap.MaxShardCount

// Weight is the size and the write load of a set of rows.
type Weight struct {
	Bytes float64
	// Load is in write transactions per second.
	Load float64
}

// Add returns the sum of w and other.
func (w Weight) Add(other Weight) Weight { return Weight{w.Bytes + other.Bytes, w.Load + other.Load} }

func (w Weight) subtract(other Weight) Weight {
	return Weight{w.Bytes - other.Bytes, w.Load - other.Load}
}

func (w Weight) computeDotProduct(other Weight) float64 {
	return w.Bytes*other.Bytes + w.Load*other.Load
}

// Sample is the estimated weight of the rows that one observation of an id represents.
type Sample struct {
	ID keyspace.ID
	Weight
}

// SumWeights returns the total weight of samples.
func SumWeights(samples []Sample) Weight {
	var total Weight
	for _, sample := range samples {
		total = total.Add(sample.Weight)
	}
	return total
}

// Balance returns layout with new ranges, assigned so that its shards have about
// equal bytes and about equal load. Every shard gets a range, even without samples.
//
// A tenant stays within one range unless canSplitTenants is true and it has more
// than half of the mean shard's bytes or load.
func Balance(layout shardmap.Layout, samples []Sample, canSplitTenants bool) *shardmap.Layout {
	shardCount := len(layout.Shards)
	maxRangeCount := shardCount * RangesPerShard
	segments := normalizeSamples(samples, shardCount)
	segments = mergeTenants(segments, canSplitTenants)
	ranges := createRanges(segments, maxRangeCount)
	layout.LowerBounds = make([]keyspace.ID, len(ranges))
	for rangeIndex := range ranges {
		layout.LowerBounds[rangeIndex] = ranges[rangeIndex].ID
	}
	layout.RangeShards = packRanges(ranges, shardCount)
	return &layout
}

// Prediction is the distribution of samples over a layout.
type Prediction struct {
	// ShardWeights is in the order of the layout's shards.
	ShardWeights []Weight
	// SplitTenantCount is the number of tenants that are in more than one range.
	SplitTenantCount int
	// MaxKeyWeight has the most bytes, and separately the most load, of any one id. No layout can split that.
	MaxKeyWeight Weight
}

// Predict returns the distribution of samples over layout.
func Predict(layout *shardmap.Layout, samples []Sample) Prediction {
	prediction := Prediction{ShardWeights: make([]Weight, len(layout.Shards))}
	for _, sample := range mergeEqualIDs(samples) {
		weight := &prediction.ShardWeights[layout.FindShardIndex(sample.ID)]
		*weight = weight.Add(sample.Weight)
		prediction.MaxKeyWeight = Weight{max(prediction.MaxKeyWeight.Bytes, sample.Bytes), max(prediction.MaxKeyWeight.Load, sample.Load)}
	}
	splitTenants := make(map[keyspace.ID]bool)
	for _, bound := range layout.LowerBounds {
		if bound != getTenantStart(bound) {
			splitTenants[getTenantStart(bound)] = true
		}
	}
	prediction.SplitTenantCount = len(splitTenants)
	return prediction
}

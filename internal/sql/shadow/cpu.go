package shadow

// The backend CPU of a short statement, without the work that its rows cause. journal/decisions/cpu-prediction.md has the measurements.
const (
	singleShardCoreSeconds = 50e-6
	// fanOutCoreSeconds is for each shard of a statement that runs on several.
	fanOutCoreSeconds = 250e-6
)

// estimateCoreSeconds returns the least backend CPU of a statement with this outcome, summed over its shards.
func (o *Outcome) estimateCoreSeconds() float64 {
	switch shardCount := max(len(o.Shards), o.SearchedShardCount); {
	case o.UsesLookup:
		return 2 * singleShardCoreSeconds
	case shardCount > 1:
		return float64(shardCount) * fanOutCoreSeconds
	}
	return singleShardCoreSeconds
}

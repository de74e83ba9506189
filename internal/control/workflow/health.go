package workflow

import (
	"context"
	"slices"

	"github.com/pgrekey/pgrekey/internal/cluster/health"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// GetHealth returns the cluster's key, shards, nodes and failovers.
func (w *Workflow) GetHealth(ctx context.Context) (*health.Report, error) {
	state, err := w.loadState(ctx)
	if err != nil {
		return nil, err
	}
	return health.ReadReport(ctx, w.Store, state)
}

// listShardsWithoutPrimary reads the store only if an agent's report is missing or has an error, because commands poll the status.
func (w *Workflow) listShardsWithoutPrimary(ctx context.Context, state *shardmap.State, progress clusterProgress) (shards []string) {
	hasFault := func(shard string) bool {
		return progress.shards[shard] == nil || len(progress.shards[shard].GetErrors()) > 0
	}
	if !slices.ContainsFunc(state.Map.ListShards(), hasFault) {
		return nil
	}
	report, _ := health.ReadReport(ctx, w.Store, state) // Without the store, it still has the elections.
	for _, shard := range report.Shards {
		if shard.State == health.StateNoPrimary && hasFault(shard.Name) {
			shards = append(shards, shard.Name)
		}
	}
	return shards
}

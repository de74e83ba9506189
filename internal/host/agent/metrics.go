package agent

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/pgrekey/pgrekey/internal/base/monitoring"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

var replicaReadyMetric = monitoring.NewGauge("replica_ready",
	"1 for a running primary, and for a standby that streams from it and has caught up.", "shard")

// registerMonitoring reports the agent as ready while all its replicas of the layouts in use are, so the next host can be restarted.
func (a *agent) registerMonitoring(buildReports func() map[string]clusterstatus.ReplicaReport) {
	// The groups come from the state, since an instance that was never started has no report.
	listReadiness := func() map[string]bool {
		state, reports, readiness := a.view.GetState(), buildReports(), map[string]bool{}
		for shard, group := range state.Groups {
			isInUse := state.Map == nil || state.Map.FindLayout(shard) != nil
			if isInUse && slices.ContainsFunc(group.Replicas, func(replica shardmap.Replica) bool { return replica.Host == a.node.Name }) {
				readiness[shard] = reports[shard].IsReady
			}
		}
		return readiness
	}
	a.monitoring.SetReadinessCheck(func(context.Context) error {
		readiness := listReadiness()
		if maps.DeleteFunc(readiness, func(_ string, isReady bool) bool { return isReady }); len(readiness) > 0 {
			return fmt.Errorf("the replicas of these shards are not ready: %v", slices.Sorted(maps.Keys(readiness)))
		}
		return nil
	})
	a.monitoring.AddCollector(func(_ context.Context, scrape monitoring.Scrape) {
		for shard, isReady := range listReadiness() {
			scrape.AddBool(replicaReadyMetric, isReady, shard)
		}
		if shardMap := a.view.GetState().Map; shardMap != nil {
			scrape.Add(monitoring.EpochMetric, float64(shardMap.Epoch))
		}
	})
}

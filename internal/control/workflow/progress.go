package workflow

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// progressTimeout bounds the wait for one agent's report.
const progressTimeout = time.Second

// clusterProgress is what the agents report of a move, by shard name. A shard whose agent did not answer has no entries.
type clusterProgress struct {
	shards map[string]*moverpb.ShardProgress
	// hosts has the report of the host of each shard's primary.
	hosts map[string]*moverpb.HostProgress
}

// collectProgress asks each host that has a primary of the running move once.
func (w *Workflow) collectProgress(ctx context.Context, state *shardmap.State) clusterProgress {
	progress := clusterProgress{shards: map[string]*moverpb.ShardProgress{}, hosts: map[string]*moverpb.HostProgress{}}
	if state.Map.Move == nil {
		return progress
	}
	shardsByHost := groupShardsByHost(state)
	reports := callAgents(ctx, w, state, slices.Collect(maps.Keys(shardsByHost)),
		func(ctx context.Context, _ string, agent moverpb.MoverClient) (*moverpb.HostProgress, error) {
			return agent.GetProgress(ctx, &moverpb.GetProgressRequest{})
		})
	for host, report := range reports {
		for _, shard := range shardsByHost[host] {
			progress.shards[shard], progress.hosts[shard] = report.GetShards()[shard], report
		}
	}
	return progress
}

// groupShardsByHost returns the shards of the layouts in use, by the host of their agent.
func groupShardsByHost(state *shardmap.State) map[string][]string {
	shardsByHost := map[string][]string{}
	for _, shard := range state.Map.ListShards() {
		if group := state.Groups[shard]; group != nil {
			host := group.GetAgentHost()
			shardsByHost[host] = append(shardsByHost[host], shard)
		}
	}
	return shardsByHost
}

// callAgents returns the result of call for each of hosts whose agent answers within progressTimeout.
func callAgents[Result any](ctx context.Context, w *Workflow, state *shardmap.State, hosts []string,
	call func(ctx context.Context, host string, agent moverpb.MoverClient) (Result, error),
) map[string]Result {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	return fanout.CollectResults(hosts, func(host string) (result Result, err error) {
		connection, err := w.Shuffle.Dialer.GetConnection(state.Hosts[host].FormatAgentAddress())
		if err != nil {
			return result, err
		}
		return call(ctx, host, moverpb.NewMoverClient(connection))
	})
}

func (p clusterProgress) sumCopiedBytes(layout *shardmap.Layout) (byteCount int64) {
	for _, shard := range layout.Shards {
		byteCount += p.shards[shard].GetCopiedBytes()
	}
	return byteCount
}

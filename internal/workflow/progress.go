package workflow

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/mover/moverpb"
	"github.com/pgrekey/pgrekey/internal/shardmap"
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
	shardsByHost := map[string][]string{}
	for _, shard := range slices.Concat(state.Map.Current.Shards, state.Map.Move.Target.Shards) {
		if group := state.Groups[shard]; group != nil {
			host := group.GetAgentHost()
			shardsByHost[host] = append(shardsByHost[host], shard)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for host, shards := range shardsByHost {
		calls.Go(func() {
			connection, err := w.Shuffle.Dialer.GetConnection(state.Hosts[host].FormatAgentAddress())
			if err != nil {
				return
			}
			report, err := moverpb.NewMoverClient(connection).GetProgress(ctx, &moverpb.GetProgressRequest{})
			if err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, shard := range shards {
				progress.shards[shard], progress.hosts[shard] = report.GetShards()[shard], report
			}
		})
	}
	calls.Wait()
	return progress
}

func (p clusterProgress) sumCopiedBytes(layout *shardmap.Layout) (byteCount int64) {
	for _, shard := range layout.Shards {
		byteCount += p.shards[shard].GetCopiedBytes()
	}
	return byteCount
}

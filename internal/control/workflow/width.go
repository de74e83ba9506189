package workflow

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/sizing"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// checkWidth is preflight.Plan.CheckWidth for the primaries of both layouts and the registered routers.
func (w *Workflow) checkWidth(ctx context.Context, state *shardmap.State, plan *preflight.Plan) (err error) {
	var routers []shardmap.Router
	if w.Traffic != nil {
		if routers, err = w.Traffic.ListRouters(ctx); err != nil {
			return err
		}
	}
	var mutex sync.Mutex
	servers := map[string]preflight.ServerLimits{}
	readLimits := func(ctx context.Context, conn *pgx.Conn, shard string) error {
		limits, err := preflight.ReadServerLimits(ctx, conn, state.Map.Current.HasShard(shard))
		mutex.Lock()
		defer mutex.Unlock()
		servers["shard "+shard] = limits
		return err
	}
	err = shardconn.NewFixedPrimaries(w.Connector, state, state.Map.Database).RunOnAllShards(ctx, state.Map.Current.Shards, readLimits)
	if err != nil {
		return err
	}
	if plan.AttachedGroups == nil {
		// Only a host knows its default. The hosts that have given the managed sources theirs are the best estimate.
		connectionCount := max(sizing.MinConnectionCount, int(state.Groups[state.Map.Current.Shards[0]].MaxConnectionCount))
		servers["the new shards"] = preflight.PredictManagedLimits(w.PostgresSettings, connectionCount)
		return plan.CheckWidth(servers, len(routers))
	}
	targetState := &shardmap.State{Groups: map[string]*shardmap.Group{}}
	for _, group := range plan.AttachedGroups {
		targetState.Groups[group.Name] = group
	}
	if err := shardconn.NewFixedPrimaries(w.Connector, targetState, state.Map.Database).RunOnAllShards(ctx, plan.Target.Shards, readLimits); err != nil {
		return err
	}
	return plan.CheckWidth(servers, len(routers))
}

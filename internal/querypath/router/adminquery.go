package router

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/adminquery"
)

// fallbackDelay is how long a query waits for an old shard that owns no range, before a new shard gets it too.
const fallbackDelay = time.Second

// queryAsAdministrator runs request on its shard or, if it names none, on a random serving one.
func (o *Options) queryAsAdministrator(ctx context.Context, request adminquery.Request) (adminquery.Result, error) {
	state := o.View.GetState()
	if request.Shard == "" {
		return o.queryAnyShardAsAdministrator(ctx, state.Map, request)
	}
	group, err := state.FindGroup(request.Shard)
	if err != nil {
		return adminquery.Result{}, err
	}
	request.MinTerm = group.Term
	if o.Credentials.IsRouterOnly() {
		return o.QueryController(ctx, request)
	}
	return adminquery.Runner{View: o.View, Connector: o.Connector, LockSessions: o.lockSessions}.RunQuery(ctx, request)
}

func (o *Options) queryAnyShardAsAdministrator(ctx context.Context, shardMap *shardmap.Map, request adminquery.Request,
) (result adminquery.Result, err error) {
	selectShard := func(shards []string) string { return shards[rand.IntN(len(shards))] }
	request.Shard = selectShard(shardMap.GetServingLayout().Shards)
	fallbackShards := shardMap.ListFallbackShards()
	if fallbackShards == nil {
		return o.queryAsAdministrator(ctx, request)
	}
	var firstResult sync.Once
	shards := []string{request.Shard, selectShard(fallbackShards)}
	err = fanout.RunUntilSuccess(ctx, shards, fallbackDelay, func(ctx context.Context, shard string) error {
		shardRequest := request
		shardRequest.Shard = shard
		shardResult, err := o.queryAsAdministrator(ctx, shardRequest)
		if err == nil {
			firstResult.Do(func() { result = shardResult })
		}
		return err
	})
	return result, err
}

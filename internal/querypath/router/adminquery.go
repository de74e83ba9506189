package router

import (
	"context"
	"math/rand/v2"

	"github.com/pgrekey/pgrekey/internal/shard/adminquery"
)

// queryAsAdministrator runs request on its shard or, if it names none, on a random serving one.
func (o *Options) queryAsAdministrator(ctx context.Context, request adminquery.Request) (adminquery.Result, error) {
	state := o.View.GetState()
	if shards := state.Map.GetServingLayout().Shards; request.Shard == "" {
		request.Shard = shards[rand.IntN(len(shards))]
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

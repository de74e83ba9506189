package router

import (
	"context"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/shard/adminquery"
)

const (
	// definitionsInterval is how long a view, function or policy that was changed without a router goes unnoticed.
	definitionsInterval    = 5 * time.Second
	definitionsReadTimeout = 5 * time.Second
	definitionsRetryDelay  = 100 * time.Millisecond
)

// runDefinitionsRefresh keeps the planner's views and functions current. Only the first read delays clients.
func (r *router) runDefinitionsRefresh(ctx context.Context) {
	markLoaded := sync.OnceFunc(func() { close(r.hasDefinitions) })
	for ctx.Err() == nil {
		shardMap := r.View.GetState().Map
		if shardMap == nil || r.refreshDefinitions(ctx) != nil {
			_ = timeutil.Sleep(ctx, definitionsRetryDelay)
			continue
		}
		if shardMap.SchemaVersion != r.definitionsVersion.Load() {
			r.oidMaps.Clear()
			r.definitionsVersion.Store(shardMap.SchemaVersion)
		}
		markLoaded()
		r.View.WaitWithTimeout(ctx, definitionsInterval, func(state *shardmap.State) bool {
			return state.Map.SchemaVersion != shardMap.SchemaVersion
		})
	}
}

// hasCurrentSchema reports whether the planner has every object that a committed migration can have made, as of shardMap.
func (r *router) hasCurrentSchema(shardMap *shardmap.Map) bool {
	return !shardMap.IsSchemaChanging() && r.definitionsVersion.Load() >= shardMap.SchemaVersion
}

// waitForSchema returns when hasCurrentSchema is true, or after HoldTimeout.
func (r *router) waitForSchema(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, r.HoldTimeout)
	defer cancel()
	for ctx.Err() == nil && !r.hasCurrentSchema(r.View.GetState().Map) {
		_ = timeutil.Sleep(ctx, minRetryDelay)
	}
}

func (r *router) refreshDefinitions(ctx context.Context) (err error) {
	defer func() {
		if err != nil {
			r.Logger.Debug("cannot read the views and functions", "error", err)
		}
	}()
	groups := r.View.GetState().Groups
	for shard := range r.oidMaps.Range {
		if groups[shard.(string)] == nil {
			r.oidMaps.Delete(shard)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, definitionsReadTimeout)
	defer cancel()
	result, err := r.queryAsAdministrator(ctx, adminquery.Request{Kind: adminquery.KindDefinitions})
	if err == nil {
		r.planner.SetDefinitions(result.Definitions)
	}
	return err
}

// waitForDefinitions delays a login until the first read has ended.
// A short HoldTimeout does not refuse logins while that read can still succeed.
func (r *router) waitForDefinitions() error {
	select {
	case <-r.hasDefinitions:
		return nil
	case <-time.After(max(r.HoldTimeout, definitionsReadTimeout)):
		return pgwire.NewError(codeCannotConnectNow, "no shard is available to read the definitions of views and functions")
	}
}

package router

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/recovery"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/shard/adminquery"
)

const (
	// definitionsInterval is how long a router can lack an object that was created without a router.
	definitionsInterval = 5 * time.Second
	// definitionsReadTimeout doubles after each read that exceeds it, up to maxDefinitionsReadTimeout.
	definitionsReadTimeout    = 5 * time.Second
	maxDefinitionsReadTimeout = 80 * time.Second
	// definitionsRetryDelay is also the time in which held writes can use a shard's definitions before another shard's replace them.
	definitionsRetryDelay = 100 * time.Millisecond
)

// definitionsSource says where the planner's definitions come from.
type definitionsSource struct {
	shard, stamp string
	timeout      time.Duration
}

// runDefinitionsRefresh keeps the planner's views and functions current. Only the first read delays clients.
func (r *router) runDefinitionsRefresh(ctx context.Context) {
	markLoaded := sync.OnceFunc(func() { close(r.hasDefinitions) })
	source := &definitionsSource{timeout: definitionsReadTimeout}
	for ctx.Err() == nil {
		changedShard := r.changedShard.Swap(nil)
		if changedShard != nil {
			source.shard = *changedShard
		}
		state, replaced := r.View.WatchState()
		if state.Map == nil || r.refreshDefinitions(ctx, state.Map.SchemaVersion, source) != nil {
			_ = timeutil.Sleep(ctx, definitionsRetryDelay)
			continue
		}
		if markLoaded(); changedShard != nil {
			_ = timeutil.Sleep(ctx, definitionsRetryDelay)
		}
		r.waitForSchemaChange(ctx, state.Map.SchemaVersion, replaced)
	}
}

// waitForSchemaChange returns when the map or a shard has another schema than mapVersion, or after definitionsInterval.
func (r *router) waitForSchemaChange(ctx context.Context, mapVersion int64, replaced <-chan struct{}) {
	timeout := time.After(definitionsInterval)
	for {
		select {
		case <-replaced:
			var state *shardmap.State
			if state, replaced = r.View.WatchState(); state.Map.SchemaVersion == mapVersion {
				continue
			}
		case <-r.definitionsRequests:
		case <-timeout:
		case <-ctx.Done():
		}
		return
	}
}

// requestDefinitions makes the router read the definitions at once, unless it has those of shardVersion.
func (r *router) requestDefinitions(shardVersion int64) {
	if shardVersion > r.definitionsVersion.Load() {
		r.requestDefinitionsRead()
	}
}

func (r *router) requestDefinitionsOf(shard string) {
	r.changedShard.Store(&shard)
	r.requestDefinitionsRead()
}

func (r *router) requestDefinitionsRead() {
	select {
	case r.definitionsRequests <- struct{}{}:
	default:
	}
}

// waitForDefinitionsRead returns when the planner has definitions that were read after the call, or after definitionsReadTimeout.
func (r *router) waitForDefinitionsRead(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, definitionsReadTimeout)
	defer cancel()
	callTime := time.Now()
	r.requestDefinitionsRead()
	for timeutil.Sleep(ctx, minRetryDelay) == nil {
		if readTime, _ := r.definitionsReadTime.Load().(time.Time); readTime.After(callTime) {
			return
		}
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

// refreshDefinitions must follow the read of mapVersion. A new shard has that schema, but no version of its own.
func (r *router) refreshDefinitions(ctx context.Context, mapVersion int64, source *definitionsSource) (err error) {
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
	ctx, cancel := context.WithTimeout(ctx, source.timeout)
	defer cancel()
	readTime := time.Now()
	if !slices.Contains(r.View.GetState().Map.ListShards(), source.shard) || r.pool.IsUnresponsive(source.shard) {
		source.shard = ""
	}
	result, err := r.queryAsAdministrator(ctx, adminquery.Request{Kind: adminquery.KindDefinitions, Shard: source.shard, KnownStamp: source.stamp})
	if source.shard = result.Shard; err != nil {
		if ctx.Err() != nil {
			source.timeout = min(2*source.timeout, maxDefinitionsReadTimeout)
		}
		return err
	}
	// The stored version must never exceed that of the planner's definitions. A shard that is about to commit has earlier ones.
	version, previousVersion := max(mapVersion, result.SchemaVersion), r.definitionsVersion.Load()
	r.definitionsVersion.Store(min(version, previousVersion))
	if result.Definitions != nil &&
		recovery.Run(r.Logger, "analysis of the definitions", func() { r.planner.SetDefinitions(result.Definitions) }) {
		return errors.New("the analysis of the definitions panicked")
	}
	if version != previousVersion {
		r.oidMaps.Clear()
	}
	source.stamp = result.Stamp
	r.definitionsVersion.Store(version)
	r.definitionsReadTime.Store(readTime)
	return nil
}

// waitForDefinitions delays a login until the first read has ended.
// A short HoldTimeout does not refuse logins while that read can still succeed.
func (r *router) waitForDefinitions() error {
	select {
	case <-r.hasDefinitions:
		<-r.renumberings.isLoaded
		return nil
	case <-time.After(max(r.HoldTimeout, definitionsReadTimeout)):
		return pgwire.NewError(codeCannotConnectNow, "no shard is available to read the definitions of views and functions")
	}
}

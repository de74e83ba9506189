package router

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/oidmap"
	"github.com/pgrekey/pgrekey/internal/shard/adminquery"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// A driver looks up the column numbers of a RowDescription in pg_attribute. Attached shards can differ in their dropped columns.
// Clients therefore get the numbers of the current layout's first shard, which new shards copy, and such a lookup runs on a shard that has them.

const (
	// columnNumbersInterval is how long a table that was replaced without a router can keep its former numbers.
	columnNumbersInterval = time.Minute
	// columnNumbersLoginTimeout is how long after the router's start the first read can delay a login.
	columnNumbersLoginTimeout = time.Second
)

// renumberings has an *atomic.Pointer[oidmap.Renumbering] by shard. It is nil for a shard with the clients' numbers.
type renumberings struct {
	sync.Map
	// isLoaded is closed after the first read.
	isLoaded chan struct{}
	// seenShards has the shards that a refresh has tried to read.
	seenShards sync.Map
}

func (r *renumberings) getPointer(shard string) *atomic.Pointer[oidmap.Renumbering] {
	pointer, _ := r.LoadOrStore(shard, new(atomic.Pointer[oidmap.Renumbering]))
	return pointer.(*atomic.Pointer[oidmap.Renumbering])
}

// runRenumberingRefresh reads the numbers after each migration and each change of the shards.
func (r *router) runRenumberingRefresh(ctx context.Context) {
	markLoaded := sync.OnceFunc(func() { close(r.renumberings.isLoaded) })
	time.AfterFunc(columnNumbersLoginTimeout, markLoaded)
	var readMap *shardmap.Map
	var timeout <-chan time.Time
	for ctx.Err() == nil {
		state, replaced := r.View.WatchState()
		if present := state.Map; present != nil &&
			(readMap == nil || present.SchemaVersion != readMap.SchemaVersion || !slices.Equal(present.ListShards(), readMap.ListShards())) {
			delay := columnNumbersInterval
			if state.UsesAttachedShards() && !r.refreshRenumberings(ctx, present) {
				delay = definitionsInterval
			}
			readMap, timeout = present, time.After(delay)
			markLoaded()
		}
		select {
		case <-replaced:
		case <-timeout:
			readMap = nil
		case <-ctx.Done():
		}
	}
}

// refreshRenumberings reports whether every shard has answered. Any other keeps its renumbering, which is unknown at first.
func (r *router) refreshRenumberings(ctx context.Context, shardMap *shardmap.Map) (isComplete bool) {
	ctx, cancel := context.WithTimeout(ctx, definitionsReadTimeout)
	defer cancel()
	readNumbers := func(shard string) ([]catalog.ColumnNumbers, error) {
		result, err := r.queryAsAdministrator(ctx, adminquery.Request{Kind: adminquery.KindColumnNumbers, Shard: shard})
		return result.ColumnNumbers, err
	}
	shards, state := shardMap.Current.Shards, r.View.GetState()
	if move := shardMap.Move; move != nil && state.IsAttached(move.Target) {
		shards = shardMap.ListShards()
	}
	for index, shard := range shards {
		if _, isSeen := r.renumberings.seenShards.LoadOrStore(shard, true); !isSeen && index > 0 {
			r.renumberings.getPointer(shard).Store(&oidmap.Renumbering{})
		}
	}
	modelTables, err := readNumbers(shards[0])
	if err != nil {
		return false
	}
	r.renumberings.getPointer(shards[0]).Store(nil)
	return len(shards)-1 == len(fanout.CollectResults(shards[1:], func(shard string) (struct{}, error) {
		tables, err := readNumbers(shard)
		if renumbering := oidmap.NewRenumbering(tables, modelTables); renumbering != nil {
			r.renumberings.getPointer(shard).Store(&renumbering)
		} else if err == nil {
			r.renumberings.getPointer(shard).Store(nil)
		}
		return struct{}{}, err
	}))
}

// selectCatalogShard is selectAnyShard for plan. A query of column numbers gets an owner that has the clients' numbers.
func (c *shardConnector) selectCatalogShard(shardMap *shardmap.Map, plan *sqlroute.Plan) string {
	preferredShard := c.selectAnyShard(shardMap)
	if !plan.UsesCatalog || !strings.Contains(strings.ToLower(plan.SQL), "attnum") {
		return preferredShard
	}
	owners := shardMap.AppendDestinations(nil, keyspace.FullInterval, keyspace.FullInterval)
	ownerCount := len(owners)
	owners = slices.DeleteFunc(owners, func(owner shardmap.Destination) bool {
		renumbering := c.router.renumberings.getPointer(owner.Shard).Load()
		return renumbering != nil && len(*renumbering) > 0
	})
	isPreferred := func(owner shardmap.Destination) bool { return owner.Shard == preferredShard }
	if len(owners) == ownerCount || len(owners) == 0 || slices.ContainsFunc(owners, isPreferred) {
		return preferredShard
	}
	isResponsive := func(owner shardmap.Destination) bool { return !c.router.pool.IsUnresponsive(owner.Shard) }
	return owners[max(slices.IndexFunc(owners, isResponsive), 0)].Shard
}

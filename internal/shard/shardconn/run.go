package shardconn

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// ShardFunc does something on the primary of shard.
type ShardFunc = func(ctx context.Context, conn *pgx.Conn, shard string) error

// Primaries runs functions on the primaries of shards, each within one term of its replica group.
type Primaries struct {
	View      *shardmap.View
	Connector *postgres.Connector
	// Cache may be nil.
	Cache *Cache
	// Database is that of the map if it is empty.
	Database string
	// Role replaces the administrator if it is one of shardmap.Map.Roles.
	Role string
	// AfterNetConnect runs between the TLS handshake and the login, unless it is nil.
	AfterNetConnect func(context.Context, *pgconn.Config, net.Conn) (net.Conn, error)
}

// NewFixedPrimaries returns a runner that keeps the terms of state. Its groups are not stored yet, or the caller is in View.RunInTerms.
func NewFixedPrimaries(connector *postgres.Connector, state *shardmap.State, database string) *Primaries {
	return &Primaries{View: shardmap.NewView(state), Connector: connector, Database: database}
}

// RunOnShard calls run with a connection to the primary of shard, under shardmap.View.RunInTerms.
func (p *Primaries) RunOnShard(ctx context.Context, shard string, run ShardFunc) error {
	state := p.View.GetState()
	group, err := state.FindGroup(shard)
	if err != nil {
		return err
	}
	return p.View.RunInTerms(ctx, []*shardmap.Group{group}, func(ctx context.Context) (err error) {
		// The address of an attached shard can lead to another server in the next term.
		key := connectionKey{shard: shard, address: state.FormatPrimaryAddress(group), term: group.Term}
		conn := p.Cache.takeConnection(key)
		if conn == nil {
			if conn, err = pgx.ConnectConfig(ctx, p.buildConfig(state, group)); err != nil {
				return err
			}
		}
		defer p.Cache.returnConnection(ctx, key, conn)
		return run(ctx, conn, shard)
	})
}

// RunOnShards is RunOnShard for several shards in parallel. The first error, a *fanout.ShardError, cancels the others.
func (p *Primaries) RunOnShards(ctx context.Context, shards []string, run ShardFunc) error {
	return fanout.RunOnShards(ctx, shards, func(ctx context.Context, shard string) error { return p.RunOnShard(ctx, shard, run) })
}

// RunOnAllShards is RunOnShards, but an error cancels nothing, and every error is returned.
func (p *Primaries) RunOnAllShards(ctx context.Context, shards []string, run ShardFunc) error {
	errs := make([]error, len(shards))
	var calls sync.WaitGroup
	for index := range shards {
		calls.Go(func() { errs[index] = p.RunOnShards(ctx, shards[index:index+1], run) })
	}
	calls.Wait()
	return errors.Join(errs...)
}

func (p *Primaries) buildConfig(state *shardmap.State, group *shardmap.Group) *pgx.ConnConfig {
	shardMap := cmp.Or(state.Map, &shardmap.Map{}) // The initialization of a cluster precedes its map.
	connector := BuildGroupConnector(p.Connector, state.Map, group)
	config := connector.BuildConfig(state.FormatPrimaryAddress(group), cmp.Or(p.Database, shardMap.Database))
	config.AfterNetConnect = p.AfterNetConnect
	if role := shardMap.FindRole(p.Role); role != nil {
		config.User, config.Password = role.Name, role.Password
	}
	return config
}

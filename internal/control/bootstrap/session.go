package bootstrap

import (
	"context"
	"log/slog"
	"runtime"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// maxParallelShardCount limits the connections that copyReferenceRows opens to the first shard.
const maxParallelShardCount = 64

// Session is a connection to a cluster's state and shards.
type Session struct {
	View         *shardmap.View
	Connector    *postgres.Connector
	node         *config.Node
	store        *etcdstore.Store
	installation *postgres.Installation
}

// GetStore returns the store, which the end of the session closes.
func (s *Session) GetStore() *etcdstore.Store { return s.store }

// GetInstallation returns the PostgreSQL programs of the configuration.
func (s *Session) GetInstallation() *postgres.Installation { return s.installation }

// GetCredentials returns the cluster's credentials.
func (s *Session) GetCredentials() *auth.Credentials { return s.node.Credentials }

// OpenSession waits for a majority of the controllers. The session is usable until ctx ends.
func OpenSession(ctx context.Context, node *config.Node) (session *Session, err error) {
	session = &Session{node: node}
	if session.installation, err = postgres.OpenInstallation(node.Postgres.BinDirectory); err != nil {
		return nil, err
	}
	if session.Connector, err = postgres.NewConnector(node.Credentials); err != nil {
		return nil, err
	}
	if session.store, err = etcdstore.Open(node, slog.Default()); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, session.store.Close)
	session.View, err = session.store.Watch(ctx)
	return session, err
}

func (s *Session) getPrimaries() *shardconn.Primaries {
	return &shardconn.Primaries{View: s.View, Connector: s.Connector}
}

// openPrimaries is getPrimaries for the groups of state, which need not be stored yet.
func (s *Session) openPrimaries(state *shardmap.State, database string) *shardconn.Primaries {
	return shardconn.NewFixedPrimaries(s.Connector, state, database)
}

// runOnShards calls run with a connection to the primary of each shard.
func (s *Session) runOnShards(ctx context.Context, shards []string,
	run func(ctx context.Context, conn *pgx.Conn, address string, shardIndex int) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(2*runtime.NumCPU(), maxParallelShardCount))
	primaries := &shardconn.Primaries{View: s.View, Connector: s.Connector, Database: Database}
	for shardIndex, shard := range shards {
		group.Go(func() error {
			return primaries.RunOnShard(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
				address, err := s.View.GetState().FindPrimaryAddress(shard)
				if err != nil {
					return err
				}
				return postgres.ExecuteDurably(conn.PgConn(), func() error { return run(ctx, conn, address, shardIndex) })
			})
		})
	}
	return group.Wait()
}

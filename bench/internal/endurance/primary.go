package endurance

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

const (
	sampleInterval = time.Second
	sampleTimeout  = 3 * time.Second
)

// primaryConnection follows the primary of one shard.
type primaryConnection struct {
	connector *postgres.Connector
	view      *shardmap.View
	shard     string
	conn      *pgx.Conn
	term      int64
}

func (c *primaryConnection) closeConnection() {
	if c.conn != nil {
		_ = c.conn.PgConn().Conn().Close() // Does not block on a paused server.
		c.conn = nil
	}
}

func (c *primaryConnection) runQuery(ctx context.Context, query func(context.Context, *pgx.Conn) error) (err error) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	state := c.view.GetState()
	if term := state.Groups[c.shard].Term; c.conn == nil || c.term != term {
		c.closeConnection()
		c.term = term
		c.conn, err = shardconn.ConnectToPrimary(ctx, c.connector, state, c.shard)
		if err != nil {
			return err
		}
	}
	if err = query(ctx, c.conn); err != nil {
		c.closeConnection()
	}
	return err
}

// watchPrimaries starts watch for each shard that listShards returns at any time, until ctx ends.
func (b *benchmark) watchPrimaries(
	ctx context.Context, listShards func(*shardmap.Map) []string, watch func(context.Context, *primaryConnection),
) error {
	connector, err := postgres.NewConnector(b.cluster.Config.Credentials)
	if err != nil {
		return err
	}
	isWatched := map[string]bool{}
	_, err = b.cluster.View.WaitUntil(ctx, func(state *shardmap.State) bool {
		for _, shard := range listShards(state.Map) {
			if isWatched[shard] {
				continue
			}
			isWatched[shard] = true
			b.monitors.Go(func() {
				primary := &primaryConnection{connector: connector, view: b.cluster.View, shard: shard}
				defer primary.closeConnection()
				watch(ctx, primary)
			})
		}
		return false
	})
	return err
}

package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// ConnectToPrimary opens an administrator's connection to the map's database on the primary of shard, which may be attached.
func (c *Connector) ConnectToPrimary(ctx context.Context, state *shardmap.State, shard string) (*pgx.Conn, error) {
	group, err := state.FindGroup(shard)
	if err != nil {
		return nil, err
	}
	return c.WithLogin(group.GetLogin()).Connect(ctx, state.FormatPrimaryAddress(group), state.Map.Database)
}

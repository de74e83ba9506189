// Package shardconn connects to the servers of a shard that the map names.
package shardconn

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// ConnectToPrimary opens an administrator's connection to the map's database on the primary of shard, which may be attached.
// It is for a session that outlasts one call of Primaries.RunOnShard. The caller must detect the end of the term, as by View.RunInTerms.
func ConnectToPrimary(ctx context.Context, connector *postgres.Connector, state *shardmap.State, shard string) (*pgx.Conn, error) {
	group, err := state.FindGroup(shard)
	if err != nil {
		return nil, err
	}
	return connector.WithLogin(group.GetLogin()).Connect(ctx, state.FormatPrimaryAddress(group), state.Map.Database)
}

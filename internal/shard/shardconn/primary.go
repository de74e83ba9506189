// Package shardconn connects to the servers of a shard that the map names.
package shardconn

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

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
	return BuildGroupConnector(connector, state.Map, group).Connect(ctx, state.FormatPrimaryAddress(group), state.Map.Database)
}

// BuildGroupConnector returns the connector for the servers of group. It refuses every server of another shard or cluster.
func BuildGroupConnector(connector *postgres.Connector, shardMap *shardmap.Map, group *shardmap.Group) *postgres.Connector {
	if connector = connector.WithLogin(group.GetLogin()); group.Attachment == nil {
		return connector.WithShardName(group.Name)
	}
	return connector.WithValidation(func(ctx context.Context, conn *pgconn.PgConn) error { return CheckIdentity(ctx, conn, shardMap, group) })
}

// CheckIdentity is shardmap.Map.CheckShardIdentity for the server of conn.
func CheckIdentity(ctx context.Context, conn *pgconn.PgConn, shardMap *shardmap.Map, group *shardmap.Group) error {
	return shardMap.CheckShardIdentity(group, func(sql string) (string, error) {
		results, err := conn.Exec(ctx, sql).ReadAll()
		if err != nil {
			return "", err
		} else if len(results[0].Rows) != 1 {
			return "", fmt.Errorf("%q returns %d rows instead of 1", sql, len(results[0].Rows))
		}
		return string(results[0].Rows[0][0]), nil
	})
}

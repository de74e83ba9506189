package postgres

import (
	"context"
	"fmt"
	"regexp"

	"github.com/jackc/pgx/v5/pgconn"
)

// All managed instances have the same certificate and roles, so a host that has got another's address answers in its place.

// ShowClusterNameSQL returns the argument of CheckClusterName, also on a replication connection.
const ShowClusterNameSQL = "SHOW cluster_name"

// clusterNamePattern captures the shard in the result of Instance.formatClusterName.
var clusterNamePattern = regexp.MustCompile(`^(shard\d+_\d+)-[0-9a-f]{16}$`)

// CheckClusterName returns an error if clusterName is that of a managed instance of another shard than shard.
func CheckClusterName(clusterName, shard string) error {
	if match := clusterNamePattern.FindStringSubmatch(clusterName); match != nil && match[1] != shard {
		return fmt.Errorf("an address of shard %s reaches shard %s; start the agent of each host whose address has changed", shard, match[1])
	}
	return nil
}

// WithShardName returns a connector that refuses the managed instances of every other shard.
func (c *Connector) WithShardName(shard string) *Connector {
	return c.WithValidation(func(ctx context.Context, conn *pgconn.PgConn) error {
		results, err := conn.Exec(ctx, ShowClusterNameSQL).ReadAll()
		if err != nil {
			return err
		}
		return CheckClusterName(string(results[0].Rows[0][0]), shard)
	})
}

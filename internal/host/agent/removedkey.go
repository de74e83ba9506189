package agent

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// keyPruneInterval is also the minimum age of a deleted entry, and the timeout for one shard. It does not affect safety.
const keyPruneInterval = 30 * time.Second

// runKeyPruning deletes the old entries in the log of removed keys of each primary of this host, until ctx ends.
func (a *agent) runKeyPruning(ctx context.Context) {
	primaries := &shardconn.Primaries{View: a.view, Connector: a.connector}
	for timeutil.Sleep(ctx, keyPruneInterval) == nil {
		state := a.view.GetState()
		for shard, group := range state.Groups {
			if state.Map == nil || !group.HasPrimary() || group.GetAgentHost() != a.node.Name {
				continue
			}
			shardCtx, cancel := context.WithTimeout(ctx, keyPruneInterval)
			err := primaries.RunOnShard(shardCtx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
				return fence.PruneRemovedKeys(ctx, conn, keyPruneInterval)
			})
			if cancel(); err != nil {
				a.logger.Debug("cannot prune the log of removed keys", "shard", shard, "error", err)
			}
		}
	}
}

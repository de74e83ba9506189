package workflow

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/storedtime"
)

// installTimeWrappers covers the code that was defined without a router, and that of a dump from before a format upgrade.
func (d *driver) installTimeWrappers(ctx context.Context, shardMap *shardmap.Map, shards []string) error {
	return d.runOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		return storedtime.InstallWrappers(ctx, conn, shardMap.Tables)
	})
}

package bootstrap

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/mapcopy"
)

// isUpgradedShard reports whether the primary of inspected has the database of its stored group under a new system identifier,
// as after pg_upgrade. A move must not be running, because its WAL positions are those of the former server.
func (a *attachment) isUpgradedShard(ctx context.Context, stored *shardmap.State, inspected *shardmap.Group) (isUpgraded bool) {
	previous := stored.Groups[inspected.Name]
	if stored.Map.Move != nil || inspected.Attachment.SystemID == previous.Attachment.SystemID || a.inspector.CanCommit(ctx, previous) {
		return false
	}
	primaries := a.openPrimaries(&shardmap.State{Groups: map[string]*shardmap.Group{inspected.Name: inspected}}, stored.Map.Database)
	err := primaries.RunOnShard(ctx, inspected.Name, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		header, err := mapcopy.ReadHeader(ctx, conn)
		if err != nil || header.Shard != shard {
			return err
		}
		mapCopy, err := mapcopy.ReadCopy(ctx, conn)
		isUpgraded = err == nil && mapCopy.Groups[shard].SystemID == previous.Attachment.SystemID
		return err
	})
	return err == nil && isUpgraded
}

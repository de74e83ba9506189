package restore

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/control/upgrade"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
)

// upgradeShard converts a shard that was restored to a state before an upgrade.
func (r *repair) upgradeShard(ctx context.Context, conn *pgx.Conn, shard string) error {
	version, err := fence.ReadFormatVersion(ctx, conn)
	if err != nil {
		return err
	}
	// The first step of a conversion raises the shard's version, so the group keeps the earlier one for a repeated attempt.
	_, err = r.Store.UpdateGroup(ctx, shard, func(group *shardmap.Group) error {
		if version == 0 || version == fence.FormatVersion {
			version = group.RestoredFormatVersion
			return errUnchanged
		}
		group.RestoredFormatVersion = version
		return nil
	})
	if err != nil && !errors.Is(err, errUnchanged) {
		return err
	}
	if version == 0 {
		return nil
	}
	earlierMap := *r.shardMap
	earlierMap.FormatVersion = version
	limits, err := sequence.ReadLimits(ctx, conn, earlierMap.Sequences)
	if err != nil {
		return err
	}
	err = fence.RunExclusively(ctx, conn, earlierMap.Epoch, func() error {
		return upgrade.ConvertShard(ctx, conn, &earlierMap, shard, limits)
	})
	if err != nil {
		return fmt.Errorf("upgrade format version %d: %w", version, err)
	}
	return nil
}

package workflow

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/datapath/reader"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// purgePollInterval is how often a source is asked whether it has deleted its moved rows.
const purgePollInterval = 100 * time.Millisecond

// waitForPurge ends shardmap.PhasePurging when the agents have deleted the moved rows. Until then the range fences
// and the routers' filter hide them. It first drops the slots, which would retain WAL for as long as that takes.
func (d *driver) waitForPurge(ctx context.Context, shardMap *shardmap.Map) error {
	move := shardMap.Move
	shards := slices.DeleteFunc(shardMap.ListMoveShards(), move.IsLeaving)
	if err := d.checkStreamsAreStopped(ctx, shardMap, shards); err != nil {
		return err
	}
	err := d.runExclusively(ctx, shardMap, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		schema, err := change.NewSchema(shardMap, shard)
		if err != nil {
			return err
		}
		return reader.RemoveStream(ctx, conn, schema)
	})
	if err != nil {
		return fmt.Errorf("remove the outgoing stream of %w", err)
	}
	d.setBlockedReason(ctx, shardMap, "")
	for _, source := range move.Target.ListServingSources() {
		if err := d.waitUntilPurged(ctx, source); err != nil {
			return fmt.Errorf("wait for the deletion on shard %s: %w", source, err)
		}
	}
	return d.enterPhase(ctx, shardMap, shardmap.PhaseRetiring)
}

func (d *driver) waitUntilPurged(ctx context.Context, source string) error {
	for {
		var hasClosedRanges bool
		err := d.runOnPrimary(ctx, source, func(ctx context.Context, conn *pgx.Conn, _ string) (err error) {
			if hasClosedRanges, err = fence.HasClosedRanges(ctx, conn); err == nil && !hasClosedRanges {
				_, err = fence.EmitBarrier(ctx, conn) // The agent's commit can be visible before a standby has it.
			}
			return err
		})
		if err != nil || !hasClosedRanges {
			return err
		}
		if err := timeutil.Sleep(ctx, purgePollInterval); err != nil {
			return err
		}
	}
}

// repeatLostPurge precedes the removal of the range fence of a serving shard. If an asynchronous failover or a restore has brought
// moved rows back, that fence refuses every router, so the rows are deleted without a throttle.
func repeatLostPurge(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string) error {
	move := shardMap.Move
	if move.Phase != shardmap.PhaseRetiring || !slices.Contains(move.Target.ListServingSources(), shard) {
		return nil
	}
	hasClosedRanges, err := fence.HasClosedRanges(ctx, conn)
	if err != nil {
		return err
	}
	// A fence from before the first cut has no closed range either, and still serves those that have moved.
	state, err := fence.ReadState(ctx, conn)
	isOpen := func(rangeIndex int) bool {
		return state.RangeLayoutID == move.Target.ID && !state.Ranges[rangeIndex].IsClosed
	}
	if err != nil || !hasClosedRanges && !slices.ContainsFunc(move.Target.ListAllRanges(), isOpen) {
		return err
	}
	return postgres.RunRestricted(ctx, conn, func(restricted *pgx.Conn) error {
		return fence.DeleteMisplacedRows(ctx, restricted, &shardmap.Map{Current: move.Result}, shard)
	})
}

package workflow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/datapath/conflict"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// listParkedRanges returns the ranges in which a shard of layout has a parked row.
func (p clusterProgress) listParkedRanges(layout *shardmap.Layout) (ranges []int) {
	for _, shard := range layout.Shards {
		for _, rangeIndex := range p.shards[shard].GetParkedRanges() {
			ranges = append(ranges, int(rangeIndex))
		}
	}
	slices.Sort(ranges)
	return slices.Compact(ranges)
}

func newConflictError(layoutName string, ranges []int) error {
	return fmt.Errorf("rows of %d ranges violate a unique index on the %s layout; `pgrekey reshard conflicts list` shows them",
		len(ranges), layoutName)
}

// checkNoParkedRows fails if a follower has a parked row in the ranges of the drained cut. The barriers
// cover only the rows that the applier has seen, and a writer can park rows that no change leads it to.
func (d *driver) checkNoParkedRows(ctx context.Context, shardMap *shardmap.Map) error {
	cut := shardMap.Move.Cut
	_, followers := shardMap.ListOwnersAndFollowers(cut.Ranges, cut.IsRollback)
	return d.runOnPrimaries(ctx, followers, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		schema, err := change.NewSchema(shardMap, shard)
		if err != nil {
			return err
		}
		tables, err := conflict.ListAllocatedParkedTables(ctx, conn, schema)
		if err != nil || len(tables) == 0 {
			return err
		}
		// The applier has prepared the role. postgres.RunRestricted would repeat that while writes are held.
		restricted, err := pgx.ConnectConfig(ctx, postgres.BuildRestrictedConfig(conn.Config()))
		if err != nil {
			return err
		}
		defer restricted.Close(ctx)
		if err := waitForUnparking(ctx, restricted, schema.RangeLayout, tables, cut.Ranges); err != nil {
			return err
		}
		_, err = fence.EmitBarrier(ctx, conn) // A failover must not undo the unparking that the check has seen.
		return err
	})
}

// waitForUnparking gives the applier's sweep the rest of the cut's time. A writer that parks rows
// continuously needs their owner's range, so it is held meanwhile. ctx has a deadline.
func waitForUnparking(ctx context.Context, conn *pgx.Conn, layout *shardmap.Layout, tables []*change.Table, ranges []int) error {
	const pollInterval = 20 * time.Millisecond
	for deadline, _ := ctx.Deadline(); ; {
		err := conflict.CheckRangesUnparked(ctx, conn, layout, tables, ranges)
		if !errors.Is(err, conflict.ErrParkedRows) || time.Until(deadline) < pollInterval+replyMargin || timeutil.Sleep(ctx, pollInterval) != nil {
			return err
		}
	}
}

// ListConflicts returns the real duplicates of the running move: those that remain after every stream has passed a barrier.
func (w *Workflow) ListConflicts(ctx context.Context) ([]conflict.Conflict, error) {
	d := &driver{Workflow: w}
	defer d.connections.CloseConnections(ctx)
	state, err := w.loadState(ctx)
	if err != nil {
		return nil, err
	}
	shardMap := state.Map
	if shardMap.Move == nil {
		return nil, errNoMove
	}
	if shardMap.Move.Phase != shardmap.PhaseStreaming {
		return nil, newRefusalError("conflicts are known in phase %s, and the move is in phase %s", shardmap.PhaseStreaming, shardMap.Move.Phase)
	}
	shards := shardMap.ListMoveShards()
	if err := d.probeStreams(ctx, shards, shardMap.Move.Target.ListAllRanges(), verificationProbeTimeout); err != nil {
		return nil, err
	}
	conflictsByShard := make([][]conflict.Conflict, len(shards))
	err = d.runOnPrimaries(ctx, shards, runRestricted(func(ctx context.Context, conn *pgx.Conn, shard string) error {
		schema, err := change.NewSchema(shardMap, shard)
		if err == nil {
			conflictsByShard[slices.Index(shards, shard)], err = conflict.ListConflicts(ctx, conn, shardMap, schema)
		}
		return err
	}))
	return append([]conflict.Conflict{}, slices.Concat(conflictsByShard...)...), err
}

// ResolveConflict deletes the row with rowID from its owner, if it is still in a conflict, and returns it.
func (w *Workflow) ResolveConflict(ctx context.Context, rowID string) (*conflict.Row, error) {
	conflicts, err := w.ListConflicts(ctx)
	if err != nil {
		return nil, err
	}
	row := conflict.FindRow(conflicts, rowID)
	if row == nil {
		return nil, newRefusalError("no conflict has a row with id %q; `pgrekey reshard conflicts list` shows the present ones", rowID)
	}
	d := &driver{Workflow: w}
	defer d.connections.CloseConnections(ctx)
	err = d.runOnPrimary(ctx, row.Owner, runRestricted(func(ctx context.Context, conn *pgx.Conn, _ string) error {
		return conflict.DeleteRow(ctx, conn, *row)
	}))
	// Class 23 is an integrity violation, and class P0 an exception that a trigger raised.
	if code := postgres.GetSQLState(err); strings.HasPrefix(code, "23") || strings.HasPrefix(code, "P0") || errors.Is(err, conflict.ErrNotDeleted) {
		return nil, newRefusalError("shard %s refused to delete the row: %w; change or delete one of the rows through the router", row.Owner, err)
	}
	return row, err
}

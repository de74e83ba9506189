package workflow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/drift"
	"github.com/pgrekey/pgrekey/internal/fanout"
	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/source"
	"github.com/pgrekey/pgrekey/internal/target"
	"github.com/pgrekey/pgrekey/internal/timeutil"
	"github.com/pgrekey/pgrekey/internal/twophase"
)

const (
	// closedShardTimeout is the time in which a shard of the layout that no longer serves must commit, or else be skipped.
	closedShardTimeout = 5 * time.Second
	// tableRemovalTimeout extends it for each table once the shard has committed, because the removal alters every table.
	tableRemovalTimeout = 100 * time.Millisecond
)

// abortMove moves traffic back first, and then verifies the ranges that took writes on the new layout.
func (d *driver) abortMove(ctx context.Context, shardMap *shardmap.Map) error {
	move := shardMap.Move
	if move.Moved.CountRanges() > 0 {
		return d.runRollbackCut(ctx, shardMap)
	}
	if move.EverMoved.CountRanges() == 0 || move.Request.SkipVerification {
		return d.enterPhase(ctx, shardMap, shardmap.PhaseAborting)
	}
	return d.verifyRanges(ctx, shardMap, move.EverMoved, func(newest *shardmap.Map) { setPhase(newest, shardmap.PhaseAborting) })
}

func (d *driver) retireMove(ctx context.Context, shardMap *shardmap.Map) error {
	if err := checkFullyMoved(shardMap.Move); err != nil { // A cut was in flight when the request was accepted.
		return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) { newest.Move.Request.IsDone, newest.Move.Request.Error = true, err.Error() })
	}
	return d.verifyRanges(ctx, shardMap, nil, func(newest *shardmap.Map) { setPhase(newest, shardmap.PhaseRetiring) })
}

func checkFullyMoved(move *shardmap.Move) error {
	if movedCount, rangeCount := move.Moved.CountRanges(), move.Target.CountRanges(); movedCount < rangeCount {
		return fmt.Errorf("only %d of %d ranges have moved; run `pgrekey reshard cutover` first", movedCount, rangeCount)
	}
	return nil
}

// removeMove takes the streams and the range fences off the serving layout and ends
// the move. The other layout keeps its data, and its ranges stay closed for good.
func (d *driver) removeMove(ctx context.Context, shardMap *shardmap.Map) error {
	serving, closed, finalPhase := shardMap.Current, shardMap.Move.Target, shardmap.PhaseAborted
	if shardMap.Move.Phase == shardmap.PhaseRetiring {
		serving, closed, finalPhase = closed, serving, shardmap.PhaseRetired
	}
	// A worker that is still running could create its slot again.
	progress := d.collectProgress(ctx, d.Shuffle.View.GetState())
	if index := slices.IndexFunc(serving.Shards, func(shard string) bool { return progress.hosts[shard].GetEpoch() == 0 }); index >= 0 {
		return fmt.Errorf("the agent of shard %s does not answer", serving.Shards[index])
	}
	if slices.ContainsFunc(serving.Shards, func(shard string) bool { return progress.hosts[shard].GetEpoch() < shardMap.Move.PhaseEpoch }) {
		_ = timeutil.Sleep(ctx, progressInterval) // The caller checks ctx.
		return waitingError{errors.New("the agents are stopping the streams")}
	}
	removeStreams := func(ctx context.Context, conn *pgx.Conn, shard string) error {
		schema, err := change.NewSchema(shardMap, shard)
		if err != nil {
			return nil //nolint:nilerr // Nothing is installed without a schema.
		}
		// The coordinator of a prepared transaction can be in the layout that is about to become deletable.
		if err := twophase.WaitUntilFinished(ctx, conn, twophase.ResolutionTimeout); err != nil {
			return err
		}
		if err := source.Remove(ctx, conn, schema); err != nil {
			return fmt.Errorf("remove the outgoing stream: %w", err)
		}
		if err := drift.Remove(ctx, conn); err != nil {
			return err
		}
		return target.Remove(ctx, conn, schema)
	}
	err := d.runExclusively(ctx, shardMap, serving.Shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		if err := removeStreams(ctx, conn, shard); err != nil {
			return err
		}
		return fence.Install(ctx, conn, shardMap, shard)
	})
	if err != nil {
		return err
	}
	// A closed shard takes no writes, so what a failure leaves there retains no WAL.
	fanout.RunOnAll(closed.Shards, func(shard string) {
		if err := d.runOnClosedShard(ctx, shardMap, shard, removeStreams); err != nil {
			d.Logger.Warn("a closed shard keeps the objects of the move", "shard", shard, "error", err)
		}
	})
	return d.updateMove(ctx, shardMap, func(newest *shardmap.Map) {
		setPhase(newest, finalPhase)
		newest.Move.Request.IsDone = true
		newest.Current, newest.LastMove, newest.Move = serving, newest.Move, nil
	})
}

// runOnClosedShard is runExclusively for a shard that may be unreachable or lack a quorum, and must not block the end of the move.
func (d *driver) runOnClosedShard(ctx context.Context, shardMap *shardmap.Map, shard string, run shardFunc) error {
	probeCtx, cancelProbe := context.WithTimeout(ctx, closedShardTimeout)
	defer cancelProbe()
	err := d.runOnPrimary(probeCtx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		_, err := fence.EmitBarrier(ctx, conn)
		return err
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, closedShardTimeout+time.Duration(len(shardMap.Tables))*tableRemovalTimeout)
	defer cancel()
	return d.runExclusively(ctx, shardMap, []string{shard}, run)
}

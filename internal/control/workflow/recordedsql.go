package workflow

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

const (
	// The SQL of the objects is recorded every recordInterval, but for at most 1/recordIdleFactor of the time.
	recordInterval    = 10 * time.Second
	recordIdleFactor  = 50
	maxRecordInterval = time.Minute
)

// newSQLAlignment returns an alignment of all shards of a move if areCopies. Those must have recorded their schema, and have that of shardMap.
func (d *driver) newSQLAlignment(shardMap *shardmap.Map, areCopies bool) *fence.SQLAlignment {
	alignment := &fence.SQLAlignment{RunOnPrimaries: d.runOnPrimaries, Shards: shardMap.GetServingLayout().Shards}
	if areCopies {
		alignment.Shards = shardMap.ListShards()
		alignment.CheckCopy = func(ctx context.Context, conn *pgx.Conn) error {
			if err := drift.CheckRecords(ctx, conn); err != nil {
				return err
			}
			return fence.CheckSchemaVersion(ctx, conn, shardMap.SchemaVersion)
		}
	}
	return alignment
}

// runSQLAlignment ignores DDL that has bypassed the routers in a move. A verification reports that, and maintainRecordedSQL tries again.
func runSQLAlignment(ctx context.Context, alignment *fence.SQLAlignment) error {
	ctx, cancel := context.WithTimeout(ctx, driftCheckTimeout)
	defer cancel()
	err := alignment.AlignShards(ctx)
	if _, isDrift := errors.AsType[*drift.Error](err); isDrift {
		return nil
	}
	return err
}

// maintainRecordedSQL records the objects of DDL without a router, and repeats the alignments that have failed, until ctx ends.
func (w *Workflow) maintainRecordedSQL(ctx context.Context) {
	d := &driver{Workflow: w}
	var alignment *fence.SQLAlignment
	var alignedEpoch int64
	for interval := recordInterval; timeutil.Sleep(ctx, interval) == nil; {
		shardMap, startTime := w.Shuffle.View.GetState().Map, time.Now()
		if shardMap.IsDetached || shardMap.IsUnconfirmed || shardMap.Migration != nil || shardMap.Move.GetCut() != nil {
			continue
		}
		if alignment == nil || shardMap.Epoch != alignedEpoch {
			alignment, alignedEpoch = d.newSQLAlignment(shardMap, shardMap.Move != nil && shardMap.Move.Phase == shardmap.PhaseStreaming), shardMap.Epoch
		}
		if err := runSQLAlignment(ctx, alignment); err != nil {
			w.Logger.Debug("cannot record the SQL of the objects", "error", err)
		}
		d.connections.CloseConnections(ctx)
		interval = min(max(recordInterval, recordIdleFactor*time.Since(startTime)), maxRecordInterval)
	}
}

package restore

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/cluster/eventlog"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
)

// followerTimeout is the wait for a shard without rows, whose absence must not keep another one closed.
const followerTimeout = time.Second

var watermarkLog = eventlog.NewLog[sequence.Watermarks]("sequence_watermarks", 1)

func loadWatermarks(ctx context.Context, store eventlog.Store) (sequence.Watermarks, error) {
	records, err := watermarkLog.ListRecords(ctx, store, 1)
	if len(records) == 0 {
		return sequence.Watermarks{}, err
	}
	return records[0], nil
}

// RaiseWatermarks adds observed to the stored watermarks, above which a repair continues the sequences.
func RaiseWatermarks(ctx context.Context, store eventlog.Store, observed sequence.Watermarks) error {
	watermarks, err := loadWatermarks(ctx, store)
	if err != nil {
		return err
	}
	for name, positions := range observed {
		for shard, position := range positions {
			watermarks.RaiseEntry(name, shard, position)
		}
	}
	return watermarkLog.PutRecord(ctx, store, 0, watermarks)
}

// lossBounds keeps a repeated attempt from adding the margin again.
type lossBounds struct {
	repairID int64
	bounds   sequence.Bounds
}

func (r *repair) openSequences() *sequence.Cluster {
	return &sequence.Cluster{Map: r.shardMap, RunOnPrimaries: r.Primaries.RunOnShards, MaxLockTimeout: sequence.RequiredLockTimeout}
}

// skipLostValues keeps closedShards from issuing a value that they have issued before, or that another shard has issued or can issue.
func (r *repair) skipLostValues(ctx context.Context, closedShards []string) error {
	if len(closedShards) == 0 {
		return nil
	}
	sequences, shards := r.openSequences(), r.listSequenceShards(ctx, closedShards)
	if err := sequences.SeparateClasses(ctx, shards); err != nil {
		return fmt.Errorf("separate the classes of the sequences: %w", err)
	}
	watermarks, err := loadWatermarks(ctx, r.Store)
	if err != nil {
		return err
	}
	hasLoss := map[string]bool{}
	for _, shard := range closedShards {
		hasLoss[shard] = r.hasKnownLoss(shard) && slices.Contains(r.owners, shard)
	}
	bounds, err := sequences.ComputeLossBounds(ctx, shards, watermarks, hasLoss)
	if err != nil {
		return err
	}
	for _, shard := range closedShards {
		repairID := r.groups[shard].RepairID
		if earlier, isFound := r.lossBounds.Load(shard); isFound && earlier.(lossBounds).repairID == repairID {
			bounds[shard] = earlier.(lossBounds).bounds
		}
		r.lossBounds.Store(shard, lossBounds{repairID, bounds[shard]})
	}
	return sequences.AdvanceShards(ctx, closedShards, bounds)
}

// listSequenceShards returns the owners, closedShards and, after a known loss, the followers that answer.
func (r *repair) listSequenceShards(ctx context.Context, closedShards []string) []string {
	shards := slices.Concat(r.owners, closedShards)
	if r.shardMap.Move.IsFencedByRange() && slices.ContainsFunc(closedShards, r.hasKnownLoss) {
		ctx, cancel := context.WithTimeout(ctx, followerTimeout)
		defer cancel()
		shards = slices.AppendSeq(shards, maps.Keys(fanout.CollectResults(r.shardMap.ListShards(), func(shard string) (any, error) {
			return nil, r.Primaries.RunOnShard(ctx, shard, func(context.Context, *pgx.Conn, string) error { return nil })
		})))
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

func (r *repair) hasKnownLoss(shard string) bool { return r.groups[shard].IsClosedAfterLoss() }

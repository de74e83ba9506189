package workflow

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	flowTimeout         = 30 * time.Second
	flowConnectionCount = 4
)

// The characters of Snapshot.RangeOwners.
const (
	OwnerOld      = 'o'
	OwnerNew      = 'n'
	OwnerCutting  = 'c'
	OwnerConflict = 'x'
)

// Snapshot is a Status with the ranges and shards of the same map.
type Snapshot struct {
	Status *Status `json:"status"`
	// RangeOwners has one character for each range that moves, and RangeShards its index in NewShards.
	RangeOwners string   `json:"range_owners"`
	RangeShards []int    `json:"range_shards"`
	NewShards   []string `json:"new_shards"`
	// StartTime is that of the move, or zero.
	StartTime time.Time `json:"start_time,omitzero"`
}

// Flow has the COPY data that each new shard has committed from each old one.
type Flow struct {
	Time      time.Time `json:"time"`
	LayoutID  int       `json:"layout_id"`
	OldShards []string  `json:"old_shards"`
	// Bytes is by index of the new shard, then by index in OldShards. A shard that did not answer has nil.
	Bytes [][]int64 `json:"bytes"`
	// IsFinal is true if the backfill had ended and every shard answered.
	IsFinal bool `json:"is_final"`
}

// GetSnapshot is GetStatus with the owner of each range.
func (w *Workflow) GetSnapshot(ctx context.Context) (*Snapshot, error) {
	state, err := w.loadState(ctx)
	if err != nil {
		return nil, err
	}
	progress := w.collectStreamProgress(ctx, state)
	snapshot := &Snapshot{Status: w.readStatus(ctx, state, progress), RangeShards: []int{}, NewShards: []string{}}
	move := cmp.Or(state.Map.Move, state.Map.LastMove)
	if move == nil {
		return snapshot, nil
	}
	snapshot.StartTime = move.PhaseStartTimes[shardmap.PhaseProvisioning]
	owners := slices.Repeat([]byte{OwnerOld}, move.Target.CountRanges())
	markRanges := func(ranges []int, owner byte) {
		for _, rangeIndex := range ranges {
			owners[rangeIndex] = owner
		}
	}
	markRanges(move.ListMovedRanges(), OwnerNew)
	markRanges(slices.Concat(progress.listParkedRanges(state.Map.Current), progress.listParkedRanges(move.Target)), OwnerConflict)
	if move.Cut != nil {
		markRanges(move.Cut.Ranges, OwnerCutting)
	}
	var assignedOwners []byte
	for _, rangeIndex := range move.Target.ListAllRanges() {
		assignedOwners, snapshot.RangeShards = append(assignedOwners, owners[rangeIndex]), append(snapshot.RangeShards, move.Target.RangeShards[rangeIndex])
	}
	snapshot.RangeOwners, snapshot.NewShards = string(assignedOwners), move.Target.Shards
	return snapshot, nil
}

// MeasureFlow connects to every new shard. It returns nil in the phases without streams.
func (w *Workflow) MeasureFlow(ctx context.Context) *Flow {
	ctx, cancel := context.WithTimeout(ctx, flowTimeout)
	defer cancel()
	state := w.Shuffle.View.GetState()
	move := state.Map.Move
	if !move.IsFencedByRange() {
		return nil
	}
	flow := &Flow{LayoutID: move.Target.ID, OldShards: state.Map.ListSources(), Bytes: make([][]int64, len(move.Target.Shards))}
	var queries errgroup.Group
	queries.SetLimit(flowConnectionCount)
	for shardIndex, shard := range move.Target.Shards {
		queries.Go(func() error {
			d := &driver{Workflow: w}
			defer d.connections.CloseConnections(ctx)
			ctx, cancel := context.WithTimeout(ctx, progressTimeout)
			defer cancel()
			return d.runOnPrimary(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
				return conn.QueryRow(ctx, `SELECT array(SELECT coalesce(sum(byte_count), 0)::bigint
					FROM unnest($1::text[]) WITH ORDINALITY AS old (source, ordinal) LEFT JOIN pgrekey.copy_progress USING (source)
					GROUP BY ordinal ORDER BY ordinal)`, flow.OldShards).Scan(&flow.Bytes[shardIndex])
			})
		})
	}
	flow.IsFinal = queries.Wait() == nil && move.Phase != shardmap.PhaseCopying
	flow.Time = time.Now()
	return flow
}

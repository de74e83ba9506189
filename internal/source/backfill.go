package source

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/shuffle/shufflepb"
)

// CopyBudgetBytes bounds the rows that a process has read and its destinations have not committed.
const CopyBudgetBytes = 96 << 20

// errSnapshotExpired ends a worker between two chunks.
var errSnapshotExpired = errors.New("the snapshot has reached its maximum age")

// runBackfill completes the copy, from as many snapshots as their maximum age requires. It closes copySnapshot.
func (r *Reader) runBackfill(ctx context.Context, copySnapshot *snapshot, states []*shufflepb.StreamState) error {
	for {
		err := r.copyTables(ctx, copySnapshot, states)
		copySnapshot.close(ctx)
		if !errors.Is(err, errSnapshotExpired) {
			return err
		}
		if err := r.Pacer.WaitUntilResumed(ctx); err != nil {
			return err
		}
		if states, err = r.readDestinationStates(ctx); err != nil {
			return err
		}
		if copySnapshot, err = r.openDurableSnapshot(ctx, ""); err != nil {
			return err
		}
	}
}

// copyTables sends every row of the generation's ranges that a destination lacks.
func (r *Reader) copyTables(ctx context.Context, copySnapshot *snapshot, states []*shufflepb.StreamState) error {
	var keylessCopies, copies []*tableCopy
	schedule := newReadSchedule(len(copySnapshot.conns))
	if ranges := shardmap.RangeSet(states[0].GetCopiedRanges()); ranges.CountRanges() > 0 {
		for _, table := range r.Schema.Tables {
			next := &tableCopy{reader: r, snapshot: copySnapshot, table: table, ranges: ranges, schedule: schedule}
			if err := next.planChunks(ctx, states); err != nil {
				return fmt.Errorf("table %s: %w", table.QuotedName, err)
			}
			if table.IsKeyless() {
				keylessCopies = append(keylessCopies, next)
			} else {
				copies = append(copies, next)
			}
		}
	}
	r.copies.Store(new(slices.Concat(keylessCopies, copies)))
	// Keyless tables come first, because their copy cannot be resumed.
	if err := runCopies(ctx, copySnapshot.conns, keylessCopies); err != nil {
		return err
	}
	if err := runCopies(ctx, copySnapshot.conns, copies); err != nil {
		return err
	}
	_, err := callDestinations(ctx, r, shufflepb.ShuffleClient.FinishCopy, func(stream *shufflepb.Stream) *shufflepb.Stream { return stream })
	return err
}

func runCopies(ctx context.Context, conns []*pgx.Conn, copies []*tableCopy) error {
	// The group also runs the deliveries, so a worker reads on while earlier chunks commit.
	group, groupCtx := errgroup.WithContext(ctx)
	for _, next := range copies {
		next.skipLaterBlocks(groupCtx, group)
	}
	var isExpired atomic.Bool
	for _, conn := range conns {
		group.Go(func() error {
			for _, next := range copies {
				if err := next.copyChunks(groupCtx, conn, group); errors.Is(err, errSnapshotExpired) {
					isExpired.Store(true) // Returning it would cancel the deliveries.
					break
				} else if err != nil {
					return fmt.Errorf("table %s: %w", next.table.QuotedName, err)
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil || !isExpired.Load() {
		return err
	}
	return errSnapshotExpired
}

// EstimateRemainingBytes returns the size on disk of what the backfill has yet to read.
func (r *Reader) EstimateRemainingBytes() (byteCount int64) {
	if copies := r.copies.Load(); copies != nil {
		for _, next := range *copies {
			byteCount += next.planner.estimateRemainingBytes()
		}
	}
	return byteCount
}

package target

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// collectFunc queues a transaction's bookkeeping in batch, and adds its changes to
// coalescer, at once or from a callback of batch. It runs again if the transaction is repeated.
type collectFunc func(batch *pgx.Batch, coalescer *change.Coalescer) error

// commitChanges applies changes and their bookkeeping in one transaction.
// The unique indexes must exist. The caller holds applyMutex.
func (a *Applier) commitChanges(ctx context.Context, s *session, collect collectFunc) error {
	commit := func() error {
		return postgres.ExecuteDurably(s.conn.PgConn(), func() error { return a.runApplyTransaction(ctx, s, collect) })
	}
	err := commit()
	if !isConflict(err) {
		return err
	}
	if _, err := s.conn.Exec(ctx, "ROLLBACK"); err != nil {
		return err
	}
	a.mayHaveParkedRows = true
	return commit()
}

func (a *Applier) runApplyTransaction(ctx context.Context, s *session, collect collectFunc) error {
	var owned pgtype.Bits
	batch, coalescer := &pgx.Batch{}, change.NewCoalescer(a.Schema)
	batch.Queue("BEGIN")
	// A plan made while a table was small would keep scanning it.
	batch.Queue("SELECT readable, set_config('enable_seqscan', 'off', true) FROM pgrekey.shard_state WHERE range_layout_id = $1", a.Schema.RangeLayout.ID).
		QueryRow(func(row pgx.Row) error { return row.Scan(&owned, nil) })
	if err := collect(batch, coalescer); err != nil {
		return err
	}
	if err := s.conn.SendBatch(ctx, batch).Close(); err != nil {
		return err
	}
	changes := a.listFollowerChanges(coalescer.NetChanges, owned.Bytes)
	a.mayHaveParkedRows = a.mayHaveParkedRows ||
		slices.ContainsFunc(changes, func(net *change.NetChange) bool { return a.Schema.Tables[net.TableIndex].HasDeferrableIndex() })
	if err := a.applyChanges(ctx, s, changes); err != nil {
		return err
	}
	if !a.mayHaveParkedRows {
		_, err := s.conn.Exec(ctx, "COMMIT")
		return err
	}
	parkedRanges, err := a.unparkRows(ctx, s)
	if err != nil {
		return err
	}
	// No reply may report fewer parked rows than a failover could restore.
	if err := s.executeDurably(ctx, "COMMIT"); err != nil {
		return err
	}
	a.mayHaveParkedRows = len(parkedRanges) > 0
	a.stateMutex.Lock()
	defer a.stateMutex.Unlock()
	a.parkedRanges = parkedRanges
	return nil
}

// listFollowerChanges omits the changes to owned ranges. A cut drains the stream before the
// follower serves, so only a write that bypassed the source's fence can arrive for such a range.
func (a *Applier) listFollowerChanges(netChanges []change.NetChange, owned shardmap.RangeSet) []*change.NetChange {
	changes := make([]*change.NetChange, 0, len(netChanges))
	for index := range netChanges {
		if !owned.Contains(netChanges[index].Range) {
			changes = append(changes, &netChanges[index])
		}
	}
	if droppedCount := len(netChanges) - len(changes); droppedCount > 0 {
		a.Logger.Warn("ignored changes to follower rows of another shard", "row_count", droppedCount)
	}
	return changes
}

// applyChanges deletes first, so that a unique value is released before another row takes it.
func (a *Applier) applyChanges(ctx context.Context, s *session, changes []*change.NetChange) (err error) {
	var missing []*change.NetChange
	if !a.mayHaveParkedRows {
		if changes, missing, err = a.applyInParallel(ctx, s, changes); err != nil {
			return err
		}
	}
	writer := &rowWriter{applier: a, session: s, isParking: a.mayHaveParkedRows}
	for _, net := range changes {
		writer.queueRemoval(ctx, net)
	}
	for _, net := range changes {
		writer.queueWrite(ctx, net)
	}
	moreMissing, err := writer.flush(ctx)
	if err != nil {
		return err
	}
	return writer.insertMissingRows(ctx, append(missing, moreMissing...))
}

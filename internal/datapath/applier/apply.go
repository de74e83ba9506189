package applier

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/base/blocker"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/exemption"
)

// changeApplier runs the transactions that apply changes, for the tail and for the inbox.
type changeApplier struct {
	*environment
	// hasUnsweptRows is true if rows have been parked outside its transactions since the last one began.
	hasUnsweptRows atomic.Bool
	// hasSweepBacklog is parkedSweep.hasBacklog after the last commit.
	hasSweepBacklog atomic.Bool
	// refusedRows lasts while a row is parked because of an error.
	refusedRows *blocker.Wait

	// mutex guards the fields below, and is held by every transaction.
	mutex sync.Mutex
	// isParking makes every changed row pass through its parked table.
	isParking bool
	sweep     parkedSweep
	sweepTime time.Time
	// references describes referencesSchema.
	references       *assumedReferences
	referencesSchema *change.Schema
}

// applyTransaction is one attempt of commitDeliveries.
type applyTransaction struct {
	*changeApplier
	session        *session
	owned          shardmap.RangeSet
	verificationID int64
	// parked has the rows that the transaction or its workers have written to parked tables.
	parked tupleSet
	// screensRows leaves the rows parked that would fail the transaction.
	screensRows bool
	// refusal is the error of such a row, or nil.
	refusal error
	// compressionMethod replaces the default unless it is empty.
	compressionMethod string
	// hasReferenceChanges is true once it has called prepareReferenceChanges.
	hasReferenceChanges bool
}

// recordParkedRows follows the commit of another transaction that has parked rows.
func (a *changeApplier) recordParkedRows() { a.hasUnsweptRows.Store(true) }

func (a *changeApplier) hasParkedRows() bool {
	return a.hasUnsweptRows.Load() || len(a.streams.getParkedRanges()) > 0
}

// waitForTransaction returns when every later commit belongs to a transaction that began after the call.
func (a *changeApplier) waitForTransaction() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
}

// commitDeliveries applies deliveries, sets their missing rows, calls recordProgress and commits. It
// does all of that again if the transaction must be repeated. The unique indexes must exist.
func (a *changeApplier) commitDeliveries(ctx context.Context, s *session, deliveries []*delivery, recordProgress func() error) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.hasUnsweptRows.Swap(false) {
		a.isParking, a.sweep = true, newSweepOfUnknownRows(a.Schema.RangeLayout.CountRanges())
	}
	screensRows := false
	compressionMethod, untriedMethods, wait := "", compressionMethods, blocker.NewWait(ctx)
	defer wait.End()
	commit := func() error {
		t := &applyTransaction{changeApplier: a, session: s, parked: tupleSet{}, screensRows: screensRows, compressionMethod: compressionMethod}
		return postgres.ExecuteDurably(s.conn.PgConn(), func() error { return t.runSteps(ctx, deliveries, recordProgress) })
	}
	for conflictCount := 0; ; {
		err := a.exemptions.commitWithExemptions(ctx, s, commit)
		switch {
		case isConflict(err) && conflictCount < maxConflictCount:
			conflictCount, a.isParking = conflictCount+1, true
		case errors.Is(err, errOpenKeyReuse):
			a.isParking = true
		case !screensRows && exemption.CanResolve(err):
			if !a.isParking {
				a.Logger.Warn("parking rows that the schema refuses, until later changes replace them", "error", err)
			}
			screensRows, a.isParking = true, true
		case isSizeLimitError(err) && len(untriedMethods) > 0: // The index of a parked table has refused a key.
			compressionMethod, untriedMethods = untriedMethods[0], untriedMethods[1:]
		case !isLockFailure(err):
			return err
		}
		wait.RecordError(fmt.Errorf("apply changes: %w", err))
		if _, err := s.conn.Exec(ctx, "ROLLBACK"); err != nil {
			return err
		}
	}
}

func (t *applyTransaction) runSteps(ctx context.Context, deliveries []*delivery, recordProgress func() error) error {
	if err := t.beginTransaction(ctx); err != nil {
		return err
	}
	if err := t.applyDeliveries(ctx, deliveries); err != nil {
		return err
	}
	if err := recordProgress(); err != nil {
		return err
	}
	if t.isParking || t.hasReferenceChanges || len(t.parked) > 0 || len(t.sweep.ranges) > 0 || t.sweep.hasBacklog ||
		time.Since(t.sweepTime) > unparkInterval {
		return t.commitWithSweep(ctx)
	}
	_, err := t.session.conn.Exec(ctx, "COMMIT")
	return err
}

func (t *applyTransaction) beginTransaction(ctx context.Context) error {
	var owned pgtype.Bits
	batch := &pgx.Batch{}
	batch.Queue("BEGIN")
	if t.compressionMethod != "" {
		batch.Queue(formatCompressionSetting(t.compressionMethod))
	}
	// A plan made while a table was small would keep scanning it.
	batch.Queue(`SELECT readable, set_config('enable_seqscan', 'off', true), set_config('lock_timeout', $2, true)
		FROM pgrekey.shard_state WHERE range_layout_id = $1`, t.Schema.RangeLayout.ID, applyLockTimeout).
		QueryRow(func(row pgx.Row) error { return row.Scan(&owned, nil, nil) })
	batch.Queue(recordingQuery).QueryRow(func(row pgx.Row) error { return row.Scan(&t.verificationID) })
	err := t.session.conn.SendBatch(ctx, batch).Close()
	t.owned = owned.Bytes
	return err
}

func (t *applyTransaction) commitWithSweep(ctx context.Context) error {
	sweep, err := t.unparkRows(ctx)
	if err != nil {
		return err
	}
	// No reply may report fewer parked rows than a failover could restore.
	if err := t.session.executeDurably(ctx, "COMMIT"); err != nil {
		return err
	}
	t.sweep, t.sweepTime, t.isParking = sweep, time.Now(), t.isParking && len(sweep.ranges) > 0
	t.hasSweepBacklog.Store(sweep.hasBacklog)
	t.streams.setParkedRanges(sweep.ranges)
	t.reportRefusedRows()
	return nil
}

func (t *applyTransaction) applyDeliveries(ctx context.Context, deliveries []*delivery) error {
	var keyed, keyless []*change.NetChange
	for _, next := range deliveries {
		keyed = next.appendChanges(keyed, t.Schema, false)
	}
	missing, err := t.applyChanges(ctx, keyed)
	if err != nil {
		return err
	}
	missingBySource := map[string][]*change.NetChange{}
	for _, net := range missing {
		missingBySource[net.Source] = append(missingBySource[net.Source], net)
	}
	for _, next := range deliveries {
		next.missing = missingBySource[next.source]
		if next.isComplete() {
			keyless = next.appendChanges(keyless, t.Schema, true)
		}
	}
	_, err = t.applyChanges(ctx, keyless)
	return err
}

// applyChanges returns the changes whose rows must be fetched. Either all tables of changes have a key, or none.
func (t *applyTransaction) applyChanges(ctx context.Context, changes []*change.NetChange) ([]*change.NetChange, error) {
	changes, err := t.removeOwnedChanges(ctx, changes)
	if err != nil || len(changes) == 0 {
		return nil, err
	}
	t.isParking = t.isParking ||
		slices.ContainsFunc(changes, func(net *change.NetChange) bool { return t.Schema.Tables[net.TableIndex].HasDeferrableIndex() })
	missing, err := t.writeRows(ctx, changes)
	if err != nil {
		return nil, wrapWriteError(t.Schema, err, listTableIndexes(changes)...)
	}
	return missing, t.recordChanges(ctx, changes)
}

// removeOwnedChanges omits the changes to owned ranges. A cut drains the stream before the
// follower serves, so only a write that bypassed the source's fence can arrive for such a range.
func (t *applyTransaction) removeOwnedChanges(ctx context.Context, changes []*change.NetChange) ([]*change.NetChange, error) {
	if err := t.checkNotClosing(changes); err != nil {
		return nil, err
	}
	var ranges []int
	followed := slices.DeleteFunc(changes, func(net *change.NetChange) bool {
		isOwned := t.owned.Contains(net.Range)
		if isOwned {
			ranges = append(ranges, net.Range)
		}
		return isOwned
	})
	return followed, t.recordDivergence(ctx, ranges, "ignored changes to follower rows of another shard")
}

// checkNotClosing postpones changes to a range that a rollback has closed on this shard, until that cut is decided. If it is
// aborted, the shard serves those rows again, and such a change was an eviction (shardmap.Move.MayHaveEvictions).
func (t *applyTransaction) checkNotClosing(changes []*change.NetChange) error {
	move := t.Shuffle.View.GetState().Map.Move
	if move == nil || !move.MayHaveEvictions {
		return nil
	}
	closing := move.GetOwnedRanges(t.Schema.Shard).Subtract(t.owned)
	if index := slices.IndexFunc(changes, func(net *change.NetChange) bool { return closing.Contains(net.Range) }); index >= 0 {
		return fmt.Errorf("a change to range %d waits for the decision of its cut", changes[index].Range)
	}
	return nil
}

// writeRows deletes first, so that a unique value is released before another row takes it.
func (t *applyTransaction) writeRows(ctx context.Context, changes []*change.NetChange) (missing []*change.NetChange, err error) {
	referenceChanges, changes := t.splitReferenceChanges(changes)
	removals := changes
	if !t.isParking && len(changes) > 0 && !t.Schema.Tables[changes[0].TableIndex].IsKeyless() {
		if removals, changes, missing, err = t.applyInParallel(ctx, changes); err != nil {
			return nil, err
		}
	}
	removals, changes = slices.Concat(removals, referenceChanges), slices.Concat(changes, referenceChanges)
	if t.owned.CountRanges() > 0 && len(changes) > 0 {
		if len(referenceChanges) > 0 {
			err = t.prepareReferenceChanges(ctx)
		} else {
			_, err = t.session.conn.Exec(ctx, limitIdleTimeSQL)
		}
		if err != nil {
			return nil, err
		}
	}
	writer := &rowWriter{schema: t.Schema, session: t.session, isParking: t.isParking, missing: missing, parked: t.parked}
	if err := writer.findRowHints(ctx, removals); err != nil {
		return nil, err
	}
	for _, net := range removals {
		writer.queueRemoval(ctx, net)
	}
	for _, net := range changes {
		writer.queueWrite(ctx, net)
	}
	if err := writer.flushWrites(ctx); err != nil {
		return nil, err
	}
	return writer.missing, t.recordDivergence(ctx, writer.divergentRanges, absentRowReason)
}

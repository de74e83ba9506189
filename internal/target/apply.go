package target

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/change"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/shuffle"
	"github.com/pgrekey/pgrekey/internal/shuffle/shufflepb"
)

// fetchTimeout bounds how long an unreachable source delays the changes of the others.
const fetchTimeout = 2 * time.Second

// collectFunc queues a transaction's bookkeeping in batch, and adds its changes to
// coalescer, at once or from a callback of batch. It runs again if the transaction is repeated.
type collectFunc func(batch *pgx.Batch, coalescer *change.Coalescer) error

// commitChanges applies changes and their bookkeeping in one transaction. The
// caller holds writeMutex. canUnpark is false while unique indexes may be missing.
func (a *Applier) commitChanges(ctx context.Context, s *session, canUnpark bool, collect collectFunc) error {
	commit := func() error {
		return postgres.ExecuteDurably(s.conn.PgConn(), func() error { return a.runApplyTransaction(ctx, s, canUnpark, collect) })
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

func (a *Applier) runApplyTransaction(ctx context.Context, s *session, canUnpark bool, collect collectFunc) error {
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
	// A cut drains the stream before the follower serves, so only a write that
	// bypassed the source's fence can arrive for a range that this shard owns.
	changes := slices.DeleteFunc(coalescer.NetChanges, func(net change.NetChange) bool { return shardmap.RangeSet(owned.Bytes).Contains(net.Range) })
	if droppedCount := len(coalescer.NetChanges) - len(changes); droppedCount > 0 {
		a.Logger.Warn("ignored changes to follower rows of another shard", "row_count", droppedCount)
	}
	a.mayHaveParkedRows = a.mayHaveParkedRows ||
		slices.ContainsFunc(changes, func(net change.NetChange) bool { return a.Schema.Tables[net.TableIndex].HasDeferrableIndex() })
	writer := &rowWriter{applier: a, session: s, isParking: a.mayHaveParkedRows}
	if err := writer.applyChanges(ctx, changes); err != nil {
		return err
	}
	if !writer.isParking || !canUnpark {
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

// rowWriter pipelines one prepared statement per row.
type rowWriter struct {
	applier *Applier
	session *session
	// isParking moves each changed row to the parked table first, where no unique index can refuse it.
	isParking bool

	batch pgconn.Batch
	// updates has, for each queued statement, its change if it is an update, or nil.
	updates []*change.NetChange
	err     error
}

// applyChanges deletes first, so that a unique value is released before another row takes it.
func (w *rowWriter) applyChanges(ctx context.Context, changes []change.NetChange) error {
	for index := range changes {
		w.queueRemoval(ctx, &changes[index])
	}
	var missing []*change.NetChange
	for index := range changes {
		switch net := &changes[index]; {
		case w.applier.Schema.Tables[net.TableIndex].IsKeyless():
			for range net.AddedCount {
				w.queueStatement(ctx, operationInsert, net)
			}
		case net.Kind == change.KindUpdate:
			w.queueStatement(ctx, operationUpdate, net)
		case net.Kind == change.KindInsert && isComplete(net.Values):
			w.queueStatement(ctx, operationInsert, net)
		case net.Kind == change.KindInsert:
			missing = append(missing, net)
		}
	}
	unmatched, err := w.flush(ctx)
	if err != nil {
		return err
	}
	return w.insertMissingRows(ctx, append(missing, unmatched...))
}

// queueRemoval queues what precedes the inserts and updates: parking the row, and deleting it.
func (w *rowWriter) queueRemoval(ctx context.Context, net *change.NetChange) {
	rowCount, needsDelete := 1, net.Kind == change.KindDelete || net.Kind == change.KindInsert && (net.IsReplacement || w.isParking)
	if w.applier.Schema.Tables[net.TableIndex].IsKeyless() {
		rowCount, needsDelete = -net.AddedCount, true
	}
	for range rowCount {
		if w.isParking {
			w.queueStatement(ctx, operationPark, net)
		}
		if needsDelete {
			w.queueStatement(ctx, operationDelete, net)
		}
	}
}

// insertMissingRows repairs rows that moved to an already copied block before a resumed copy reached them.
func (w *rowWriter) insertMissingRows(ctx context.Context, missing []*change.NetChange) error {
	for _, net := range missing {
		exists, err := w.completeRow(ctx, net)
		if err != nil {
			return fmt.Errorf("fetch a row from shard %s: %w", net.Source, err)
		}
		w.queueStatement(ctx, operationDelete, net)
		if exists { // Otherwise a later change deletes it.
			w.queueStatement(ctx, operationInsert, net)
		}
	}
	_, err := w.flush(ctx)
	return err
}

// completeRow fills the absent values of net from its source, and reports whether the row still exists there.
func (w *rowWriter) completeRow(ctx context.Context, net *change.NetChange) (bool, error) {
	if isComplete(net.Values) {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	response, err := shuffle.Call(ctx, w.applier.Shuffle, net.Source, shufflepb.ShuffleClient.FetchRow, &shufflepb.FetchRowRequest{Source: net.Source, Change: net.Encode()})
	if err != nil || len(response.GetChange()) == 0 {
		return false, err
	}
	current, err := w.applier.Schema.Decode(response.GetChange())
	if err == nil {
		change.FillAbsentValues(net.Values, current.Values)
	}
	return true, err
}

func isComplete(values []change.Value) bool {
	return !slices.ContainsFunc(values, func(value change.Value) bool { return !value.IsPresent })
}

// queueStatement adds a statement to the batch. flush returns its error.
func (w *rowWriter) queueStatement(ctx context.Context, operation operation, net *change.NetChange) {
	if w.err != nil {
		return
	}
	statement, parameters := bindRowStatement(w.applier.Schema.Tables[net.TableIndex], operation, w.isParking, net.Values)
	var name string
	if name, w.err = w.session.prepareRowStatement(ctx, statement); w.err != nil {
		return
	}
	w.batch.ExecPrepared(name, parameters, []int16{pgx.BinaryFormatCode}, nil)
	if operation != operationUpdate {
		net = nil
	}
	w.updates = append(w.updates, net)
}

// flush runs the queued statements, and returns the updates that matched no row.
func (w *rowWriter) flush(ctx context.Context) ([]*change.NetChange, error) {
	if w.err != nil || len(w.updates) == 0 {
		return nil, w.err
	}
	results, err := w.session.conn.PgConn().ExecBatch(ctx, &w.batch).ReadAll()
	if err != nil {
		return nil, err
	}
	if len(results) != len(w.updates) {
		return nil, fmt.Errorf("%d statements returned %d results", len(w.updates), len(results))
	}
	var unmatched []*change.NetChange
	for index, net := range w.updates {
		if net != nil && results[index].CommandTag.RowsAffected() == 0 {
			unmatched = append(unmatched, net)
		}
	}
	w.batch, w.updates = pgconn.Batch{}, nil
	return unmatched, nil
}

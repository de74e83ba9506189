package target

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/change"
)

// rowWriter pipelines one prepared statement per row.
type rowWriter struct {
	applier *Applier
	session *session
	// isParking moves each changed row to the parked table first, where no unique index can refuse it.
	isParking bool

	batch pgconn.Batch
	// updates has, for each queued statement, its change if it is an update, or nil.
	updates []*change.NetChange
	// missing has the inserts that lack a value.
	missing []*change.NetChange
	err     error
}

// queueWrite queues the insert or update of net.
func (w *rowWriter) queueWrite(ctx context.Context, net *change.NetChange) {
	switch {
	case w.applier.Schema.Tables[net.TableIndex].IsKeyless():
		for range net.AddedCount {
			w.queueStatement(ctx, operationInsert, net)
		}
	case net.Kind == change.KindUpdate:
		w.queueStatement(ctx, operationUpdate, net)
	case net.Kind == change.KindInsert && isComplete(net.Values):
		w.queueStatement(ctx, operationInsert, net)
	case net.Kind == change.KindInsert:
		w.missing = append(w.missing, net)
	}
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
	if err := w.applier.completeRows(ctx, missing); err != nil {
		return err
	}
	for _, net := range missing {
		w.queueStatement(ctx, operationDelete, net)
		if isComplete(net.Values) { // Otherwise a later change deletes it.
			w.queueStatement(ctx, operationInsert, net)
		}
	}
	_, err := w.flush(ctx)
	return err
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

// flush runs the queued statements, and returns the changes for insertMissingRows: w.missing, and the updates that matched no row.
func (w *rowWriter) flush(ctx context.Context) ([]*change.NetChange, error) {
	if w.err != nil {
		return nil, w.err
	}
	missing := w.missing
	if w.missing = nil; len(w.updates) == 0 {
		return missing, nil
	}
	results, err := w.session.conn.PgConn().ExecBatch(ctx, &w.batch).ReadAll()
	if err != nil {
		return nil, err
	}
	if len(results) != len(w.updates) {
		return nil, fmt.Errorf("%d statements returned %d results", len(w.updates), len(results))
	}
	for index, net := range w.updates {
		if net != nil && results[index].CommandTag.RowsAffected() == 0 {
			missing = append(missing, net)
		}
	}
	w.batch, w.updates = pgconn.Batch{}, nil
	return missing, nil
}

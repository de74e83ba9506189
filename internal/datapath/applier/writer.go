package applier

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/model/change"
)

var binaryFormat = []int16{pgx.BinaryFormatCode}

// rowWriter pipelines one prepared statement per row.
type rowWriter struct {
	schema  *change.Schema
	session *session
	// isParking moves each changed row to the parked table first, where no unique index can refuse it.
	isParking bool

	// rowHints has the text of the probable ctids of the rows that a change removes from a keyless table.
	rowHints map[*change.NetChange][][]byte

	queued      []rowOperation
	queuedBytes int
	// missing has the changes that lack a value and have no row to take it from.
	missing []*change.NetChange
	// divergentRanges has the range of each change whose absent row shows a difference. See divergence.go.
	divergentRanges []int
	// parked receives the rows that are written to parked tables.
	parked tupleSet
	err    error
}

// rowOperation is one statement of a batch.
type rowOperation struct {
	operation operation
	net       *change.NetChange
	isParked  bool
	// isRepeated is true for the second attempt of a delete.
	isRepeated bool

	// queueOperation sets these fields.
	statement     rowStatement
	statementName string
	parameters    []change.Value
}

// queueWrite queues the insert or update of net.
func (w *rowWriter) queueWrite(ctx context.Context, net *change.NetChange) {
	switch {
	case w.schema.Tables[net.TableIndex].IsKeyless():
		for range net.AddedCount + net.RemovedCount {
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
	if w.schema.Tables[net.TableIndex].IsKeyless() {
		rowCount, needsDelete = net.RemovedCount, true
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

func isComplete(values []change.Value) bool {
	return !slices.ContainsFunc(values, func(value change.Value) bool { return !value.IsPresent })
}

// queueStatement adds a statement to the batch. flush returns its error.
func (w *rowWriter) queueStatement(ctx context.Context, operation operation, net *change.NetChange) {
	w.queueOperation(ctx, rowOperation{operation: operation, net: net, isParked: w.isParking})
}

func (w *rowWriter) queueOperation(ctx context.Context, next rowOperation) {
	if w.err != nil {
		return
	}
	statement, values := bindRowStatement(w.schema.Tables[next.net.TableIndex], next.operation, next.isParked, next.net.Values)
	if statement.table.IsKeyless() && next.operation != operationInsert && next.operation != operationHash {
		if statement.indexTerms, w.err = w.session.chooseIndexTerms(ctx, statement.table, next.net.Values); w.err != nil {
			return
		}
	}
	removesLiveRow := next.operation == operationPark || next.operation == operationDelete && !next.isParked
	if hints := w.rowHints[next.net]; removesLiveRow && len(hints) > 0 {
		statement.hasHint, values, w.rowHints[next.net] = true, append(values, change.Value{Data: hints[0], IsText: true}), hints[1:]
	}
	next.statement, next.parameters = statement, values
	if next.statementName, w.err = w.session.prepareRowStatement(ctx, statement); w.err != nil {
		return
	}
	w.queued = append(w.queued, next)
	for _, value := range values {
		w.queuedBytes += len(value.Data)
	}
}

// executeQueued sends the queued statements in one batch.
func (w *rowWriter) executeQueued(ctx context.Context) ([]*pgconn.Result, error) {
	if err := w.session.stopIdleTimer(w.queuedBytes); err != nil {
		return nil, err
	}
	batch := &pgconn.Batch{}
	for _, next := range w.queued {
		parameters, formatCodes := change.BindValues(next.parameters)
		if next.statementName == "" {
			batch.ExecParams(next.statement.formatSQL(), parameters, nil, formatCodes, binaryFormat)
		} else {
			batch.ExecPrepared(next.statementName, parameters, formatCodes, binaryFormat)
		}
	}
	return w.session.conn.PgConn().ExecBatch(ctx, batch).ReadAll()
}

// flushWrites runs the queued statements, and those that their results require.
func (w *rowWriter) flushWrites(ctx context.Context) error {
	for w.err == nil && len(w.queued) > 0 {
		queued := w.queued
		results, err := w.executeQueued(ctx)
		if err != nil {
			return err
		}
		if len(results) != len(queued) {
			return fmt.Errorf("%d statements returned %d results", len(queued), len(results))
		}
		w.queued, w.queuedBytes = nil, 0
		for index, finished := range queued {
			if result := results[index]; result.CommandTag.RowsAffected() == 0 {
				w.handleAbsentRow(ctx, finished)
			} else if len(result.Rows) > 0 && (finished.isParked || finished.operation == operationPark) {
				w.recordParkedRows(finished.net.TableIndex, result.Rows)
			}
		}
	}
	return w.err
}

func (w *rowWriter) recordParkedRows(tableIndex int, rows [][][]byte) {
	for _, row := range rows {
		w.parked[tableIndex] = append(w.parked[tableIndex], decodeTupleID(row[0]))
	}
}

// handleAbsentRow repeats on the parked table what found no live row, because a writer may have parked it (fence/follower.sql).
// The statement on the live table has waited for that writer.
func (w *rowWriter) handleAbsentRow(ctx context.Context, finished rowOperation) {
	table, isUpdate := w.schema.Tables[finished.net.TableIndex], finished.operation == operationUpdate
	if finished.isParked && (isUpdate || finished.operation == operationDelete) && canIndexHideRow(w.schema, finished.net) {
		w.divergentRanges = append(w.divergentRanges, finished.net.Range)
	}
	switch {
	case !finished.isParked && (isUpdate || finished.operation == operationDelete):
		finished.isParked = true
		w.queueOperation(ctx, finished)
	case isUpdate && isComplete(finished.net.Values): // The row moved to a block that was already copied.
		w.queueStatement(ctx, operationDelete, finished.net)
		w.queueStatement(ctx, operationInsert, finished.net)
	case isUpdate:
		w.missing = append(w.missing, finished.net)
	case finished.operation != operationDelete || !table.IsKeyless():
	case !finished.isRepeated && table.HasAmbiguousAddedValue(): // The Coalescer did not recognize the insert of the row, which has now run.
		finished.isParked, finished.isRepeated = w.isParking, true
		w.queueOperation(ctx, finished)
	default:
		w.divergentRanges = append(w.divergentRanges, finished.net.Range)
	}
}

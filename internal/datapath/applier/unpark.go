package applier

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// unparkRows moves back the transaction's own parked rows and the next ones of the
// sweep, unless they still conflict. It returns the sweep that the commit leads to.
func (t *applyTransaction) unparkRows(ctx context.Context) (parkedSweep, error) {
	tableIndexes, err := listParkedTables(ctx, t.session.conn, t.Schema)
	if err != nil || len(tableIndexes) == 0 {
		return parkedSweep{}, err
	}
	var step sweepStep
	step.end, err = t.addSweptRows(ctx, tableIndexes)
	if err != nil {
		return parkedSweep{}, err
	}
	referrers, err := t.lockFormerReferrers(ctx, tableIndexes)
	if err != nil {
		return parkedSweep{}, err
	}
	// Without the advisory lock, a row can return only after its parents.
	for previousCount := math.MaxInt; ; previousCount = len(step.remainingRanges) {
		if step.remainingRanges, err = t.attemptUnparking(ctx, tableIndexes, referrers); err != nil {
			return parkedSweep{}, err
		}
		if count := len(step.remainingRanges); referrers.parentLocks == nil || count == 0 || count == previousCount {
			break
		}
	}
	batch := &pgx.Batch{}
	referrers.queueParking(batch, t.Schema, &step.remainingRanges)
	if batch.Len() > 0 {
		err = t.session.conn.SendBatch(ctx, batch).Close()
	}
	return t.sweep.addStep(step), wrapWriteError(t.Schema, err, tableIndexes...)
}

// attemptUnparking moves back those of t.parked that can return, and returns the range of each other one.
func (t *applyTransaction) attemptUnparking(ctx context.Context, tableIndexes []int, referrers formerReferrers) (ranges []int32, err error) {
	batch, stale := &pgx.Batch{}, describeStaleRows(t.Schema, t.streams.selectPurging())
	for _, tableIndex := range tableIndexes {
		table := t.Schema.Tables[tableIndex]
		// A stale row could return to a block that the purger has passed.
		condition := "NOT " + stale.formatCondition(table) + " AND NOT " + referrers.formatParkedCondition(table)
		acceptedIDs, err := t.omitFailingRows(ctx, table, t.parked.listTuples(tableIndex), condition)
		if err != nil {
			return nil, err
		}
		queueUnparking(batch, t.Schema.RangeLayout, table, acceptedIDs, condition)
		query := fmt.Sprintf("SELECT %s FROM %s WHERE ctid = ANY ($1)",
			formatRangeExpression(t.Schema.RangeLayout, table), table.FormatParkedName())
		batch.Queue(query, t.parked.listTuples(tableIndex)).Query(func(rows pgx.Rows) (err error) {
			ranges, err = pgx.AppendRows(ranges, rows, pgx.RowTo[int32])
			return err
		})
	}
	err = t.session.conn.SendBatch(ctx, batch).Close()
	return ranges, wrapWriteError(t.Schema, err, tableIndexes...)
}

// addSweptRows adds sweepRowCount rows after the sweep's cursor to t.parked, and returns sweepStep.end.
func (t *applyTransaction) addSweptRows(ctx context.Context, tableIndexes []int) (*sweepCursor, error) {
	cursor, remainingCount := t.sweep.cursor, sweepRowCount
	for _, tableIndex := range tableIndexes {
		if tableIndex < cursor.tableIndex {
			continue
		} else if tableIndex > cursor.tableIndex {
			cursor = sweepCursor{tableIndex: tableIndex}
		}
		cursor.tupleID.Valid = true
		// With enable_seqscan off this is a TID range scan, which is in physical order. ORDER BY would read the whole table.
		query := "SELECT ctid FROM " + t.Schema.Tables[tableIndex].FormatParkedName() + " WHERE ctid > $1 LIMIT $2"
		rows, _ := t.session.conn.Query(ctx, query, cursor.tupleID, remainingCount)
		tupleIDs, err := pgx.CollectRows(rows, pgx.RowTo[pgtype.TID])
		if err != nil {
			return nil, err
		}
		t.parked.addTuples(tupleSet{tableIndex: tupleIDs})
		if remainingCount -= len(tupleIDs); remainingCount == 0 {
			return &sweepCursor{tableIndex: tableIndex, tupleID: tupleIDs[len(tupleIDs)-1]}, nil
		}
	}
	return nil, nil
}

// needsExplicitCheck reports whether ON CONFLICT cannot unpark the rows of table: it
// refuses deferrable constraints and rules, and does not tell which of several equal rows it inserted.
func needsExplicitCheck(table *change.Table) bool {
	return table.HasDeferrableIndex() || table.HasRules || table.IsKeyless() && len(table.UniqueIndexes) > 0
}

// queueUnparking moves back the rows with tupleIDs that satisfy condition and do not conflict.
//
// It also drops a second copy of a row, which a resumed backfill can deliver.
// Either copy will do: they differ only in columns that the log assigns later.
//
// A parked row of a range that the shard serves is a duplicate that an abort has left out. Clients have seen the table without it, so it stays.
func queueUnparking(batch *pgx.Batch, layout *shardmap.Layout, table *change.Table, tupleIDs []pgtype.TID, condition string) {
	isFollowed := formatFollowedCondition(layout, table)
	condition += " AND " + isFollowed
	parked := table.FormatParkedName() + " AS parked"
	insert := fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT * FROM", table.QuotedName, table.FormatColumnList())
	formatMove := func(condition string) string {
		return fmt.Sprintf("WITH moved AS (DELETE FROM %s WHERE %s RETURNING *) %s moved", parked, condition, insert)
	}
	switch {
	case needsExplicitCheck(table):
		for _, index := range table.UniqueIndexes {
			condition += " AND NOT EXISTS (" + formatConflictQuery(table, index) + ")"
		}
		statement := formatMove("ctid = $1 AND " + condition)
		for _, tupleID := range tupleIDs { // Each statement sees the rows before it.
			batch.Queue(statement, tupleID)
		}
	case table.IsKeyless():
		batch.Queue(formatMove("ctid = ANY ($1) AND "+condition), tupleIDs)
	default:
		batch.Queue(fmt.Sprintf("%s %s WHERE ctid = ANY ($1) AND %s ON CONFLICT DO NOTHING", insert, parked, condition), tupleIDs)
	}
	if !table.IsKeyless() {
		batch.Queue(fmt.Sprintf("DELETE FROM %s WHERE ctid = ANY ($1) AND %s AND %s",
			parked, isFollowed, table.FormatExistenceCondition("parked")), tupleIDs)
	}
}

// formatConflictQuery returns a query for the rows that conflict in index with the row called parked.
//
// The planner can estimate one row also for a prefix of another index, and then reads a whole tenant for each row. So for a deferrable
// constraint, whose columns have their default order, the query asks for the order of the last one. Sorting must be disabled.
func formatConflictQuery(table *change.Table, index catalog.UniqueIndex) string {
	var order string
	if index.IsDeferrable && !index.IsExclusion && !index.NullsNotDistinct && index.Operators == nil {
		last := index.Expressions[len(index.Expressions)-1]
		index.Operators = append(slices.Repeat([]string{"="}, len(index.Expressions)-1), ">=", "<=") // An equality would imply the order.
		index.Expressions, order = append(slices.Clone(index.Expressions), last), " ORDER BY ("+last+") OFFSET 0"
	}
	return "SELECT " + table.FormatConflictSource(&index, "parked.") + order
}

// listParkedTables returns the index of each table that has a parked row, in ascending order.
func listParkedTables(ctx context.Context, conn *pgx.Conn, schema *change.Schema) ([]int, error) {
	conditions := make([]string, len(schema.Tables))
	for _, table := range schema.Tables {
		conditions[table.Index] = "EXISTS (SELECT FROM " + table.FormatParkedName() + ")"
	}
	rows, _ := conn.Query(ctx, "SELECT unnest(array_positions(ARRAY["+strings.Join(conditions, ", ")+"]::boolean[], true)) - 1")
	return pgx.CollectRows(rows, pgx.RowTo[int])
}

// formatFollowedCondition returns the SQL condition that the shard does not serve a row of table.
func formatFollowedCondition(layout *shardmap.Layout, table *change.Table) string {
	return "(get_bit((SELECT readable FROM pgrekey.shard_state), " + formatRangeExpression(layout, table) + ") = 0)"
}

// formatRangeExpression returns the SQL for the range of layout that has a row of table.
func formatRangeExpression(layout *shardmap.Layout, table *change.Table) string {
	return fencesql.FormatRangeExpression(layout, layout.TableKeys[table.QuotedName].FormatIDExpression(""))
}

package target

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/change"
)

// Sources are mutually unordered: a unique value that one deletes and another
// inserts can arrive in reverse. A row that a unique index refuses waits in a
// parked table, which has the same columns and no constraints. Changes keep
// applying to it there, and every transaction tries to move it back. A row that
// stays parked is a real duplicate, and its range is not cut.
//
// A deferrable constraint is enforced by a trigger, which does not fire for
// applied rows. So every row of such a table passes through the parked table.

func formatParkStatement(table *change.Table, condition string) string {
	return fmt.Sprintf("WITH moved AS (DELETE FROM ONLY %s WHERE %s RETURNING %s) INSERT INTO %s SELECT * FROM moved",
		table.QuotedName, condition, table.FormatColumnList(), table.FormatParkedName())
}

// needsExplicitCheck reports whether ON CONFLICT cannot unpark the rows of table: it
// refuses deferrable constraints and rules, and does not tell which of several equal rows it inserted.
func needsExplicitCheck(table *change.Table) bool {
	return table.HasDeferrableIndex() || table.HasRules || table.IsKeyless() && len(table.UniqueIndexes) > 0
}

// unparkRows moves back every parked row that no longer conflicts, and returns the ranges of the others.
//
// It also drops a second copy of a row, which a resumed backfill can deliver.
// Either copy will do: they differ only in columns that the log assigns later.
func (a *Applier) unparkRows(ctx context.Context, s *session) ([]int32, error) {
	tableIndexes, err := a.listParkedTables(ctx, s)
	if err != nil {
		return nil, err
	}
	var parkedRanges []int32
	batch := &pgx.Batch{}
	for _, tableIndex := range tableIndexes {
		table := a.Schema.Tables[tableIndex]
		parked := table.FormatParkedName()
		insert := fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT * FROM", table.QuotedName, table.FormatColumnList())
		switch {
		case needsExplicitCheck(table):
			if err := queueCheckedUnparking(ctx, s, batch, table, insert); err != nil {
				return nil, err
			}
		case table.IsKeyless():
			batch.Queue(fmt.Sprintf("WITH moved AS (DELETE FROM %s RETURNING *) %s moved", parked, insert))
		default:
			batch.Queue(fmt.Sprintf("%s %s ON CONFLICT DO NOTHING", insert, parked))
		}
		if !table.IsKeyless() {
			batch.Queue(fmt.Sprintf("DELETE FROM %s AS parked WHERE EXISTS (SELECT FROM ONLY %s AS live WHERE %s OFFSET 0)",
				parked, table.QuotedName, table.FormatIdentityJoin("live", "parked")))
		}
		batch.Queue(fmt.Sprintf("SELECT DISTINCT %s FROM %s", a.formatRangeExpression(table), parked)).Query(func(rows pgx.Rows) (err error) {
			parkedRanges, err = pgx.AppendRows(parkedRanges, rows, pgx.RowTo[int32])
			return err
		})
	}
	err = s.conn.SendBatch(ctx, batch).Close()
	return parkedRanges, err
}

// listParkedTables returns the index of each table that has a parked row.
func (a *Applier) listParkedTables(ctx context.Context, s *session) ([]int, error) {
	conditions := make([]string, len(a.Schema.Tables))
	for _, table := range a.Schema.Tables {
		conditions[table.Index] = "EXISTS (SELECT FROM " + table.FormatParkedName() + ")"
	}
	rows, _ := s.conn.Query(ctx, "SELECT unnest(array_positions(ARRAY["+strings.Join(conditions, ", ")+"]::boolean[], true)) - 1")
	return pgx.CollectRows(rows, pgx.RowTo[int])
}

// queueCheckedUnparking queues one statement for each parked row of table, so that each sees the rows before it.
func queueCheckedUnparking(ctx context.Context, s *session, batch *pgx.Batch, table *change.Table, insert string) error {
	condition := "ctid = $1::text::tid"
	for _, index := range table.UniqueIndexes {
		condition += " AND NOT EXISTS (SELECT " + table.FormatConflictSource(&index, "parked.") + ")"
	}
	statement := fmt.Sprintf("WITH moved AS (DELETE FROM %s AS parked WHERE %s RETURNING *) %s moved", table.FormatParkedName(), condition, insert)
	rows, _ := s.conn.Query(ctx, "SELECT ctid::text FROM "+table.FormatParkedName())
	var tupleID string
	_, err := pgx.ForEachRow(rows, []any{&tupleID}, func() error {
		batch.Queue(statement, tupleID)
		return nil
	})
	return err
}

// parkBlockingRows parks the rows that failed a pending statement, and reports whether there were any.
func (a *Applier) parkBlockingRows(ctx context.Context, statementError error) (bool, error) {
	pgError, isServerError := errors.AsType[*pgconn.PgError](statementError)
	if !isServerError {
		return false, nil
	}
	for _, table := range a.Schema.Tables {
		if table.Schema != pgError.SchemaName || table.Name != pgError.TableName {
			continue
		}
		condition := a.formatParkedTenantCondition(table)
		if isConflict(statementError) {
			position := slices.IndexFunc(table.UniqueIndexes, func(index catalog.UniqueIndex) bool { return index.Name == pgError.ConstraintName })
			if position < 0 {
				return false, nil
			}
			condition = "ctid = ANY (ARRAY(" + formatDuplicateQuery(table, &table.UniqueIndexes[position]) + "))"
		}
		tag, err := a.loadSession.conn.Exec(ctx, formatParkStatement(table, condition))
		a.recordParkedRows()
		return tag.RowsAffected() > 0, err
	}
	return false, nil
}

// formatDuplicateQuery returns a query for the ctid of each row that conflicts with an earlier one. It needs no index.
func formatDuplicateQuery(table *change.Table, index *catalog.UniqueIndex) string {
	if index.IsExclusion {
		return fmt.Sprintf("SELECT ctid FROM ONLY %s, (SELECT ctid AS pgrekey_ctid, %s FROM ONLY %[1]s) AS earlier WHERE pgrekey_ctid < ctid AND %[3]s",
			table.QuotedName, index.FormatKeyList(), index.FormatKeyCondition())
	}
	expressions, condition := strings.Join(index.Expressions, ", "), index.FormatPredicate()
	if !index.NullsNotDistinct {
		condition += " AND num_nulls(" + expressions + ") = 0"
	}
	return fmt.Sprintf("SELECT ctid FROM (SELECT ctid, row_number() OVER (PARTITION BY %s) FROM ONLY %s WHERE %s) AS numbered WHERE row_number > 1",
		expressions, table.QuotedName, condition)
}

// formatParkedTenantCondition returns the SQL condition that a row of table shares its first key column
// with a parked row of any table. It may then refer to that row, and must be absent while a foreign key is validated.
func (a *Applier) formatParkedTenantCondition(table *change.Table) string {
	formatTenant := func(table *change.Table) string {
		key := a.Schema.RangeLayout.TableKeys[table.QuotedName]
		key.Columns = key.Columns[:min(1, len(key.Columns))]
		return key.FormatIDExpression("")
	}
	queries := make([]string, len(a.Schema.Tables))
	for _, other := range a.Schema.Tables {
		queries[other.Index] = "SELECT " + formatTenant(other) + " FROM " + other.FormatParkedName()
	}
	return formatTenant(table) + " IN (" + strings.Join(queries, " UNION ALL ") + ")"
}

// recordParkedRows follows a commit of the loader that parked rows.
func (a *Applier) recordParkedRows() {
	a.applyMutex.Lock()
	defer a.applyMutex.Unlock()
	a.mayHaveParkedRows = true
}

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
// stays parked is a real duplicate, and no barrier passes for its range.

func formatParkedName(table *change.Table) string {
	return fmt.Sprintf("pgrekey.parked_%d", table.Index)
}

func formatParkStatement(table *change.Table, condition string) string {
	return fmt.Sprintf("WITH moved AS (DELETE FROM ONLY %s WHERE %s RETURNING %s) INSERT INTO %s SELECT * FROM moved",
		table.QuotedName, condition, table.FormatColumnList(), formatParkedName(table))
}

// unparkRows moves back every parked row that no longer conflicts, and returns the ranges of the others.
//
// It also drops a second copy of a row, which a resumed backfill can deliver.
// Either copy will do: they differ only in columns that the log assigns later.
func (a *Applier) unparkRows(ctx context.Context, s *session) ([]int32, error) {
	var parkedRanges []int32
	batch := &pgx.Batch{}
	for _, table := range a.Schema.Tables {
		parked := formatParkedName(table)
		batch.Queue(fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE SELECT * FROM %s ON CONFLICT DO NOTHING", table.QuotedName, table.FormatColumnList(), parked))
		batch.Queue(fmt.Sprintf("DELETE FROM %s AS parked WHERE EXISTS (SELECT FROM ONLY %s AS live WHERE %s OFFSET 0)",
			parked, table.QuotedName, table.FormatIdentityJoin("live", "parked")))
		batch.Queue(fmt.Sprintf("SELECT DISTINCT %s FROM %s", a.formatRangeExpression(table), parked)).Query(func(rows pgx.Rows) (err error) {
			parkedRanges, err = pgx.AppendRows(parkedRanges, rows, pgx.RowTo[int32])
			return err
		})
	}
	return parkedRanges, s.conn.SendBatch(ctx, batch).Close()
}

// parkDuplicates parks all but one row of each value that failed the build of a unique index.
func (a *Applier) parkDuplicates(ctx context.Context, buildError error) error {
	pgError, isServerError := errors.AsType[*pgconn.PgError](buildError)
	if !isServerError {
		return buildError
	}
	for _, table := range a.Schema.Tables {
		position := slices.IndexFunc(table.UniqueIndexes, func(index catalog.UniqueIndex) bool { return index.Name == pgError.ConstraintName })
		if table.Schema != pgError.SchemaName || position < 0 {
			continue
		}
		index, conditions := table.UniqueIndexes[position], []string{"true"}
		if index.Predicate != "" {
			conditions = append(conditions, "("+index.Predicate+")")
		}
		expressions := strings.Join(index.Expressions, ", ")
		if !index.NullsNotDistinct {
			conditions = append(conditions, "num_nulls("+expressions+") = 0")
		}
		tag, err := a.loadSession.conn.Exec(ctx, formatParkStatement(table, fmt.Sprintf(
			"ctid = ANY (ARRAY(SELECT ctid FROM (SELECT ctid, row_number() OVER (PARTITION BY %s) FROM ONLY %s WHERE %s) AS numbered WHERE row_number > 1))",
			expressions, table.QuotedName, strings.Join(conditions, " AND "))))
		if err != nil || tag.RowsAffected() > 0 {
			a.recordParkedRows()
			return err
		}
	}
	return buildError
}

// recordParkedRows follows a commit of the loader that parked rows.
func (a *Applier) recordParkedRows() {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	a.mayHaveParkedRows = true
}

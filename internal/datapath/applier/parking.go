package applier

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/change"
)

// Sources are mutually unordered: a unique value that one deletes and another
// inserts can arrive in reverse. A row that a unique index refuses waits in a
// parked table, which has the same columns and no constraints. Changes keep
// applying to it there, and the transactions keep trying to move it back. A row that
// stays parked is a real duplicate, and its range is not cut.
//
// A deferrable constraint is enforced by a trigger, which does not fire for
// applied rows. So every row of such a table passes through the parked table.

func formatParkStatement(table *change.Table, condition string) string {
	return fmt.Sprintf("WITH moved AS (DELETE FROM ONLY %s WHERE %s RETURNING %s) INSERT INTO %s SELECT * FROM moved",
		table.QuotedName, condition, table.FormatColumnList(), table.FormatParkedName())
}

// parkBlockingRows parks the rows that failed a pending statement, and reports whether there were any.
func (b *schemaBuilder) parkBlockingRows(ctx context.Context, statementError error) (bool, error) {
	pgError, isServerError := errors.AsType[*pgconn.PgError](statementError)
	if !isServerError {
		return false, nil
	}
	for _, table := range b.Schema.Tables {
		if table.Schema != pgError.SchemaName || table.Name != pgError.TableName {
			continue
		}
		condition := b.formatParkedTenantCondition(table)
		if isConflict(statementError) {
			position := slices.IndexFunc(table.UniqueIndexes, func(index catalog.UniqueIndex) bool { return index.Name == pgError.ConstraintName })
			if position < 0 {
				return false, nil
			}
			condition = "ctid = ANY (ARRAY(" + formatDuplicateQuery(table, &table.UniqueIndexes[position]) + "))"
		}
		var tag pgconn.CommandTag
		err := b.sessions.runWithSession(ctx, func(s *session) (err error) {
			tag, err = s.conn.Exec(ctx, formatParkStatement(table, condition))
			return err
		})
		b.changes.recordParkedRows()
		return tag.RowsAffected() > 0, err
	}
	return false, nil
}

// formatDuplicateQuery returns a query for the ctid of each row that conflicts with an earlier one. It needs no index.
func formatDuplicateQuery(table *change.Table, index *catalog.UniqueIndex) string {
	if index.IsExclusion {
		return fmt.Sprintf(`SELECT ctid FROM ONLY %s, (SELECT ctid AS pgrekey_ctid, %s FROM ONLY %[1]s) AS earlier
			WHERE pgrekey_ctid < ctid AND %[3]s`, table.QuotedName, index.FormatKeyList(), index.FormatKeyCondition())
	}
	expressions, condition := strings.Join(index.Expressions, ", "), index.FormatPredicate()
	if !index.NullsNotDistinct {
		condition += " AND num_nulls(" + expressions + ") = 0"
	}
	return fmt.Sprintf(`SELECT ctid FROM (SELECT ctid, row_number() OVER (PARTITION BY %s) FROM ONLY %s WHERE %s) AS numbered
		WHERE row_number > 1`, expressions, table.QuotedName, condition)
}

// formatParkedTenantCondition returns the SQL condition that a row of table shares its first key column
// with a parked row of any table. It may then refer to that row, and must be absent while a foreign key is validated.
func (b *schemaBuilder) formatParkedTenantCondition(table *change.Table) string {
	formatTenant := func(table *change.Table) string {
		key := b.Schema.RangeLayout.TableKeys[table.QuotedName]
		key.Columns = key.Columns[:min(1, len(key.Columns))]
		return key.FormatIDExpression("")
	}
	queries := make([]string, len(b.Schema.Tables))
	for _, other := range b.Schema.Tables {
		queries[other.Index] = "SELECT " + formatTenant(other) + " FROM " + other.FormatParkedName()
	}
	return formatTenant(table) + " IN (" + strings.Join(queries, " UNION ALL ") + ")"
}

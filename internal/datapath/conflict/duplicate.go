package conflict

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

const codeQueryCanceled = "57014"

// ListParkedTables returns the tables of schema that have a parked row.
func ListParkedTables(ctx context.Context, conn *pgx.Conn, schema *change.Schema) ([]*change.Table, error) {
	return selectTables(ctx, conn, schema, func(*change.Table) string { return "true" })
}

// selectTables returns the tables of which a row, with the alias parked, satisfies the result of formatCondition. It runs one statement.
func selectTables(ctx context.Context, conn *pgx.Conn, schema *change.Schema, formatCondition func(*change.Table) string,
) ([]*change.Table, error) {
	conditions := make([]string, len(schema.Tables))
	for _, table := range schema.Tables {
		conditions[table.Index] = fmt.Sprintf("EXISTS (SELECT FROM %s AS parked WHERE %s)", table.FormatParkedName(), formatCondition(table))
	}
	return filterTables(ctx, conn, schema, conditions)
}

// ListAllocatedParkedTables returns the tables of schema whose parked table has a block. It reads no row, so conn can be a superuser's.
func ListAllocatedParkedTables(ctx context.Context, conn *pgx.Conn, schema *change.Schema) ([]*change.Table, error) {
	conditions := make([]string, len(schema.Tables))
	for _, table := range schema.Tables {
		conditions[table.Index] = fmt.Sprintf("pg_relation_size(to_regclass('%s')) > 0", table.FormatParkedName())
	}
	return filterTables(ctx, conn, schema, conditions)
}

// ErrParkedRows is the cause of a failed CheckRangesUnparked.
var ErrParkedRows = errors.New("parked rows in the ranges of the cut, which the applier has not moved back yet")

// CheckRangesUnparked fails if one of tables has a parked row in ranges of layout.
func CheckRangesUnparked(ctx context.Context, conn *pgx.Conn, layout *shardmap.Layout, tables []*change.Table, ranges []int) error {
	batch, rangeSet := &pgx.Batch{}, shardmap.NewRangeSet(layout.CountRanges(), ranges...)
	for _, table := range tables {
		rangeIndex := fencesql.FormatRangeExpression(layout, layout.TableKeys[table.QuotedName].FormatIDExpression(""))
		query := fmt.Sprintf("SELECT EXISTS (SELECT FROM %s WHERE %s)", table.FormatParkedName(), fencesql.FormatMembershipCondition(rangeSet, rangeIndex))
		batch.Queue(query).QueryRow(func(row pgx.Row) error {
			var hasRows bool
			if err := row.Scan(&hasRows); err != nil || !hasRows {
				return err
			}
			return fmt.Errorf("table %s has %w", table.QuotedName, ErrParkedRows)
		})
	}
	return conn.SendBatch(ctx, batch).Close()
}

// filterTables returns the tables of schema whose SQL condition is true. conditions is by table index.
func filterTables(ctx context.Context, conn *pgx.Conn, schema *change.Schema, conditions []string) ([]*change.Table, error) {
	rows, _ := conn.Query(ctx, "SELECT unnest(array_positions(ARRAY["+strings.Join(conditions, ", ")+"]::boolean[], true)) - 1")
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (*change.Table, error) {
		tableIndex, err := pgx.RowTo[int](row)
		return schema.Tables[tableIndex], err
	})
}

// SaveDuplicates durably adds the parked rows of tables that fence.DuplicateTable lacks, so it is idempotent.
// It deletes nothing: at format version 2 the cut saved the rows, and one of those may no longer be parked.
func SaveDuplicates(ctx context.Context, conn *pgx.Conn, schema *change.Schema, tables []*change.Table) error {
	var statements []string
	for _, table := range tables {
		var pairs []string
		for _, column := range table.Columns {
			pairs = append(pairs, sqltext.QuoteLiteral(column.Name), "pgrekey.format_value("+sqltext.QuoteIdentifier(column.Name)+")")
		}
		statements = append(statements, fmt.Sprintf("INSERT INTO %s SELECT %d, %s::text, jsonb_object(ARRAY[%s]) FROM %s EXCEPT ALL TABLE %[1]s",
			fence.DuplicateTable, schema.RangeLayout.ID, sqltext.QuoteLiteral(table.QuotedName), strings.Join(pairs, ", "), table.FormatParkedName()))
	}
	return postgres.ExecuteDurably(conn.PgConn(), func() error { return conn.PgConn().Exec(ctx, strings.Join(statements, ";\n")).Close() })
}

// CheckParkedRows fails while a parked row has no conflict: the applier has yet to move that row back.
func CheckParkedRows(ctx context.Context, conn *pgx.Conn, schema *change.Schema) error {
	return checkConflicts(ctx, conn, schema, "true")
}

// RecheckParkedRows follows a successful CheckParkedRows. It checks every row that a transaction from minTransactionID on has parked,
// and the earlier ones for at most timeout.
func RecheckParkedRows(ctx context.Context, conn *pgx.Conn, schema *change.Schema, minTransactionID uint32, timeout time.Duration) error {
	if err := checkConflicts(ctx, conn, schema, fmt.Sprintf("age(parked.xmin) <= age('%d'::xid)", minTransactionID)); err != nil {
		return err
	}
	err := pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, fmt.Sprintf("SET LOCAL statement_timeout = %d", timeout.Milliseconds())); err != nil {
			return err
		}
		return CheckParkedRows(ctx, conn, schema)
	})
	if postgres.GetSQLState(err) == codeQueryCanceled {
		return nil
	}
	return err
}

// checkConflicts is CheckParkedRows for the rows that satisfy condition.
func checkConflicts(ctx context.Context, conn *pgx.Conn, schema *change.Schema, condition string) error {
	tables, err := selectTables(ctx, conn, schema, func(table *change.Table) string {
		conditions := []string{"true"}
		for _, index := range table.UniqueIndexes {
			conditions = append(conditions, "NOT EXISTS (SELECT "+table.FormatConflictSource(&index, "parked.")+")")
		}
		return fmt.Sprintf("CASE WHEN %s THEN %s END", condition, strings.Join(conditions, " AND "))
	})
	if err == nil && len(tables) > 0 {
		return fmt.Errorf("table %s has parked rows without a conflict, which the applier has not moved back yet", tables[0].QuotedName)
	}
	return err
}

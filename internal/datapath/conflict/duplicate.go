package conflict

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// SaveDuplicates durably replaces the rows of the move of schema in fence.DuplicateTable with the shard's parked rows.
// It fails, and saves nothing, while a parked row has no conflict: the applier has yet to move that row back.
func SaveDuplicates(ctx context.Context, conn *pgx.Conn, schema *change.Schema) error {
	if err := checkAllConflict(ctx, conn, schema); err != nil {
		return err
	}
	layoutID := schema.RangeLayout.ID
	statements := []string{fmt.Sprintf("DELETE FROM %s WHERE layout_id = %d", fence.DuplicateTable, layoutID)}
	for _, table := range schema.Tables {
		var pairs []string
		for _, column := range table.Columns {
			pairs = append(pairs, sqltext.QuoteLiteral(column.Name), "pgrekey.format_value("+sqltext.QuoteIdentifier(column.Name)+")")
		}
		statements = append(statements, fmt.Sprintf("INSERT INTO %s SELECT %d, %s, jsonb_object(ARRAY[%s]) FROM %s",
			fence.DuplicateTable, layoutID, sqltext.QuoteLiteral(table.QuotedName), strings.Join(pairs, ", "), table.FormatParkedName()))
	}
	return postgres.ExecuteDurably(conn.PgConn(), func() error { return conn.PgConn().Exec(ctx, strings.Join(statements, ";\n")).Close() })
}

func checkAllConflict(ctx context.Context, conn *pgx.Conn, schema *change.Schema) error {
	batch := &pgx.Batch{}
	for _, table := range schema.Tables {
		conditions := []string{"true"}
		for _, index := range table.UniqueIndexes {
			conditions = append(conditions, "NOT EXISTS (SELECT "+table.FormatConflictSource(&index, "parked.")+")")
		}
		query := fmt.Sprintf("SELECT EXISTS (SELECT FROM %s AS parked WHERE %s)", table.FormatParkedName(), strings.Join(conditions, " AND "))
		batch.Queue(query).QueryRow(func(row pgx.Row) error {
			var isWaiting bool
			if err := row.Scan(&isWaiting); err != nil || !isWaiting {
				return err
			}
			return fmt.Errorf("table %s has parked rows without a conflict, which the applier has not moved back yet", table.QuotedName)
		})
	}
	return conn.SendBatch(ctx, batch).Close()
}

package schemacopy

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// IndexReferenceTables lets a new shard find reference rows by their primary key, which it gets only after the backfill.
// The indexes are not unique, because a row can be in several chunks. It is idempotent, and returns the statements that drop them.
func IndexReferenceTables(ctx context.Context, conn *pgx.Conn, tables []catalog.Table) (dropStatements []string, err error) {
	for _, table := range tables {
		if !table.IsReference || table.IsPartitioned || table.IsKeyless() {
			continue
		}
		name := "pgrekey_reference_" + sqltext.DigestName(table.FormatName())
		// The redundant INCLUDE keeps a migration's index of the partitioned table from adopting this one.
		_, err := conn.Exec(ctx, fmt.Sprintf("CREATE INDEX IF NOT EXISTS %s ON %s (%s) INCLUDE (%s)", name, table.FormatName(),
			sqltext.FormatColumnList("", table.PrimaryKey), sqltext.QuoteIdentifier(table.PrimaryKey[0])))
		if err != nil && postgres.GetSQLState(err) != codeUndefinedObject { // A temporal key can have a type without a B-tree operator class.
			return nil, fmt.Errorf("index reference table %s: %w", table.FormatName(), err)
		}
		dropStatements = append(dropStatements, "DROP INDEX IF EXISTS "+pgx.Identifier{table.Schema, name}.Sanitize())
	}
	return dropStatements, nil
}

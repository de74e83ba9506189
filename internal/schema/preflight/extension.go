package preflight

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// extensionTablesQuery returns the tables in which extensions keep a user's rows, each with the WHERE clause that selects those.
const extensionTablesQuery = `
SELECT extname, table_oid::regclass::text, condition
FROM pg_extension, unnest(extconfig, extcondition) AS configuration (table_oid, condition) JOIN pg_class ON pg_class.oid = table_oid
WHERE relkind IN ('r', 'p') ORDER BY 1, 2`

// checkExtensionTables reports such rows, which CREATE EXTENSION does not create on the new shards.
func (s *source) checkExtensionTables(ctx context.Context) error {
	tables, err := introspect.QueryCatalog(ctx, s.conn, extensionTablesQuery,
		pgx.RowToStructByPos[struct{ Extension, Name, Condition string }])
	if err != nil {
		return fmt.Errorf("read the tables of extensions: %w", err)
	}
	for _, table := range tables {
		var hasRows bool // An extension's table is a superuser's, and can be unreadable for others.
		if err := s.adminConn.QueryRow(ctx, fmt.Sprintf("SELECT EXISTS (SELECT FROM %s %s)",
			table.Name, table.Condition)).Scan(&hasRows); err != nil {
			return fmt.Errorf("read table %s: %w", table.Name, err)
		}
		if hasRows {
			s.unsupported = append(s.unsupported, refusal.Problem{
				Reason: fmt.Sprintf("table %s of extension %q has rows that the extension did not create, and they would not be moved",
					table.Name, table.Extension),
				Remedy: "delete them, and insert them again after the move",
			})
		}
	}
	return nil
}

package drift

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

const tableVersionQuery = `SELECT coalesce(sum(hashtext(pg_class.xmin::text)), 0) FROM pg_class
	WHERE oid >= 16384 AND relkind IN ('r', 'p') AND relnamespace IN (SELECT oid FROM application_schema)`

// ReadTableVersion returns a value that changes when a table is created, dropped, rewritten or detached, or gains a column.
// Unlike ReadVersion, it is cheap enough for the time in which a cut holds writes.
func ReadTableVersion(ctx context.Context, conn *pgx.Conn) (int64, error) {
	versions, err := introspect.QueryCatalog(ctx, conn, tableVersionQuery, pgx.RowTo[int64])
	if err != nil {
		return 0, fmt.Errorf("read the version of the tables: %w", err)
	}
	return versions[0], nil
}

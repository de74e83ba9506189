package introspect

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

const columnNumbersQuery = `SELECT oid, formatted_name, relnatts - cardinality(dropped), dropped FROM application_relation,
	LATERAL (SELECT ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = oid AND attisdropped ORDER BY attnum) OFFSET 0) AS numbers (dropped)
	WHERE relkind IN ('r', 'p')`

// ReadColumnNumbers returns an element for each of the application's tables.
func ReadColumnNumbers(ctx context.Context, conn *pgx.Conn) ([]catalog.ColumnNumbers, error) {
	return QueryCatalog(ctx, conn, columnNumbersQuery, pgx.RowToStructByPos[catalog.ColumnNumbers])
}

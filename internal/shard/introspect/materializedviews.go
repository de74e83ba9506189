package introspect

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

//go:embed materializedviews.sql
var materializedViewsQuery string

// ReadMaterializedViews returns each MaterializedView, sorted by name.
func ReadMaterializedViews(ctx context.Context, conn *pgx.Conn) ([]catalog.MaterializedView, error) {
	views, err := QueryCatalog(ctx, conn, materializedViewsQuery, pgx.RowToStructByPos[catalog.MaterializedView])
	if err != nil {
		return nil, fmt.Errorf("read the materialized views: %w", err)
	}
	return views, nil
}

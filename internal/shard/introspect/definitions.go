package introspect

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

//go:embed definitions.sql
var definitionsQuery string

// ReadDefinitions returns the same value on every shard that has the same schema.
func ReadDefinitions(ctx context.Context, conn *pgx.Conn) (*catalog.Definitions, error) {
	rows, err := QueryCatalog(ctx, conn, definitionsQuery, pgx.RowTo[catalog.Definitions])
	if err != nil {
		return nil, fmt.Errorf("read the definitions of views and functions: %w", err)
	}
	return &rows[0], nil
}

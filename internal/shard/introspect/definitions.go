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
	return RefreshDefinitions(ctx, conn, nil, nil)
}

// RefreshDefinitions is ReadDefinitions. It copies the relations that reuse covers from earlier.
func RefreshDefinitions(ctx context.Context, conn *pgx.Conn, reuse *Reuse, earlier []catalog.Relation) (*catalog.Definitions, error) {
	rows, err := QueryChanges(ctx, conn, reuse, definitionsQuery, pgx.RowTo[catalog.Definitions])
	if err != nil {
		return nil, fmt.Errorf("read the definitions of views and functions: %w", err)
	}
	rows[0].Relations = MergeRelations(reuse, earlier, rows[0].Relations, func(relation *catalog.Relation) string {
		return (&catalog.Table{Schema: relation.Schema, Name: relation.Name}).FormatName()
	})
	return &rows[0], nil
}

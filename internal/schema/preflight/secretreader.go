package preflight

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

//go:embed secretreader.sql
var secretReaderQuery string

// ListSecretReaders returns a problem for each login that could forge the markers of its own writes. conn is the administrator's.
func ListSecretReaders(ctx context.Context, conn *pgx.Conn) ([]refusal.Problem, error) {
	problems, err := introspect.QueryCatalog(ctx, conn, secretReaderQuery, pgx.RowToStructByPos[refusal.Problem])
	if err != nil {
		return nil, fmt.Errorf("list the roles that can read pgrekey.marker_secret: %w", err)
	}
	return problems, nil
}

package preflight

import (
	"context"
	_ "embed"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

//go:embed unreproduced.sql
var unreproducedQuery string

// checkUnreproducedStates reports what the copy of the schema or of the rows would change. Only a move is refused for that.
func (s *source) checkUnreproducedStates(ctx context.Context) error {
	problems, err := introspect.QueryCatalog(ctx, s.conn, unreproducedQuery, pgx.RowToStructByPos[refusal.Problem])
	if err != nil {
		return fmt.Errorf("read the states that new shards would lack: %w", err)
	}
	s.unsupported = append(s.unsupported, problems...)
	return nil
}

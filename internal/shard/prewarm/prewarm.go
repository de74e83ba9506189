// Package prewarm reads a new shard's indexes into its cache, from which the scan of a verification has evicted them.
// It does not need the extension pg_prewarm, which would differ from the application's schema.
package prewarm

import (
	"context"
	_ "embed" // Required by go:embed.
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// maxDuration bounds the delay of the first cut.
const maxDuration = 10 * time.Second

// LoadIndexes reads indexes of the server of adminConfig for up to maxDuration.
func LoadIndexes(ctx context.Context, adminConfig *pgx.ConnConfig) error {
	ctx, cancel := context.WithTimeout(ctx, maxDuration)
	defer cancel()
	config := postgres.BuildRestrictedConfig(adminConfig)
	config.RuntimeParams["statement_timeout"] = maxDuration.String()
	for _, name := range []string{"enable_seqscan", "enable_bitmapscan", "enable_sort", "enable_incremental_sort", "jit"} {
		config.RuntimeParams[name] = "off"
	}
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	queries, err := introspect.QueryCatalog(ctx, conn, indexesQuery, pgx.RowTo[string])
	for index := 0; index < len(queries) && err == nil; index++ {
		_, err = conn.Exec(ctx, queries[index])
	}
	return err
}

//go:embed indexes.sql
var indexesQuery string

package preflight

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// The bounds of the rows that checkRecomputedValues samples on one shard: in all, and for each recomputation.
const (
	totalRecomputedRowCount = 10000
	minRecomputedRowCount   = 20
	maxRecomputedRowCount   = 1000
)

//go:embed recomputed.sql
var recomputationsQuery string

// recomputation is something that PostgreSQL computes again when another shard stores a row.
type recomputation struct {
	TableName         string
	EstimatedRowCount float64
	// Condition is true in SQL for a row whose result would differ.
	Condition string
	refusal.Problem
}

// checkRecomputedValues refuses a row whose generated value or partition differs from its expression, as after CREATE OR REPLACE FUNCTION.
// No statement can store that row on another shard. It reads a sample; verification compares every row before the first cut.
func (s *source) checkRecomputedValues(ctx context.Context) error {
	recomputations, err := introspect.QueryCatalog(ctx, s.conn, recomputationsQuery, pgx.RowToStructByPos[recomputation])
	if err != nil {
		return fmt.Errorf("read the generated columns and partition keys: %w", err)
	}
	for _, next := range recomputations {
		rowCount := min(max(totalRecomputedRowCount/len(recomputations), minRecomputedRowCount), maxRecomputedRowCount)
		// The first rows of a table tend to be its oldest.
		query := fmt.Sprintf(`SELECT coalesce(bool_or(differs), false) FROM (
			(SELECT %s FROM ONLY %s LIMIT $1) UNION ALL (SELECT %[1]s FROM ONLY %s TABLESAMPLE SYSTEM ($2) LIMIT $1)) AS sample (differs)`,
			next.Condition, next.TableName)
		var differs bool
		err := s.reader.RunQuery(ctx, func(ctx context.Context, conn *pgx.Conn) error {
			return conn.QueryRow(ctx, query, rowCount, min(100, 100*float64(rowCount)/next.EstimatedRowCount)).Scan(&differs)
		})
		if err := s.classifyEvaluationError(err, next.TableName); err != nil {
			return err
		}
		if differs {
			s.unsupported = append(s.unsupported, next.Problem)
		}
	}
	return nil
}

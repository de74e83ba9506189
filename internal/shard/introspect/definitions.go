package introspect

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"regexp"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

//go:embed definitions.sql
var definitionsQuery string

var recordedSQLPattern = regexp.MustCompile(`pgrekey\.find_recorded_sql\([^()]*\)`)

// selectDefinitionsQuery omits the recorded SQL on a server without the schema pgrekey, or with that of an earlier format.
func selectDefinitionsQuery(ctx context.Context, conn *pgx.Conn) (string, error) {
	hasRecords, err := QueryCatalog(ctx, conn, `SELECT EXISTS (SELECT FROM pg_proc WHERE proname = 'find_recorded_sql'
		AND pronamespace = to_regnamespace('pgrekey') AND has_schema_privilege(pronamespace, 'USAGE'))`, pgx.RowTo[bool])
	if err != nil || hasRecords[0] {
		return definitionsQuery, err
	}
	return recordedSQLPattern.ReplaceAllLiteralString(definitionsQuery, "NULL::text"), nil
}

// ReadDefinitions returns the same value on every shard that has the same schema.
func ReadDefinitions(ctx context.Context, conn *pgx.Conn) (*catalog.Definitions, error) {
	return RefreshDefinitions(ctx, conn, nil, nil)
}

// RefreshDefinitions is ReadDefinitions. It copies the relations that reuse covers from earlier.
func RefreshDefinitions(ctx context.Context, conn *pgx.Conn, reuse *Reuse, earlier []catalog.Relation) (*catalog.Definitions, error) {
	query, err := selectDefinitionsQuery(ctx, conn)
	if err != nil {
		return nil, fmt.Errorf("look for the recorded SQL: %w", err)
	}
	rows, err := QueryChanges(ctx, conn, reuse, query, pgx.RowTo[catalog.Definitions])
	if err != nil {
		return nil, fmt.Errorf("read the definitions of views and functions: %w", err)
	}
	rows[0].Relations = MergeRelations(reuse, earlier, rows[0].Relations, func(relation *catalog.Relation) string {
		return (&catalog.Table{Schema: relation.Schema, Name: relation.Name}).FormatName()
	})
	return &rows[0], nil
}

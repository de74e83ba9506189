// Package storedtime makes the application's stored code read the time of a transaction on
// several shards, instead of each shard's own. It changes only those that need it. See journal/decisions/time-wrappers.md.
// The same wrappers share the transaction ID, and let a router queue notifications.
package storedtime

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

//go:embed readers.sql
var readersQuery string

// replacementTemplate skips an object that the administrator may not replace. Routers then refuse its use on several shards.
// A body is not checked, because it can need its caller's search_path.
const replacementTemplate = `DECLARE
    checks_bodies text := current_setting('check_function_bodies');
BEGIN
    SET LOCAL check_function_bodies = off;
    EXECUTE %s;
    PERFORM set_config('check_function_bodies', checks_bodies, true);
EXCEPTION WHEN insufficient_privilege THEN
END`

// installationTemplate also skips an object that would lose or gain an operator under the search_path of postgres.FormatOwnerDDL.
const installationTemplate = `DECLARE
    count_query CONSTANT text := 'SELECT count(DISTINCT (classid, objid, refobjid)) FROM pg_depend WHERE refclassid = ''pg_operator''::regclass';
    previous_count bigint;
    current_count bigint;
BEGIN
    EXECUTE count_query INTO previous_count;
    ` + replacementTemplate + `;
    EXECUTE count_query INTO current_count;
    IF current_count <> previous_count THEN RAISE insufficient_privilege; END IF;
EXCEPTION WHEN insufficient_privilege THEN
END`

// ListReaders returns the objects that can read the time. Any role can call it.
func ListReaders(ctx context.Context, conn *pgx.Conn) ([]catalog.TimeReader, error) {
	readers, err := introspect.QueryCatalog(ctx, conn, readersQuery, pgx.RowToStructByPos[catalog.TimeReader])
	if err != nil {
		return nil, fmt.Errorf("list the code that reads the time: %w", err)
	}
	return readers, nil
}

// FormatInstallation returns the administrator's statements that add the missing wrappers. readers is the result of ListReaders.
func FormatInstallation(tables []catalog.Table, definitions *catalog.Definitions, readers []catalog.TimeReader) []string {
	if len(readers) == 0 {
		return nil
	}
	return formatReplacements(installationTemplate, sqlroute.SelectTimeReaders(tables, definitions, readers), sqlroute.WrapTimeReader)
}

func formatReplacements(template string, readers []catalog.TimeReader, rewriteSQL func(catalog.TimeReader) string) (statements []string) {
	for _, reader := range readers {
		if sql := rewriteSQL(reader); fencesql.NormalizeParsedWrappers(sql) != fencesql.NormalizeParsedWrappers(reader.SQL) {
			ddl := sqltext.QuoteLiteral(postgres.FormatOwnerDDL(reader.Owner, reader.Schema, sql))
			statements = append(statements, "DO "+sqltext.QuoteLiteral(fmt.Sprintf(template, ddl)))
		}
	}
	return statements
}

// InstallWrappers runs FormatInstallation on the administrator's conn. It is idempotent.
func InstallWrappers(ctx context.Context, conn *pgx.Conn, tables []catalog.Table) error {
	readers, err := ListReaders(ctx, conn)
	if err != nil || len(readers) == 0 {
		return err
	}
	definitions, err := introspect.ReadDefinitions(ctx, conn)
	if err != nil {
		return err
	}
	return executeStatements(ctx, conn, FormatInstallation(tables, definitions, readers))
}

// RemoveWrappers restores the original definitions on the administrator's conn. It is idempotent.
func RemoveWrappers(ctx context.Context, conn *pgx.Conn) error {
	readers, err := ListReaders(ctx, conn)
	if err != nil {
		return err
	}
	removeWrappers := func(reader catalog.TimeReader) string { return fencesql.RemoveTimeWrappers(reader.SQL) }
	return executeStatements(ctx, conn, formatReplacements(replacementTemplate, readers, removeWrappers))
}

// executeStatements uses one transaction for each, so that it never holds one relation's lock while it waits for another's.
func executeStatements(ctx context.Context, conn *pgx.Conn, statements []string) error {
	for _, statement := range statements {
		err := postgres.RunLiveDDL(ctx, conn, func(tx pgx.Tx) error {
			_, err := tx.Exec(ctx, statement)
			return err
		})
		if err != nil {
			return fmt.Errorf("replace the code that reads the time: %w", err)
		}
	}
	return nil
}

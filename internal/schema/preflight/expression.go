package preflight

import (
	"context"
	_ "embed" // Required by go:embed.
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

//go:embed sessiondependent.sql
var sessionDependentQuery string

// expressionsQuery returns each expression of an index or a generated column that has a user-defined function.
const expressionsQuery = `
SELECT formatted_name, sql
FROM application_relation
CROSS JOIN LATERAL (
    SELECT 'pg_class'::regclass, indexrelid, format('CASE WHEN %s THEN ROW(%s) END', coalesce(pg_get_expr(indpred, indrelid), 'true'),
        pg_get_expr(indexprs, indrelid))
    FROM pg_index WHERE indrelid = application_relation.oid
    UNION ALL
    SELECT 'pg_attrdef'::regclass, pg_attrdef.oid, pg_get_expr(adbin, adrelid) FROM pg_attrdef JOIN pg_attribute
        ON (attrelid, attnum) = (adrelid, adnum)
    WHERE adrelid = application_relation.oid AND attgenerated <> ''
) AS expression (class_oid, object_oid, sql)
WHERE relkind = 'r' AND EXISTS (SELECT FROM pg_depend WHERE (classid, objid, refclassid) = (class_oid, object_oid, 'pg_proc'::regclass))
ORDER BY 1, 2`

// checkExpressions evaluates those expressions on a few rows with the applier's
// search_path, under which a function that omits a schema name fails.
func (s *source) checkExpressions(ctx context.Context) error {
	expressions, err := introspect.QueryCatalog(ctx, s.conn, expressionsQuery, pgx.RowToStructByPos[struct{ Table, SQL string }])
	if err != nil {
		return fmt.Errorf("read the expressions of indexes and generated columns: %w", err)
	}
	problemCount := len(s.unsupported)
	for _, expression := range expressions {
		err := s.reader.RunQuery(ctx, func(ctx context.Context, conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, fmt.Sprintf("SELECT (%s)::text FROM ONLY %s LIMIT 100", expression.SQL, expression.Table))
			return err
		})
		if err := s.classifyEvaluationError(err, expression.Table); err != nil {
			return err
		}
	}
	if len(s.unsupported) > problemCount {
		return nil
	}
	if err := s.checkStoredValues(ctx); err != nil {
		return err
	}
	return s.checkRecomputedValues(ctx)
}

// classifyEvaluationError records a problem if err, from an expression of the table called tableName, would also stop the applier.
// It returns any other error.
func (s *source) classifyEvaluationError(err error, tableName string) error {
	subject := "an index, generated column or partition key of table " + tableName
	switch code := postgres.GetSQLState(err); {
	case err == nil:
	case code == "42883", code == "42P01", code == "42704": // An undefined function, table or other object.
		s.unsupported = append(s.unsupported, refusal.Problem{
			Reason: fmt.Sprintf("%s calls a function that depends on search_path (%v)", subject, err),
			Remedy: "qualify the names in the function, or run ALTER FUNCTION ... SET search_path",
		})
	case strings.HasPrefix(code, "22"), strings.HasPrefix(code, "P0"): // A data exception, or RAISE.
		s.unsupported = append(s.unsupported, refusal.Problem{
			Reason: fmt.Sprintf("%s fails for an existing row (%v)", subject, err), Remedy: "make its function accept every row",
		})
	default:
		return fmt.Errorf("evaluate %s: %w", subject, err)
	}
	return nil
}

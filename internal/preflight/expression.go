package preflight

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/postgres"
)

// expressionsQuery returns each expression with a user-defined function that storing a row evaluates.
// A join with the constraints of domains, in place of ARRAY, would scan all constraints for each table.
const expressionsQuery = `
SELECT formatted_name, sql
FROM application_relation
CROSS JOIN LATERAL (
    SELECT 'pg_constraint'::regclass, oid, pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE conrelid = application_relation.oid AND contype = 'c'
    UNION ALL
    SELECT 'pg_class'::regclass, indexrelid, format('CASE WHEN %s THEN ROW(%s) END', coalesce(pg_get_expr(indpred, indrelid), 'true'), pg_get_expr(indexprs, indrelid))
    FROM pg_index WHERE indrelid = application_relation.oid
    UNION ALL
    SELECT 'pg_attrdef'::regclass, pg_attrdef.oid, pg_get_expr(adbin, adrelid) FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
    WHERE adrelid = application_relation.oid AND attgenerated <> ''
    UNION ALL
    SELECT 'pg_constraint'::regclass, unnest(ARRAY(SELECT oid FROM pg_constraint WHERE contypid = atttypid)), format('%I::text::%s', attname, atttypid::regtype)
    FROM pg_attribute WHERE attrelid = application_relation.oid AND NOT attisdropped
) AS expression (class_oid, object_oid, sql)
WHERE relkind = 'r' AND EXISTS (SELECT FROM pg_depend WHERE (classid, objid, refclassid) = (class_oid, object_oid, 'pg_proc'::regclass))
ORDER BY 1, 2`

// checkExpressions evaluates those expressions on a few rows with the applier's
// search_path, under which a function that omits a schema name fails.
func (s *source) checkExpressions(ctx context.Context) error {
	expressions, err := catalog.Query(ctx, s.conn, expressionsQuery, pgx.RowToStructByPos[struct{ Table, SQL string }])
	if err != nil {
		return fmt.Errorf("read the expressions of constraints and indexes: %w", err)
	}
	for _, expression := range expressions {
		_, err := s.conn.Exec(ctx, fmt.Sprintf("SELECT (%s)::text FROM ONLY %s LIMIT 100", expression.SQL, expression.Table))
		switch postgres.GetSQLState(err) {
		case "42883", "42P01", "42704": // An undefined function, table or other object.
			s.unsupported = append(s.unsupported, Problem{
				Reason: fmt.Sprintf("a constraint, index or generated column of table %s calls a function that depends on search_path (%v)", expression.Table, err),
				Remedy: "qualify the names in the function, or run ALTER FUNCTION ... SET search_path",
			})
		default:
			if err != nil {
				return fmt.Errorf("evaluate %s on table %s: %w", expression.SQL, expression.Table, err)
			}
		}
	}
	return nil
}

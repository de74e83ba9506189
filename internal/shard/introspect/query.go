package introspect

import (
	"context"
	_ "embed" // Required by go:embed.
	"strings"

	"github.com/jackc/pgx/v5"
)

// applicationViews are the common table expressions that Query adds to a statement.
// formatted_name has the format of Table.FormatName. unique_default matches the defaults of Column.HasUniqueDefault.
const applicationViews = `
application_schema AS NOT MATERIALIZED (
    SELECT * FROM pg_namespace
    WHERE nspname NOT IN ('pgrekey', 'pgrekey_override', 'information_schema') AND NOT starts_with(nspname, 'pg_')
), application_relation AS NOT MATERIALIZED (
    SELECT pg_class.*, nspname, format('"%s"."%s"', replace(nspname, '"', '""'), replace(relname, '"', '""')) AS formatted_name
    FROM pg_class JOIN application_schema ON application_schema.oid = relnamespace
    WHERE NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = pg_class.oid AND deptype = 'e')
), unique_default (pattern) AS NOT MATERIALIZED (
    SELECT '^\(?(nextval\(''([^'']|'''')+''::regclass\)|(\w+\.)?(gen_random_uuid|uuidv4|uuidv7|uuid_generate_v(1|1mc|4))\(\))(\)::text)?$'
)`

// typeViews are three more: used_type has the custom types that anything but a function uses,
// type_component the types that each type directly consists of, and text_format_type those of Column.UsesTextFormat.
//
//go:embed types.sql
var typeViews string

// QueryCatalog runs a catalog query and returns its rows. statement can read
// application_schema and application_relation: pg_namespace and pg_class without
// the objects of PostgreSQL, extensions and pgrekey.
//
// The statement runs with search_path = pg_catalog, so that deparsed names are
// qualified, and without JIT, which costs more than any catalog query. Both
// settings end with the transaction.
func QueryCatalog[Row any](ctx context.Context, conn *pgx.Conn, statement string, scanRow pgx.RowToFunc[Row]) ([]Row, error) {
	return QueryChanges(ctx, conn, nil, statement, scanRow)
}

// QueryChanges is QueryCatalog. statement can also read reused_relation, which has the OIDs of the tables
// that reuse covers, and changed_relation, which is application_relation without those. reuse may be nil.
func QueryChanges[Row any](ctx context.Context, conn *pgx.Conn, reuse *Reuse, statement string, scanRow pgx.RowToFunc[Row]) ([]Row, error) {
	var result []Row
	batch := &pgx.Batch{}
	batch.Queue("SELECT pg_catalog.set_config('search_path', 'pg_catalog', true), pg_catalog.set_config('jit', 'off', true)")
	// The parentheses allow statement to have its own WITH clause.
	wrapped := "WITH RECURSIVE" + applicationViews + ", " + reuse.formatViews() + ", " + typeViews +
		" SELECT * FROM (\n" + strings.TrimSpace(statement) + "\n) AS result"
	batch.Queue(wrapped).Query(func(rows pgx.Rows) (err error) {
		result, err = pgx.CollectRows(rows, scanRow)
		return err
	})
	err := conn.SendBatch(ctx, batch).Close()
	return result, err
}

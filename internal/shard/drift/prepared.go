package drift

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// preparedScope names the row of pgrekey.recorded_schema that RecordPrepared writes.
const preparedScope = "prepared"

// placeholdersQuery returns the rules of the views that pg_dump first creates without their query.
const placeholdersQuery = `SELECT 'rule "_RETURN" of ' || formatted_name FROM application_relation
	WHERE relkind = 'v' AND pg_get_viewdef(oid) ~ '^\s*SELECT [(]?NULL::'`

// RecordPrepared stores the digests of ScopeSchema that are final before a new shard's copy. Record later prefers them
// to the present ones, so DDL during the copy is reported too. It is idempotent, and follows Record of another scope.
func RecordPrepared(ctx context.Context, conn *pgx.Conn) error {
	digests, err := ReadDigests(ctx, conn, ScopeSchema)
	if err != nil {
		return err
	}
	placeholders, err := introspect.QueryCatalog(ctx, conn, placeholdersQuery, pgx.RowTo[string])
	if err != nil {
		return err
	}
	maps.DeleteFunc(digests, func(object, _ string) bool { return slices.Contains(placeholders, object) })
	_, err = conn.Exec(ctx, "INSERT INTO pgrekey.recorded_schema VALUES ($1, $2) ON CONFLICT DO NOTHING", preparedScope, digests)
	return err
}

// FormatPreparedRemoval returns the statement that removes objects, which a migration has changed, from the record of RecordPrepared.
func FormatPreparedRemoval(objects []string) string {
	return "UPDATE pgrekey.recorded_schema SET digests = digests - " + sqltext.FormatTextArray(objects) +
		" WHERE scope = '" + preparedScope + "'"
}

// restorePrepared replaces the elements of digests that RecordPrepared has stored.
func restorePrepared(ctx context.Context, conn *pgx.Conn, digests Digests) error {
	prepared, err := readRecord(ctx, conn, preparedScope)
	maps.Copy(digests, prepared)
	return err
}

// readRecord returns nil if pgrekey.recorded_schema has no row for scope.
func readRecord(ctx context.Context, conn *pgx.Conn, scope string) (digests Digests, err error) {
	err = conn.QueryRow(ctx, "SELECT (SELECT digests FROM pgrekey.recorded_schema WHERE scope = $1)", scope).Scan(&digests)
	return digests, err
}

// Package drift detects shards that would behave differently. The log does not carry DDL, and
// event triggers need a superuser, so it reads the catalogs, which catalogs.go classifies:
//
//   - A Description has what a dump preserves, and Compare requires it to be equal on all shards.
//   - Digests have the deparsed definitions. Each shard records them, and Check compares it with its own record.
package drift

import (
	"context"
	"crypto/sha256"
	_ "embed" // Required by go:embed.
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

// Scope is a set of definitions that the move itself stops changing at one step.
type Scope string

// The scopes, in the order in which a new shard completes them.
const (
	// ScopeShard has what a prepared shard has: columns, enum labels, sequence bounds and the fence's triggers.
	ScopeShard Scope = "shard"
	// ScopeSchema has the application's objects, which are the same on every shard of a layout.
	ScopeSchema Scope = "schema"
	// ScopeStream has the move's publication and the replica identities.
	ScopeStream Scope = "stream"
)

// maxListedChangeCount is the number of objects that an Error names.
const maxListedChangeCount = 8

var (
	//go:embed digests.sql
	schemaQuery string
	//go:embed shard.sql
	shardQuery string
	//go:embed stream.sql
	streamQuery string

	queries = map[Scope]string{ScopeShard: shardQuery, ScopeSchema: schemaQuery, ScopeStream: streamQuery}
)

// ignoreTimeWrappers makes query hash each definition as it was before the changes of package storedtime.
func ignoreTimeWrappers(query string) string {
	// The text of a row quotes a default with a wrapper, but not a plain CURRENT_TIMESTAMP.
	for _, sql := range []string{`pg_get_expr(adbin, adrelid)`, `string_agg(definition, ';' ORDER BY definition COLLATE "C")`} {
		query = strings.Replace(query, sql, "regexp_replace("+sql+", "+sqltext.QuoteLiteral(fencesql.TimeWrapperPattern)+`, '\1\2', 'g')`, 1)
	}
	return query
}

// Digests has a hash of each object's definition, by the object's description.
type Digests map[string]string

// ReadDigests returns the present digests of scope.
func ReadDigests(ctx context.Context, conn *pgx.Conn, scope Scope) (Digests, error) {
	if scope == ScopeSchema {
		digests, err := RefreshSchemaDigests(ctx, conn, nil, SchemaDigests{})
		return digests.Digests, err
	}
	rows, err := introspect.QueryCatalog(ctx, conn, ignoreTimeWrappers(queries[scope]), pgx.RowToStructByPos[struct{ Object, Digest string }])
	if err != nil {
		return nil, fmt.Errorf("read the object definitions: %w", err)
	}
	digests := make(Digests, len(rows))
	for _, row := range rows {
		digests[row.Object] = row.Digest
	}
	return digests, nil
}

// ComputeSum returns one hash of all digests.
func (d Digests) ComputeSum() string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q", d))) // fmt sorts the keys.
}

// ListChanges describes, in sorted order, the changes that lead from d to other.
func (d Digests) ListChanges(other Digests) []string {
	return slices.Sorted(slices.Values(listChanges(d, other)))
}

// RecordDigests stores the present digests of scope unless the shard has a record of it, and returns the record.
func RecordDigests(ctx context.Context, conn *pgx.Conn, scope Scope) (Digests, error) {
	if _, err := conn.Exec(ctx,
		"CREATE TABLE IF NOT EXISTS pgrekey.recorded_schema (scope text PRIMARY KEY, digests jsonb NOT NULL, migration_id bigint);"+
			postgres.ProtectionSQL); err != nil {
		return nil, err
	}
	if recorded, err := readRecord(ctx, conn, string(scope)); err != nil || recorded != nil {
		return recorded, err
	}
	digests, err := ReadDigests(ctx, conn, scope)
	if err != nil {
		return nil, err
	}
	if scope == ScopeSchema {
		if err := restorePrepared(ctx, conn, digests); err != nil {
			return nil, err
		}
	}
	var recorded Digests
	err = conn.QueryRow(ctx, `INSERT INTO pgrekey.recorded_schema AS recorded VALUES ($1, $2)
		ON CONFLICT (scope) DO UPDATE SET digests = recorded.digests RETURNING digests`, scope, digests).Scan(&recorded)
	return recorded, err
}

// UpdateRecords replaces the records with the present digests, once for each migrationID, after that migration has committed.
func UpdateRecords(ctx context.Context, conn *pgx.Conn, migrationID int64) error {
	for scope := range queries {
		digests, err := ReadDigests(ctx, conn, scope)
		if err != nil {
			return err
		}
		_, err = conn.Exec(ctx,
			"UPDATE pgrekey.recorded_schema SET digests = $2, migration_id = $3 WHERE scope = $1 AND coalesce(migration_id < $3, true)",
			scope, digests, migrationID)
		if err != nil {
			return err
		}
	}
	return nil
}

// RemoveRecords drops the records. It is idempotent.
func RemoveRecords(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "DROP TABLE IF EXISTS pgrekey.recorded_schema")
	return err
}

// Error lists how a shard's definitions differ from their record.
type Error struct {
	// Changes is sorted, and has entries such as `table "public"."invoices" was changed`.
	Changes []string
}

func (e *Error) Error() string {
	text := "the schema changed during the move: " + strings.Join(e.Changes[:min(len(e.Changes), maxListedChangeCount)], "; ")
	if omittedCount := len(e.Changes) - maxListedChangeCount; omittedCount > 0 {
		text += fmt.Sprintf("; and %d more changes", omittedCount)
	}
	return text
}

// CheckRecords returns an *Error if a recorded scope has changed.
func CheckRecords(ctx context.Context, conn *pgx.Conn) error {
	rows, _ := conn.Query(ctx, "SELECT scope, digests FROM pgrekey.recorded_schema WHERE scope = ANY ($1)", slices.Collect(maps.Keys(queries)))
	records, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		Scope   Scope
		Digests Digests
	}])
	if err != nil {
		return err
	}
	var changes []string
	for _, record := range records {
		present, err := ReadDigests(ctx, conn, record.Scope)
		if err != nil {
			return err
		}
		changes = append(changes, listChanges(record.Digests, present)...)
	}
	if len(changes) == 0 {
		return nil
	}
	slices.Sort(changes)
	return &Error{Changes: slices.Compact(changes)}
}

func listChanges(recorded, present Digests) (changes []string) {
	objects := maps.Clone(present)
	maps.Copy(objects, recorded)
	for object := range objects {
		switch {
		case recorded[object] == "":
			changes = append(changes, object+" was created")
		case present[object] == "":
			changes = append(changes, object+" was dropped")
		case recorded[object] != present[object]:
			changes = append(changes, object+" was changed")
		}
	}
	return changes
}

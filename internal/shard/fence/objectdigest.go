package fence

import (
	"context"
	"crypto/sha256"
	_ "embed" // Required by go:embed.
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// A write commits only if the triggers, unique indexes, defaults, policies, views and functions that it can reach are those
// that its router planned for, and if each such sequence has the shard's own values. Event triggers need a superuser,
// so the shard compares digests while it plans a prepared statement, which PostgreSQL repeats only after DDL or ANALYZE.
// See journal/decisions/object-digests.md.

//go:embed objectdigest.sql
var objectDigestSQL string

//go:embed typecode.sql
var typeCodeSQL string

const (
	// ObjectDigestTable is the table name of the CodeFrozen by which a shard reports another digest.
	ObjectDigestTable = "object_digest"
	// ConfirmObjectsSQL must succeed at READ COMMITTED once for each token. Its parameters are the digests and the token.
	ConfirmObjectsSQL = "SELECT pgrekey.check_objects_once($1, pg_catalog.split_part($2, ' ', 1)::bigint, pg_catalog.split_part($2, ' ', 3)::text[])"
	// ConfirmFunctionsSQL fails at READ COMMITTED if DDL has replaced a function of the token that is its parameter.
	ConfirmFunctionsSQL = "SELECT pgrekey.check_function_versions($1)"
)

// FormatObjectAssertion returns the statement that raises CodeFrozen unless the shard has digests, a JSON object of
// catalog.Object.Digest by name. It returns NULL, or above READ COMMITTED a token for ConfirmObjectsSQL.
// It also raises if DDL has replaced a function between its Bind and its Execute, even if that restored the digest.
func FormatObjectAssertion(digests string) string {
	return "SELECT pgrekey.check_function_versions(pgrekey.assert_objects(" + formatObjectArguments(digests) + "))"
}

// FormatRepeatedObjectAssertion returns the statement that raises 40001 unless the assertion of digests still returns token.
func FormatRepeatedObjectAssertion(digests, token string) string {
	return "SELECT pgrekey.assert_same_objects(" + formatObjectArguments(digests) + ", " + sqltext.QuoteLiteral(token) + ")"
}

// CommitCursorName is the portal that FormatCommitCursor leaves open after the commit.
const CommitCursorName = "pgrekey_commit"

// FormatCommitCursor returns the statement that makes the commit run assertions after its last deferred trigger, which is when it fills a held cursor.
func FormatCommitCursor(assertions []string) string {
	return "DECLARE " + CommitCursorName + " NO SCROLL CURSOR WITH HOLD FOR " + strings.Join(assertions, " UNION ALL ")
}

func formatObjectArguments(digests string) string {
	sum := sha256.Sum256([]byte(digests))
	return fmt.Sprintf("pg_catalog.concat('pgrekey_objects_%x_', pg_catalog.length(pg_catalog.current_setting('transaction_isolation'))), %s",
		sum[:12], sqltext.QuoteLiteral(digests))
}

// ReadObjects returns the value of catalog.Definitions.Objects.
func ReadObjects(ctx context.Context, conn *pgx.Conn) (objects map[string]catalog.Object, err error) {
	err = conn.QueryRow(ctx, `SELECT coalesce(json_object_agg(object_name, json_build_object('digest', written.digest, 'reached_sql', written.reached_sql,
			'read_digest', read.digest, 'read_sql', read.reached_sql, 'relation_schema', (
				SELECT nspname FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace ON pg_namespace.oid = relnamespace
				WHERE pg_class.oid = written.relation_oids[1] AND relkind <> 'p'
					AND cardinality(written.relation_oids) = 1 AND cardinality(written.function_oids) = 0))), '{}')
		FROM pgrekey.describe_objects(NULL, false) AS written JOIN pgrekey.describe_objects(NULL, true) AS read USING (object_name)`).Scan(&objects)
	if err == nil {
		var code catalog.Object
		err = conn.QueryRow(ctx, "SELECT * FROM pgrekey.describe_type_code()").Scan(&code.Digest, &code.ReachedSQL)
		code.ReadDigest, code.ReadSQL = code.Digest, code.ReachedSQL
		objects[catalog.TypeCodeName] = code
	}
	if err != nil {
		return nil, fmt.Errorf("read the digests of the objects: %w", err)
	}
	return objects, nil
}

package fence

import (
	"context"
	_ "embed"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A migration is a transaction of the client's role, which may not change the fence. So
// the administrator approves a script for that transaction, and the transaction runs it.
//
// The script first takes the schema lock, object -4 of the fence's lock class, and keeps it until
// its transaction ends, also while that is prepared. An applier's sessions hold the lock in shared
// mode and are terminated for it. So no row is applied under an outdated definition of its table.

//go:embed migration.sql
var migrationSQL string

// RunApprovedScript is the statement that runs the script of ApproveScript.
const RunApprovedScript = "SELECT pgrekey.run_approved_script()"

const (
	// SchemaVersionQuery returns the ID of the last migration that committed on the shard, to any role.
	SchemaVersionQuery = "SELECT pgrekey.read_schema_version()"
	// SchemaVersionAssertion raises CodeFrozen with the table name SchemaStateTable if the session has seen a migration after $1.
	// The error's detail is the version that the session has seen.
	SchemaVersionAssertion = "SELECT pgrekey.assert_schema_version($1::bigint)"
	// SchemaStateTable identifies the error of SchemaVersionAssertion.
	SchemaStateTable = "schema_state"
)

// ErrSchemaOutdated means that a migration has committed which the caller's map does not have yet.
var ErrSchemaOutdated = errors.New("waiting for the map of a migration")

// ApproveScript lets the transaction transactionID run script once with the privileges of conn. It revokes any earlier approval.
func ApproveScript(ctx context.Context, conn *pgx.Conn, transactionID uint64, script string) error {
	// The script's DDL must not fire the application's event triggers.
	script = "SET LOCAL session_replication_role = replica;\n" + script + ";\nSET LOCAL session_replication_role = origin"
	_, err := conn.Exec(ctx, `WITH revoked AS (DELETE FROM pgrekey.approved_script)
		INSERT INTO pgrekey.approved_script VALUES ($1, $2, (SELECT setval('pgrekey.script_run', last_value + 1) FROM pgrekey.script_run))`, transactionID, script)
	return err
}

// IsScriptUnapproved reports whether err is the refusal of RunApprovedScript, as opposed to an error of the script.
func IsScriptUnapproved(err error) bool {
	serverError, isFound := errors.AsType[*pgconn.PgError](err)
	return isFound && serverError.TableName == "approved_script"
}

// FormatSchemaVersion returns the statement of a script that sets the shard's schema version.
func FormatSchemaVersion(version int64) string {
	return fmt.Sprintf("UPDATE pgrekey.schema_state SET version = %d; SELECT pgrekey.publish_schema_version()", version)
}

// FormatMinEpoch returns the statement of a script that makes a shard outside a move refuse routers with a map before epoch.
func FormatMinEpoch(epoch int64) string {
	return fmt.Sprintf("UPDATE pgrekey.shard_state SET epoch = greatest(epoch, %d)", epoch)
}

// FormatTriggers returns the statements of a script that fence table on shard. A move of shardMap is fenced by range.
func FormatTriggers(shardMap *shardmap.Map, shard string, table *catalog.Table) string {
	// A session expands ROW(NEW.*) once for each version of that function.
	return newInstaller(nil, shardMap, shard).formatTriggers(table) + ";\nALTER FUNCTION pgrekey.inline_toasted_values() COST 100"
}

// DropUnusedFunctions is the statement of a script that drops the trigger functions of renamed and dropped tables.
const DropUnusedFunctions = `DO $$ DECLARE unused regprocedure; BEGIN
	FOR unused IN SELECT oid FROM pg_proc WHERE pronamespace = 'pgrekey'::regnamespace AND proname ~ '^((check|index)_row|log_text)_'
		AND prorettype = 'trigger'::regtype AND oid NOT IN (SELECT tgfoid FROM pg_trigger)
	LOOP EXECUTE format('DROP FUNCTION %s', unused); END LOOP; END $$`

// ReadSchemaVersion returns the ID of the last migration that committed on the shard, or 0.
func ReadSchemaVersion(ctx context.Context, conn *pgx.Conn) (version int64, err error) {
	err = conn.QueryRow(ctx, "SELECT version FROM pgrekey.schema_state").Scan(&version)
	return version, err
}

// CheckSchemaVersion returns ErrSchemaOutdated if a migration after knownVersion has committed on the shard.
func CheckSchemaVersion(ctx context.Context, conn *pgx.Conn, knownVersion int64) error {
	version, err := ReadSchemaVersion(ctx, conn)
	if err == nil && version > knownVersion {
		return fmt.Errorf("%w: the shard has schema version %d, not %d", ErrSchemaOutdated, version, knownVersion)
	}
	return err
}

// HoldSchema is CheckSchemaVersion, and its result holds for as long as the session of conn lasts.
func HoldSchema(ctx context.Context, conn *pgx.Conn, knownVersion int64) error {
	if _, err := conn.Exec(ctx, "SELECT pg_advisory_lock_shared(1380339267, -4)"); err != nil {
		return err
	}
	return CheckSchemaVersion(ctx, conn, knownVersion)
}

// IsSchemaLocked reports whether a transaction that has run an approved script is still open or prepared.
func IsSchemaLocked(ctx context.Context, conn *pgx.Conn) (isLocked bool, err error) {
	err = conn.QueryRow(ctx, "SELECT NOT pg_try_advisory_xact_lock_shared(1380339267, -4)").Scan(&isLocked)
	return isLocked, err
}

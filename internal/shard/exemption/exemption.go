// Package exemption makes a shard accept the rows that another shard has committed.
//
// PostgreSQL evaluates checks and domains for replicated rows too, and a committed row can fail them: a constraint can be
// NOT VALID, or depend on the session, the role, the time or a function that was replaced. When one refuses a replicated row,
// it is replaced on that shard, until the move ends, by one that exempts the applier's sessions and binds all others as before.
// See journal/decisions/constraint-exemptions.md.
package exemption

import (
	"context"
	_ "embed" // Required by go:embed.
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/introspect"
)

//go:embed candidates.sql
var candidatesTemplate string

// schemaSQL can precede the fence, because a new shard gets its reference rows first.
const schemaSQL = `CREATE SCHEMA IF NOT EXISTS pgrekey;
CREATE TABLE IF NOT EXISTS pgrekey.exempted_constraint (constraint_oid oid PRIMARY KEY, original jsonb NOT NULL);
GRANT USAGE ON SCHEMA pgrekey TO PUBLIC;
CREATE OR REPLACE FUNCTION ` + applierCall + ` RETURNS boolean LANGUAGE sql IMMUTABLE RETURN ` + replicaCondition + `;
GRANT EXECUTE ON FUNCTION ` + applierCall + ` TO PUBLIC`

// markValidatedSQL restores convalidated, which only a superuser can. VALIDATE would read every row and refuse the exempted one.
const markValidatedSQL = `UPDATE pg_constraint SET convalidated = true
WHERE conname = $1 AND contypid = $2 AND (conrelid = $3 OR conrelid IN (SELECT relid FROM pg_partition_tree($3)))`

// WriteError is the failure of statements that store replicated rows.
type WriteError struct {
	// TableNames has the quoted name of each table that the failed statement can belong to.
	TableNames []string
	Err        error
}

func (e *WriteError) Error() string { return e.Err.Error() }

func (e *WriteError) Unwrap() error { return e.Err }

// CanResolve reports whether err is a WriteError that a constraint can have caused.
func CanResolve(err error) bool {
	_, isWriteError := errors.AsType[*WriteError](err)
	cause, isServerError := errors.AsType[*pgconn.PgError](err)
	return isWriteError && isServerError && canBeRaisedByConstraint(cause)
}

// ExemptConstraints replaces the constraints that can have caused writeErr, on the administrator's conn, and returns their names.
// If there are any, the caller repeats the write. The transaction of writeErr must have ended.
func ExemptConstraints(ctx context.Context, conn *pgx.Conn, writeErr error) (names []string, err error) {
	if !CanResolve(writeErr) {
		return nil, nil
	}
	failedWrite, _ := errors.AsType[*WriteError](writeErr)
	cause, _ := errors.AsType[*pgconn.PgError](writeErr)
	candidates, err := readCandidates(ctx, conn, failedWrite.TableNames)
	if err != nil {
		return nil, fmt.Errorf("read the constraints: %w", err)
	}
	secondConn, err := pgx.ConnectConfig(ctx, conn.Config())
	if err != nil {
		return nil, err
	}
	defer secondConn.Close(ctx)
	for _, candidate := range candidates {
		if !candidate.canHaveRaised(cause) {
			continue
		}
		err := postgres.RunLiveDDL(ctx, conn, func(pgx.Tx) error { return exemptConstraint(ctx, conn, secondConn, &candidate) })
		if err != nil {
			return nil, fmt.Errorf("exempt replicated rows from constraint %q of %s: %w", candidate.Name, candidate.Object, err)
		}
		names = append(names, candidate.Name)
	}
	return names, nil
}

func readCandidates(ctx context.Context, conn *pgx.Conn, tableNames []string) ([]constraint, error) {
	query := strings.Replace(candidatesTemplate, ":table_names", sqltext.FormatTextArray(tableNames), 1)
	return introspect.QueryCatalog(ctx, conn, query, pgx.RowTo[constraint])
}

func exemptConstraint(ctx context.Context, conn, secondConn *pgx.Conn, original *constraint) error {
	if _, err := conn.Exec(ctx, schemaSQL+";"+postgres.ProtectionSQL); err != nil {
		return err
	}
	constraintOID, err := replaceConstraint(ctx, conn, original, original.formatExemption())
	if err == nil {
		_, err = conn.Exec(ctx, "INSERT INTO pgrekey.exempted_constraint VALUES ($1, $2)", constraintOID, original)
	}
	if err != nil {
		return err
	}
	return drift.KeepVersion(ctx, conn, secondConn, nil)
}

// replaceConstraint runs statements without changing the shard's digests, and returns the OID of the new constraint.
func replaceConstraint(ctx context.Context, conn *pgx.Conn, original *constraint, statements string) (constraintOID uint32, err error) {
	if _, err := conn.Exec(ctx, "SET LOCAL session_replication_role = replica;"+statements); err != nil {
		return 0, err
	}
	err = conn.QueryRow(ctx, "SELECT oid FROM pg_constraint WHERE (conrelid, contypid, conname) = ($1, $2, $3)",
		original.TableOID, original.DomainOID, original.Name).Scan(&constraintOID)
	if err != nil {
		return 0, err
	}
	return constraintOID, drift.OverrideDefinition(ctx, conn, constraintOID, original.Definition)
}

// RestoreConstraints undoes every ExemptConstraints on the administrator's conn. It is idempotent. The applier must have stopped.
func RestoreConstraints(ctx context.Context, conn *pgx.Conn) error {
	var exists bool
	if err := conn.QueryRow(ctx, "SELECT to_regclass('pgrekey.exempted_constraint') IS NOT NULL").Scan(&exists); err != nil || !exists {
		return err
	}
	rows, _ := conn.Query(ctx, "SELECT original FROM pgrekey.exempted_constraint JOIN pg_constraint ON oid = constraint_oid")
	originals, err := pgx.CollectRows(rows, pgx.RowTo[constraint])
	if err != nil {
		return err
	}
	for _, original := range originals {
		err := postgres.RunLiveDDL(ctx, conn, func(pgx.Tx) error { return restoreConstraint(ctx, conn, &original) })
		// A rename behind the routers must not keep the move from ending. The replacement binds every client as well.
		if err != nil && !strings.HasPrefix(postgres.GetSQLState(err), "42") {
			return fmt.Errorf("restore constraint %q of %s: %w", original.Name, original.Object, err)
		}
	}
	_, err = conn.Exec(ctx, "DROP TABLE pgrekey.exempted_constraint")
	return err
}

func restoreConstraint(ctx context.Context, conn *pgx.Conn, original *constraint) error {
	_, err := replaceConstraint(ctx, conn, original, original.formatRestoration())
	if err == nil && original.IsValidated && conn.PgConn().ParameterStatus("is_superuser") == "on" {
		_, err = conn.Exec(ctx, markValidatedSQL, original.Name, original.DomainOID, original.TableOID)
	}
	return err
}

package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// An autovacuum that prevents wraparound yields to no lock request, and can run for most of the time on a large, busy table.
// Cancelling it keeps the pages that it has frozen, and PostgreSQL starts it again within autovacuum_naptime. See journal/decisions/live-ddl.md.

const (
	// isNearWraparoundQuery returns whether table $2 of worker $1 has reached a failsafe age.
	isNearWraparoundQuery = `SELECT relkind <> 'p' AND (age(relfrozenxid) >= current_setting('vacuum_failsafe_age')::integer
			OR mxid_age(relminmxid) >= current_setting('vacuum_multixact_failsafe_age')::integer)
		FROM pg_class WHERE oid = (SELECT relation FROM pg_locks WHERE pid = $1 AND relation::regclass::text = $2 LIMIT 1)`
	// hasCancellationFunctionQuery is true if a superuser has provided the function of docs/attach.md.
	hasCancellationFunctionQuery = `SELECT EXISTS (SELECT FROM pg_proc JOIN pg_roles ON pg_roles.oid = proowner
		WHERE pg_proc.oid = to_regprocedure('public.pgrekey_cancel_autovacuum(integer)') AND rolsuper)`
)

// cancelAutovacuum returns why worker is left running.
func cancelAutovacuum(ctx context.Context, conn *pgx.Conn, worker *lockHolder) error {
	const codeInsufficientPrivilege = "42501"
	var isNearWraparound bool
	if err := conn.QueryRow(ctx, isNearWraparoundQuery, worker.ProcessID, worker.TableName).Scan(&isNearWraparound); err != nil {
		return err
	}
	if isNearWraparound {
		return errors.New("it must finish, because the table has reached its failsafe age")
	}
	_, err := conn.Exec(ctx, "SELECT pg_cancel_backend($1)", worker.ProcessID)
	if GetSQLState(err) != codeInsufficientPrivilege {
		return err
	}
	if callCancellationFunction(ctx, conn.Config(), worker.ProcessID) == nil {
		return nil
	}
	return fmt.Errorf("role %q may not cancel it; run pg_cancel_backend(%d) as a superuser, or see Autovacuum in docs/attach.md",
		conn.Config().User, worker.ProcessID)
}

// callCancellationFunction uses the database postgres, because a move would copy a function of the application's database.
func callCancellationFunction(ctx context.Context, config *pgx.ConnConfig, processID int32) error {
	config.Database = "postgres"
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	var exists bool
	if err := conn.QueryRow(ctx, hasCancellationFunctionQuery).Scan(&exists); err != nil || !exists {
		return errors.Join(errors.ErrUnsupported, err)
	}
	_, err = conn.Exec(ctx, "SELECT public.pgrekey_cancel_autovacuum($1::integer)", processID)
	return err
}

// formatVacuumExclusion returns the statement that takes a vacuum's own lock on a table, behind which no read or write queues.
// It waits for deadlock_timeout, after which PostgreSQL cancels an ordinary autovacuum for any role. It leaves other errors to the DDL.
func formatVacuumExclusion(tableName string) string {
	return "DO " + sqltext.QuoteLiteral(fmt.Sprintf(`BEGIN
    PERFORM pg_catalog.set_config('lock_timeout',
        (extract(epoch FROM pg_catalog.current_setting('deadlock_timeout')::interval) * 1000 + %d)::integer::text, true);
    LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE;
EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name THEN
END`, ddlMaxLockTimeout.Milliseconds(), tableName)) + ";"
}

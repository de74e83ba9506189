package postgres

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/timeutil"
)

const (
	// The lock timeout bounds how long the application's statements queue behind a waiting DDL statement.
	// It grows by ddlLockTimeoutStep with each attempt, because overlapping transactions may never all end within a short one.
	ddlLockTimeoutStep = 100 * time.Millisecond
	ddlMaxLockTimeout  = 700 * time.Millisecond
	// ddlIdleTimeout bounds how long a paused or partitioned caller keeps the locks that it has.
	ddlIdleTimeout      = 1500 * time.Millisecond
	codeLockUnavailable = "55P03"
)

// RunLiveDDL runs change in a transaction on a shard that serves traffic. It
// waits only briefly for each lock, and repeats the transaction if a wait times out.
func RunLiveDDL(ctx context.Context, conn *pgx.Conn, change func(pgx.Tx) error) error {
	return RetryLockTimeouts(ctx, func(setLockTimeout string) error {
		options := pgx.TxOptions{BeginQuery: fmt.Sprintf("BEGIN; %s; SET LOCAL idle_in_transaction_session_timeout = %d", setLockTimeout, ddlIdleTimeout.Milliseconds())}
		return ExecuteDurably(conn.PgConn(), func() error { return pgx.BeginTxFunc(ctx, conn, options, change) })
	})
}

// RetryLockTimeouts calls attempt, which must run the statement setLockTimeout first, until no lock wait times out or the timeout has reached its limit.
func RetryLockTimeouts(ctx context.Context, attempt func(setLockTimeout string) error) error {
	for lockTimeout := ddlLockTimeoutStep; ; lockTimeout += ddlLockTimeoutStep {
		err := attempt(fmt.Sprintf("SET LOCAL lock_timeout = %d", lockTimeout.Milliseconds()))
		if !IsLockTimeout(err) {
			return err
		}
		if err := timeutil.Sleep(ctx, 2*lockTimeout); err != nil { // The statements that queued pass before the next attempt.
			return err
		}
		if lockTimeout >= ddlMaxLockTimeout {
			return fmt.Errorf("a long transaction or a vacuum holds a table lock: %w", err)
		}
	}
}

// FormatVacuumExclusion returns the statement that precedes live DDL on tables, which is the list of a LOCK statement.
// PostgreSQL cancels an autovacuum only for a session that has waited for deadlock_timeout, which exceeds the DDL's lock timeout.
// So this statement waits that long for the vacuum's own lock, behind which no read or write queues. It leaves other errors to the DDL.
func FormatVacuumExclusion(tables string) string {
	return "DO " + QuoteLiteral(fmt.Sprintf(`DECLARE
    ddl_lock_timeout text := pg_catalog.current_setting('lock_timeout');
BEGIN
    PERFORM pg_catalog.set_config('lock_timeout', (extract(epoch FROM pg_catalog.current_setting('deadlock_timeout')::interval) * 1000 + %d)::integer::text, true);
    LOCK TABLE %s IN SHARE UPDATE EXCLUSIVE MODE;
    PERFORM pg_catalog.set_config('lock_timeout', ddl_lock_timeout, true);
EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name THEN
END`, ddlMaxLockTimeout.Milliseconds(), tables)) + ";"
}

// IsLockTimeout reports whether err is the server's lock_not_available.
func IsLockTimeout(err error) bool { return GetSQLState(err) == codeLockUnavailable }

// QuoteIdentifier returns name as a quoted SQL identifier.
func QuoteIdentifier(name string) string { return pgx.Identifier{name}.Sanitize() }

var literalEscaper = strings.NewReplacer(`\`, `\\`, `'`, `''`)

// QuoteLiteral returns text as a SQL string constant, whatever standard_conforming_strings is.
func QuoteLiteral(text string) string {
	return "E'" + literalEscaper.Replace(text) + "'"
}

// FormatColumnList returns the quoted names, each preceded by qualifier, separated by commas.
func FormatColumnList(qualifier string, names []string) string {
	columns := make([]string, len(names))
	for index, name := range names {
		columns[index] = qualifier + QuoteIdentifier(name)
	}
	return strings.Join(columns, ", ")
}

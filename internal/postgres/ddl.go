package postgres

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// ddlLockTimeout bounds how long the application's statements queue behind a waiting DDL statement.
	ddlLockTimeout = 100 * time.Millisecond
	// ddlIdleTimeout bounds how long a paused or partitioned caller keeps the locks that it has.
	ddlIdleTimeout      = 1500 * time.Millisecond
	ddlRetryInterval    = 200 * time.Millisecond
	ddlMaxAttemptCount  = 25
	codeLockUnavailable = "55P03"
)

// RunLiveDDL runs change in a transaction on a shard that serves traffic. It
// waits only briefly for each lock, and repeats the transaction if a wait times out.
func RunLiveDDL(ctx context.Context, conn *pgx.Conn, change func(pgx.Tx) error) error {
	options := pgx.TxOptions{BeginQuery: fmt.Sprintf("BEGIN; SET LOCAL lock_timeout = %d; SET LOCAL idle_in_transaction_session_timeout = %d",
		ddlLockTimeout.Milliseconds(), ddlIdleTimeout.Milliseconds())}
	for attemptCount := 1; ; attemptCount++ {
		err := ExecuteDurably(conn.PgConn(), func() error { return pgx.BeginTxFunc(ctx, conn, options, change) })
		if GetSQLState(err) != codeLockUnavailable {
			return err
		}
		if attemptCount == ddlMaxAttemptCount {
			return fmt.Errorf("a long transaction holds a table lock: %w", err)
		}
		select {
		case <-time.After(ddlRetryInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// QuoteIdentifier returns name as a quoted SQL identifier.
func QuoteIdentifier(name string) string { return pgx.Identifier{name}.Sanitize() }

// QuoteLiteral returns text as a SQL string constant, whatever standard_conforming_strings is.
func QuoteLiteral(text string) string {
	return "E'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(text) + "'"
}

// FormatColumnList returns the quoted names, each preceded by qualifier, separated by commas.
func FormatColumnList(qualifier string, names []string) string {
	columns := make([]string, len(names))
	for index, name := range names {
		columns[index] = qualifier + QuoteIdentifier(name)
	}
	return strings.Join(columns, ", ")
}

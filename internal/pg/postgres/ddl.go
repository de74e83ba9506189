package postgres

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
)

const (
	// The lock timeout bounds how long the application's statements queue behind a waiting DDL statement.
	// It grows by ddlLockTimeoutStep with each attempt, because overlapping transactions may never all end within a short one.
	ddlLockTimeoutStep = 100 * time.Millisecond
	ddlMaxLockTimeout  = 700 * time.Millisecond
	// ddlRetryTimeout is the time without progress after which no attempt begins. It allows one with each lock timeout.
	ddlRetryTimeout = 8 * time.Second
	// ddlIdleTimeout bounds how long a paused or partitioned caller keeps the locks that it has.
	ddlIdleTimeout        = 1500 * time.Millisecond
	codeLockUnavailable   = "55P03"
	codeCanceledStatement = "57014"
)

// DDLSession is a backend that runs DDL on a shard that serves traffic.
type DDLSession struct {
	// AdminConfig connects to the backend's database as the administrator.
	AdminConfig *pgx.ConnConfig
	ProcessID   uint32
}

// shortLockTimeouts are those of the first attempts of RunLiveDDL. The application's statements queue behind an attempt, so one that
// meets a slow transaction gives up at once. shortRetryFactor times the timeout then passes. See journal/decisions/live-ddl.md.
var shortLockTimeouts = []time.Duration{
	4 * time.Millisecond, 4 * time.Millisecond, 4 * time.Millisecond, 8 * time.Millisecond, 8 * time.Millisecond, 16 * time.Millisecond, 32 * time.Millisecond,
}

const shortRetryFactor = 5

// RunLiveDDL runs change in a transaction on the administrator's conn, with shortLockTimeouts and then under RetryLockTimeouts.
func RunLiveDDL(ctx context.Context, conn *pgx.Conn, change func(pgx.Tx) error) error {
	attempt := func(prologues []string) error {
		begin := fmt.Sprintf("BEGIN; SET LOCAL idle_in_transaction_session_timeout = %d", ddlIdleTimeout.Milliseconds())
		return ExecuteDurably(conn.PgConn(), func() error {
			return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{BeginQuery: begin}, func(tx pgx.Tx) error {
				if _, err := tx.Exec(ctx, prologues[0]); err != nil {
					return err
				}
				return change(tx)
			})
		})
	}
	for _, lockTimeout := range shortLockTimeouts {
		// PostgreSQL can report a timeout that expires just as the lock is granted as a cancellation.
		err := attempt([]string{fmt.Sprintf("SET LOCAL lock_timeout = %d", lockTimeout.Milliseconds())})
		if !IsLockTimeout(err) && (GetSQLState(err) != codeCanceledStatement || ctx.Err() != nil) {
			return err
		}
		if err := timeutil.Sleep(ctx, shortRetryFactor*lockTimeout); err != nil {
			return err
		}
	}
	return RetryLockTimeouts(ctx, []DDLSession{{AdminConfig: conn.Config(), ProcessID: conn.PgConn().PID()}}, attempt)
}

// RetryLockTimeouts calls attempt, in which each of sessions must first run its element of prologues, until no lock wait times out.
// It cancels the autovacuums that block a session, and does not queue again behind a transaction that still has its lock.
// After ddlRetryTimeout it returns the lock timeout, with a description of the lock's holder.
func RetryLockTimeouts(ctx context.Context, sessions []DDLSession, attempt func(prologues []string) error) error {
	monitors := newLockMonitors(sessions)
	defer monitors.closeConnections(ctx)
	deadline := time.Now().Add(ddlRetryTimeout)
	// The first attempt nearly always succeeds, so it opens no second connection.
	err := attempt(monitors.formatPrologues(ddlLockTimeoutStep))
	for lockTimeout := ddlLockTimeoutStep; IsLockTimeout(err); {
		if err := timeutil.Sleep(ctx, 2*lockTimeout); err != nil { // The statements that queued pass before the next attempt.
			return err
		}
		if err := monitors.waitForRelease(ctx, deadline); err != nil {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%s: %w", monitors.describeHolder(), err)
		}
		lockTimeout = min(lockTimeout+ddlLockTimeoutStep, ddlMaxLockTimeout)
		prologues, vacuumCount := monitors.formatPrologues(lockTimeout), monitors.countVacuumedTables()
		err = monitors.watchDuring(ctx, func() error { return attempt(prologues) })
		if monitors.countVacuumedTables() > vacuumCount {
			deadline = time.Now().Add(ddlRetryTimeout)
		}
	}
	return err
}

// RunConcurrentDDL calls run, in which sessions run statements with CONCURRENTLY, and cancels the autovacuums that block them.
func RunConcurrentDDL(ctx context.Context, sessions []DDLSession, run func() error) error {
	monitors := newLockMonitors(sessions)
	defer monitors.closeConnections(ctx)
	return monitors.watchDuring(ctx, run)
}

// ExecuteConcurrentDDL is RunConcurrentDDL for one statement on the administrator's conn.
func ExecuteConcurrentDDL(ctx context.Context, conn *pgx.Conn, statement string) error {
	return RunConcurrentDDL(ctx, []DDLSession{{AdminConfig: conn.Config(), ProcessID: conn.PgConn().PID()}}, func() error {
		_, err := conn.Exec(ctx, statement)
		return err
	})
}

// IsLockTimeout reports whether err is the server's lock_not_available.
func IsLockTimeout(err error) bool { return GetSQLState(err) == codeLockUnavailable }

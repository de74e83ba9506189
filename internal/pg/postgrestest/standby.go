package postgrestest

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// SetStandbyNames sets synchronous_standby_names on the server of admin, and returns when every later commit uses the value.
func SetStandbyNames(t testing.TB, admin *pgx.Conn, names string) {
	t.Helper()
	execute := func(sql string) { require.NoError(t, admin.PgConn().Exec(t.Context(), sql).Close(), sql) }
	execute("ALTER SYSTEM SET synchronous_standby_names = " + sqltext.QuoteLiteral(names))
	execute("SELECT pg_reload_conf()")
	require.Eventually(t, func() (isLoaded bool) {
		return admin.QueryRow(t.Context(), "SELECT current_setting('synchronous_standby_names') = $1", names).Scan(&isLoaded) == nil && isLoaded
	}, time.Minute, 5*time.Millisecond)
	// The postmaster can signal admin's backend before the checkpointer. It accepts a connection only after it has signaled both.
	conn, err := pgx.ConnectConfig(t.Context(), admin.Config())
	require.NoError(t, err)
	require.NoError(t, conn.Close(t.Context()))
	// The checkpointer publishes the setting at the start of an iteration. The first request can join an iteration that has already started.
	execute("CHECKPOINT; CHECKPOINT")
}

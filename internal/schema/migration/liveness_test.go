package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// A signal that reaches the wait for the standbys makes the commit visible, although a failover can lose it.
func TestTerminateSessions_SparesACommitThatWaitsForStandbys(t *testing.T) {
	t.Parallel()
	ctx, server, m := t.Context(), postgrestest.StartServer(t), &Migration{id: 7}
	admin, idle, committer := server.Connect(t), server.Connect(t), server.Connect(t)
	waitUntil := func(condition string) {
		require.Eventually(t, func() (isTrue bool) {
			return admin.QueryRow(ctx, "SELECT "+condition).Scan(&isTrue) == nil && isTrue
		}, time.Minute, 5*time.Millisecond, condition)
	}
	begin := "BEGIN;" + m.formatMarker("pg_advisory_xact_lock_shared")
	require.NoError(t, idle.PgConn().Exec(ctx, begin).Close())
	postgrestest.SetStandbyNames(t, admin, "missing")
	commitResult := make(chan error, 1)
	go func() {
		commitResult <- committer.PgConn().Exec(ctx, begin+"CREATE TABLE public.items ();"+postgres.CommitGuard+"; COMMIT").Close()
	}()
	waitUntil("EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')")

	require.ErrorIs(t, terminateSessions(ctx, admin, m.id), errPending)
	waitUntil("NOT EXISTS (SELECT FROM pg_stat_activity WHERE state = 'idle in transaction')")
	var isVisible bool
	require.NoError(t, admin.QueryRow(ctx, "SELECT to_regclass('public.items') IS NOT NULL").Scan(&isVisible))
	postgrestest.SetStandbyNames(t, admin, "")
	require.NoError(t, <-commitResult)
	require.False(t, isVisible)
}

package postgres_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/postgres/postgrestest"
)

// The second reader waits for VACUUM FULL, which waits for the first. The server sees no cycle, because only the client links the readers.
func TestImportSnapshot_ReadersDoNotDeadlockWithExclusiveLock(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	server := postgrestest.StartServer(t)
	exporter, maintainer := server.Connect(t), server.Connect(t)
	_, err := exporter.Exec(ctx, "CREATE TABLE public.items (id integer); GRANT SELECT ON public.items TO PUBLIC; COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ")
	require.NoError(t, err)
	var name string
	require.NoError(t, exporter.QueryRow(ctx, "SELECT pg_export_snapshot()").Scan(&name))
	readers, err := postgres.ImportSnapshot(ctx, server.Connector.BuildConfig(server.Address, postgrestest.Database), name, 2)
	require.NoError(t, err)
	_, err = readers[0].Exec(ctx, "TABLE public.items")
	require.NoError(t, err)

	vacuumResult := make(chan error, 1)
	go func() { vacuumResult <- maintainer.PgConn().Exec(ctx, "VACUUM FULL public.items").Close() }()
	require.Eventually(t, func() (isWaiting bool) {
		return exporter.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)").Scan(&isWaiting) == nil && isWaiting
	}, time.Minute, 5*time.Millisecond)
	_, err = readers[1].Exec(ctx, "TABLE public.items")
	postgres.CloseReaders(ctx, readers...)
	vacuumErr := <-vacuumResult
	require.True(t, postgres.IsLockTimeout(err), err)
	require.NoError(t, vacuumErr)
}

package postgres_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/postgres/postgrestest"
)

func TestRunLiveDDL_ReleasesTheLocksOfAPausedCaller(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	application := server.Connect(t)
	_, err := application.Exec(t.Context(), "CREATE TABLE public.items (id bigint); SET lock_timeout = '20s'")
	require.NoError(t, err)
	var insertErr error
	err = postgres.RunLiveDDL(t.Context(), server.Connect(t), func(tx pgx.Tx) error {
		_, err := tx.Exec(t.Context(), "ALTER TABLE public.items REPLICA IDENTITY FULL")
		require.NoError(t, err)
		_, insertErr = application.Exec(t.Context(), "INSERT INTO public.items VALUES (1)")
		return nil
	})
	require.NoError(t, insertErr)
	require.Error(t, err)
}

func TestRunLiveDDL_OutlastsOverlappingTransactions(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	conn := server.Connect(t)
	execute(t, conn, "CREATE TABLE public.items (id integer)")
	// Each transaction begins before the previous one ends, so one of them always has over 100 ms left.
	var isStopped atomic.Bool
	var clients errgroup.Group
	for range 3 {
		client := server.Connect(t)
		clients.Go(func() (err error) {
			for err == nil && !isStopped.Load() {
				_, err = client.Exec(t.Context(), "DELETE FROM public.items; SELECT pg_sleep(0.3)")
			}
			return err
		})
		time.Sleep(100 * time.Millisecond)
	}
	require.NoError(t, postgres.RunLiveDDL(t.Context(), conn, func(tx pgx.Tx) error {
		_, err := tx.Exec(t.Context(), "ALTER TABLE public.items REPLICA IDENTITY FULL")
		return err
	}))
	isStopped.Store(true)
	require.NoError(t, clients.Wait())
}

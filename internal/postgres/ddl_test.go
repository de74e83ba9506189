package postgres_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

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

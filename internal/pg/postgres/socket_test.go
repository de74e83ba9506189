package postgres_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

func TestUseLocalSocket(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	config := server.Connector.BuildConfig(server.Address, postgrestest.Database)
	postgres.UseLocalSocket(config)
	conn, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer conn.Close(t.Context())
	var isLocal bool
	require.NoError(t, conn.QueryRow(t.Context(), "SELECT inet_client_addr() IS NULL").Scan(&isLocal))
	require.True(t, isLocal)

	config.Password = "wrong"
	_, err = pgx.ConnectConfig(t.Context(), config)
	require.ErrorContains(t, err, "password authentication failed")
}

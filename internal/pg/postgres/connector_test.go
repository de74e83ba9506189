package postgres_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

func executeSQL(t *testing.T, conn *pgx.Conn, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		_, err := conn.Exec(t.Context(), statement)
		require.NoError(t, err)
	}
}

func TestConnector_Connect(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	executeSQL(t, server.Connect(t), "ALTER DATABASE app SET statement_timeout = '1h'", "ALTER DATABASE app SET search_path = public")
	const query = "SELECT current_setting('statement_timeout') || ' ' || current_setting('search_path')"

	t.Run("overrides the database's settings", func(t *testing.T) {
		t.Parallel()
		var settings string
		require.NoError(t, server.Connect(t).QueryRow(t.Context(), query).Scan(&settings))
		require.Equal(t, "0 pg_catalog", settings)
		output, err := server.Installation.CreateClientCommand(t.Context(), server.Connector, server.Address, postgrestest.Database,
			"psql", "-XAtc", query).CombinedOutput()
		require.NoError(t, err, string(output))
		require.Equal(t, "0 pg_catalog\n", string(output))
	})
	t.Run("refuses a server of another cluster", func(t *testing.T) {
		t.Parallel()
		credentials, err := auth.GenerateCredentials()
		require.NoError(t, err)
		connector, err := postgres.NewConnector(credentials)
		require.NoError(t, err)
		_, err = connector.Connect(t.Context(), server.Address, postgrestest.Database)
		require.ErrorContains(t, err, "certificate")
	})
	t.Run("reports the SQLSTATE", func(t *testing.T) {
		t.Parallel()
		_, err := server.Connect(t).Exec(t.Context(), "SELECT 1/0")
		require.Equal(t, "22012", postgres.GetSQLState(err))
		require.Empty(t, postgres.GetSQLState(errors.New("not from a server")))
	})
}

func TestExecuteDurably(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	writer, observer := server.Connect(t), server.Connect(t)
	commit := func() error {
		_, err := writer.Exec(t.Context(), "SELECT pg_logical_emit_message(true, 'test', '')")
		return err
	}
	require.NoError(t, postgres.ExecuteDurably(writer.PgConn(), commit))

	executeSQL(t, observer, "ALTER SYSTEM SET synchronous_standby_names = 'absent'", "SELECT pg_reload_conf()")
	result := make(chan error, 1)
	go func() {
		var err error
		for err == nil {
			err = postgres.ExecuteDurably(writer.PgConn(), commit)
		}
		result <- err
	}()
	require.Eventually(t, func() bool {
		tag, err := observer.Exec(t.Context(), "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
		return err == nil && tag.RowsAffected() == 1
	}, time.Minute, 10*time.Millisecond)
	require.ErrorIs(t, <-result, postgres.ErrCommitNotReplicated)
	require.NoError(t, postgres.ExecuteDurably(writer.PgConn(), func() error { return writer.Ping(t.Context()) }))
}

// Like pg_dump, the administrator's sessions have long transactions, whatever the database's default is.
func TestConnector_Connect_DisablesTransactionTimeout(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	if server.Installation.MajorVersion < 17 {
		t.Skip("transaction_timeout exists from version 17")
	}
	_, err := server.Connect(t).Exec(t.Context(), "ALTER DATABASE "+postgrestest.Database+" SET transaction_timeout = '1h'")
	require.NoError(t, err)
	var timeout string
	require.NoError(t, server.Connect(t).QueryRow(t.Context(), "SHOW transaction_timeout").Scan(&timeout))
	require.Equal(t, "0", timeout)
}

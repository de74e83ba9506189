package postgres_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

func TestWaitForCommits_SkipsOnlyTheTransactionsThatWaitForALock(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	observer, writer := server.Connect(t), server.Connect(t)
	var writerID uint64
	_, err := writer.Exec(t.Context(), "BEGIN")
	require.NoError(t, err)
	require.NoError(t, writer.QueryRow(t.Context(), "SELECT pg_current_xact_id()::text::bigint").Scan(&writerID))

	shortCtx, cancelShort := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancelShort()
	_, err = postgres.WaitForCommits(shortCtx, server.Connect(t))
	require.Error(t, err, "a transaction that waits for no lock can be committing")

	_, err = observer.Exec(t.Context(), "SELECT pg_advisory_lock(1)")
	require.NoError(t, err)
	writerResult := make(chan error, 1)
	go func() {
		_, err := writer.Exec(t.Context(), "SELECT pg_advisory_xact_lock(1); COMMIT")
		writerResult <- err
	}()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	endedBelowID, err := postgres.WaitForCommits(ctx, observer)
	require.NoError(t, err)
	require.LessOrEqual(t, endedBelowID, writerID)
	_, err = observer.Exec(t.Context(), "SELECT pg_advisory_unlock(1)")
	require.NoError(t, err)
	require.NoError(t, <-writerResult)
}

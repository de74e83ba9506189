package postgres_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

func TestFormatEmptyTable_TruncatesOnlyWithoutAReader(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	conn, reader := server.Connect(t), server.Connect(t)
	executeSQL(t, conn, `SET lock_timeout = '20s'; CREATE TABLE public.items WITH (autovacuum_enabled = false)
		AS SELECT generate_series(1, 200000) AS id`)
	for _, step := range []struct {
		readerSQL   string
		isTruncated bool
	}{{"BEGIN; LOCK public.items IN ACCESS SHARE MODE", false}, {"COMMIT", true}} {
		executeSQL(t, reader, step.readerSQL)
		executeSQL(t, conn, postgres.FormatEmptyTable("public.items"))
		var rowCount, byteCount int
		require.NoError(t, conn.QueryRow(t.Context(), "SELECT count(*), pg_relation_size('public.items') FROM public.items").
			Scan(&rowCount, &byteCount))
		require.Zero(t, rowCount)
		require.Equal(t, step.isTruncated, byteCount == 0)
	}
}

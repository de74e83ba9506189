package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

func TestHoldReferenceWrites_ExpiresBehindAPausedHolder(t *testing.T) {
	t.Parallel()
	const write = "SET LOCAL lock_timeout = '2s'; SELECT pgrekey.begin_reference_write('leader')"
	const lastSQL = "INSERT INTO public.attempts DEFAULT VALUES"
	s := newShard(t)
	s.requireCode("", s.conn, "CREATE TABLE public.attempts ()")
	holder := s.server.Connect(t)
	require.NoError(t, fence.HoldReferenceWrites(t.Context(), holder))
	s.requireCode("", s.conn, write)
	require.ErrorContains(t, fence.ReleaseReferenceWrites(t.Context(), holder, lastSQL), "expired")

	attemptCount := 0
	require.NoError(t, fence.RunBetweenReferenceWrites(t.Context(), s.conn, lastSQL, func() error {
		if attemptCount++; attemptCount == 1 {
			s.requireCode("", s.conn, write)
		} else {
			s.requireCode("55P03", s.conn, "SET LOCAL lock_timeout = 1; SELECT pgrekey.begin_reference_write('leader')")
		}
		return nil
	}))
	require.Equal(t, 2, attemptCount)
	var rowCount int
	require.NoError(t, s.conn.QueryRow(t.Context(), "SELECT count(*) FROM public.attempts").Scan(&rowCount))
	require.Equal(t, 1, rowCount)
}

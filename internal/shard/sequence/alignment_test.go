package sequence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

func TestIsSequenceAligned_WaitsForAChangeOfTheClass(t *testing.T) {
	t.Parallel()
	c := createCluster(t, postgrestest.StartServers(t, 1)[0], [3]string{"START 1", "START 100001", "START 200001"})
	executeSQL(t, c.admins[0], "SELECT pgrekey.assign_sequence_class('public.ids', 'interleaved', 2, 0, NULL, '')")
	executeSQL(t, c.admins[0], "BEGIN; SELECT pgrekey.assign_sequence_class('public.ids', 'interleaved', 4, 1, NULL, '')")
	var isAligned bool
	result := make(chan error)
	go func() {
		result <- c.clients[0].QueryRow(t.Context(), "SELECT pgrekey.is_sequence_aligned('public.ids')").Scan(&isAligned)
	}()
	require.Eventually(t, func() bool {
		var isWaiting bool
		return c.admins[0].QueryRow(t.Context(), "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)").Scan(&isWaiting) == nil && isWaiting
	}, time.Minute, 10*time.Millisecond)
	executeSQL(t, c.admins[0], "COMMIT")
	require.NoError(t, <-result)
	require.True(t, isAligned)
}

package fence_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

func TestInstall_DropsTriggerFunctionsAfterTheirTriggers(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	observer := s.server.Connect(t)
	var functionOIDs []uint32
	require.NoError(t, observer.QueryRow(t.Context(),
		"SELECT array_agg(DISTINCT tgfoid) FROM pg_trigger WHERE tgfoid::regproc::text LIKE '%check_follower_rows%'").Scan(&functionOIDs))
	require.NotEmpty(t, functionOIDs)
	countRows := func(query string) (rowCount int) {
		require.NoError(t, observer.QueryRow(t.Context(), query, functionOIDs).Scan(&rowCount))
		return rowCount
	}
	const functionQuery = "SELECT count(*) FROM pg_proc WHERE oid = ANY ($1)"

	s.requireCode("", observer, "SELECT pg_advisory_lock_shared(1380339267, -1)") // It blocks the last transaction.
	s.shardMap.Epoch, s.shardMap.Move.Phase = 20, shardmap.PhaseAborting
	result := make(chan error, 1)
	go func() { result <- fence.InstallSchema(t.Context(), s.conn, s.shardMap, s.shardMap.Current.Shards[0]) }()
	require.Eventually(t, func() bool { return countRows("SELECT count(*) FROM pg_trigger WHERE tgfoid = ANY ($1)") == 0 },
		time.Minute, 5*time.Millisecond)
	require.Len(t, functionOIDs, countRows(functionQuery))

	s.requireCode("", observer, "SELECT pg_advisory_unlock_all()")
	require.NoError(t, <-result)
	require.Zero(t, countRows(functionQuery))
}

func TestInstall_EndsAMoveWithoutDeadlockingAReaderThatWrites(t *testing.T) {
	t.Parallel()
	for _, table := range []string{"public.invoices", "public.currencies"} {
		t.Run(table, func(t *testing.T) {
			t.Parallel()
			s := newShard(t)
			client := s.server.Connect(t)
			s.requireCode("", client, "BEGIN; SET LOCAL statement_timeout = '1min'; SELECT FROM "+table)
			s.shardMap.Epoch, s.shardMap.Move.Phase = 20, shardmap.PhaseAborting
			result := make(chan error, 1)
			go func() { result <- fence.InstallSchema(t.Context(), s.conn, s.shardMap, s.shardMap.Current.Shards[0]) }()
			s.requireCode("", client, fmt.Sprintf(`DO $$ BEGIN
				WHILE NOT EXISTS (SELECT FROM pg_locks WHERE relation = '%s'::regclass AND NOT granted) LOOP PERFORM pg_sleep(0.002); END LOOP;
				LOCK TABLE %[1]s IN ROW EXCLUSIVE MODE; END $$; COMMIT`, table))
			require.NoError(t, <-result)
		})
	}
}

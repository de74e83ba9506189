package fence_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// A transaction without an ID has locked no row, so it is in no multixact.
func TestWriteAssertion_DetectsAStaleSnapshotWithoutARowLock(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	writer := s.server.Connect(t)
	const assertShard = "SELECT pgrekey.assert_writable(99, NULL, NULL)"
	assertRange := func(index int) string {
		return fmt.Sprintf("SELECT pgrekey.assert_writable(99, %d, NULL)", s.ranges[index])
	}
	requireCodeAfter := func(expectedCode, assertion string, changeFence func()) {
		t.Helper()
		s.requireCode("", writer, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
		changeFence()
		s.requireCode(expectedCode, writer, assertion+"; DO 'BEGIN ASSERT pg_current_xact_id_if_assigned() IS NULL; END'")
		s.requireCode("", writer, "ROLLBACK")
	}
	cutID := int64(installEpoch)
	abortCut := func() {
		cutID++
		require.NoError(t, s.freezeRanges(cutID))
		require.NoError(t, fence.ApplyDecision(t.Context(), s.conn, s.createCut(cutID, shardmap.DecisionAborted)))
	}
	setXmax := func() {
		s.requireCode("", s.conn, "BEGIN; UPDATE pgrekey.shard_state SET epoch = 0; UPDATE pgrekey.range_state SET epoch = 0; ROLLBACK")
	}
	for _, assertion := range []string{assertShard, assertRange(0)} {
		requireCodeAfter("", assertion, setXmax)
		requireCodeAfter("40001", assertion, abortCut)
	}
	s.requireCode("", s.conn, "UPDATE pgrekey.range_state SET epoch = epoch")
	requireCodeAfter("", assertRange(1), abortCut)
	requireCodeAfter("40001", assertRange(1), func() { // The end of a move deletes the rows of the ranges.
		s.shardMap.Epoch, s.shardMap.Move.Phase = 20, shardmap.PhaseAborting
		require.NoError(t, fence.InstallSchema(t.Context(), s.conn, s.shardMap, s.shardMap.Current.Shards[0]))
	})
	requireCodeAfter("", assertShard, func() {})
}

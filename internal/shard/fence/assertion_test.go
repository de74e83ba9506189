package fence_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// formatRouterAssertion returns the write assertion that a router sends, with constants for its parameters.
func formatRouterAssertion(epoch int64, rangeIndex int) string {
	parameters := strings.NewReplacer("$1", fmt.Sprint(epoch), "$2", fmt.Sprintf("nullif(%d, %d)", rangeIndex, shardmap.NoRange), "$3", "NULL")
	return parameters.Replace(fencesql.SelectWriteAssertion(&shardmap.Destination{Range: rangeIndex}))
}

// A cursor takes its snapshot at DECLARE and its lock at FETCH, so the fence changes between the two.
func TestSelectWriteAssertion_SeesAChangeAfterItsSnapshot(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	writer, epoch := s.server.Connect(t), int64(installEpoch)
	requireCodeAfter := func(expectedCode, level, assertion string, changeFence func()) {
		t.Helper()
		s.requireCode("", writer, assertion)
		s.requireCode("", writer, "BEGIN ISOLATION LEVEL "+level+"; DECLARE assertion CURSOR FOR "+assertion)
		epoch++
		changeFence()
		s.requireCode(expectedCode, writer, "FETCH assertion")
		s.requireCode("", writer, "ROLLBACK")
	}
	for level, expectedCode := range map[string]string{"READ COMMITTED": fence.CodeFrozen, "REPEATABLE READ": "40001"} {
		requireCodeAfter(expectedCode, level, formatRouterAssertion(epoch, s.ranges[0]), func() { require.NoError(t, s.freezeRanges(epoch)) })
		s.requireCode(fence.CodeNotOwner, writer, formatRouterAssertion(epoch, shardmap.NoRange))
		require.NoError(t, fence.ApplyDecision(t.Context(), s.conn, s.createCut(epoch, shardmap.DecisionAborted)))
	}
	installFence := func() {
		s.shardMap.Epoch, s.shardMap.Move.Phase = epoch, shardmap.PhaseAborting
		require.NoError(t, fence.InstallSchema(t.Context(), s.conn, s.shardMap, s.shardMap.Current.Shards[0]))
	}
	installFence()
	for level, expectedCode := range map[string]string{"READ COMMITTED": fence.CodeNotOwner, "REPEATABLE READ": "40001"} {
		requireCodeAfter(expectedCode, level, formatRouterAssertion(epoch, shardmap.NoRange), installFence)
	}
}

func TestSelectWriteAssertion_ReplacesOnlyTheLockThatItHolds(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	writer := s.server.Connect(t)
	s.requireCode("", writer, "SET track_functions = 'pl'; BEGIN; SAVEPOINT before_lock; "+formatRouterAssertion(installEpoch, s.ranges[0]))
	s.requireCode("", writer, updateFirstRow+
		"; DO $$ BEGIN ASSERT pg_stat_get_xact_function_calls('pgrekey.lock_range'::regproc) IS NULL; END $$; ROLLBACK TO before_lock")
	require.NoError(t, s.freezeRanges(11))
	s.requireCode(fence.CodeFrozen, writer, updateFirstRow)
	s.requireCode(fence.CodeFrozen, writer, "ROLLBACK; "+formatRouterAssertion(installEpoch, s.ranges[1])+"; "+updateFirstRow)
}

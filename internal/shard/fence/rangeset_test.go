package fence_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/placement"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

func TestLockRangeSet_ExcludesAFreezeWithABoundedNumberOfLocks(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	writer, move := s.server.Connect(t), s.shardMap.Move
	var err error
	move.Target, err = placement.CreateUniformLayout(3, 128, []string{"tenant_id"}, s.shardMap.Tables)
	require.NoError(t, err)
	move.Moved = shardmap.NewRangeSet(move.Target.CountRanges())
	require.NoError(t, fence.InstallSchema(t.Context(), s.conn, s.shardMap, s.shardMap.Current.Shards[0]))
	formatLock := func(ranges shardmap.RangeSet) string {
		return strings.NewReplacer("$1", fmt.Sprint(installEpoch), "$2", "NULL", "$3", fmt.Sprintf("X'%x'", []byte(ranges))).Replace(fence.LockRangeSet)
	}
	allRanges := move.GetOwnedRanges(s.shardMap.Current.Shards[0])
	setsByLockCount := map[int]shardmap.RangeSet{2: shardmap.NewRangeSet(move.Target.CountRanges(), s.ranges[:]...), 1: allRanges}
	for expectedLockCount, ranges := range setsByLockCount {
		s.requireCode("", writer, "BEGIN; "+formatLock(ranges))
		var lockCount int
		require.NoError(t, s.conn.QueryRow(t.Context(), "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = $1",
			writer.PgConn().PID()).Scan(&lockCount))
		require.Equal(t, expectedLockCount, lockCount)
		_, err := fence.FreezeRanges(t.Context(), s.conn, s.createCut(11, shardmap.DecisionPending), 20*time.Millisecond)
		require.ErrorIs(t, err, fence.ErrBlocked)
		s.requireCode("", writer, "COMMIT")
	}
	require.NoError(t, s.freezeRanges(11))
	for _, ranges := range setsByLockCount {
		s.requireCode(fence.CodeFrozen, writer, formatLock(ranges))
		s.requireCode("", writer, formatLock(ranges.Subtract(shardmap.NewRangeSet(move.Target.CountRanges(), s.ranges[0]))))
	}
}

package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

func TestFreezeRanges_MaxRangeCountFitsTheLockTable(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	move := s.shardMap.Move
	move.Moved, move.Target.RangeShards = shardmap.NewRangeSet(shardmap.MaxRangeCount), make([]int, shardmap.MaxRangeCount)
	move.Target.LowerBounds = move.Target.LowerBounds[:1]
	for id := range keyspace.ID(shardmap.MaxRangeCount - 1) {
		move.Target.LowerBounds = append(move.Target.LowerBounds, id+1)
	}
	require.NoError(t, fence.InstallSchema(t.Context(), s.conn, s.shardMap, s.shardMap.Current.Shards[0]))

	cut := &shardmap.Cut{ID: installEpoch + 1, Ranges: move.Target.ListAllRanges()}
	_, err := fence.FreezeRanges(t.Context(), s.conn, cut, freezeTimeout)
	require.NoError(t, err)
	frozen, err := fence.FindFrozenCut(t.Context(), s.conn)
	require.NoError(t, err)
	require.Len(t, frozen.Ranges, shardmap.MaxRangeCount)
	require.NoError(t, fence.CloseRanges(t.Context(), s.conn, cut))
}

func TestHasWriters(t *testing.T) {
	t.Parallel()
	s := newShard(t)
	writer := s.server.Connect(t)
	for call, expected := range map[string]bool{
		"pgrekey.lock_range(0)": true, "pgrekey.assert_writable(100, NULL, NULL)": true, "pg_advisory_xact_lock(1380339267, -2)": false,
		"pgrekey.lock_range(1)": false,
	} {
		s.requireCode("", writer, "BEGIN; SELECT "+call)
		hasWriters, err := fence.HasWriters(t.Context(), s.conn, []int{0})
		require.NoError(t, err)
		require.Equal(t, expected, hasWriters, call)
		s.requireCode("", writer, "COMMIT")
	}
}

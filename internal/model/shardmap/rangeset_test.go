package shardmap_test

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

func TestRangeSet_Subtract(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		rangeCount := rapid.IntRange(1, 40).Draw(t, "rangeCount")
		ranges := rapid.SliceOfDistinct(rapid.IntRange(0, rangeCount-1), rapid.ID)
		added, removed := ranges.Draw(t, "added"), ranges.Draw(t, "removed")
		set := shardmap.NewRangeSet(rangeCount, added...)
		difference := set.Subtract(shardmap.NewRangeSet(rangeCount, removed...))
		require.Equal(t, len(added), set.CountRanges())
		require.ElementsMatch(t, slices.DeleteFunc(added, func(rangeIndex int) bool {
			return slices.Contains(removed, rangeIndex)
		}), difference.ListRanges())
		for _, rangeIndex := range removed {
			set.Remove(rangeIndex)
		}
		require.Equal(t, difference, set)
		require.False(t, set.Contains(rangeCount+8))
	})
}

func TestRangeSet_AppendVarbit(t *testing.T) {
	t.Parallel()
	parameter := shardmap.NewRangeSet(11, 0, 3, 10).AppendVarbit(nil)
	result := postgrestest.StartServer(t).Connect(t).PgConn().ExecParams(t.Context(),
		"SELECT array_agg(range_index) FROM generate_series(0, 10) AS range_index WHERE get_bit($1::varbit, range_index) = 1",
		[][]byte{parameter}, nil, []int16{pgx.BinaryFormatCode}, nil).Read()
	require.NoError(t, result.Err)
	require.Equal(t, "{0,3,10}", string(result.Rows[0][0]))
}

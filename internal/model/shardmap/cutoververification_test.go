package shardmap_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestMove_ListCuttableRanges(t *testing.T) {
	t.Parallel()
	now, ranges, move := time.Now(), shardmap.NewRangeSet(8, 1, 2), &shardmap.Move{Request: &shardmap.Request{ID: 5}}
	require.Empty(t, move.ListCuttableRanges(now))
	move.RecordCutoverVerification(ranges, now.Add(-time.Hour), now)
	require.Equal(t, ranges, move.ListCuttableRanges(now.Add(59*time.Minute)))

	later := now.Add(58 * time.Minute)
	move.RecordCutoverVerification(shardmap.NewRangeSet(8, 3), now, later)
	require.Equal(t, []int{1, 2, 3}, move.ListCuttableRanges(later).ListRanges())
	require.Empty(t, move.ListCuttableRanges(now.Add(time.Hour)), "the verification of range 3 has extended that of the others")

	move.Request.ID++
	require.Empty(t, move.ListCuttableRanges(later))
}

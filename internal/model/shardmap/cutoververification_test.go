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

func TestMap_SetPaused_KeepsDigestsOnlyForOtherCommandsThanCutover(t *testing.T) {
	t.Parallel()
	const verify, cutover = shardmap.CommandVerify, shardmap.CommandCutover
	for _, test := range []struct {
		first, second    shardmap.Command
		isPaused, isKept bool
	}{
		{verify, cutover, false, true},
		{verify, verify, true, true},
		{verify, cutover, true, false},
		{cutover, cutover, true, false},
	} {
		shardMap := &shardmap.Map{Move: &shardmap.Move{
			Phase: shardmap.PhaseStreaming, Request: &shardmap.Request{ID: 1, Command: test.first}, Verification: &shardmap.Verification{RequestID: 1},
		}}
		if test.isPaused {
			shardMap.SetPaused(true)
			shardMap.SetPaused(false)
		}
		shardMap.ReplaceRequest(&shardmap.Request{ID: 2, Command: test.second})
		require.Equal(t, test.isKept, shardMap.GetVerification() != nil, test)
	}
}

package backfill

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
)

func TestChunkPlanner_TakeChunk(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		const destinationCount = 3
		planner := &chunkPlanner{blockCount: rapid.Int64Range(0, 60).Draw(t, "blockCount"), targetBytes: 8 * blockBytes}
		// deliveryCounts[destination][block] must end at exactly one.
		var deliveryCounts [destinationCount][100]int
		for destination := range destinationCount {
			var loaded []*shufflepb.BlockInterval
			bounds := int64(0)
			for range rapid.IntRange(0, 4).Draw(t, "intervalCount") {
				first := bounds + rapid.Int64Range(0, 10).Draw(t, "gap")
				bounds = first + rapid.Int64Range(1, 12).Draw(t, "length")
				loaded = append(loaded, &shufflepb.BlockInterval{First: first, End: bounds})
				for block := first; block < bounds; block++ {
					deliveryCounts[destination][block]++
				}
			}
			planner.loaded = append(planner.loaded, loaded)
		}
		for next, exists := planner.takeChunk(); exists; next, exists = planner.takeChunk() {
			require.Contains(t, next.isNeeded, true)
			planner.recordSize(next.endBlock-next.firstBlock, rapid.Int64Range(0, 100*blockBytes).Draw(t, "byteCount"))
			for destination, isNeeded := range next.isNeeded {
				for block := next.firstBlock; isNeeded && block < next.endBlock; block++ {
					deliveryCounts[destination][block]++
				}
			}
		}
		for destination := range destinationCount {
			for block := range planner.blockCount {
				require.Equal(t, 1, deliveryCounts[destination][block], "destination %d, block %d", destination, block)
			}
		}
	})
}

func TestChunkPlanner_ListLaterBlocks_AfterATruncation(t *testing.T) {
	t.Parallel()
	loaded := []*shufflepb.BlockInterval{{End: 5}, {First: 20, End: 30}, {First: 40, End: math.MaxInt64}}
	planner := &chunkPlanner{blockCount: 10, loaded: [][]*shufflepb.BlockInterval{loaded, nil, allBlocks}}
	require.Equal(t, []*shufflepb.BlockInterval{{First: 10, End: 20}, {First: 30, End: 40}}, planner.listLaterBlocks(0))
	require.Equal(t, []*shufflepb.BlockInterval{{First: 10, End: math.MaxInt64}}, planner.listLaterBlocks(1))
	require.Empty(t, planner.listLaterBlocks(2))
}

func TestJoinStatus_CanStart(t *testing.T) {
	t.Parallel()
	for status, expected := range map[joinStatus]bool{
		{joinedCount: 4, hasPurge: true}:                                                                 true,
		{joinedCount: 3, elapsed: time.Second}:                                                           false,
		{joinedCount: 3, elapsed: stallTimeout}:                                                          true,
		{joinedCount: 3, elapsed: stallTimeout, lastJoinElapsed: time.Second}:                            false,
		{joinedCount: 3, elapsed: maxCallDuration, lastJoinElapsed: maxCallDuration}:                     true,
		{joinedCount: 3, hasPurge: true, elapsed: 15 * time.Minute, halfJoinedElapsed: 10 * time.Minute}: false,
		{joinedCount: 3, hasPurge: true, elapsed: time.Minute, halfJoinedElapsed: time.Second}:           true,
	} {
		status.destinationCount = 4
		require.Equal(t, expected, status.canStart(), "%+v", status)
	}
}

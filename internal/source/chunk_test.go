package source

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/shuffle/shufflepb"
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
			planner.recordSize(next, rapid.Int64Range(0, 100*blockBytes).Draw(t, "byteCount"))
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

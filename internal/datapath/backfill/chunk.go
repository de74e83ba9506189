package backfill

import (
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/pgrekey/pgrekey/internal/datapath/shuffle/shufflepb"
)

// allBlocks is the loaded blocks of a destination that needs none, or that takes no part in the pass.
var allBlocks = []*shufflepb.BlockInterval{{End: math.MaxInt64}}

// chunk is an interval of heap blocks that one COPY reads.
type chunk struct {
	firstBlock, endBlock int64
	// isNeeded says, by destination, whether it lacks the rows of these blocks.
	isNeeded []bool
}

// chunkPlanner divides a table into chunks of about targetBytes, and omits what the destinations have.
type chunkPlanner struct {
	blockCount  int64
	targetBytes int64
	// diskBytes is the size of the table, with its out-of-line values.
	diskBytes int64

	mutex sync.Mutex
	// loaded has each destination's loaded blocks, sorted and disjoint.
	loaded    [][]*shufflepb.BlockInterval
	nextBlock int64
	// bytesPerBlock starts from the table's size on disk and follows the recent chunks.
	bytesPerBlock int64
}

// takeChunk returns the next chunk, or false at the end of the table. Within one
// chunk, each destination has either all blocks or none.
func (p *chunkPlanner) takeChunk() (chunk, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.nextBlock < p.blockCount {
		next := chunk{firstBlock: p.nextBlock, endBlock: p.blockCount, isNeeded: make([]bool, len(p.loaded))}
		for peerIndex, intervals := range p.loaded {
			index := sort.Search(len(intervals), func(index int) bool { return intervals[index].GetEnd() > next.firstBlock })
			switch {
			case index == len(intervals):
				next.isNeeded[peerIndex] = true
			case intervals[index].GetFirst() > next.firstBlock:
				next.isNeeded[peerIndex] = true
				next.endBlock = min(next.endBlock, intervals[index].GetFirst())
			default:
				next.endBlock = min(next.endBlock, intervals[index].GetEnd())
			}
		}
		if slices.Contains(next.isNeeded, true) {
			next.endBlock = min(next.endBlock, next.firstBlock+max(1, p.targetBytes/max(p.bytesPerBlock, blockBytes)))
			p.nextBlock = next.endBlock
			return next, true
		}
		p.nextBlock = next.endBlock
	}
	return chunk{}, false
}

func (p *chunkPlanner) setLoaded(peerIndex int, loaded []*shufflepb.BlockInterval) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.loaded[peerIndex] = loaded
}

// listLaterBlocks returns the intervals from blockCount on that the destination at peerIndex lacks.
// There are several if a vacuum has truncated the table since an earlier pass.
func (p *chunkPlanner) listLaterBlocks(peerIndex int) (missing []*shufflepb.BlockInterval) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	first := p.blockCount
	for _, loaded := range p.loaded[peerIndex] {
		if loaded.GetFirst() > first {
			missing = append(missing, &shufflepb.BlockInterval{First: first, End: loaded.GetFirst()})
		}
		first = max(first, loaded.GetEnd())
	}
	if first < math.MaxInt64 {
		missing = append(missing, &shufflepb.BlockInterval{First: first, End: math.MaxInt64})
	}
	return missing
}

func (p *chunkPlanner) estimateRemainingBytes() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.diskBytes / max(p.blockCount, 1) * max(p.blockCount-p.nextBlock, 0)
}

// recordSize adapts the size of later chunks to the byteCount that blockCount blocks produced.
func (p *chunkPlanner) recordSize(blockCount, byteCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.bytesPerBlock = max(byteCount/blockCount, p.bytesPerBlock/2)
}

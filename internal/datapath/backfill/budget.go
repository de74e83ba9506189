package backfill

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const (
	// The memory budget is the host's memory over hostMemoryDivisor, within these limits. It must cover the read rate times the commit latency.
	minBudgetBytes, maxBudgetBytes = 96 << 20, 384 << 20
	hostMemoryDivisor              = 64
	// spillMemoryDivisor is the size of Budget.memory over that of Budget.spillMemory.
	spillMemoryDivisor = 3
)

// Budget has the memory and the disk space that all Copiers of a process share. It is safe for concurrent use.
type Budget struct {
	// memory bounds the rows that have been read from a source, and are neither committed nor spilled. Its size is memoryBytes.
	memory      *semaphore.Weighted
	memoryBytes int64
	// spillMemory bounds the rows that have been read from a spillQueue. It is separate because
	// a worker keeps its share of memory while it waits for a spillQueue to become empty.
	spillMemory    *semaphore.Weighted
	spillDirectory string
	// spillFileBytes is the size of all spill files, and spareDiskBytes the argument of SetSpareDiskBytes.
	spillFileBytes, spareDiskBytes atomic.Int64
	// passCount is the number of running Copiers.
	passCount atomic.Int64
}

// NewBudget returns the Budget of a host with hostMemoryBytes. A hostMemoryBytes of 0 selects the minimum.
func NewBudget(hostMemoryBytes int64, spillDirectory string) *Budget {
	memoryBytes := min(max(hostMemoryBytes/hostMemoryDivisor, minBudgetBytes), maxBudgetBytes)
	return &Budget{
		memory: semaphore.NewWeighted(memoryBytes), memoryBytes: memoryBytes,
		spillMemory: semaphore.NewWeighted(memoryBytes / spillMemoryDivisor), spillDirectory: spillDirectory,
	}
}

// SetSpareDiskBytes records the free space above the disk reserve. Nothing is spilled before the first call.
func (b *Budget) SetSpareDiskBytes(byteCount int64) { b.spareDiskBytes.Store(byteCount) }

// hasSpillSpace limits the spill files to half of the space that would be spare without them.
func (b *Budget) hasSpillSpace(byteCount int64) bool {
	return b.spillFileBytes.Load()+byteCount <= b.spareDiskBytes.Load()
}

// getDestinationShareBytes divides the memory evenly among the running passes, and the destinationCount destinations of one.
func (b *Budget) getDestinationShareBytes(destinationCount int) int64 {
	return b.memoryBytes / max(b.passCount.Load(), 1) / int64(destinationCount)
}

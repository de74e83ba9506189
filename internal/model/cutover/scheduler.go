package cutover

import (
	"cmp"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A write waits for the one cut of its range, so the number of delayed writes does not depend
// on the size of the batches. Their size decides the total time, how many writes are held at
// once, and how many ranges a fault during a cut affects. journal/decisions/cut-speed.md has the figures.
const (
	// The size of a batch is from 1/maxBatchCount to 1/minBatchCount of all ranges, and starts at the minimum. A rollback is urgent.
	maxForwardBatchCount  = 32
	maxRollbackBatchCount = 8
	minBatchCount         = 4
	growthFactor          = 4
	// A batch grows up to the ranges of this many new shards. A cut waits for the slowest of them.
	maxForwardShardCount, maxRollbackShardCount = 4, 16
	// heldWriteLimit is the expected number of held writes, each on an application's connection, up to which a batch grows.
	heldWriteLimit = 32
	// A batch shrinks after a pause above both pauseTarget and pauseToleranceFactor times the shortest one.
	pauseTarget          = 20 * time.Millisecond
	pauseToleranceFactor = 2
)

// CountRangesAtPercent returns how many of rangeCount ranges a cumulative percent stands for, rounded up.
func CountRangesAtPercent(rangeCount, percent int) int {
	return (rangeCount*percent + 99) / 100
}

// ListPendingRanges returns the ranges from which request, in the given direction, still has to move count.
func ListPendingRanges(move *shardmap.Move, request *shardmap.Request, isRollback bool) (ranges []int, count int) {
	ranges = slices.DeleteFunc(move.Target.ListAllRanges(), func(rangeIndex int) bool {
		return move.IsMoved(rangeIndex) != isRollback || !isRollback && request.Span.Count > 0 && !request.Span.Contains(rangeIndex)
	})
	if isRollback || request.Span.Count > 0 {
		return ranges, len(ranges)
	}
	return ranges, max(0, CountRangesAtPercent(move.Target.CountAssignedRanges(), request.Percent)-move.CountMovedRanges())
}

// Scheduler chooses the order and the size of the batches of one request, from the outcomes of its
// cuts. Its state affects only speed, so a new leader starts with a new one. The zero value is ready.
type Scheduler struct {
	// share is the fraction of all ranges that the next batch may have. The minimum size overrides it.
	share         float64
	shortestPause time.Duration
	// failureNumbers has, by new shard, the value of failureCount at its last failure.
	failureNumbers map[string]int
	failureCount   int
	// isIsolating limits a batch to one new shard, after a failure that names none.
	isIsolating bool
}

// ChooseBatch returns the next ranges for move.Request. It is empty if none is pending but blockedRanges.
// For a move that needs a single cut, it has all pending ranges, or none if one is blocked.
//
// Ranges are in the order of their new shards, so that a cut depends on few of them. The shards
// that have failed come last, the least recent failure first, and share no batch with the others.
func (s *Scheduler) ChooseBatch(move *shardmap.Move, isRollback bool, blockedRanges ...int) Batch {
	target := move.Target
	ranges, count := ListPendingRanges(move, move.Request, isRollback)
	ranges = slices.DeleteFunc(ranges, shardmap.NewRangeSet(target.CountRanges(), blockedRanges...).Contains)
	if move.NeedsSingleCut() {
		if move.IsPartialCut(ranges, isRollback) {
			ranges = nil
		}
		return Batch{LayoutID: target.ID, Ranges: ranges, IsRollback: isRollback}
	}
	if movedCount := move.CountMovedRanges(); !isRollback {
		count = min(count, findEndOfStep(move, movedCount+1)-movedCount)
	}
	getFailureNumber := func(rangeIndex int) int { return s.failureNumbers[target.Shards[target.RangeShards[rangeIndex]]] }
	slices.SortStableFunc(ranges, func(a, b int) int {
		return cmp.Or(cmp.Compare(getFailureNumber(a), getFailureNumber(b)), cmp.Compare(target.RangeShards[a], target.RangeShards[b]))
	})
	ranges = ranges[:min(count, s.computeBatchSize(target, isRollback), len(ranges))]
	if end := slices.IndexFunc(ranges, func(rangeIndex int) bool {
		return getFailureNumber(rangeIndex) != getFailureNumber(ranges[0]) ||
			s.isIsolating && target.RangeShards[rangeIndex] != target.RangeShards[ranges[0]]
	}); end >= 0 {
		ranges = ranges[:end]
	}
	return Batch{LayoutID: target.ID, Ranges: ranges, IsRollback: isRollback}
}

func (s *Scheduler) computeBatchSize(target *shardmap.Layout, isRollback bool) int {
	rangeCount, batchCount, shardCount := target.CountAssignedRanges(), maxForwardBatchCount, maxForwardShardCount
	if isRollback {
		batchCount, shardCount = maxRollbackBatchCount, maxRollbackShardCount
	}
	s.share = max(min(s.share, float64(shardCount)/float64(len(target.Shards))), 1/float64(batchCount))
	return max(int(s.share*float64(rangeCount)), (rangeCount+batchCount-1)/batchCount)
}

// RecordCut adapts the size to a committed cut. writesPerSecond is the traffic of the whole cluster.
func (s *Scheduler) RecordCut(writePause time.Duration, writesPerSecond float64) {
	s.isIsolating, s.shortestPause = false, min(cmp.Or(s.shortestPause, writePause), writePause)
	if writePause > max(pauseTarget, pauseToleranceFactor*s.shortestPause) {
		s.share /= 2
	} else {
		s.share *= growthFactor
	}
	// The planner made the ranges about equal in traffic.
	s.share = min(s.share, 1.0/minBatchCount, heldWriteLimit/max(writesPerSecond*writePause.Seconds(), 1))
}

// RecordFailure returns to the minimum size, and defers suspects: new shards, of which at least one may be unhealthy.
func (s *Scheduler) RecordFailure(suspects ...string) {
	if s.failureNumbers == nil {
		s.failureNumbers = map[string]int{}
	}
	s.failureCount++
	for _, shard := range suspects {
		s.failureNumbers[shard] = s.failureCount
	}
	s.share, s.isIsolating = 0, len(suspects) > 1
}

// DeferShards makes the new shards that report a problem come last, except those that have failed before.
// They can share a batch, because one late report of an agent covers all shards of its host.
func (s *Scheduler) DeferShards(shards ...string) {
	if shards = slices.DeleteFunc(slices.Clone(shards), func(shard string) bool { return s.failureNumbers[shard] != 0 }); len(shards) > 0 {
		s.RecordFailure(shards...)
	}
}

package cutover

import (
	"cmp"
	"slices"

	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// A batch has a fixed share of the ranges, which the planner made about equal in
// traffic. A larger batch finishes the move sooner but holds more requests. A
// rollback is urgent, so its batches are larger.
const (
	forwardBatchCount  = 32
	rollbackBatchCount = 8
)

// CountRangesAtPercent returns how many of rangeCount ranges a cumulative percent stands for, rounded up.
func CountRangesAtPercent(rangeCount, percent int) int {
	return (rangeCount*percent + 99) / 100
}

// ChooseForwardBatch returns the next ranges to move until percent of all ranges have moved. It is
// empty at that point, or if only blockedRanges are left.
func ChooseForwardBatch(move *shardmap.Move, percent int, blockedRanges ...int) Batch {
	missingCount := max(0, CountRangesAtPercent(move.Target.CountRanges(), percent)-move.Moved.CountRanges())
	return chooseBatch(move, false, min(missingCount, computeBatchSize(move, forwardBatchCount)), blockedRanges)
}

// ChooseRollbackBatch returns the next ranges to move back. It is empty when none has moved but blockedRanges.
func ChooseRollbackBatch(move *shardmap.Move, blockedRanges ...int) Batch {
	return chooseBatch(move, true, computeBatchSize(move, rollbackBatchCount), blockedRanges)
}

func computeBatchSize(move *shardmap.Move, batchCount int) int {
	return (move.Target.CountRanges() + batchCount - 1) / batchCount
}

// chooseBatch takes ranges in the order of their new shards, so that a cut depends on few of them.
func chooseBatch(move *shardmap.Move, isRollback bool, maxCount int, blockedRanges []int) Batch {
	target := move.Target
	blocked := shardmap.NewRangeSet(target.CountRanges(), blockedRanges...)
	ranges := slices.DeleteFunc(target.ListAllRanges(), func(rangeIndex int) bool {
		return move.Moved.Contains(rangeIndex) != isRollback || blocked.Contains(rangeIndex)
	})
	slices.SortStableFunc(ranges, func(a, b int) int { return cmp.Compare(target.RangeShards[a], target.RangeShards[b]) })
	return Batch{LayoutID: target.ID, Ranges: ranges[:min(maxCount, len(ranges))], IsRollback: isRollback}
}

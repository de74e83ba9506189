package router

import (
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/lockwatch"
)

// interruptState is the part of a participant from which other goroutines decide to interrupt it.
// Its methods, and writes to its fields, require requestControl.mutex.
type interruptState struct {
	cancellation *cancellation
	isCancelable bool
	isCommitting bool
	// isAborted is true if the router rolled the transaction back for a cut.
	isAborted bool
	// requestedRanges has the range locks that may be held since lockTime. shardmap.NoRange stands for any range.
	requestedRanges []int
	lockTime        time.Time
	watched         watchedBatch
	// blockingTime is when the backend first requested the leader's reference lock or became a commit's coordinator, or zero.
	blockingTime time.Time
}

// blocksCut reports whether the transaction must be rolled back for a repeatedly blocked cut of cutRanges on its shard.
func (s *interruptState) blocksCut(cutRanges []int, now time.Time) bool {
	mayHoldCutRange := slices.ContainsFunc(s.requestedRanges, func(rangeIndex int) bool {
		return rangeIndex == shardmap.NoRange || slices.Contains(cutRanges, rangeIndex)
	})
	return mayHoldCutRange && !s.isCommitting && !s.isAborted && now.Sub(s.lockTime) >= longTransactionAge
}

func (s *interruptState) mayDeadlock(now time.Time) bool {
	return s.isCancelable && s.watched.holdsOtherShard && now.Sub(s.watched.startTime) >= lockwatch.DeadlockDelay
}

package applier

import (
	"cmp"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
)

const (
	// sweepRowCount is the number of parked rows that a transaction retries besides its own.
	sweepRowCount = 1024
	// sweepSpacing is the pause between two transactions that only work off a backlog of parked rows.
	sweepSpacing = 10 * time.Millisecond
)

// tupleSet has the ctid of rows, by table index.
type tupleSet map[int][]pgtype.TID

func (s tupleSet) addTuples(other tupleSet) {
	for tableIndex, tupleIDs := range other {
		s[tableIndex] = append(s[tableIndex], tupleIDs...)
	}
}

// listTuples returns the distinct rows of one table in their physical order.
func (s tupleSet) listTuples(tableIndex int) []pgtype.TID {
	return slices.Compact(slices.SortedFunc(slices.Values(s[tableIndex]), func(left, right pgtype.TID) int {
		return cmp.Or(cmp.Compare(left.BlockNumber, right.BlockNumber), cmp.Compare(left.OffsetNumber, right.OffsetNumber))
	}))
}

// sweepCursor is the last parked row that a pass has retried. The zero value precedes all rows.
type sweepCursor struct {
	tableIndex int
	tupleID    pgtype.TID
}

// parkedSweep tracks the repeated passes over the parked tables, of which each transaction runs one step. It does no I/O.
type parkedSweep struct {
	cursor sweepCursor
	// ranges includes the range of each row that the applier has parked or changed there. It is exact after a pass of one step.
	ranges []int32
	// passRanges has the ranges of the rows that this pass has left parked.
	passRanges []int32
	// hasUnknownRows is true until a pass has seen the rows that were parked before it.
	hasUnknownRows bool
	// hasBacklog is true if the next step is likely to shrink ranges or the parked tables.
	hasBacklog bool
}

// sweepStep is the result of one transaction's attempt to unpark its own rows and those after the cursor.
type sweepStep struct {
	// end is nil if no parked row follows.
	end *sweepCursor
	// remainingRanges has one element for each attempted row that is still parked.
	remainingRanges []int32
}

func newSweepOfUnknownRows(rangeCount int) parkedSweep {
	sweep := parkedSweep{hasUnknownRows: true}
	for rangeIndex := range int32(rangeCount) { //nolint:gosec // A range count is small.
		sweep.ranges = append(sweep.ranges, rangeIndex)
	}
	return sweep
}

// addStep returns the state after the commit of step.
func (s parkedSweep) addStep(step sweepStep) parkedSweep {
	addRanges := func(ranges []int32) []int32 {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(ranges, step.remainingRanges))))
	}
	if step.end == nil {
		return parkedSweep{ranges: addRanges(s.passRanges)}
	}
	return parkedSweep{
		cursor: *step.end, ranges: addRanges(s.ranges), passRanges: addRanges(s.passRanges), hasUnknownRows: s.hasUnknownRows,
		hasBacklog: s.hasBacklog || s.hasUnknownRows || len(step.remainingRanges) < sweepRowCount,
	}
}

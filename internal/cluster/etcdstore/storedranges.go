package etcdstore

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// storedRanges has the range fields of a move, run-length encoded. The ranges of a shard are scattered over the
// keyspace, but cuts take them shard by shard. So in that order each field has few runs, whatever the range count.
type storedRanges struct {
	Moved        storedRangeSet `json:"moved,omitzero"`
	EverMoved    storedRangeSet `json:"ever_moved,omitzero"`
	Cut          []rankRun      `json:"cut,omitempty"`
	Recopied     storedRangeSet `json:"recopied,omitzero"`
	Differing    storedRangeSet `json:"differing,omitzero"`
	Verification storedRangeSet `json:"verification,omitzero"`
}

type storedRangeSet struct {
	ByteCount int       `json:"bytes"`
	Runs      []rankRun `json:"runs,omitempty"`
}

// rankRun has the inclusive start and the exclusive end of consecutive ranks. A range's rank is its index in Layout.ListRangesByShard.
type rankRun [2]int

// rangeOrder is a permutation of the ranges of a layout, and its inverse. The zero value is the identity.
type rangeOrder struct {
	rangesByRank, ranksByRange []int
}

func newRangeOrder(layout *shardmap.Layout) (order rangeOrder) {
	if layout == nil {
		return order
	}
	order.rangesByRank = layout.ListRangesByShard()
	order.ranksByRange = make([]int, len(order.rangesByRank))
	for rank, rangeIndex := range order.rangesByRank {
		order.ranksByRange[rangeIndex] = rank
	}
	return order
}

// permuteIndex maps an index beyond permutation to itself, so that the encoding is lossless for any layout.
func permuteIndex(permutation []int, index int) int {
	if index < len(permutation) {
		return permutation[index]
	}
	return index
}

func appendRank(runs []rankRun, rank int) []rankRun {
	if last := len(runs) - 1; last >= 0 && runs[last][1] == rank {
		runs[last][1]++
		return runs
	}
	return append(runs, rankRun{rank, rank + 1})
}

func (o rangeOrder) encodeSet(set shardmap.RangeSet) storedRangeSet {
	if len(set) == 0 {
		return storedRangeSet{}
	}
	stored := storedRangeSet{ByteCount: len(set)}
	for rank := range max(8*len(set), len(o.rangesByRank)) {
		if set.Contains(permuteIndex(o.rangesByRank, rank)) {
			stored.Runs = appendRank(stored.Runs, rank)
		}
	}
	return stored
}

func (o rangeOrder) decodeSet(stored storedRangeSet) shardmap.RangeSet {
	if stored.ByteCount == 0 {
		return nil
	}
	return shardmap.NewRangeSet(8*stored.ByteCount, o.decodeRuns(stored.Runs)...)
}

func (o rangeOrder) decodeRuns(runs []rankRun) (ranges []int) {
	for _, run := range runs {
		ranges = slices.Grow(ranges, run[1]-run[0])
		for rank := run[0]; rank < run[1]; rank++ {
			ranges = append(ranges, permuteIndex(o.rangesByRank, rank))
		}
	}
	return ranges
}

// extractRanges removes the range fields from move. It replaces move.Cut and move.Verification with copies.
func (o rangeOrder) extractRanges(move *shardmap.Move) storedRanges {
	stored := storedRanges{
		Moved: o.encodeSet(move.Moved), EverMoved: o.encodeSet(move.EverMoved),
		Recopied: o.encodeSet(move.RecopiedRanges), Differing: o.encodeSet(move.DifferingRanges),
	}
	move.Moved, move.EverMoved, move.RecopiedRanges, move.DifferingRanges = nil, nil, nil, nil
	move.Verification = clonePointee(move.Verification)
	if move.Verification != nil {
		stored.Verification, move.Verification.Ranges = o.encodeSet(move.Verification.Ranges), nil
	}
	if move.Cut = clonePointee(move.Cut); move.Cut != nil {
		for _, rangeIndex := range move.Cut.Ranges {
			stored.Cut = appendRank(stored.Cut, permuteIndex(o.ranksByRange, rangeIndex))
		}
		move.Cut.Ranges = nil
	}
	return stored
}

// restoreRanges is the inverse of extractRanges. It modifies move and move.Cut.
func (o rangeOrder) restoreRanges(move *shardmap.Move, stored storedRanges) {
	move.Moved, move.EverMoved = o.decodeSet(stored.Moved), o.decodeSet(stored.EverMoved)
	move.RecopiedRanges, move.DifferingRanges = o.decodeSet(stored.Recopied), o.decodeSet(stored.Differing)
	if move.Verification != nil {
		move.Verification.Ranges = o.decodeSet(stored.Verification)
	}
	if move.Cut != nil {
		move.Cut.Ranges = o.decodeRuns(stored.Cut)
	}
}

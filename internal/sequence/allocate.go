// Package sequence keeps the values of each sequence unique across all shards of all layouts.
//
// Sequences are not in the replication stream. Instead each shard is granted an
// interval that no other shard ever had, and MINVALUE and MAXVALUE confine the
// shard to it. Old shards keep their intervals, so a cut, a rollback and an abort
// need no action on sequences.
package sequence

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/shardmap"
)

const (
	// spaceDivisor limits one layout to a quarter of the ungranted values. After
	// ten layouts, 5.6% of an integer sequence (120 million values) remains.
	spaceDivisor = 4
	// maxIntervalWidth keeps the first 9,007 intervals below 2^53, the limit of
	// exact integers in JSON clients, and lasts 31 years at 1,000 values per second.
	maxIntervalWidth = 1_000_000_000_000
	// minCappedValueCount overrides maxIntervalWidth for a very large increment.
	minCappedValueCount = 1_000_000
	// minValueCount is the smallest number of nextval calls that a grant allows.
	minValueCount = 16
)

// Allocate grants each of shardCount shards an interval of every sequence, and
// returns the sequences without those intervals. It does not modify sequences.
//
// The width of an interval is a multiple of the increment, so clients that treat
// a value as a block of increment values also get disjoint blocks.
func Allocate(sequences []shardmap.Sequence, shardCount int) (remaining []shardmap.Sequence, grants []shardmap.SequenceGrant, err error) {
	if shardCount < 1 {
		return nil, nil, fmt.Errorf("shardCount is %d; it must be positive", shardCount)
	}
	remaining = slices.Clone(sequences)
	for index := range remaining {
		sequence := &remaining[index]
		width := computeIntervalWidth(*sequence, shardCount)
		if width == 0 {
			err = errors.Join(err, newExhaustedError(*sequence, shardCount))
			continue
		}
		grants = append(grants, shardmap.SequenceGrant{Name: sequence.Name, FirstValue: sequence.NextValue, ValueCount: width})
		sequence.NextValue += width * int64(shardCount)
	}
	if err != nil {
		return nil, nil, err
	}
	return remaining, grants, nil
}

// computeIntervalWidth returns the width of one shard's interval, or 0 if it would allow fewer than minValueCount values.
func computeIntervalWidth(sequence shardmap.Sequence, shardCount int) int64 {
	if sequence.NextValue >= sequence.MaxValue {
		return 0
	}
	increment := max(sequence.Increment, 1)
	// Divided before the subtraction, which could overflow for a negative NextValue.
	layoutWidth := sequence.MaxValue/spaceDivisor - sequence.NextValue/spaceDivisor
	valueCount := min(layoutWidth/int64(shardCount)/increment, max(maxIntervalWidth/increment, minCappedValueCount))
	if valueCount < minValueCount {
		return 0
	}
	return valueCount * increment
}

func newExhaustedError(sequence shardmap.Sequence, shardCount int) Error {
	return Error{
		Reason: fmt.Sprintf("sequence %s has too few ungranted values (%d to %d, increment %d) for %d shards",
			sequence.Name, sequence.NextValue, sequence.MaxValue, sequence.Increment, shardCount),
		Remedy: "change the sequence and the columns that it fills to bigint, or use fewer shards",
	}
}

// Error is one reason why a sequence cannot be kept unique.
type Error struct{ Reason, Remedy string }

func (e Error) Error() string { return e.Reason + "; " + e.Remedy }

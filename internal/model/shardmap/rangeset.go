package shardmap

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// RangeSet is a set of range indexes, with the bit order of a SQL varbit. Sets
// that are combined must have been created for the same range count.
type RangeSet []byte

// wordBytes is the step of the loops that each statement with a lookup runs.
const wordBytes = 8

// NewRangeSet returns a set with capacity for rangeCount ranges that contains ranges.
func NewRangeSet(rangeCount int, ranges ...int) RangeSet {
	set := make(RangeSet, (rangeCount+7)/8)
	for _, rangeIndex := range ranges {
		set.Add(rangeIndex)
	}
	return set
}

// newIntervalSet returns the set of the ranges from first to last, inclusive.
func newIntervalSet(rangeCount, first, last int) RangeSet {
	set := NewRangeSet(rangeCount)
	for index := first / 8; index <= last/8; index++ {
		set[index] = 0xff
	}
	set[first/8] &= 0xff >> (first % 8)
	set[last/8] &= 0xff << (7 - last%8)
	return set
}

func (s RangeSet) isEmpty() bool { return bytes.Count(s, []byte{0}) == len(s) }

// Add inserts rangeIndex.
func (s RangeSet) Add(rangeIndex int) { s[rangeIndex/8] |= 0x80 >> (rangeIndex % 8) }

// Remove deletes rangeIndex.
func (s RangeSet) Remove(rangeIndex int) { s[rangeIndex/8] &^= 0x80 >> (rangeIndex % 8) }

// Contains reports whether rangeIndex is in the set. An index beyond the capacity is not.
func (s RangeSet) Contains(rangeIndex int) bool {
	return rangeIndex/8 < len(s) && s[rangeIndex/8]&(0x80>>(rangeIndex%8)) != 0
}

// CountRanges returns the number of ranges in the set.
func (s RangeSet) CountRanges() int {
	count := 0
	for ; len(s) >= wordBytes; s = s[wordBytes:] {
		count += bits.OnesCount64(binary.LittleEndian.Uint64(s))
	}
	for _, bitGroup := range s {
		count += bits.OnesCount8(bitGroup)
	}
	return count
}

// ListRanges returns the range indexes in ascending order.
func (s RangeSet) ListRanges() []int {
	ranges := make([]int, 0, s.CountRanges())
	for byteIndex := 0; byteIndex < len(s); byteIndex++ {
		if len(s)-byteIndex >= wordBytes && binary.LittleEndian.Uint64(s[byteIndex:]) == 0 {
			byteIndex += wordBytes - 1
			continue
		}
		for bitGroup := s[byteIndex]; bitGroup != 0; {
			bitIndex := bits.LeadingZeros8(bitGroup)
			ranges, bitGroup = append(ranges, byteIndex*8+bitIndex), bitGroup&^(0x80>>bitIndex)
		}
	}
	return ranges
}

// Subtract returns a new set of the ranges in s that are not in other.
func (s RangeSet) Subtract(other RangeSet) RangeSet {
	difference := slices.Clone(s)
	for index := range min(len(s), len(other)) {
		difference[index] &^= other[index]
	}
	return difference
}

// Union returns a new set of the ranges in s or in other. s may be nil.
func (s RangeSet) Union(other RangeSet) RangeSet {
	union := slices.Clone(other)
	for index := range s {
		union[index] |= s[index]
	}
	return union
}

// Intersect returns a new set of the ranges in both s and other. other may be nil.
func (s RangeSet) Intersect(other RangeSet) RangeSet { return s.Subtract(s.Subtract(other)) }

// AppendVarbit appends the set in the binary wire format of varbit.
func (s RangeSet) AppendVarbit(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, uint32(len(s)*8)), s...) //nolint:gosec // At most MaxRangeCount.
}

// NewAlternatingRangeSet returns the set of the even ranges if parity is 0, and that of the odd ones if it is 1.
func NewAlternatingRangeSet(rangeCount, parity int) RangeSet {
	set := NewRangeSet(rangeCount)
	for rangeIndex := parity; rangeIndex < rangeCount; rangeIndex += 2 {
		set.Add(rangeIndex)
	}
	return set
}

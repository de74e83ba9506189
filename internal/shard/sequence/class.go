// Package sequence keeps the values of each sequence unique across all shards of all layouts, and close together.
//
// Sequences are not in the replication stream. Instead each shard issues a residue class that no other
// shard has, such as 3 modulo 8, by its INCREMENT. A class ends only with the sequence, so nextval
// never waits for another process. journal/decisions/sequence-classes.md compares this with blocks of values.
//
// Invariants, which every single change of a shard preserves:
//   - A shard may always shrink to a part of its class.
//   - A shard takes other values only from a class that no shard has, and above every value that any shard has issued.
package sequence

import (
	"math"
	"math/bits"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// class is a node of a binary tree. The root at rootIndex has the values that are congruent to Sequence.Remainders[rootIndex]
// modulo the increment. A class has every 2^depth-th of them, starting with number offset.
type class struct {
	rootIndex, depth int
	offset           int64
}

func (c class) contains(other class) bool {
	return c.rootIndex == other.rootIndex && c.depth <= other.depth && other.offset%(1<<c.depth) == c.offset
}

// getSibling returns the other half of the parent. c is not a root.
func (c class) getSibling() class { return class{c.rootIndex, c.depth, c.offset ^ 1<<(c.depth-1)} }

func (c class) getParent() class {
	return class{c.rootIndex, c.depth - 1, c.offset % (1 << (c.depth - 1))}
}

// getDescendant returns the first part of c at depth, or c if that is smaller.
func (c class) getDescendant(depth int) class {
	return class{c.rootIndex, max(c.depth, depth), c.offset}
}

// listFreeParts returns the largest parts of c that overlap none of taken.
func (c class) listFreeParts(taken []class) []class {
	var inner []class
	for _, other := range taken {
		if other.contains(c) {
			return nil
		} else if c.contains(other) {
			inner = append(inner, other)
		}
	}
	if len(inner) == 0 {
		return []class{c}
	}
	half := c.getDescendant(c.depth + 1)
	return append(half.listFreeParts(inner), half.getSibling().listFreeParts(inner)...)
}

// computeProgression returns the distance between the values of c, and their remainder modulo that distance.
func (c class) computeProgression(sequence *shardmap.Sequence) (stride, remainder int64) {
	return sequence.Increment << c.depth, sequence.Remainders[c.rootIndex] + c.offset*sequence.Increment
}

// findClass returns the class that state issues. If that is none of sequence, isExact is false and the result is a root.
func findClass(sequence *shardmap.Sequence, state *State) (found class, isExact bool) {
	rootIndex := slices.Index(sequence.Remainders, computeRemainder(state.LastValue, sequence.Increment))
	depth := computeDepth(int(state.Stride / sequence.Increment))
	if rootIndex < 0 || state.Stride != sequence.Increment<<depth {
		return class{}, false
	}
	return class{rootIndex, depth, computeRemainder(state.LastValue, state.Stride) / sequence.Increment}, true
}

// computeDepth returns the lowest depth at which a class has partCount parts.
func computeDepth(partCount int) int { return bits.Len(uint(max(partCount, 1) - 1)) }

// computeRemainder returns value modulo divisor, from 0 to divisor - 1.
func computeRemainder(value, divisor int64) int64 {
	if remainder := value % divisor; remainder >= 0 {
		return remainder
	}
	return value%divisor + divisor
}

// addSaturating returns value + distance, at most math.MaxInt64. distance is not negative.
func addSaturating(value, distance int64) int64 { return min(value, math.MaxInt64-distance) + distance }

// computeMaxDepth returns the depth of the smallest class that chooseDepths assigns. All shards together need half of the values at it.
func computeMaxDepth(sequence *shardmap.Sequence, shardCount int) int {
	rootCount := len(sequence.Remainders)
	return computeDepth((2*shardCount + rootCount - 1) / rootCount)
}

// chooseDepths returns the depth of each shard's class at which the highest value grows most slowly, given each shard's calls of nextval.
func chooseDepths(sequence *shardmap.Sequence, callCounts []float64) []int {
	maxDepth := computeMaxDepth(sequence, len(callCounts))
	depths := slices.Repeat([]int{maxDepth}, len(callCounts))
	freeSize := len(sequence.Remainders)<<maxDepth - len(callCounts)
	for {
		fastestIndex, fastestGrowth := -1, 0.0
		for index, depth := range depths {
			growth := math.Ldexp(callCounts[index]+1, depth)
			if depth > 0 && 1<<(maxDepth-depth) <= freeSize && growth > fastestGrowth {
				fastestIndex, fastestGrowth = index, growth
			}
		}
		if fastestIndex < 0 {
			return depths
		}
		freeSize -= 1 << (maxDepth - depths[fastestIndex])
		depths[fastestIndex]--
	}
}

func chooseEqualDepths(sequence *shardmap.Sequence, shardCount int) []int {
	return chooseDepths(sequence, make([]float64, shardCount))
}

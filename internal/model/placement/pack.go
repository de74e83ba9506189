package placement

import (
	"cmp"
	"slices"
)

const (
	// swapPassCount is the number of times that each range looks for a swap.
	swapPassCount = 3
	// maxSwapCandidateCount bounds the swaps that one range tries in a pass, which keeps packing linear in the range count.
	maxSwapCandidateCount = 1024
)

// packRanges returns the shard index of each range. It minimizes the sum over the
// shards of bytes² + load²: greedily from the heaviest range, then by swaps. Every
// shard gets a range if there are at least shardCount.
func packRanges(ranges []Sample, shardCount int) []int {
	order := make([]int, len(ranges))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(left, right int) int {
		return cmp.Compare(max(ranges[right].Bytes, ranges[right].Load), max(ranges[left].Bytes, ranges[left].Load))
	})
	rangeShards := make([]int, len(ranges))
	shardWeights := make([]Weight, shardCount)
	for rank, rangeIndex := range order {
		shardIndex := rank
		if rank >= shardCount {
			shardIndex = findCheapestShard(shardWeights, ranges[rangeIndex].Weight)
		}
		rangeShards[rangeIndex] = shardIndex
		shardWeights[shardIndex] = shardWeights[shardIndex].Add(ranges[rangeIndex].Weight)
	}
	for range swapPassCount {
		swapRanges(ranges, rangeShards, shardWeights)
	}
	return rangeShards
}

// findCheapestShard returns the index of the shard whose squared weight grows least by adding weight.
func findCheapestShard(shardWeights []Weight, weight Weight) int {
	cheapest := 0
	for index, shardWeight := range shardWeights {
		if shardWeight.computeDotProduct(weight) < shardWeights[cheapest].computeDotProduct(weight) {
			cheapest = index
		}
	}
	return cheapest
}

// swapRanges exchanges the shards of two ranges wherever that lowers the sum of squares.
func swapRanges(ranges []Sample, rangeShards []int, shardWeights []Weight) {
	for first := range ranges {
		for second := first + 1; second < min(len(ranges), first+1+maxSwapCandidateCount); second++ {
			firstShard, secondShard := &shardWeights[rangeShards[first]], &shardWeights[rangeShards[second]]
			// Moving transfer from firstShard to secondShard changes the sum by 2 transfer·(transfer - imbalance).
			transfer := ranges[first].subtract(ranges[second].Weight)
			if transfer.computeDotProduct(transfer.subtract(firstShard.subtract(*secondShard))) < 0 {
				*firstShard, *secondShard = firstShard.subtract(transfer), secondShard.Add(transfer)
				rangeShards[first], rangeShards[second] = rangeShards[second], rangeShards[first]
			}
		}
	}
}

package sequence

import (
	"context"
	"math"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// The classes of a sequence are reviewed whenever a shard has advanced by 1/reviewDivisor of the present value, but by
	// at least minReviewDistance, or by 1/reviewDivisor of the remaining values. So reviews become rare as the values grow.
	reviewDivisor     = 64
	minReviewDistance = 10_000
	// minGrowthReduction is the factor by which new classes must slow the growth of the highest value.
	minGrowthReduction = 1.5
	// maxIntervalUse is the part of a shard's own interval after which an inherited sequence is interleaved.
	maxIntervalUse = 0.75
)

// Balancer gives larger classes to the shards that call nextval most, so that few values are skipped. The zero value is ready for use.
type Balancer struct {
	epoch int64
	// baselines has the states of each sequence at its last review under the map of epoch, by name.
	baselines map[string][]*State
}

// BalanceSequences reads all shards, and changes the classes that their use since earlier calls has made wasteful.
// It also completes interrupted changes. It returns the names of the sequences that it chose.
func (b *Balancer) BalanceSequences(ctx context.Context, cluster *Cluster) (names []string, err error) {
	shardMap := cluster.Map
	if len(shardMap.Sequences) == 0 {
		return nil, nil
	}
	all, err := cluster.readAllPositions(ctx, shardMap.ListShards())
	if err != nil {
		return nil, err
	}
	if b.baselines == nil || b.epoch != shardMap.Epoch { // A cut advances sequences without using them.
		b.epoch, b.baselines = shardMap.Epoch, map[string][]*State{}
	}
	hasCut := shardMap.Move != nil && shardMap.Move.EverMoved.CountRanges() > 0
	isSkipped := func(sequence *shardmap.Sequence, states []*State) bool { // No record is replaced during a move.
		return states == nil || shardMap.Move == nil && slices.ContainsFunc(states, func(state *State) bool {
			return isDirectlyCreated(state) && state.MaxValue < sequence.MaxValue
		})
	}
	depths := map[string][]int{}
	for _, sequence := range shardMap.Sequences {
		switch states := listStates(all, &sequence); {
		case isSkipped(&sequence, states):
		case areAllInterleaved(states) && !haveOverlap(&sequence, states):
			depths[sequence.Name] = b.reviewUse(&sequence, states)
		case hasCut || slices.ContainsFunc(states, isInterleaved) || isIntervalEnding(&sequence, states) || hasLeftClass(states),
			needsFirstClasses(states):
			depths[sequence.Name] = chooseEqualDepths(&sequence, len(states))
		}
		if depths[sequence.Name] != nil {
			names = append(names, sequence.Name)
			delete(b.baselines, sequence.Name)
		}
	}
	if len(names) == 0 {
		return nil, nil
	}
	return names, cluster.assignClasses(ctx, func(sequence *shardmap.Sequence, states []*State) []int {
		if isSkipped(sequence, states) {
			return nil
		}
		return depths[sequence.Name]
	})
}

// haveOverlap reports whether two shards share values, as after an asynchronous failover that lost a change.
func haveOverlap(sequence *shardmap.Sequence, states []*State) bool {
	isTaken := map[class]bool{}
	for _, state := range states {
		present, _ := findClass(sequence, state)
		isTaken[present] = true
	}
	for ancestor := range isTaken {
		for ancestor.depth > 0 {
			if ancestor = ancestor.getParent(); isTaken[ancestor] {
				return true
			}
		}
	}
	return len(isTaken) < len(states)
}

func hasLeftClass(states []*State) bool {
	return slices.ContainsFunc(states, func(state *State) bool { return state.hasLeftClass })
}

// reviewUse returns better depths for the calls since the baseline of sequence, or nil.
func (b *Balancer) reviewUse(sequence *shardmap.Sequence, states []*State) []int {
	baselines := b.baselines[sequence.Name]
	if baselines == nil {
		b.baselines[sequence.Name] = states
		return nil
	}
	var growth, expectedGrowth float64
	callCounts := make([]float64, len(states))
	for index, state := range states {
		distance := float64(state.LastValue) - float64(baselines[index].LastValue)
		if distance < 0 { // The sequence was restarted.
			baselines[index], distance = state, 0
		}
		growth, callCounts[index] = max(growth, distance), distance/float64(state.Stride)
	}
	nextValue, increment := float64(findNextValue(sequence, states)), float64(sequence.Increment)
	reviewDistance := max(math.Abs(nextValue)/reviewDivisor, minReviewDistance*increment)
	if remaining := float64(sequence.MaxValue) - nextValue; remaining > 0 { // Otherwise a migration has widened the type.
		reviewDistance = min(reviewDistance, remaining/reviewDivisor)
	}
	if growth < reviewDistance {
		return nil
	}
	b.baselines[sequence.Name] = states
	depths := chooseDepths(sequence, callCounts)
	for index, depth := range depths {
		expectedGrowth = max(expectedGrowth, math.Ldexp(callCounts[index]*increment, depth))
	}
	if expectedGrowth*minGrowthReduction > growth {
		return nil
	}
	return depths
}

// isIntervalEnding reports whether a shard approaches its own MAXVALUE, or the first value of another shard with its remainder.
func isIntervalEnding(sequence *shardmap.Sequence, states []*State) bool {
	states = slices.DeleteFunc(slices.Clone(states), func(state *State) bool { return state.Stage == StageUnassigned })
	slices.SortFunc(states, compareFirstValues)
	for index, state := range states {
		first, end := float64(state.findFirstValue()), state.MaxValue
		if index+1 < len(states) && len(sequence.Remainders) == 1 {
			end = min(end, states[index+1].findFirstValue())
		}
		if end < sequence.MaxValue && float64(state.LastValue)-first > maxIntervalUse*(float64(end)-first) {
			return true
		}
	}
	return false
}

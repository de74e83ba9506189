package sequence

import (
	"fmt"
	"math"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// assignment is one change of one sequence on one shard.
type assignment struct {
	stage             Stage
	stride, remainder int64
	// lowestValue is math.MinInt64 if the shard continues from its position.
	lowestValue int64
	// options has further options of ALTER SEQUENCE.
	options string
}

// formatStatement returns the statement that applies a to the sequence of the regclass expression relation.
func (a assignment) formatStatement(relation string) string {
	return fmt.Sprintf("SELECT pgrekey.assign_sequence_class(%s, '%s', %d, %d, '%d', '%s')",
		relation, a.stage, a.stride, a.remainder, a.lowestValue, a.options)
}

// findNextValue returns a value above all that sequence has issued. states has its state on some shards.
func findNextValue(sequence *shardmap.Sequence, states []*State) int64 {
	nextValue := sequence.NextValue
	for _, state := range states {
		if state.Stage != StageUnassigned {
			nextValue = max(nextValue, state.findUnusedValue())
		}
	}
	return nextValue
}

// planAssignments returns the next round of changes toward depths, by shard index. states has the sequence on every shard.
func planAssignments(sequence *shardmap.Sequence, states []*State, depths []int) map[int]assignment {
	classes, inexact := map[int]class{}, map[int]class{}
	for shardIndex, state := range states {
		if present, isExact := findClass(sequence, state); state.Stage == StageUnassigned {
			continue
		} else if classes[shardIndex] = present; !isExact {
			inexact[shardIndex] = present
		}
	}
	planner := &allocator{rootCount: len(sequence.Remainders), classes: classes, depths: depths, changes: inexact}
	// Until all classes are disjoint, each shard stays within the interval that has kept it apart from the others.
	planner.separateOverlaps()
	changes, areDisjoint := planner.changes, len(planner.changes) == 0
	if areDisjoint {
		changes = planner.planRound()
	}
	assignments, nextValue := map[int]assignment{}, findNextValue(sequence, states)
	for shardIndex, state := range states {
		next, isChanged := changes[shardIndex]
		if !isChanged && areDisjoint && state.Stage == StageInherited {
			next, isChanged = classes[shardIndex], true
		}
		if !isChanged {
			continue
		}
		planned := assignment{stage: state.Stage, lowestValue: math.MinInt64}
		planned.stride, planned.remainder = next.computeProgression(sequence)
		// A shard that has lost its class leaves its interval at once, because a part of the interval's remaining values can be too few.
		leavesInterval := state.Stage == StageInherited && slices.ContainsFunc(states, isInterleaved) &&
			!overlapsOtherClass(classes, shardIndex, next)
		if leavesInterval || areDisjoint && (state.Stage != StageInterleaved || !classes[shardIndex].contains(next)) {
			planned.stage, planned.lowestValue, planned.options = StageInterleaved, nextValue, formatMaxValue(sequence, state)
		}
		assignments[shardIndex] = planned
	}
	return assignments
}

// overlapsOtherClass reports whether next shares values with the element of classes of a shard other than that at shardIndex.
func overlapsOtherClass(classes map[int]class, shardIndex int, next class) bool {
	for otherIndex, other := range classes {
		if otherIndex != shardIndex && (other.contains(next) || next.contains(other)) {
			return true
		}
	}
	return false
}

// formatMaxValue returns the option that removes the end of a shard's own interval, if state has one.
func formatMaxValue(sequence *shardmap.Sequence, state *State) string {
	switch {
	case state.Stage == StageInterleaved || state.MaxValue >= sequence.MaxValue:
		return ""
	case sequence.MaxValue == sequence.TypeMaxValue:
		return "NO MAXVALUE"
	}
	return fmt.Sprint("MAXVALUE ", sequence.MaxValue)
}

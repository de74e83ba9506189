package sequence

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// minValueCount is the number of values that each shard must be able to issue with an equal share.
	minValueCount = 16
	// smallValueCount is that number below which Reconcile warns.
	smallValueCount = 1_000_000
)

// Error is one reason why a sequence cannot be kept unique.
type Error struct{ Reason, Remedy string }

func (e Error) Error() string { return e.Reason + "; " + e.Remedy }

// countShardValues returns the number of values that each of shardCount shards can issue with an equal share.
func countShardValues(sequence *shardmap.Sequence, shardCount int) float64 {
	remaining := (float64(sequence.MaxValue) - float64(sequence.NextValue) + 1) / float64(sequence.Increment)
	return math.Floor(math.Ldexp(remaining, -max(computeMaxDepth(sequence, shardCount)-1, 0)))
}

func newExhaustedError(sequence *shardmap.Sequence, shardCount int) Error {
	return Error{
		Reason: fmt.Sprintf("sequence %s has too few unused values (%d to %d, increment %d) for %d shards",
			sequence.Name, sequence.NextValue, sequence.MaxValue, sequence.Increment, shardCount),
		Remedy: "change the sequence and the columns that it fills to bigint, or use fewer shards",
	}
}

// ShardStates is the result of ReadStates on one shard.
type ShardStates struct {
	Shard  string
	States []State
}

// Reconciliation is the result of Reconcile.
type Reconciliation struct {
	// Sequences has the record of each sequence without an error.
	Sequences []shardmap.Sequence
	Errors    []Error
	Warnings  []string
	// HighestShards has the shard with the highest position of each sequence whose values overlap between the shards.
	HighestShards map[string]string
}

// shardState is the state of one sequence on one shard.
type shardState struct {
	State
	shard string
}

// ReconcileSequences checks recorded, the sequences in the shard map, against the shards
// of the current layout before targetShardCount new shards join them. It
// raises NextValue above every value that a shard has issued or stored, adds
// the sequences that were created since, and omits those that were dropped.
func ReconcileSequences(recorded []shardmap.Sequence, shards []ShardStates, targetShardCount int) Reconciliation {
	var names []string
	statesByName := make(map[string][]shardState)
	for _, shard := range shards {
		for _, state := range shard.States {
			if statesByName[state.Name] == nil {
				names = append(names, state.Name)
			}
			statesByName[state.Name] = append(statesByName[state.Name], shardState{state, shard.Shard})
		}
	}
	recordedByName := make(map[string]shardmap.Sequence, len(recorded))
	for _, sequence := range recorded {
		recordedByName[sequence.Name] = sequence
	}
	var result Reconciliation
	for _, name := range names {
		states := statesByName[name]
		sequence, isRecorded := recordedByName[name]
		if !isRecorded {
			sequence = shardmap.Sequence{Name: name, NextValue: math.MinInt64}
		}
		if err := result.addSequence(sequence, states, len(shards)+targetShardCount); err != nil {
			result.Errors = append(result.Errors, *err)
		}
	}
	return result
}

func (r *Reconciliation) addSequence(sequence shardmap.Sequence, states []shardState, shardCount int) *Error {
	slices.SortStableFunc(states, func(left, right shardState) int { return compareFirstValues(&left.State, &right.State) })
	if err := checkDisjoint(states); err != nil {
		r.recordHighestShard(states)
		return err
	}
	sequence.MaxValue, sequence.TypeMaxValue = findMaxValue(&sequence, states), states[0].TypeMaxValue
	hasClass := slices.ContainsFunc(states, func(state shardState) bool { return isInterleaved(&state.State) })
	if !hasClass || sequence.Increment != states[0].Increment || len(sequence.Remainders) == 0 {
		sequence.Increment, sequence.Remainders = states[0].Increment, listRemainders(states)
	}
	for _, state := range states {
		sequence.NextValue = max(sequence.NextValue, state.findUnusedValue())
	}
	if countShardValues(&sequence, shardCount) < minValueCount {
		return new(newExhaustedError(&sequence, shardCount))
	}
	for _, state := range states {
		sequence.NextValue = r.skipStoredValues(sequence, state, shardCount)
	}
	if valueCount := countShardValues(&sequence, shardCount); valueCount < smallValueCount {
		r.Warnings = append(r.Warnings, fmt.Sprintf(
			"sequence %s has only %.0f values left for each of %d shards; for more, change it and its columns to bigint",
			sequence.Name, valueCount, shardCount))
	}
	r.Sequences = append(r.Sequences, sequence)
	return nil
}

// recordHighestShard follows an error of checkDisjoint. The positions of a cyclic or descending sequence have no such order.
func (r *Reconciliation) recordHighestShard(states []shardState) {
	if slices.ContainsFunc(states, func(state shardState) bool { return state.checkDefinition() != nil }) {
		return
	}
	if r.HighestShards == nil {
		r.HighestShards = map[string]string{}
	}
	highest := slices.MaxFunc(states, func(left, right shardState) int { return cmp.Compare(left.findUnusedValue(), right.findUnusedValue()) })
	r.HighestShards[highest.Name] = highest.shard
}

// findMaxValue returns the MaxValue of recorded, whose TypeMaxValue is 0 if the map lacks it.
func findMaxValue(recorded *shardmap.Sequence, states []shardState) int64 {
	first := &states[0].State
	isCommon := !slices.ContainsFunc(states, func(state shardState) bool { return state.MaxValue != first.MaxValue })
	switch {
	case isCommon && (isInterleaved(first) || recorded.TypeMaxValue == 0): // Otherwise it can be the end of an interval.
		return min(first.MaxValue, first.TypeMaxValue)
	case recorded.MaxValue == recorded.TypeMaxValue: // A sequence without a declared MAXVALUE follows a change of its type.
		return first.TypeMaxValue
	}
	return min(recorded.MaxValue, first.TypeMaxValue)
}

// skipStoredValues returns a NextValue above the values that the application stored without calling nextval.
func (r *Reconciliation) skipStoredValues(sequence shardmap.Sequence, state shardState, shardCount int) int64 {
	if state.MaxStoredValue == nil {
		return sequence.NextValue
	}
	raised := skipValues(sequence, *state.MaxStoredValue)
	if !isSentinel(&sequence, *state.MaxStoredValue) && countShardValues(&raised, shardCount) >= minValueCount {
		return raised.NextValue
	}
	r.Warnings = append(r.Warnings, fmt.Sprintf(
		"shard %s stores %d in a column that sequence %s fills; the sequence cannot start above it, so it may issue a stored value",
		state.shard, *state.MaxStoredValue, sequence.Name))
	return sequence.NextValue
}

// checkDisjoint returns why the shards can issue the same value twice, or nil. states is sorted by their first values.
func checkDisjoint(states []shardState) *Error {
	for index, state := range states {
		if err := state.checkDefinition(); err != nil {
			return err
		}
		for _, previous := range states[:index] {
			if previous.Increment != state.Increment {
				return &Error{
					Reason: fmt.Sprintf("sequence %s has other increments on shards %s and %s", state.Name, previous.shard, state.shard),
					Remedy: "make the schema the same on every shard",
				}
			}
			// A Balancer can have passed a class on between the reads of the two shards. It also repairs a real overlap of classes.
			areBalanced := isInterleaved(&previous.State) && isInterleaved(&state.State)
			if !areBalanced && hasReached(&previous.State, &state.State) && sharesValues(&previous.State, &state.State) {
				return &Error{
					Reason: fmt.Sprintf("sequence %s has overlapping intervals on shards %s (%d to %d) and %s (%d to %d)",
						state.Name, previous.shard, previous.findFirstValue(), previous.MaxValue, state.shard, state.findFirstValue(), state.MaxValue),
					Remedy: "give each shard its own interval with ALTER SEQUENCE ... MINVALUE ... MAXVALUE, and leave the highest values unused",
				}
			}
		}
	}
	return nil
}

// hasReached reports whether the values of lower have reached the first value of upper, or are about to.
func hasReached(lower, upper *State) bool {
	return min(addSaturating(lower.LastValue, lower.Stride), lower.MaxValue) >= upper.findFirstValue()
}

// sharesValues reports whether the arithmetic progressions of two states intersect. One stride is a multiple of the other.
func sharesValues(left, right *State) bool {
	stride := min(left.Stride, right.Stride)
	return computeRemainder(left.LastValue, stride) == computeRemainder(right.LastValue, stride)
}

// listRemainders returns the remainders of states if the application has interleaved the shards, and else one.
// states has passed checkDisjoint.
func listRemainders(states []shardState) []int64 {
	remainders, areIntervalsDisjoint := make([]int64, len(states)), true
	for index, state := range states {
		remainders[index] = computeRemainder(state.LastValue, state.Increment)
		areIntervalsDisjoint = areIntervalsDisjoint && (index == 0 || !hasReached(&states[index-1].State, &state.State))
	}
	if areIntervalsDisjoint {
		return remainders[len(states)-1:]
	}
	slices.Sort(remainders)
	return slices.Compact(remainders)
}

// UpgradeRecords converts the sequences of a map of format version 1. shards has the states of its serving layout.
// A sequence with an error keeps its record, whose bounds no shard has.
func UpgradeRecords(shardMap *shardmap.Map, shards []ShardStates) Reconciliation {
	// NextValue was the end of all granted intervals. It counts only if an aborted move can have issued values from some of them.
	hasAbortedMove := shardMap.LastLayoutID >= shardMap.Current.ID+len(shardMap.ListLayouts()) ||
		shardMap.Move != nil && shardMap.Move.Phase == shardmap.PhaseAborting
	recorded := slices.Clone(shardMap.Sequences)
	for index := range recorded {
		if !hasAbortedMove {
			recorded[index].NextValue = math.MinInt64
		}
	}
	if len(recorded) == 0 && len(shards) > 0 { // An attachment recorded none, and their MAXVALUE is not the declared one.
		for _, state := range shards[0].States {
			recorded = append(recorded, shardmap.Sequence{
				Name: state.Name, NextValue: math.MinInt64, MaxValue: state.TypeMaxValue, TypeMaxValue: state.TypeMaxValue,
			})
		}
	}
	result := ReconcileSequences(recorded, shards, 0)
	for _, record := range recorded[:len(shardMap.Sequences)] {
		if slices.ContainsFunc(result.Sequences, func(other shardmap.Sequence) bool { return other.Name == record.Name }) {
			continue
		}
		states := listNamedStates(shards, record.Name)
		hasOtherIncrement := func(state shardState) bool { return state.Increment <= 0 || state.Increment != states[0].Increment }
		if len(states) > 0 && !slices.ContainsFunc(states, hasOtherIncrement) {
			record.Increment, record.Remainders, record.TypeMaxValue = states[0].Increment, listRemainders(states), states[0].TypeMaxValue
			result.Sequences = append(result.Sequences, record)
		}
	}
	return result
}

func listNamedStates(shards []ShardStates, name string) (states []shardState) {
	for _, shard := range shards {
		if index := slices.IndexFunc(shard.States, func(state State) bool { return state.Name == name }); index >= 0 {
			states = append(states, shardState{shard.States[index], shard.Shard})
		}
	}
	return states
}

package sequence

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// smallGrantValueCount is the number of values for each shard below which Reconcile warns.
const smallGrantValueCount = 1_000_000

// ShardStates is the result of ReadStates on one shard.
type ShardStates struct {
	Shard  string
	States []State
}

// Reconciliation is the result of Reconcile.
type Reconciliation struct {
	// Sequences is the argument for Allocate, which succeeds if Errors is empty.
	Sequences []shardmap.Sequence
	Errors    []Error
	Warnings  []string
}

// shardState is the state of one sequence on one shard.
type shardState struct {
	State
	shard string
}

// Reconcile checks recorded, the sequences in the shard map, against the shards
// of the current layout before targetShardCount new shards get their grants. It
// raises NextValue above every value that a shard can issue or has stored, adds
// the sequences that were created since, and omits those that were dropped.
func Reconcile(recorded []shardmap.Sequence, shards []ShardStates, targetShardCount int) Reconciliation {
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
			sequence = shardmap.Sequence{Name: name, NextValue: states[0].MinValue}
		}
		if err := result.addSequence(sequence, states, targetShardCount); err != nil {
			result.Errors = append(result.Errors, *err)
		}
	}
	return result
}

func (r *Reconciliation) addSequence(sequence shardmap.Sequence, states []shardState, targetShardCount int) *Error {
	if err := checkIntervals(states); err != nil {
		return err
	}
	// A sequence without a declared MAXVALUE follows a change of its type.
	if sequence.MaxValue == sequence.TypeMaxValue || sequence.MaxValue > states[0].TypeMaxValue {
		sequence.MaxValue = states[0].TypeMaxValue
	}
	sequence.TypeMaxValue, sequence.Increment = states[0].TypeMaxValue, states[0].Increment
	if computeIntervalWidth(sequence, targetShardCount) == 0 {
		return new(newExhaustedError(sequence, targetShardCount))
	}
	for _, state := range states {
		// setval cannot leave MINVALUE to MAXVALUE, so MAXVALUE bounds all that the shard can issue.
		sequence = skipValues(sequence, state.MaxValue)
		if computeIntervalWidth(sequence, targetShardCount) == 0 {
			return &Error{
				Reason: fmt.Sprintf("sequence %s on shard %s can issue values up to %d, which leaves too few for the new shards",
					sequence.Name, state.shard, state.MaxValue),
				Remedy: "lower the limit on that shard with ALTER SEQUENCE ... MAXVALUE",
			}
		}
	}
	for _, state := range states {
		sequence = r.skipStoredValues(sequence, state, targetShardCount)
	}
	if valueCount := computeIntervalWidth(sequence, targetShardCount) / sequence.Increment; valueCount < smallGrantValueCount {
		r.Warnings = append(r.Warnings, fmt.Sprintf("each new shard can issue only %d values of sequence %s; for more, change it and its columns to bigint",
			valueCount, sequence.Name))
	}
	r.Sequences = append(r.Sequences, sequence)
	return nil
}

// skipStoredValues raises NextValue above the values that the application stored without calling nextval.
func (r *Reconciliation) skipStoredValues(sequence shardmap.Sequence, state shardState, targetShardCount int) shardmap.Sequence {
	if state.MaxStoredValue == nil {
		return sequence
	}
	raised := skipValues(sequence, *state.MaxStoredValue)
	if computeIntervalWidth(raised, targetShardCount) > 0 {
		return raised
	}
	r.Warnings = append(r.Warnings, fmt.Sprintf("shard %s stores %d in a column that sequence %s fills; the sequence cannot start above it, so it may issue a stored value",
		state.shard, *state.MaxStoredValue, sequence.Name))
	return sequence
}

// checkIntervals returns why the shards can issue the same value twice, or nil.
func checkIntervals(states []shardState) *Error {
	sorted := slices.SortedStableFunc(slices.Values(states), func(left, right shardState) int { return cmp.Compare(left.findFirstValue(), right.findFirstValue()) })
	for index, state := range sorted {
		if err := state.checkDefinition(); err != nil {
			return err
		}
		if index > 0 && sorted[index-1].MaxValue >= state.findFirstValue() && !areInterleaved(states) {
			previous := sorted[index-1]
			return &Error{
				Reason: fmt.Sprintf("sequence %s has overlapping intervals on shards %s (%d to %d) and %s (%d to %d)",
					state.Name, previous.shard, previous.findFirstValue(), previous.MaxValue, state.shard, state.findFirstValue(), state.MaxValue),
				Remedy: "give each shard its own interval with ALTER SEQUENCE ... MINVALUE ... MAXVALUE, and leave the highest values unused",
			}
		}
	}
	return nil
}

// areInterleaved reports whether all of states have the same increment and each its own remainder.
func areInterleaved(states []shardState) bool {
	increment, remainders := states[0].Increment, map[int64]bool{}
	for _, state := range states {
		if state.Increment == increment {
			remainders[(state.LastValue%increment+increment)%increment] = true
		}
	}
	return len(remainders) == len(states)
}

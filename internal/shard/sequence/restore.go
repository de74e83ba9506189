package sequence

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// restoreMarginCallCount is the number of values that each shard can still issue between the two steps of a restoration.
const restoreMarginCallCount = 10_000

// RestoreSequences returns the sequences on shards, which are the attached shards of one layout, to the application's own scheme.
// Clients may use them meanwhile, and no value is issued again. After an error it can be called again.
//
// One shard's original values include parts of the others' classes. So MAXVALUE first limits all classes, and then the
// shards of an interleaved scheme continue above that limit. Of shards with intervals, only the one with the highest
// does, because all classes were in its interval. The others return to their own.
func (c *Cluster) RestoreSequences(ctx context.Context, shards []string) error {
	all, err := c.readAllPositions(ctx, shards)
	if err != nil || len(shards) == 0 {
		return err
	}
	for name := range all[0] {
		r := c.newRestoration(name, all)
		if len(r.states) == 0 {
			continue
		}
		if r.isSchemeUnknown { // The classes stay unless the shards have intervals.
			if hasIntervals, err := c.hasRecordedIntervals(ctx, shards, name, r.states); err != nil {
				return err
			} else if !hasIntervals {
				continue
			}
		}
		// The limit must follow a recent position.
		recent, err := c.readAllPositions(ctx, shards)
		if err != nil {
			return err
		}
		for _, scripts := range c.newRestoration(name, recent).planSteps() {
			err := c.RunOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
				return c.alterSequence(ctx, conn, name, scripts[slices.Index(shards, shard)])
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// restoration is the plan for one sequence.
type restoration struct {
	sequence shardmap.Sequence
	// states has those of the shards that had their own scheme, by shard index.
	states map[int]*State
	// isSchemeUnknown is true if the remainders differ and the map has no record that tells intervals from interleaving, as after a rename.
	isSchemeUnknown bool
}

// hasRecordedIntervals reports whether all shards but one have an original value of the sequence called name below the end
// that RecordIntervalEnds has stored. states is restoration.states.
func (c *Cluster) hasRecordedIntervals(ctx context.Context, shards []string, name string, states map[int]*State) (bool, error) {
	if len(states) < len(shards) {
		return false, nil
	}
	isInInterval := make([]bool, len(shards))
	err := c.RunOnPrimaries(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		shardIndex := slices.Index(shards, shard)
		return conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pgrekey.sequence_interval WHERE sequence_oid = to_regclass($1) AND end_value > $2)",
			name, states[shardIndex].originalValue).Scan(&isInInterval[shardIndex])
	})
	return len(slices.DeleteFunc(isInInterval, func(isInside bool) bool { return isInside })) == 1, err
}

func (c *Cluster) newRestoration(name string, all []shardPositions) *restoration {
	r := &restoration{sequence: shardmap.Sequence{NextValue: math.MinInt64}, states: map[int]*State{}}
	if index := slices.IndexFunc(c.Map.Sequences, func(sequence shardmap.Sequence) bool { return sequence.Name == name }); index >= 0 {
		r.sequence = c.Map.Sequences[index]
	}
	remainders := map[int64]bool{}
	for shardIndex, positions := range all {
		if state := positions[name]; state != nil && state.hasOriginalValue {
			r.states[shardIndex], remainders[computeRemainder(state.originalValue, state.Increment)] = state, true
		}
	}
	r.isSchemeUnknown = r.sequence.Name == "" && len(remainders) > 1
	if r.findStage(StageInterleaved) != nil && haveOverlappingOriginals(name, all) {
		clear(r.states)
	}
	return r
}

// haveOverlappingOriginals reports whether two shards would share values of the sequence called name after a restoration,
// because both declared the same START or one keeps its class. That follows direct DDL that recreated it one shard at a time.
func haveOverlappingOriginals(name string, all []shardPositions) bool {
	type progression struct{ startValue, remainder int64 }
	isUsed := map[progression]bool{}
	for _, positions := range all {
		switch state := positions[name]; {
		case state == nil:
		case state.hasOriginalValue:
			original := progression{state.declaredStartValue, computeRemainder(state.originalValue, state.Increment)}
			if isUsed[original] {
				return true
			}
			isUsed[original] = true
		case isInterleaved(state):
			return true
		}
	}
	return false
}

// findStage returns a state at stage, or nil.
func (r *restoration) findStage(stage Stage) *State {
	for _, state := range r.states {
		if state.Stage == stage {
			return state
		}
	}
	return nil
}

// chooseLimit returns the value up to which the classes may issue. needsLimit is false if no value was issued outside the original scheme.
func (r *restoration) chooseLimit() (limit int64, needsLimit bool) {
	limited := r.findStage(stageLimited)
	if r.findStage(stageRestored) != nil { // An earlier call has completed the first step.
		if limited == nil {
			return 0, false
		}
		return limited.MaxValue, true
	}
	unusedValue, maxValue, stride := int64(math.MinInt64), r.sequence.MaxValue, int64(0)
	for _, state := range r.states {
		unusedValue, maxValue, stride = max(unusedValue, state.findUnusedValue()), max(maxValue, state.MaxValue), max(stride, state.Stride)
	}
	nextValue := min(max(unusedValue, r.sequence.NextValue), maxValue)
	margin := min((maxValue/8-nextValue/8)/stride, restoreMarginCallCount) * stride
	return nextValue + margin, limited != nil || r.findStage(StageInterleaved) != nil || r.sequence.NextValue > unusedValue
}

// planSteps returns the scripts of the two steps, by shard index.
func (r *restoration) planSteps() [2]map[int]string {
	limit, needsLimit := r.chooseLimit()
	highestOriginal := int64(math.MinInt64)
	for _, state := range r.states {
		highestOriginal = max(highestOriginal, state.originalValue)
	}
	steps := [2]map[int]string{{}, {}}
	for shardIndex, state := range r.states {
		if state.Stage == stageRestored {
			continue
		}
		relation, lowestValue := state.formatRelation(), "NULL"
		continuesAbove := needsLimit && (len(r.sequence.Remainders) > 1 || state.originalValue == highestOriginal)
		returnsToOriginal := !continuesAbove && state.Stage != StageInherited
		if continuesAbove {
			lowestValue = fmt.Sprintf("'%d'::numeric + %d", limit, state.Increment)
		}
		if continuesAbove || returnsToOriginal {
			steps[0][shardIndex] = fmt.Sprintf("SELECT pgrekey.lock_sequence(%s, '%s'); SELECT pgrekey.alter_sequence(%[1]s, 'MAXVALUE %[3]d')",
				relation, stageLimited, limit)
		}
		steps[1][shardIndex] = fmt.Sprintf("SELECT pgrekey.restore_sequence(%s, %s, %t)", relation, lowestValue, returnsToOriginal)
	}
	return steps
}

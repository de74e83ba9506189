package sequence

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// simulation is one sequence on shards that apply assignments as schema.sql does.
type simulation struct {
	sequence shardmap.Sequence
	states   []*State
	issued   map[int64]bool
}

// drawSimulation returns shards that are kept apart in one of the usual ways.
func drawSimulation(t *rapid.T) *simulation {
	shardCount, increment := rapid.Int64Range(1, 9).Draw(t, "shardCount"), rapid.Int64Range(1, 50).Draw(t, "increment")
	isInterleaved := rapid.Bool().Draw(t, "isInterleaved")
	s := &simulation{issued: map[int64]bool{}}
	var shards []ShardStates
	for index := range shardCount {
		state := State{Name: "ids", Stage: StageInherited, MinValue: math.MinInt64, MaxValue: math.MaxInt64, TypeMaxValue: math.MaxInt64}
		state.StartValue, state.Increment = index*1e12-77, increment
		if isInterleaved {
			state.StartValue, state.Increment = index*increment-77, shardCount*increment
		}
		state.Stride, state.LastValue = state.Increment, state.StartValue
		s.states, shards = append(s.states, &state), append(shards, ShardStates{States: []State{state}})
	}
	result := ReconcileSequences(nil, shards, 0)
	require.Empty(t, result.Errors)
	s.sequence = result.Sequences[0]
	return s
}

func (s *simulation) applyAssignment(shardIndex int, a assignment) {
	state := s.states[shardIndex]
	lowest := max(state.findUnusedValue(), a.lowestValue)
	state.Stage, state.Stride, state.IsCalled = a.stage, a.stride, false
	state.LastValue = lowest + computeRemainder(a.remainder-lowest, a.stride)
}

func (s *simulation) issueValues(t *rapid.T) {
	for _, state := range s.states {
		for range rapid.IntRange(0, 3).Draw(t, "callCount") {
			if state.IsCalled {
				state.LastValue += state.Stride
			}
			state.IsCalled = true
			if state.Stage != StageUnassigned {
				require.False(t, s.issued[state.LastValue], "value %d was issued twice", state.LastValue)
				s.issued[state.LastValue] = true
			}
		}
	}
}

// converge applies whole rounds until none has a change, and returns their number.
func (s *simulation) converge(t require.TestingT, depths []int) int {
	for roundCount := 0; ; roundCount++ {
		require.Less(t, roundCount, maxRoundCount/2)
		assignments := planAssignments(&s.sequence, s.states, depths)
		if len(assignments) == 0 {
			return roundCount
		}
		for shardIndex, planned := range assignments {
			s.applyAssignment(shardIndex, planned)
		}
	}
}

func (s *simulation) addShards(count int) {
	for range count {
		s.states = append(s.states, &State{Stage: StageUnassigned, Increment: s.sequence.Increment, Stride: s.sequence.Increment})
	}
}

func TestPlanAssignments_IssuesNoValueTwiceWhenRoundsAreInterrupted(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		s := drawSimulation(t)
		for range 4 {
			s.addShards(rapid.IntRange(0, 20).Draw(t, "addedCount"))
			var depths []int
			for range 4 {
				callCounts := rapid.SliceOfN(rapid.Float64Range(0, 1e6), len(s.states), len(s.states)).Draw(t, "callCounts")
				depths = chooseDepths(&s.sequence, callCounts)
				assignments := planAssignments(&s.sequence, s.states, depths)
				for shardIndex := range s.states {
					if planned, isChanged := assignments[shardIndex]; isChanged && rapid.Bool().Draw(t, "isApplied") {
						s.issueValues(t)
						s.applyAssignment(shardIndex, planned)
					}
				}
			}
			s.converge(t, depths)
			s.issueValues(t)
			for shardIndex, state := range s.states {
				require.Equal(t, StageInterleaved, state.Stage)
				require.Equal(t, s.sequence.Increment<<depths[shardIndex], state.Stride)
			}
			s.sequence.NextValue = findNextValue(&s.sequence, s.states)
			s.states = s.states[rapid.IntRange(0, len(s.states)-1).Draw(t, "retiredCount"):]
		}
	})
}

// The growth factor is the distance by which the highest value advances, over that on one server.
func TestPlanAssignments_BoundsTheGrowthOfValuesOn256Shards(t *testing.T) {
	t.Parallel()
	s := &simulation{sequence: shardmap.Sequence{NextValue: 1, MaxValue: math.MaxInt32, Increment: 1, Remainders: []int64{0}}}
	s.addShards(64)
	s.converge(t, chooseEqualDepths(&s.sequence, 64))
	s.addShards(256)
	t.Logf("adding 256 shards to 64: %d rounds", s.converge(t, chooseEqualDepths(&s.sequence, 320)))
	s.states = s.states[64:]
	for _, hotWeight := range []float64{1, 4, 13, 1e6, 1} {
		callCounts := slices.Repeat([]float64{1000}, 256)
		callCounts[100] *= hotWeight
		roundCount, growth := s.converge(t, chooseDepths(&s.sequence, callCounts)), 0.0
		for shardIndex, state := range s.states {
			growth = max(growth, callCounts[shardIndex]*float64(state.Stride))
		}
		growthFactor := growth / (255_000 + callCounts[100])
		t.Logf("one shard at %g times the others: growth factor %.2f after %d rounds", hotWeight, growthFactor, roundCount)
		require.LessOrEqual(t, growthFactor, 2.0)
	}
}

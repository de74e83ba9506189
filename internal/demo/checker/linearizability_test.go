package checker_test

import (
	"math"
	"testing"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/demo/checker"
	"github.com/pgrekey/pgrekey/internal/demo/history"
)

// isLinearizableExhaustively searches the unreduced history of seededID.
func isLinearizableExhaustively(operations history.History) bool {
	var events []porcupine.Operation
	for _, operation := range operations {
		if operation.Outcome == history.OutcomeUnknown {
			operation.ReplyTime = math.MaxInt64
		}
		events = append(events, porcupine.Operation{Input: operation, Call: operation.SendTime, Return: operation.ReplyTime})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return history.Value{Version: 1, Total: seededTotal} },
		Step: func(state, input, _ any) (bool, any) {
			operation := input.(history.Operation)
			reply, next := applyOperation(state.(history.Value), operation)
			var observed history.Value
			if len(operation.Rows) > 0 {
				observed = operation.Rows[0].Value
			}
			return operation.Outcome == history.OutcomeUnknown || observed == reply, next
		},
	}, events)
}

// applyOperation is the sequential specification. The zero value is an absent row.
func applyOperation(state history.Value, operation history.Operation) (reply, next history.Value) {
	switch {
	case state.Version == 0 || operation.Kind == history.KindRead:
		return state, state
	case operation.Kind == history.KindDelete:
		return state, history.Value{}
	}
	next = history.Value{Version: state.Version + 1, Total: operation.Written.Total}
	return next, next
}

// The reductions must not change the verdict. The histories are sequential executions with perturbed times.
func TestCheck_AgreesWithExhaustiveSearch(t *testing.T) {
	t.Parallel()
	kinds := []history.Kind{
		history.KindRead, history.KindRead, history.KindRead, history.KindUpdate, history.KindUpdate, history.KindUpdate, history.KindDelete,
	}
	rapid.Check(t, func(t *rapid.T) {
		var operations history.History
		state := history.Value{Version: 1, Total: seededTotal}
		for index := range rapid.Int64Range(1, 9).Draw(t, "length") {
			sendTime := 100 + 4*index - rapid.Int64Range(0, 12).Draw(t, "advance")
			operation := buildOperation(rapid.SampledFrom(kinds).Draw(t, "kind"), seededID, sendTime,
				sendTime+rapid.Int64Range(0, 12).Draw(t, "duration"))
			if operation.Kind == history.KindUpdate {
				operation.Written.Total = 100 + index
			}
			reply, next := applyOperation(state, operation)
			if reply.Version > 0 {
				operation.Rows = []history.Observation{buildObservation(seededID, reply.Version, reply.Total)}
			}
			if operation.Kind.IsWrite() && rapid.IntRange(0, 3).Draw(t, "outcome") == 3 {
				operation = setOutcome(history.OutcomeUnknown, operation)
			}
			if rapid.IntRange(0, 7).Draw(t, "effect") < 7 {
				state = next
			}
			operations = append(operations, operation)
		}
		report, err := checker.CheckHistory(t.Context(), checker.Options{History: operations, Seed: twoRowSeed{}, AllowErrors: true})
		require.NoError(t, err)
		require.Equal(t, isLinearizableExhaustively(operations), report.HasPassed(), report.String())
	})
}

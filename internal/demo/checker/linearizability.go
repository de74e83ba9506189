package checker

import (
	"fmt"
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/pgrekey/pgrekey/internal/demo/history"
)

// segmentLength is the number of steps from which a row's history is split at
// the next write. Porcupine's memory is quadratic in the length of a history.
const segmentLength = 256

// digestState is one part of a register's value.
type digestState struct {
	digest uint32
	// isUncertain is true if an unobserved write may have replaced digest.
	isUncertain bool
}

func (d digestState) applyWrite(digest uint32, isUnobserved bool) digestState {
	if digest != 0 {
		return digestState{digest: digest}
	}
	return digestState{digest: d.digest, isUncertain: d.isUncertain || isUnobserved}
}

// applyRead reports whether a read can return digest, given the digests that unknown writes submitted.
func (d digestState) applyRead(digest uint32, unknownDigests []uint32) (digestState, bool) {
	if digest == 0 {
		return d, true
	}
	return digestState{digest: digest}, digest == d.digest || d.isUncertain && slices.Contains(unknownDigests, digest)
}

type registerState struct {
	version, total int64
	body, lines    digestState
	// readCount is the number of reads of this version so far. A write waits for
	// all of them, because none could follow it; that prunes the search to a line.
	readCount int
}

// registerModel is the sequential specification of one row.
type registerModel struct{ unknownBodyDigests, unknownLineDigests []uint32 }

func (m *registerModel) applyStep(state registerState, next *step) (registerState, bool) {
	value := next.value
	if next.isWrite {
		isUnobserved := value.Total == unobservedTotal
		isDeleted := state.version > 0 && state.total == 0
		return registerState{
			version: value.Version, total: value.Total,
			body:  state.body.applyWrite(value.BodyDigest, isUnobserved),
			lines: state.lines.applyWrite(value.LineDigest, isUnobserved),
		}, !isDeleted && value.Version == state.version+1 && next.precedingReadCount == state.readCount
	}
	var isBodyValid, areLinesValid bool
	state.body, isBodyValid = state.body.applyRead(value.BodyDigest, m.unknownBodyDigests)
	state.lines, areLinesValid = state.lines.applyRead(value.LineDigest, m.unknownLineDigests)
	state.readCount++
	return state, value.Version == state.version && value.Total == state.total && isBodyValid && areLinesValid
}

// isLinearizable checks steps from state, in which no step may take effect before startTime.
func (m *registerModel) isLinearizable(state registerState, startTime history.Time, steps []step) bool {
	// A read of the initial state at startTime carries the real-time order across segments.
	start := step{interval: interval{startTime, startTime}, value: history.Value{Version: state.version, Total: state.total}}
	state.readCount--
	operations := append(make([]porcupine.Operation, 0, len(steps)+1), porcupine.Operation{Input: &start, Call: startTime, Return: startTime})
	for index := range steps {
		operations = append(operations, porcupine.Operation{Input: &steps[index], Call: steps[index].call, Return: steps[index].reply})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return state },
		Step: func(current, input, _ any) (bool, any) {
			next, isValid := m.applyStep(current.(registerState), input.(*step))
			return isValid, next
		},
	}, operations)
}

func (c *checker) checkLinearizability(row *register) {
	steps, err := c.listSteps(row)
	if err != nil {
		c.report.addViolation(NotLinearizable, "row %+v: %v", row.key, err)
		return
	}
	var model registerModel
	for _, write := range row.unknownWrites {
		model.unknownBodyDigests = append(model.unknownBodyDigests, write.Written.BodyDigest)
		model.unknownLineDigests = append(model.unknownLineDigests, write.Written.LineDigest)
	}
	var initialState registerState
	if row.isSeeded {
		initialState, _ = model.applyStep(initialState, &step{isWrite: true, value: c.Seed.GetValue(row.key.ID)})
	}

	state, startTime := initialState, history.Time(0)
	for remaining := steps; len(remaining) > 0; {
		length := min(segmentLength, len(remaining))
		for length < len(remaining) && !remaining[length].isWrite {
			length++
		}
		if !model.isLinearizable(state, startTime, remaining[:length]) {
			kind, reason := model.explainViolation(initialState, steps)
			c.report.addViolation(kind, "row %+v: %s", row.key, reason)
			return
		}
		for index := range remaining[:length] {
			state, _ = model.applyStep(state, &remaining[index])
			startTime = max(startTime, remaining[index].call)
		}
		remaining = remaining[length:]
	}
}

// explainViolation names the first step that makes steps not linearizable.
func (m *registerModel) explainViolation(state registerState, steps []step) (ViolationKind, string) {
	// lastCalled is the latest call so far, and predecessor the latest that must precede the current step.
	lastCalled, predecessor := &step{}, &step{}
	for index := range steps {
		current := &steps[index]
		if current.isWrite {
			predecessor = lastCalled
		}
		if current.reply < predecessor.call {
			return NotLinearizable, fmt.Sprintf("%s began after %s had finished", predecessor.describe(), current.describe())
		}
		next, isValid := m.applyStep(state, current)
		if !isValid {
			kind := NotLinearizable
			if current.call == storageReadTime {
				kind = CorruptRow
			}
			expected := history.Value{Version: state.version, Total: state.total, BodyDigest: state.body.digest, LineDigest: state.lines.digest}
			return kind, fmt.Sprintf("%s is impossible when the row is %+v", current.describe(), expected)
		}
		state = next
		if current.call > lastCalled.call {
			lastCalled = current
		}
		if current.isWrite {
			predecessor = lastCalled
		}
	}
	return NotLinearizable, "no order of its operations explains the replies"
}

package sqlroute

import (
	"slices"
	"strings"
)

// A trigger that updates its own table usually ends the recursion by a test of pg_trigger_depth().
// So a copy must store a nested change at the depth at which that test has the leader's result.

const triggerDepthFunction = "pg_trigger_depth"

// listTriggerDepths returns replayOptions.TriggerDepths.
func (w *ReferenceWrite) listTriggerDepths(changes []replayedChange, mergedCount int) ([]int, *Error) {
	offsets := map[tableEvent][]int{}
	for _, replayed := range w.replayed {
		isNestedFiring := func(change replayedChange) bool { return change.isNested && change.event == replayed.event }
		if replayed.function.steps == nil || !strings.Contains(replayed.code.Text, triggerDepthFunction) || !slices.ContainsFunc(changes, isNestedFiring) {
			continue
		}
		hasAction, hasCode := w.classifyNestedChanges(changes, replayed.event)
		conditionCallCount := strings.Count(replayed.code.extractCondition(), triggerDepthFunction)
		if hasCode || conditionCallCount > 0 {
			offsets[replayed.event] = appendDistinct(offsets[replayed.event], 0)
		}
		// An action evaluates WHEN clauses itself, but leaves the AFTER triggers to the statement that has caused it.
		if hasAction && strings.Count(replayed.code.Text, triggerDepthFunction) > conditionCallCount {
			offsets[replayed.event] = appendDistinct(offsets[replayed.event], -1)
		}
		if len(offsets[replayed.event]) > 1 {
			return nil, newRefusal("Compare OLD and NEW instead.", "trigger %s of reference table %s writes a sharded table and reads "+
				"pg_trigger_depth() after the action of a foreign key, which the other shards cannot repeat", replayed.code.Name, replayed.code.Table)
		}
	}
	if len(offsets) == 0 {
		return nil, nil
	}
	depths := make([]int, len(changes))
	for index, change := range changes {
		if offset := offsets[change.event]; offset != nil && change.isNested {
			depths[index] = change.triggerDepth + offset[0]
		}
	}
	return depths[mergedCount:], nil
}

// classifyNestedChanges reports whether an action of a foreign key, and whether other code, can have made a nested change with event.
func (w *ReferenceWrite) classifyNestedChanges(changes []replayedChange, event tableEvent) (hasAction, hasCode bool) {
	keyColumns := map[string][]string{}
	for referenced, referencing := range w.schema.referencingColumns {
		for _, column := range append([]tableColumn{referenced}, referencing...) {
			keyColumns[column.rootName] = append(keyColumns[column.rootName], column.name)
		}
	}
	hasKeyChange := func(event tableEvent, needsNesting bool) bool {
		return slices.ContainsFunc(changes, func(change replayedChange) bool {
			return change.event == event && (change.isNested || !needsNesting) &&
				change.oldRow.differsInColumns(change.newRow, keyColumns[event.rootName])
		})
	}
	for _, cause := range slices.Concat(w.ownEvents, w.nestedEvents) {
		for _, fired := range w.schema.effects.ofEvent[cause] {
			if slices.Contains(fired.writes, event) {
				hasAction = hasAction || fired.code == nil && hasKeyChange(cause, false) && hasKeyChange(event, true)
				hasCode = hasCode || fired.code != nil
			}
		}
	}
	return hasAction, hasCode || !hasAction
}

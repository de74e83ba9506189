package sqlroute

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// The leader fires its AFTER triggers after the statement's last row. A copy that fires them after each row shows them a partly
// changed table. This file decides when the copies must store the statement's rows together, and what they cannot repeat at all.

// replayedCode is a trigger or an action of a reference table that can reach a write of sharded rows.
type replayedCode struct {
	event tableEvent
	// code is nil for an action.
	code     *CodeEffects
	function flowFunction
	// called has the other functions that a trigger reaches, if it writes sharded rows.
	called []flowFunction
	// unrepeatableCause completes the sentence "it ...", or is empty.
	unrepeatableCause string
	// writes has the root names of the tables that the code can write, also through other code.
	writes []string
	// shardedTriggers has those triggers of the written sharded tables that can store what they read from a reference table.
	shardedTriggers []*CodeEffects
}

// replayedChange is one change that the leader has reported.
type replayedChange struct {
	table *catalog.Table
	event tableEvent
	// isNested is true if a trigger or an action has made it.
	isNested       bool
	oldRow, newRow reportedRow
	hasRowSecurity bool
	triggerDepth   int
	// index is the position among the reports.
	index int
}

// replayOptions is the last parameter of fencesql.ApplyReferenceChanges.
type replayOptions struct {
	// MergedCount is the number of leading changes that a copy stores by one statement.
	MergedCount int `json:"merged_count,omitempty"`
	// ComparedColumns has, by schema.table, the fields of NEW that a BEFORE trigger uses for sharded rows.
	ComparedColumns map[string][]string `json:"compared_columns,omitempty"`
	// RestoredColumns has, by schema.table, the fields of NEW that get the leader's incoming values before the BEFORE triggers of a copy.
	RestoredColumns map[string][]string `json:"restored_columns,omitempty"`
	// TriggerDepths has the pg_trigger_depth() at which a copy stores each change after MergedCount. It is empty if no trigger reads that.
	TriggerDepths []int `json:"trigger_depths,omitempty"`
}

// addReplayedCode fills w.replayed, w.comparedColumns and w.restoredColumns for event.
func (w *ReferenceWrite) addReplayedCode(event tableEvent) {
	if w.isSharded(event.rootName) || slices.ContainsFunc(w.replayed, func(other replayedCode) bool { return other.event == event }) {
		return
	}
	for _, fired := range w.schema.effects.ofEvent[event] {
		replayed := replayedCode{event: event, code: fired.code}
		_, writes := w.schema.effects.collectFiredEffects(fired)
		for _, write := range writes {
			replayed.writes = appendDistinct(replayed.writes, write.rootName)
			if w.isSharded(write.rootName) && slices.Contains(w.nestedEvents, write) {
				replayed.addShardedTriggers(w.schema.effects.ofEvent[write])
			}
		}
		if w.writesShardedRows(fired) && fired.code.Kind == "trigger" {
			replayed.function, replayed.called = w.schema.listFlowFunctions(fired.code)
			replayed.unrepeatableCause = w.schema.explainUnrepeatableFlow(&replayed.function, replayed.called)
			if fired.code.IsBeforeRow && event.event != catalog.EventDelete {
				w.addNewRowColumns(&replayed)
			}
		}
		if replayed.writes != nil || replayed.function.steps != nil {
			w.replayed = append(w.replayed, replayed)
		}
	}
}

func (r *replayedCode) addShardedTriggers(codes []firedCode) {
	for _, fired := range codes {
		if code := fired.code; code != nil && code.Kind == "trigger" && fired.effects.ReadsReferenceTable && (code.IsBeforeRow || code.canWrite()) {
			r.shardedTriggers = appendDistinct(r.shardedTriggers, code)
		}
	}
}

// PlanReplay returns the last parameter of fencesql.ApplyReferenceChanges for reports, or refuses the write.
func (w *ReferenceWrite) PlanReplay(reports []string) (string, error) {
	options := replayOptions{ComparedColumns: w.comparedColumns, RestoredColumns: w.restoredColumns}
	if len(w.partitionMoveTriggers) > 0 ||
		slices.ContainsFunc(w.replayed, func(code replayedCode) bool { return code.function.steps != nil || code.shardedTriggers != nil }) {
		changes, err := w.decodeChanges(reports)
		if err != nil {
			return "", err
		}
		refusal := w.checkReplay(changes, 0)
		if refusal != nil {
			options.MergedCount = w.countMergeableChanges(changes)
			refusal = w.checkReplay(changes, options.MergedCount)
		}
		if refusal == nil {
			options.TriggerDepths, refusal = w.listTriggerDepths(changes, options.MergedCount)
		}
		if refusal != nil {
			return "", refusal
		}
	}
	encoded, err := json.Marshal(options)
	return string(encoded), err
}

func (w *ReferenceWrite) decodeChanges(reports []string) (changes []replayedChange, err error) {
	for _, text := range reports {
		var report struct {
			Relation     string   `json:"relation"`
			OldRow       *string  `json:"old_row"`
			NewRow       *string  `json:"new_row"`
			RowColumns   []string `json:"row_columns"`
			TriggerDepth int      `json:"trigger_depth"`
		}
		if err := json.Unmarshal([]byte(text), &report); err != nil {
			return nil, fmt.Errorf("decode the change of a reference table: %w", err)
		}
		change := replayedChange{event: tableEvent{event: catalog.EventUpdate}, isNested: report.TriggerDepth > 0, triggerDepth: report.TriggerDepth}
		change.oldRow, change.newRow = parseReportedRow(report.OldRow, report.RowColumns), parseReportedRow(report.NewRow, report.RowColumns)
		if report.OldRow == nil {
			change.event.event = catalog.EventInsert
		} else if report.NewRow == nil {
			change.event.event = catalog.EventDelete
		}
		if names, _ := catalog.ParseQualifiedName(report.Relation); len(names) == 2 { // The copies reject any other name.
			named := w.schema.relations[tableName{names[0], names[1]}]
			change.table, change.hasRowSecurity = named.table, named.policies != nil
		}
		if change.table != nil {
			change.event.rootName = change.table.GetRootName()
		}
		change.index = len(changes)
		changes = append(changes, change)
	}
	return changes, nil
}

// countMergeableChanges counts the leading changes of the statement itself. A WITH query can neither fire a rule nor move a row.
func (w *ReferenceWrite) countMergeableChanges(changes []replayedChange) int {
	isRule := func(fired firedCode) bool { return fired.code != nil && fired.code.Kind == "rule" }
	for index, change := range changes {
		if change.isNested || !slices.Contains(w.ownEvents, change.event) || slices.ContainsFunc(w.schema.effects.ofEvent[change.event], isRule) {
			return index
		}
	}
	return len(changes)
}

// listLaterChanges returns the changes that a copy stores after the statement that stores changes[index].
func listLaterChanges(changes []replayedChange, index, mergedCount int) []replayedChange {
	first, end := changes[index], max(index+1, mergedCount)
	mergesDeletes := index >= mergedCount && first.event.event == catalog.EventDelete && !first.table.IsKeyless()
	for mergesDeletes && end < len(changes) && changes[end].table == first.table && changes[end].event == first.event {
		end++
	}
	return changes[end:]
}

// checkReplay refuses changes if code would write other sharded rows on a copy that stores the first mergedCount by one statement.
func (w *ReferenceWrite) checkReplay(changes []replayedChange, mergedCount int) *Error {
	const hint = "Write the sharded rows in the application."
	if trigger := w.findMovedRowTrigger(changes); trigger != nil {
		return newRefusal(hint, "trigger %s of reference table %s writes a sharded table after or before a row moves to another partition, "+
			"which the other shards cannot repeat", trigger.Name, trigger.Table)
	}
	for position := range w.replayed {
		replayed := &w.replayed[position]
		index := slices.IndexFunc(changes, func(change replayedChange) bool { return change.event == replayed.event })
		if index < 0 {
			continue
		}
		laterChanges := listLaterChanges(changes, index, mergedCount)
		cause := replayed.unrepeatableCause
		switch {
		case cause != "":
		case w.readsOtherState(replayed, changes, laterChanges), replayed.readsPartialTransitionTable(changes, mergedCount):
			cause = "reads a reference table for that while the statement changes it"
		case replayed.canHaveCaughtViolation(changes, w.AssignedColumns):
			cause = "can have caught a violation in its own write to a reference table"
		default:
			cause = w.explainNestedFiring(replayed, changes)
		}
		if cause != "" {
			return newRefusal(hint, "trigger %s of reference table %s writes a sharded table and %s, which the other shards cannot repeat",
				replayed.code.Name, replayed.code.Table, cause)
		}
		for _, trigger := range replayed.shardedTriggers {
			reads := w.schema.collectColumnReads(trigger)
			if !replayed.function.isBeforeRow && slices.ContainsFunc(trigger.Uses, func(use TableUse) bool {
				return !use.IsWrite && reads.isAffectedBy(laterChanges, use.Table.GetRootName())
			}) {
				return newRefusal(hint, "trigger %s of table %s reads a reference table while the statement changes it, "+
					"which the other shards cannot repeat", trigger.Name, trigger.Table)
			}
		}
	}
	return nil
}

// findMovedRowTrigger returns one of w.partitionMoveTriggers, if an update can have moved a row of its table to another partition.
// A copy runs a DELETE and an INSERT instead, which fire other triggers, and show them other rows.
func (w *ReferenceWrite) findMovedRowTrigger(changes []replayedChange) *CodeEffects {
	type statementKey struct {
		rootName     string
		triggerDepth int
	}
	sourcePartitions := map[statementKey]*catalog.Table{}
	for _, change := range changes {
		key, trigger := statementKey{change.event.rootName, change.triggerDepth}, w.partitionMoveTriggers[change.event.rootName]
		switch source := sourcePartitions[key]; {
		case trigger == nil:
		case change.event.event == catalog.EventDelete:
			sourcePartitions[key] = change.table
		case change.event.event == catalog.EventInsert && source != nil && source != change.table:
			return trigger
		}
	}
	return nil
}

// addPartitionMoveTrigger fills w.partitionMoveTriggers for the updated table called rootName.
func (w *ReferenceWrite) addPartitionMoveTrigger(rootName string) {
	if !slices.ContainsFunc(w.schema.tables, func(table catalog.Table) bool {
		return table.IsReference && table.IsPartitioned && table.GetRootName() == rootName
	}) {
		return
	}
	for _, event := range catalog.Events {
		for _, fired := range w.schema.effects.ofEvent[tableEvent{rootName, event}] {
			if w.writesShardedRows(fired) && fired.code.Kind == "trigger" && !w.canRepeatForMovedRow(fired, tableEvent{rootName, event}) {
				w.partitionMoveTriggers[rootName] = fired.code
			}
		}
	}
}

// canRepeatForMovedRow reports whether fired is an AFTER ROW trigger that a move does not fire for event, or that depends only on its row.
func (w *ReferenceWrite) canRepeatForMovedRow(fired firedCode, event tableEvent) bool {
	trigger := fired.code
	if trigger.IsBeforeRow || trigger.isStatementTrigger() {
		return false
	}
	own, called := w.schema.listFlowFunctions(trigger)
	usesChangedTable := slices.ContainsFunc(own.steps, func(step flowStep) bool {
		return step.writtenReferences != nil || slices.Contains(step.readReferences, event.rootName)
	})
	var replayed replayedCode
	_, writes := w.schema.effects.collectFiredEffects(fired)
	for _, write := range writes {
		replayed.addShardedTriggers(w.schema.effects.ofEvent[write])
	}
	usesChangedTable = usesChangedTable || slices.ContainsFunc(replayed.shardedTriggers, func(code *CodeEffects) bool {
		return slices.ContainsFunc(code.Uses, func(use TableUse) bool { return use.Table.GetRootName() == event.rootName })
	})
	return event.event == catalog.EventUpdate ||
		!usesChangedTable && trigger.TransitionTables == nil && w.schema.explainUnrepeatableFlow(&own, called) == ""
}

// canHaveCaughtViolation reports whether a write of listHandledSteps has fewer changes than the trigger has firings. No copy gets its error.
func (r *replayedCode) canHaveCaughtViolation(changes []replayedChange, assignedColumns string) bool {
	var rootNames []string
	handledSteps := r.function.listHandledSteps("no_data_found", "too_many_rows")
	for _, step := range handledSteps {
		rootNames = appendDistinct(rootNames, step.writtenReferences...)
	}
	return slices.ContainsFunc(rootNames, func(rootName string) bool {
		missingCount := len(slices.DeleteFunc(r.listFirings(changes, assignedColumns), func(firing replayedChange) bool {
			return !slices.ContainsFunc(handledSteps, func(step *flowStep) bool {
				return slices.Contains(step.writtenReferences, rootName) && !r.skipsStep(step, firing)
			})
		}))
		for _, change := range changes {
			if change.isNested && change.event.rootName == rootName {
				missingCount--
			}
		}
		return missingCount > 0
	})
}

// readsPartialTransitionTable reports whether the sharded rows of a row trigger depend on a transition table whose rows a copy stores
// by several statements. Changes at one trigger depth count as those of one statement.
func (r *replayedCode) readsPartialTransitionTable(changes []replayedChange, mergedCount int) bool {
	if r.function.steps == nil || r.code.TransitionTables == nil || r.code.isStatementTrigger() {
		return false
	}
	checker := rowwiseChecker{tableNames: r.code.TransitionTables}
	var checkedDepths []int
	for index, change := range changes {
		if change.event != r.event || slices.Contains(checkedDepths, change.triggerDepth) {
			continue
		}
		checkedDepths = append(checkedDepths, change.triggerDepth)
		if slices.ContainsFunc(listLaterChanges(changes, index, mergedCount), func(later replayedChange) bool {
			return later.event == r.event && later.triggerDepth == change.triggerDepth
		}) {
			return r.function.hasFlow(false, func(step *flowStep) bool { return checker.isUsedBy(&step.bodyStep) || step.containsAny("execute") })
		}
	}
	return false
}

// readsOtherState reports whether the sharded writes of replayed depend on a table that a copy has in another state than the leader.
// A copy stores the writes of a BEFORE trigger before it fires that, and those of an AFTER trigger afterwards.
func (w *ReferenceWrite) readsOtherState(replayed *replayedCode, changes []replayedChange, laterChanges []replayedChange) bool {
	isOnlyFiring := !slices.ContainsFunc(changes[1:], func(change replayedChange) bool { return !change.isNested || change.event == replayed.event })
	var writtenTables []string
	nestedChanges := slices.DeleteFunc(slices.Clone(changes), func(change replayedChange) bool { return !change.isNested })
	hasOtherState := func(reads *columnReads, rootName string) bool {
		isWritten := slices.Contains(writtenTables, rootName)
		if replayed.function.isBeforeRow {
			return !isWritten && slices.Contains(replayed.writes, rootName) && reads.isAffectedBy(nestedChanges, rootName)
		}
		return reads.isAffectedBy(laterChanges, rootName) && (isWritten || !isOnlyFiring || !w.isOnlyWriter(replayed, rootName))
	}
	handledSteps, hasHandledSource := replayed.function.listHandledSteps(), false
	hasFlow := replayed.function.hasFlow(false, func(step *flowStep) bool {
		isSource := slices.ContainsFunc(step.readReferences, func(rootName string) bool { return hasOtherState(&step.columnReads, rootName) })
		writtenTables = append(writtenTables, step.writtenReferences...)
		hasHandledSource = hasHandledSource || isSource && step.containsAny("strict") && slices.Contains(handledSteps, step)
		return isSource
	})
	return hasFlow || hasHandledSource
}

// isOnlyWriter reports whether no other code than replayed can write the table called rootName.
func (w *ReferenceWrite) isOnlyWriter(replayed *replayedCode, rootName string) bool {
	return !slices.ContainsFunc(w.replayed, func(other replayedCode) bool {
		return (other.code != replayed.code || other.event != replayed.event) && slices.Contains(other.writes, rootName)
	})
}

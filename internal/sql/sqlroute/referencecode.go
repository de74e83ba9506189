package sqlroute

import (
	"encoding/json"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// The leader runs a write to a reference table as one statement, and each copy runs one statement for each changed row. Code that
// writes sharded rows must have the same effect in both. See journal/decisions/reference-trigger-allow-list.md.

// ReferenceWrite describes the code that the copies of a write to reference tables run.
type ReferenceWrite struct {
	// TimeEffects has the reads of the time by the code that can store it in a sharded row.
	TimeEffects Effects
	// AssignedColumns is the third parameter of fencesql.ApplyReferenceChanges.
	AssignedColumns string

	schema *schema
	// ownEvents has an element for each write in the statement, and nestedEvents the writes of the code and the actions that those run.
	ownEvents, nestedEvents []tableEvent
	hasConflictClause       bool
	// mergesDeletes is true if the copies delete all rows of the statement's target at once.
	mergesDeletes bool
	replay        replayCheck
}

// newReferenceWrite analyzes statement, which a has accepted.
func newReferenceWrite(a *analyzer, statement *pg.Node) *ReferenceWrite {
	w := &ReferenceWrite{schema: a.schema}
	assignedColumns := map[string][]string{}
	walkNodes(func(node *pg.Node) bool {
		if table := a.findWrittenTable(node); table != nil {
			conflict := node.GetInsertStmt().GetOnConflictClause()
			w.ownEvents, w.hasConflictClause = append(w.ownEvents, listOwnEvents(node, table)...), w.hasConflictClause || conflict != nil
			w.mergesDeletes = node.GetDeleteStmt() != nil && !table.IsKeyless() && !table.IsPartitioned
			for _, assignment := range slices.Concat(node.GetUpdateStmt().GetTargetList(), conflict.GetTargetList()) {
				assignedColumns[table.GetRootName()] = append(assignedColumns[table.GetRootName()], assignment.GetResTarget().Name)
			}
		}
		return true
	}, statement)
	w.addNestedEvents(assignedColumns)
	for _, event := range slices.Concat(w.ownEvents, w.nestedEvents) {
		w.addTimeEffects(event)
		if event.event == catalog.EventUpdate && !w.isRunOnce(event) {
			delete(assignedColumns, event.rootName)
			if slices.ContainsFunc(a.schema.effects.ofEvent[event], func(fired firedCode) bool {
				return w.writesShardedRows(fired) && len(fired.code.ColumnList) > 0
			}) {
				assignedColumns[event.rootName] = []string{}
			}
		}
	}
	w.replay = w.checkReplay()
	if a.effects.usesSearchPath() {
		w.TimeEffects.disableOverrides()
	}
	w.TimeEffects.SetTimeSQL = w.TimeEffects.formatSetTime()
	if !a.effects.HasShardedReferenceCode { // The copies may then suppress the trigger that sets the other columns.
		clear(assignedColumns)
	}
	encoded, _ := json.Marshal(assignedColumns) // Strings always encode.
	w.AssignedColumns = string(encoded)
	return w
}

// addNestedEvents omits the ON UPDATE actions of a table unless the statement assigns a referenced column.
func (w *ReferenceWrite) addNestedEvents(assignedColumns map[string][]string) {
	for _, event := range w.addPartitionMoves(w.ownEvents) {
		isOwn := slices.Contains(w.ownEvents, event)
		if !isOwn {
			w.nestedEvents = appendDistinct(w.nestedEvents, event)
		}
		runsActions := isOwn && event.event != catalog.EventUpdate || slices.ContainsFunc(assignedColumns[event.rootName], func(name string) bool {
			return w.schema.referencingColumns[tableColumn{event.rootName, name}] != nil
		})
		for _, fired := range w.schema.effects.ofEvent[event] {
			if fired.code != nil || runsActions {
				_, writes := w.schema.effects.collectFiredEffects(fired)
				w.nestedEvents = appendDistinct(w.nestedEvents, w.addPartitionMoves(writes)...)
			}
		}
	}
}

// addPartitionMoves returns events with the delete and the insert by which an update can move a reference row to another partition.
func (w *ReferenceWrite) addPartitionMoves(events []tableEvent) []tableEvent {
	for _, event := range events {
		if event.event == catalog.EventUpdate && slices.ContainsFunc(w.schema.tables, func(table catalog.Table) bool {
			return table.IsReference && table.IsPartitioned && table.GetRootName() == event.rootName
		}) {
			events = appendDistinct(slices.Clip(events), tableEvent{event.rootName, catalog.EventDelete}, tableEvent{event.rootName, catalog.EventInsert})
		}
	}
	return events
}

func (w *ReferenceWrite) isSharded(rootName string) bool {
	return slices.ContainsFunc(w.schema.tables, func(table catalog.Table) bool { return !table.IsReference && table.FormatName() == rootName })
}

// isRunOnce reports whether only one write in the statement itself causes event.
func (w *ReferenceWrite) isRunOnce(event tableEvent) bool {
	index := slices.Index(w.ownEvents, event)
	return index >= 0 && !slices.Contains(w.ownEvents[index+1:], event) && !slices.Contains(w.nestedEvents, event)
}

// writesShardedRows reports whether fired is code of a reference table that writes a sharded one.
func (w *ReferenceWrite) writesShardedRows(fired firedCode) bool {
	return fired.code != nil && fired.effects.HasShardedReferenceCode &&
		slices.ContainsFunc(fired.code.Uses, func(use TableUse) bool { return use.IsWrite && !use.Table.IsReference })
}

func (w *ReferenceWrite) addTimeEffects(event tableEvent) {
	isSharded := w.isSharded(event.rootName)
	for _, fired := range w.schema.effects.ofEvent[event] {
		if isSharded && (fired.defaultOf == "" || event.event == catalog.EventInsert) || w.writesShardedRows(fired) {
			w.TimeEffects.addEffects(fired.effects, "")
		}
	}
}

// ReferenceOutcome describes what the leader has done.
type ReferenceOutcome struct {
	ShardMap *shardmap.Map
	// RowCount is that of the command tag. ChangeCount also counts the reference rows that code and actions have changed.
	RowCount, ChangeCount int
}

// CheckCopies refuses a write whose code would give the sharded rows of the copies another result than one server does.
func (w *ReferenceWrite) CheckCopies(outcome ReferenceOutcome) error {
	if err := w.replay.getRefusal(); err != nil {
		return err
	}
	isOneStatement := outcome.ChangeCount <= 1 || w.mergesDeletes && len(w.ownEvents) == 1 && outcome.RowCount == outcome.ChangeCount
	if !isOneStatement && w.replay.multiRowRefusal != nil {
		return newRefusal("Change one reference row in each statement.", "%v", w.replay.multiRowRefusal)
	}
	for _, event := range slices.Concat(w.ownEvents, w.nestedEvents) {
		if outcome.ChangeCount == 0 || w.schema.indivisibleTriggers[event.rootName] == nil || !w.isSharded(event.rootName) {
			continue
		}
		for _, trigger := range w.schema.indivisibleTriggers[event.rootName] {
			if slices.Contains(trigger.Events, event.event) && !trigger.needsAssignedKey && trigger.canWrite() &&
				trigger.isAffectedBy(Division{ShardMap: outcome.ShardMap, HasRowsInSeveralParts: true}) {
				return trigger.newRefusal()
			}
		}
	}
	return nil
}

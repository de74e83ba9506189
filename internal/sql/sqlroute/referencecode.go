package sqlroute

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// The leader runs a write to a reference table as one statement, and each copy runs one statement for each changed row. Code that
// writes sharded rows must have the same effect in both. See journal/bug-reference-copies-fire-other-triggers.md.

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
	replayed      []replayedCode
	// comparedColumns and restoredColumns are those of replayOptions.
	comparedColumns, restoredColumns map[string][]string
	// partitionMoveTriggers has, by the root name of each updated partitioned table, a trigger whose sharded writes a copy cannot repeat for a move.
	partitionMoveTriggers map[string]*CodeEffects
}

// skippedRowPattern matches the Text of a BEFORE trigger that can skip its row.
var skippedRowPattern = regexp.MustCompile(`\breturn null\b|\bsuppress_redundant_updates_trigger\b`)

// newReferenceWrite analyzes statement, which a has accepted.
func newReferenceWrite(a *analyzer, statement *pg.Node) *ReferenceWrite {
	w := &ReferenceWrite{schema: a.schema, comparedColumns: map[string][]string{}, restoredColumns: map[string][]string{}}
	w.partitionMoveTriggers = map[string]*CodeEffects{}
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
		w.addReplayedCode(event)
		if event.event == catalog.EventUpdate {
			w.addPartitionMoveTrigger(event.rootName)
		}
	}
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
	for _, event := range w.ownEvents {
		runsActions := event.event != catalog.EventUpdate || slices.ContainsFunc(assignedColumns[event.rootName], func(name string) bool {
			return w.schema.referencingColumns[tableColumn{event.rootName, name}] != nil
		})
		for _, fired := range w.schema.effects.ofEvent[event] {
			if fired.code != nil || runsActions {
				_, writes := w.schema.effects.collectFiredEffects(fired)
				w.nestedEvents = appendDistinct(w.nestedEvents, writes...)
			}
		}
	}
}

func (w *ReferenceWrite) isSharded(rootName string) bool {
	return slices.ContainsFunc(w.schema.tables, func(table catalog.Table) bool { return !table.IsReference && table.FormatName() == rootName })
}

// isRunOnce reports whether only one write in the statement itself causes event.
func (w *ReferenceWrite) isRunOnce(event tableEvent) bool {
	index := slices.Index(w.ownEvents, event)
	return index >= 0 && !slices.Contains(w.ownEvents[index+1:], event) && !slices.Contains(w.nestedEvents, event)
}

// writesShardedRows reports whether fired is code of a reference table that writes a sharded one, or names one in SQL that is not analyzed.
func (w *ReferenceWrite) writesShardedRows(fired firedCode) bool {
	if fired.code == nil || !fired.effects.HasShardedReferenceCode {
		return false
	}
	code := fired.code
	return slices.ContainsFunc(code.Uses, func(use TableUse) bool { return use.IsWrite && !use.Table.IsReference }) ||
		code.UnsafeCause != "" && slices.ContainsFunc(w.schema.tables, func(table catalog.Table) bool {
			return !table.IsReference && strings.Contains(code.Text, strings.ToLower(table.Name))
		})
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
	for _, event := range slices.Concat(w.ownEvents, w.nestedEvents) {
		for _, fired := range w.schema.effects.ofEvent[event] {
			if !w.writesShardedRows(fired) {
				continue
			}
			if cause := w.explainDifference(event, fired.code, outcome); cause != "" {
				return newRefusal("Write the sharded rows in an AFTER trigger FOR EACH ROW, or in the application.",
					"%s %s of reference table %s writes a sharded table and %s, but the other shards repeat only the changed rows, one at a time",
					fired.code.Kind, fired.code.Name, fired.code.Table, cause)
			}
		}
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

// explainDifference completes the sentence "it ..." if the copies can run code for event more or less often than the leader, or returns "".
func (w *ReferenceWrite) explainDifference(event tableEvent, code *CodeEffects, outcome ReferenceOutcome) string {
	isOwn := slices.Contains(w.ownEvents, event)
	isNested := slices.Contains(w.nestedEvents, event) && outcome.ChangeCount != outcome.RowCount
	canSkipRow := func(trigger *CodeEffects) bool { return skippedRowPattern.MatchString(trigger.Text) }
	switch {
	case !isOwn && !isNested:
	case code.Kind == "rule" && strings.Contains(code.Text, " do instead "):
		return "replaces the statement"
	case code.IsBeforeRow && (canSkipRow(code) || slices.ContainsFunc(code.laterTriggers, canSkipRow) ||
		w.hasConflictClause && event.event == catalog.EventInsert):
		return "can run for a row that is then skipped"
	case code.IsBeforeRow && isNested:
		return "can run before a row that other code changes"
	case code.isStatementTrigger():
		isOneStatement := outcome.RowCount == 1 || w.mergesDeletes && outcome.RowCount > 0 && outcome.RowCount == outcome.ChangeCount
		if isOneStatement && !isNested && len(w.ownEvents) == 1 {
			return ""
		}
		for _, trigger := range w.schema.indivisibleTriggers[event.rootName] {
			if trigger.Name == code.Name && !trigger.isIdempotent {
				return trigger.cause
			}
		}
	}
	return ""
}

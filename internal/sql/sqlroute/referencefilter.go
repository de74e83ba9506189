package sqlroute

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// This file evaluates simple conditions of a trigger on the leader's reports, to prove that two firings write different rows,
// or that a firing skips a step.

var (
	// plainKeyPattern matches the values that are equal only if their texts are equal in lower case, unlike 1.0 and 1.00.
	plainKeyPattern = regexp.MustCompile(`^[\w-]*$`)
	// changeTestPattern matches the joined words of an IF that compares two fields, and captures their names.
	changeTestPattern = regexp.MustCompile(`^if (?:\( )?(?:new|old) \. (\w+) (?:< ?>|! ?=|is distinct from) (?:new|old) \. (\w+) (?:\) )?then$`)
)

// triggerField is a field of the record "new" or "old". The zero value stands for an unknown expression.
type triggerField struct{ record, name string }

// getKey returns the value of f for change in lower case. isPlain is false if another key can stand for an equal value.
func (f triggerField) getKey(change replayedChange) (key string, isPlain bool) {
	row := change.newRow
	if f.record == "old" {
		row = change.oldRow
	}
	value, isFound := row[f.name]
	return strings.ToLower(value), isFound && plainKeyPattern.MatchString(value)
}

func (f triggerField) hasPlainKeys(changes []replayedChange) bool {
	return !slices.ContainsFunc(changes, func(change replayedChange) bool {
		_, isPlain := f.getKey(change)
		return !isPlain
	})
}

// assignsTriggerRecord reports whether NEW or OLD can differ from the reported rows.
func (f *flowFunction) assignsTriggerRecord() bool {
	return slices.ContainsFunc(f.steps, func(step flowStep) bool { return hasCommonElement(step.listTargets(), []string{"new", "old"}) })
}

// parseFilters returns, by column name, the fields that the WHERE clause of an UPDATE or DELETE of one table requires its rows to equal.
func (s *flowStep) parseFilters() map[string]triggerField {
	if !s.startsWith("update", "delete") || checkNesting(s.sql) != nil {
		return nil
	}
	statement, err := parseStatement(s.sql)
	if err != nil || statement.GetUpdateStmt().GetFromClause() != nil || statement.GetDeleteStmt().GetUsingClause() != nil {
		return nil
	}
	filters := map[string]triggerField{}
	terms := []*pg.Node{statement.GetUpdateStmt().GetWhereClause(), statement.GetDeleteStmt().GetWhereClause()}
	for len(terms) > 0 {
		conjunction, comparison := terms[0].GetBoolExpr(), terms[0].GetAExpr()
		if terms = terms[1:]; conjunction.GetBoolop() == pg.BoolExprType_AND_EXPR {
			terms = append(terms, conjunction.Args...)
		} else if comparison.GetKind() == pg.A_Expr_Kind_AEXPR_OP && getString(comparison.Name[0]) == "=" {
			left, right := parseTriggerField(comparison.Lexpr), parseTriggerField(comparison.Rexpr)
			if left.record != "" {
				left, right = right, left
			}
			if left.record == "" && left.name != "" && right.record != "" {
				filters[left.name] = right
			}
		}
	}
	return filters
}

// parseTriggerField returns a result without a record for another column reference, and the zero value for any other expression.
func parseTriggerField(expression *pg.Node) (field triggerField) {
	if names := expression.GetColumnRef().GetFields(); len(names) == 1 || len(names) == 2 {
		field.name = getString(names[len(names)-1])
		if record := getString(names[0]); len(names) == 2 && (record == "new" || record == "old") {
			field.record = record
		}
	}
	return field
}

// findCommonFilter returns the fields by which firstStep of first and secondStep of second select one column that neither trigger assigns.
// It returns zero values if there is no such column, or if a trigger also reads other sharded rows.
func (w *ReferenceWrite) findCommonFilter(first, second *replayedCode, firstStep, secondStep *flowStep) (firstField, secondField triggerField) {
	firstFilters, secondFilters := firstStep.parseFilters(), secondStep.parseFilters()
	for _, trigger := range []*replayedCode{first, second} {
		if !trigger.isAfterRowTrigger() || trigger.function.assignsTriggerRecord() ||
			slices.ContainsFunc(trigger.called, func(function flowFunction) bool { return function.writesShardedRows() }) {
			return triggerField{}, triggerField{}
		}
		for _, step := range trigger.function.steps {
			assignments := step.parseSetList()
			maps.DeleteFunc(firstFilters, func(name string, _ triggerField) bool {
				return step.readsShardedRows || step.writesShardedRows && (assignments[name] != "" || assignments == nil && step.containsAny("update"))
			})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(firstFilters)) {
		if field, isFound := secondFilters[name]; isFound && w.isStableFilter(firstStep.writtenShardedTables, name) {
			return firstFilters[name], field
		}
	}
	return triggerField{}, triggerField{}
}

// isStableFilter reports whether writes to the tables rootNames are independent if they select different values of columnName.
// The column must not be generated, and their triggers must neither assign it nor write anything but new rows of other tables.
func (w *ReferenceWrite) isStableFilter(rootNames []string, columnName string) bool {
	for _, event := range w.nestedEvents {
		if slices.Contains(rootNames, event.rootName) && slices.ContainsFunc(w.schema.effects.ofEvent[event], func(fired firedCode) bool {
			_, writes := w.schema.effects.collectFiredEffects(fired)
			return fired.assignsNewColumn(columnName) || slices.ContainsFunc(writes, func(write tableEvent) bool {
				return slices.Contains(rootNames, write.rootName) || fired.code != nil && write.event != catalog.EventInsert
			})
		}) {
			return false
		}
	}
	return !slices.ContainsFunc(w.schema.tables, func(table catalog.Table) bool {
		column := table.FindColumn(columnName)
		return column != nil && column.IsGenerated && slices.Contains(rootNames, table.GetRootName())
	})
}

// firingPair has a nested change, and a change of a lower trigger depth that the leader has reported before it.
type firingPair struct{ pending, nested replayedChange }

// listFiringPairs pairs each of nestedFirings with the last preceding one of pendingFirings, at each lower depth, whose field can be equal.
func listFiringPairs(pendingFirings, nestedFirings []replayedChange, pendingField, nestedField triggerField) (pairs []firingPair) {
	if !pendingField.hasPlainKeys(pendingFirings) || !nestedField.hasPlainKeys(nestedFirings) {
		pendingField, nestedField = triggerField{}, triggerField{}
	}
	type firingKey struct {
		key          string
		triggerDepth int
	}
	lastFirings := map[firingKey]replayedChange{}
	for _, nested := range nestedFirings {
		for ; len(pendingFirings) > 0 && pendingFirings[0].index < nested.index; pendingFirings = pendingFirings[1:] {
			key, _ := pendingField.getKey(pendingFirings[0])
			lastFirings[firingKey{key, pendingFirings[0].triggerDepth}] = pendingFirings[0]
		}
		key, _ := nestedField.getKey(nested)
		for depth := range nested.triggerDepth {
			if pending, isFound := lastFirings[firingKey{key, depth}]; isFound {
				pairs = append(pairs, firingPair{pending, nested})
			}
		}
	}
	return pairs
}

// hasEarlierCause reports whether a firing of outer before the pending change of one of pairs can have made its nested change.
func (w *ReferenceWrite) hasEarlierCause(outer *replayedCode, pairs []firingPair, changes []replayedChange) bool {
	nestedEvent := pairs[0].nested.event
	causes := slices.DeleteFunc(slices.Clone(changes), func(change replayedChange) bool { return change.event != outer.event })
	causeField, writtenField := w.findReferenceFilter(outer, nestedEvent.rootName)
	hasFilter := causeField.hasPlainKeys(causes)
	// A trigger that selects rows by their own field passes the same key to each depth.
	keepsKey := causeField.name == writtenField.name && outer.event.rootName == nestedEvent.rootName
	firstIndexByDepth, firstIndexByKey := map[int]int{}, map[string]int{}
	for _, cause := range slices.Backward(causes) {
		key, _ := causeField.getKey(cause)
		firstIndexByDepth[cause.triggerDepth], firstIndexByKey[key] = cause.index, cause.index
	}
	return slices.ContainsFunc(pairs, func(pair firingPair) bool {
		key, isPlain := writtenField.getKey(pair.nested)
		firstIndex := firstIndexByDepth[pair.pending.triggerDepth]
		if hasFilter && isPlain && (keepsKey || pair.nested.triggerDepth == pair.pending.triggerDepth+1) {
			firstIndex = max(firstIndex, firstIndexByKey[key])
		}
		return firstIndex < pair.pending.index
	})
}

// findReferenceFilter returns a field of outer, and the field of the changed rows that equals it, if only one step writes the table
// called rootName. Otherwise it returns zero values.
func (w *ReferenceWrite) findReferenceFilter(outer *replayedCode, rootName string) (causeField, writtenField triggerField) {
	own, called := w.schema.listFlowFunctions(outer.code)
	for _, function := range called {
		own.steps = append(own.steps, function.steps...)
	}
	if own.assignsTriggerRecord() {
		return triggerField{}, triggerField{}
	}
	writes := slices.DeleteFunc(own.steps, func(step flowStep) bool { return !slices.Contains(step.writtenReferences, rootName) })
	if len(writes) == 1 {
		if filters := writes[0].parseFilters(); len(filters) > 0 {
			name := slices.Sorted(maps.Keys(filters))[0]
			return filters[name], triggerField{"old", name}
		}
	}
	return triggerField{}, triggerField{}
}

// skipsStep reports whether target, a step of the trigger r, runs only after a change of a field that firing has left unchanged.
func (r *replayedCode) skipsStep(target *flowStep, firing replayedChange) bool {
	skippedDepth := 0
	for index := range r.function.steps {
		step := &r.function.steps[index]
		if step.depth < skippedDepth || step.depth == skippedDepth && step.startsWith("else", "elsif", "elseif") {
			skippedDepth = 0
		}
		if step == target {
			break
		} else if skippedDepth > 0 || !step.startsWith("if") {
			continue
		}
		if match := changeTestPattern.FindStringSubmatch(strings.Join(step.words, " ")); match != nil && match[1] == match[2] {
			if value, isFound := firing.oldRow[match[1]]; isFound && firing.newRow != nil && value == firing.newRow[match[1]] {
				skippedDepth = step.depth + 1
			}
		}
	}
	return skippedDepth > 0 && r.isAfterRowTrigger() && !r.function.assignsTriggerRecord()
}

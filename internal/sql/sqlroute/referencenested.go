package sqlroute

import (
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// The leader fires the triggers of a nested change inside the trigger that makes it, and a copy fires them after that trigger has ended.
// This file detects the triggers whose sharded rows depend on that order.

// The patterns match a test that separates nested firings from the others, without spaces. A WHEN clause has a depth of one less.
var (
	depthGuardPattern          = regexp.MustCompile(`pg_trigger_depth\(\)((>|=|<>|!=|<=)1|(<|>=)2)(\D|$)`)
	conditionDepthGuardPattern = regexp.MustCompile(`pg_trigger_depth\(\)(<?=0|<1)\D`)
)

// explainNestedFiring completes the sentence "it ..." if a trigger that outer has fired must run inside outer, or returns "".
func (w *ReferenceWrite) explainNestedFiring(outer *replayedCode, changes []replayedChange) string {
	for position := range w.replayed {
		nested := &w.replayed[position]
		if nested.function.steps == nil || !slices.Contains(outer.writes, nested.event.rootName) {
			continue
		}
		firings := slices.DeleteFunc(nested.listFirings(changes, w.AssignedColumns), func(change replayedChange) bool { return !change.isNested })
		if len(firings) == 0 {
			continue
		}
		hasOtherValues := nested.code != outer.code || nested.readsChangedField(firings)
		if hasOtherValues && outer.hasConflictInCalledFunction(nested) || w.hasReorderedWrites(outer, nested, firings, changes) {
			return "has first fired a trigger that writes the same table"
		} else if (hasOtherValues || !nested.function.hasIdempotentWrites()) && nested.dependsOnSettingOf(outer) {
			return "changes a setting for a trigger that it fires"
		}
	}
	return ""
}

// listFirings returns the changes for which the trigger r can write sharded rows. assignedColumns is that of ReferenceWrite.
func (r *replayedCode) listFirings(changes []replayedChange, assignedColumns string) (firings []replayedChange) {
	function := r.prependCondition()
	condition, definition := strings.Join(function.steps[0].words, " "), splitBody(r.code.SQL)[0]
	hasDepthGuard := conditionDepthGuardPattern.MatchString(strings.ReplaceAll(condition, " ", "")) ||
		r.function.hasFlow(false, func(step *flowStep) bool { return depthGuardPattern.MatchString(strings.Join(step.words, "")) })
	comparesFields := isChangeTest(condition)
	isListed := func(name string) bool {
		return slices.Contains(r.code.ColumnList, name) || definition.containsAny(strings.ToLower(name))
	}
	var columnsByTable map[string][]string
	_ = json.Unmarshal([]byte(assignedColumns), &columnsByTable) // newReferenceWrite has encoded it.
	isAssigned := slices.ContainsFunc(columnsByTable[r.event.rootName], isListed)
	for _, change := range changes {
		needsChangedColumn := comparesFields || len(r.code.ColumnList) > 0 && (change.isNested || !isAssigned)
		if change.event == r.event && (!change.isNested || !hasDepthGuard) &&
			(!needsChangedColumn || change.oldRow == nil || change.newRow == nil || slices.ContainsFunc(change.listChangedColumns(), isListed)) {
			firings = append(firings, change)
		}
	}
	return firings
}

// isChangeTest reports whether condition, the joined words of a WHEN clause, counts as a test for a change of its fields.
// That takes fields of OLD and NEW, an inequality or opposite tests, and neither an equals sign nor a negated expression.
func isChangeTest(condition string) bool {
	hasText := func(text string) bool { return strings.Contains(condition, text) }
	return hasText("old . ") && hasText("new . ") && !hasText("=") && !hasText("not (") && !wholeRowPattern.MatchString(condition) &&
		(hasText("<") || hasText(">") || hasText("is distinct from") || hasText("is null") && hasText("is not null") ||
			hasText("not old . ") != hasText("not new . "))
}

func (c *replayedChange) listChangedColumns() []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(c.oldRow)), maps.Keys(c.newRow))
	return slices.DeleteFunc(names, func(name string) bool { return c.oldRow[name] == c.newRow[name] })
}

// readsChangedField reports whether the sharded rows of the trigger r depend on a field of NEW that one of changes has changed.
func (r *replayedCode) readsChangedField(changes []replayedChange) bool {
	var names []string
	for _, change := range changes {
		names = appendDistinct(names, change.listChangedColumns()...)
	}
	return slices.ContainsFunc(names, func(name string) bool { return r.function.hasFieldFlow(name, 0, len(r.function.steps), true) })
}

// dependsOnSettingOf reports whether the sharded rows of the trigger r depend on a setting that outer changes.
func (r *replayedCode) dependsOnSettingOf(outer *replayedCode) bool {
	var names []string
	for _, step := range outer.function.steps {
		names = append(names, step.writtenSettings...)
	}
	function := r.prependCondition()
	function.steps[0].readSettings = listSettingNames(normalizeCode(function.steps[0].sql), "current_setting")
	return function.hasFlow(false, func(step *flowStep) bool { return hasCommonElement(step.readSettings, names) })
}

// hasIdempotentWrites reports whether each write of sharded rows is a DELETE, or an UPDATE whose values do not read their own columns.
func (f *flowFunction) hasIdempotentWrites() bool {
	return !slices.ContainsFunc(f.steps, func(step flowStep) bool {
		assignments := step.parseSetList()
		for name, value := range assignments {
			if step.writesShardedRows && readsOwnColumn(value, name) {
				return true
			}
		}
		return step.writesShardedRows && assignments == nil && !step.startsWith("delete")
	})
}

// listStepsAfterReferenceWrite returns the indexes of the steps that can follow a write to a reference table.
func (f *flowFunction) listStepsAfterReferenceWrite() (indexes []int) {
	for index, write := range f.steps {
		if write.writtenReferences == nil {
			continue
		}
		depth, isOtherBranch := write.depth, false
		for offset, step := range f.steps[index+1:] {
			if step.depth < depth {
				depth, isOtherBranch = step.depth, false
			}
			if isOtherBranch = isOtherBranch || step.depth == depth && step.startsWith("else", "elsif", "elseif"); isOtherBranch {
				continue
			} else if step.depth == depth && step.startsWith("return") {
				break
			}
			indexes = appendDistinct(indexes, index+1+offset)
		}
	}
	return indexes
}

// hasConflictInCalledFunction reports whether a function that r calls writes a reference table, and then conflicts with a step of nested.
func (r *replayedCode) hasConflictInCalledFunction(nested *replayedCode) bool {
	nestedSteps := slices.Clone(nested.function.steps)
	var calledNames []string
	for _, function := range nested.called {
		if function.writesShardedRows() {
			nestedSteps, calledNames = append(nestedSteps, function.steps...), append(calledNames, strings.ToLower(function.name))
		}
	}
	nestedSteps = slices.DeleteFunc(nestedSteps, func(step flowStep) bool {
		return step.startsWith("perform", "call") && step.containsAny(calledNames...)
	})
	return slices.ContainsFunc(r.called, func(function flowFunction) bool {
		return slices.ContainsFunc(function.listStepsAfterReferenceWrite(), func(index int) bool {
			return slices.ContainsFunc(nestedSteps, function.steps[index].conflictsWith)
		})
	})
}

func (r *replayedCode) isAfterRowTrigger() bool {
	return r.code != nil && r.code.Kind == "trigger" && !r.code.IsBeforeRow && !r.code.isStatementTrigger()
}

// hasReorderedWrites reports whether the leader can have run one of nestedFirings before a conflicting step that a copy runs first:
// in the rest of outer, in a later trigger of its row, or in a trigger of a later row.
func (w *ReferenceWrite) hasReorderedWrites(outer, nested *replayedCode, nestedFirings, changes []replayedChange) bool {
	for position := range w.replayed {
		pending := &w.replayed[position]
		isQueued := pending.event == outer.event && outer.isAfterRowTrigger() && pending.isAfterRowTrigger() &&
			!pending.code.IsInitiallyDeferred && !nested.code.IsInitiallyDeferred
		if pending.function.steps == nil || pending != outer && !isQueued || pending.code == nested.code && !nested.readsChangedField(nestedFirings) {
			continue
		}
		pendingFirings, laterSteps := pending.listFirings(changes, w.AssignedColumns), outer.function.listStepsAfterReferenceWrite()
		eventChanges := slices.DeleteFunc(slices.Clone(changes), func(change replayedChange) bool { return change.event != pending.event })
		for index, step := range pending.function.steps {
			// A copy runs the nested firings before all steps of a BEFORE trigger.
			isReorderedStep := pending == outer && (slices.Contains(laterSteps, index) || outer.code.IsBeforeRow &&
				slices.ContainsFunc(outer.function.steps[index:], func(later flowStep) bool { return later.writtenReferences != nil }))
			for _, nestedStep := range nested.function.steps {
				if !isReorderedStep && !isQueued || !step.conflictsWith(nestedStep) {
					continue
				}
				pendingField, nestedField := w.findCommonFilter(pending, nested, &step, &nestedStep)
				if isReorderedStep && (pendingField.name == "" || listFiringPairs(eventChanges, nestedFirings, pendingField, nestedField) != nil) {
					return true
				}
				pairs := listFiringPairs(pendingFirings, nestedFirings, pendingField, nestedField)
				if len(pairs) > 0 && (pending.code.Name > outer.code.Name || w.hasEarlierCause(outer, pairs, changes)) {
					return true
				}
			}
		}
	}
	return false
}

// conflictsWith reports whether the order of s and other can matter to a sharded table that both write.
func (s *flowStep) conflictsWith(other flowStep) bool {
	switch {
	case !hasCommonElement(s.writtenShardedTables, other.writtenShardedTables):
		return false
	case !s.changesShardedRows && !other.changesShardedRows, s.startsWith("delete") && other.startsWith("delete"):
		return false
	case s.parseSetList() == nil || other.parseSetList() == nil:
		return true
	}
	return s.assignsColumnOf(&other) || other.assignsColumnOf(s)
}

// assignsColumnOf reports whether the UPDATE s assigns a column that the UPDATE other uses, unless both add to it or assign one constant.
func (s *flowStep) assignsColumnOf(other *flowStep) bool {
	otherAssignments := other.parseSetList()
	for name, value := range s.parseSetList() {
		isSum := func(value string) bool {
			return strings.HasPrefix(value, name+" + ") || strings.HasPrefix(value, name+" - ")
		}
		isCommutative := isSum(value) && isSum(otherAssignments[name]) ||
			value == otherAssignments[name] && slices.Contains([]string{"now ( )", "current_timestamp", "true", "false", "null"}, value)
		if !isCommutative && readsOwnColumn(strings.Join(other.words, " "), name) {
			return true
		}
	}
	return false
}

// readsOwnColumn reports whether the joined words text have name other than as a field of NEW or OLD.
func readsOwnColumn(text, name string) bool {
	return strings.Contains(strings.NewReplacer(" new . ", " new.", " old . ", " old.").Replace(" "+text+" "), " "+name+" ")
}

// parseSetList returns the joined words of each value by column name, or nil unless s is an UPDATE that assigns single columns.
func (s *flowStep) parseSetList() map[string]string {
	if !s.startsWith("update") {
		return nil
	}
	assignments, words := map[string]string{}, slices.Concat(s.words[slices.Index(s.words, "set")+1:], []string{"where"})
	start, depth := 0, 0
	for index, word := range words {
		switch {
		case word == "(" || word == "[":
			depth++
		case word == ")" || word == "]":
			depth--
		case depth > 0 || !slices.Contains([]string{",", "from", "where", "returning"}, word) || index > 0 && words[index-1] == "distinct":
		case index < start+2 || words[start+1] != "=":
			return nil
		default:
			assignments[words[start]], start = strings.Join(words[start+2:index], " "), index+1
			if word != "," {
				return assignments
			}
		}
	}
	return nil
}

func hasCommonElement(first, second []string) bool {
	return slices.ContainsFunc(first, func(name string) bool { return slices.Contains(second, name) })
}

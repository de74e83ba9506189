package sqlroute

import (
	"regexp"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// On a copy, the NEW of the BEFORE triggers starts with the leader's final values, and volatile ones are drawn again. So a field that
// reaches sharded rows before an assignment needs the leader's incoming value, and one that does so afterwards must equal the leader's.

// The patterns match the joined words of a step.
var (
	// rowComparisonPattern matches a comparison of the whole rows NEW and OLD.
	rowComparisonPattern = regexp.MustCompile(`\b(new|old)( \. \*)?( \))? (is (not )?distinct from|[*<>=! ]+) (row )?(\( )?(new|old)( \. \*| [^.]|$)`)
	// uniqueValuePattern matches the assignment of a value that differs from the field of OLD on every shard.
	uniqueValuePattern = regexp.MustCompile(`^new \. \S+ (: ?)?= (\S+ \. )?(clock_timestamp|nextval|gen_random_uuid|uuid_generate_v[14]|uuidv[47]) \(`)
)

// fieldAssignments describes the assignments to one field of NEW by the BEFORE triggers of an event, relative to the steps of one of them.
type fieldAssignments struct {
	// A step can follow an assignment if its index is at least firstIndex, and can precede one if its index is at most lastIndex.
	firstIndex, lastIndex int
	// generatorIndex is firstIndex for the assignments that call a generator.
	generatorIndex int
	hasUniqueValue bool
}

// NeedsIncomingRows reports whether the leader must report its rows as the BEFORE triggers get them. w may be nil.
func (w *ReferenceWrite) NeedsIncomingRows() bool { return w != nil && len(w.restoredColumns) > 0 }

// addNewRowColumns fills w.comparedColumns and w.restoredColumns for the BEFORE trigger replayed.
func (w *ReferenceWrite) addNewRowColumns(replayed *replayedCode) {
	tables := w.schema.listTables(func(table *catalog.Table) bool { return table.GetRootName() == replayed.event.rootName })
	var compared, restored, deterministic []string
	function, readsIntermediateValue := replayed.prependCondition(), false
	for _, column := range tables[0].ListStoredColumns() {
		assignments := w.findFieldAssignments(replayed, &function, column.Name)
		isCompared := function.hasFieldFlow(column.Name, assignments.firstIndex, len(function.steps), assignments.hasUniqueValue)
		if isCompared {
			compared = append(compared, column.Name)
			w.addAssignmentTimeEffects(replayed.event, column.Name)
		}
		// In an INSERT, NEW always differs from OLD.
		if function.hasFieldFlow(column.Name, 0, assignments.lastIndex, replayed.event.event == catalog.EventInsert) {
			restored = append(restored, column.Name)
			readsIntermediateValue = readsIntermediateValue || isCompared
		}
		if function.hasFieldFlow(column.Name, assignments.generatorIndex, assignments.lastIndex, assignments.hasUniqueValue) {
			replayed.unrepeatableCause = "uses a volatile value of column " + column.Name + " for that before its last assignment"
		} else if assignments.generatorIndex > len(function.steps) {
			deterministic = append(deterministic, column.Name)
		}
	}
	if readsIntermediateValue { // The comparison of the final values does not check it, and it can depend on any other field.
		restored = append(restored, deterministic...)
	}
	for _, table := range tables {
		name := table.Schema + "." + table.Name
		if compared != nil {
			w.comparedColumns[name] = appendDistinct(w.comparedColumns[name], compared...)
		}
		if restored != nil {
			w.restoredColumns[name] = appendDistinct(w.restoredColumns[name], restored...)
		}
	}
}

func (w *ReferenceWrite) addAssignmentTimeEffects(event tableEvent, columnName string) {
	for _, fired := range w.schema.effects.ofEvent[event] {
		if fired.assignsNewColumn(columnName) {
			w.TimeEffects.addEffects(fired.effects, "")
		}
	}
}

func (f *firedCode) assignsNewColumn(name string) bool {
	return f.code != nil && f.code.IsBeforeRow && (f.code.listFieldAssignments(name) != nil ||
		f.code.assignsNewRow(strings.ReplaceAll(f.code.Text, `"`, ""), []string{name}))
}

// listFieldAssignments returns the steps of c that assign NEW, or its field called name.
func (c *CodeEffects) listFieldAssignments(name string) (steps []bodyStep) {
	for _, source := range c.sources {
		for _, step := range splitBody(source.sql) {
			if step.assignsNewField(name) {
				steps = append(steps, step)
			}
		}
	}
	return steps
}

// extractCondition returns the WHEN clause of the trigger c, followed by the call of its function, or "".
func (c *CodeEffects) extractCondition() string {
	_, condition, _ := strings.Cut(c.SQL, " WHEN ")
	return condition
}

// prependCondition returns r.function inside an IF with the trigger's WHEN clause.
func (r *replayedCode) prependCondition() flowFunction {
	function := r.function
	function.steps = []flowStep{{bodyStep: splitBody("IF " + r.code.extractCondition() + " THEN")[0]}}
	for _, step := range r.function.steps {
		step.depth++
		function.steps = append(function.steps, step)
	}
	return function
}

// findFieldAssignments analyzes the field called name. function is the result of replayed.prependCondition.
func (w *ReferenceWrite) findFieldAssignments(replayed *replayedCode, function *flowFunction, name string) fieldAssignments {
	stepCount := len(function.steps)
	found := fieldAssignments{firstIndex: stepCount + 1, lastIndex: -1, generatorIndex: stepCount + 1}
	addAssignment := func(step bodyStep, firstIndex, lastIndex int) {
		found.firstIndex, found.lastIndex = min(found.firstIndex, firstIndex), max(found.lastIndex, lastIndex)
		if w.schema.callsGenerator(step.sql) {
			found.generatorIndex = min(found.generatorIndex, firstIndex)
			found.hasUniqueValue = found.hasUniqueValue || uniqueValuePattern.MatchString(strings.Join(step.words, " "))
		}
	}
	for _, fired := range w.schema.effects.ofEvent[replayed.event] {
		switch {
		case !fired.assignsNewColumn(name):
		case fired.code.Name > replayed.code.Name:
			found.lastIndex = stepCount
		case fired.code.Name < replayed.code.Name:
			found.firstIndex = 0
			for _, step := range fired.code.listFieldAssignments(name) {
				addAssignment(step, 0, -1)
			}
		case fired.code.assignsNewRow("", []string{name}),
			!slices.ContainsFunc(function.steps, func(step flowStep) bool { return step.assignsNewField(name) }):
			addAssignment(bodyStep{}, 1, stepCount) // An indirect assignment can be anywhere.
		}
	}
	for index, step := range function.steps {
		if step.assignsNewField(name) {
			firstIndex, lastIndex := function.findLoopBounds(index)
			addAssignment(step.bodyStep, firstIndex, lastIndex)
		}
	}
	if found.lastIndex < 0 {
		found.firstIndex = 0 // The comparison also detects an assignment that this analysis misses.
	}
	return found
}

// assignsNewField reports whether the step assigns NEW, or its field called name.
func (s *bodyStep) assignsNewField(name string) bool {
	return len(s.words) > 2 && s.startsWith("new") && s.words[2] == strings.ToLower(name) ||
		s.containsAny("new") && assignsReturnedVariable(normalizeCode(s.sql), []string{name})
}

// findLoopBounds returns the first step that can run after the step at index, and the last one that can start before that has ended.
func (f *flowFunction) findLoopBounds(index int) (firstIndex, lastIndex int) {
	for start, header := range f.steps[:index] {
		if header.words[len(header.words)-1] != "loop" {
			continue
		}
		end := start
		for end+1 < len(f.steps) && f.steps[end+1].depth > header.depth {
			end++
		}
		if index <= end {
			return start, end
		}
	}
	return index + 1, index
}

// hasFieldFlow reports whether a write of sharded rows depends on a read of NEW's field called name by a step from firstIndex to lastIndex.
func (f *flowFunction) hasFieldFlow(name string, firstIndex, lastIndex int, ignoresRowComparison bool) bool {
	index := -1
	return firstIndex <= lastIndex && f.hasFlow(false, func(step *flowStep) bool {
		index++
		return firstIndex <= index && index <= lastIndex && step.readsNewColumn(name, ignoresRowComparison)
	})
}

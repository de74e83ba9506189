package sqlroute

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// A trigger of a reference table runs again on each copy, where some of its statements have another result than on the leader.
// This file follows such a result through the trigger's variables and conditions to a write of sharded rows.

var (
	// writeResultPattern matches the Text of code that can use the result of a write.
	writeResultPattern = regexp.MustCompile(`\b(returning|found|row_count)\b`)
	// wholeRowPattern matches a use of all fields of NEW in the joined words of a step.
	wholeRowPattern = regexp.MustCompile(`\bnew( \. \*| [^.]|$)`)
	// raisedPrefixPattern matches a RAISE of an error, and captures the constant start of its message.
	raisedPrefixPattern = regexp.MustCompile(`(?i)^raise\s+(?:exception\s+)?'([^%']*)`)
)

// flowStep is a step of a function with its uses of tables, which include those of the functions that it calls.
type flowStep struct {
	bodyStep
	// readReferences and writtenReferences have the root names of reference tables.
	readReferences, writtenReferences   []string
	readsShardedRows, writesShardedRows bool
	usesWriteResult, isDeclaration      bool
	// dependsOnShardedRows is true inside a loop or a condition that reads a sharded table.
	dependsOnShardedRows bool
	columnReads          columnReads
	// writtenShardedTables has root names. changesShardedRows is false if the step only inserts rows into them.
	writtenShardedTables          []string
	changesShardedRows            bool
	readSettings, writtenSettings []string
}

// flowFunction is a function that a trigger reaches.
type flowFunction struct {
	name  string
	steps []flowStep
	// isBeforeRow is true for the function of a BEFORE ROW trigger, whose NEW the copies compare with the leader's.
	isBeforeRow bool
}

// listFlowFunctions returns the function of the trigger code, and the other functions that it reaches.
func (s *schema) listFlowFunctions(code *CodeEffects) (own flowFunction, called []flowFunction) {
	for _, reached := range code.sources {
		if reached.functionName == "" {
			continue
		}
		function := flowFunction{name: reached.functionName, steps: s.listFlowSteps(code.index, reached)}
		if strings.Contains(strings.ReplaceAll(code.SQL, `"`, ""), reached.functionName+"(") && function.writesShardedRows() {
			own, own.isBeforeRow = function, code.IsBeforeRow
		} else {
			called = append(called, function)
		}
	}
	return own, called
}

func (f *flowFunction) writesShardedRows() bool {
	return slices.ContainsFunc(f.steps, func(step flowStep) bool { return step.writesShardedRows })
}

// listHandledSteps returns the steps whose error an exception handler can catch, and so decide which sharded rows are written.
// It omits the handlers that name only ignoredConditions.
func (f *flowFunction) listHandledSteps(ignoredConditions ...string) (handled []*flowStep) {
	// handlerStart is 0 before the block's EXCEPTION.
	type block struct{ start, handlerStart int }
	var blocks []block
	for index, step := range f.steps {
		last := len(blocks) - 1
		switch {
		case step.startsWith("begin") || step.containsAny("begin") && strings.HasPrefix(step.sql, "<<"):
			blocks = append(blocks, block{start: index})
		case last < 0:
		case step.startsWith("exception"):
			blocks[last].handlerStart = index
		case step.startsWith("end") && !step.containsAny("if", "loop", "case"):
			if ended := blocks[last]; ended.handlerStart > 0 && f.hasHandlerFlow(ended.start, ended.handlerStart, index, ignoredConditions) {
				for position := ended.start; position < ended.handlerStart; position++ {
					handled = append(handled, &f.steps[position])
				}
			}
			blocks = blocks[:last]
		}
	}
	return handled
}

// hasHandlerFlow reports whether sharded rows depend on the handlers, from handlerStart to end, of the block that begins at start.
func (f *flowFunction) hasHandlerFlow(start, handlerStart, end int, ignoredConditions []string) bool {
	isCondition := func(word string) bool {
		return word != "when" && word != "or" && word != "then" && !slices.Contains(ignoredConditions, word)
	}
	catchingCount, isCatching, hasReturn := 0, false, false
	for _, step := range f.steps[handlerStart:end] {
		hasReturn = hasReturn || step.startsWith("return", "exit", "continue")
		if step.depth == f.steps[handlerStart].depth && step.startsWith("when") {
			if isCatching = slices.ContainsFunc(step.words, isCondition); isCatching {
				catchingCount++
			}
		} else if isCatching && step.depth == f.steps[handlerStart].depth && step.raisesError() {
			catchingCount, isCatching = catchingCount-1, false
		}
	}
	body, index := flowFunction{steps: f.steps[start:handlerStart]}, -1
	return catchingCount > 0 && (hasReturn || body.writesShardedRows() || f.hasFlow(false, func(step *flowStep) bool {
		index++
		return start <= index && index < end && !step.isHeader() && step.listTargets() != nil
	}))
}

// listSettingNames returns the first argument of each call of functionName in the normalized text, or "" if that is not constant.
func listSettingNames(text, functionName string) (names []string) {
	for _, match := range settingCallPattern.FindAllStringSubmatch(text, -1) {
		if match[1] == functionName {
			names = append(names, match[2])
		}
	}
	return names
}

func (s *schema) listFlowSteps(index *codeIndex, function reachedSQL) (steps []flowStep) {
	isDeclaration, shardedDepth := false, -1
	for _, body := range splitBody(function.sql) {
		isDeclaration = body.startsWith("declare") || isDeclaration && !body.startsWith("begin")
		if body.depth <= shardedDepth {
			shardedDepth = -1
		}
		step := flowStep{bodyStep: body, isDeclaration: isDeclaration, dependsOnShardedRows: shardedDepth >= 0}
		s.addTableUses(&step, index.analyzeSQL(reachedSQL{sql: body.sql, scalarArguments: function.scalarArguments}))
		if shardedDepth < 0 && step.readsShardedRows && step.isHeader() {
			shardedDepth = body.depth
		}
		steps = append(steps, step)
	}
	return steps
}

// addTableUses fills step from code, its analysis. Dynamic SQL can read and write each table that it names.
func (s *schema) addTableUses(step *flowStep, code *CodeEffects) {
	uses := code.Uses
	if code.UnsafeCause != "" {
		text := strings.ReplaceAll(normalizeCode(code.Text), ".", " ")
		for _, table := range s.listTables(func(table *catalog.Table) bool { return containsName(text, table.Name) }) {
			uses = append(uses, TableUse{Table: table}, TableUse{Table: table, IsWrite: true})
		}
	}
	for _, use := range uses {
		switch {
		case !use.Table.IsReference:
			step.readsShardedRows, step.writesShardedRows = step.readsShardedRows || !use.IsWrite, step.writesShardedRows || use.IsWrite
			if use.IsWrite {
				step.writtenShardedTables = appendDistinct(step.writtenShardedTables, use.Table.GetRootName())
				step.changesShardedRows = step.changesShardedRows || !use.IsInsert || strings.Contains(code.Text, "on conflict")
			}
		case use.IsWrite:
			step.writtenReferences = appendDistinct(step.writtenReferences, use.Table.GetRootName())
		default:
			step.readReferences = appendDistinct(step.readReferences, use.Table.GetRootName())
		}
	}
	if step.readReferences != nil {
		step.columnReads = s.collectColumnReads(code)
	}
	step.readSettings, step.writtenSettings = listSettingNames(code.Text, "current_setting"), listSettingNames(code.Text, "set_config")
	step.usesWriteResult = step.writtenReferences != nil && writeResultPattern.MatchString(code.Text) && !step.startsWith("perform", "call")
}

func (s *flowStep) isHeader() bool {
	return s.words[len(s.words)-1] == "then" || s.words[len(s.words)-1] == "loop" && !s.startsWith("end")
}

func (s *flowStep) setsFound() bool {
	return s.startsWith("select", "perform", "insert", "update", "delete", "merge", "with", "fetch", "execute")
}

func (s *flowStep) listTargets() []string {
	switch {
	case s.isDeclaration:
		return s.words[:1]
	case s.startsWith("for", "foreach", "open") && len(s.words) > 1:
		return s.words[1:2]
	case s.startsWith("get") && slices.Index(s.words, "diagnostics") == 1 && len(s.words) > 2:
		return s.words[2:3]
	}
	return s.listAssignedVariables()
}

// readsNewColumn reports whether the step reads the field of NEW called name.
func (s *flowStep) readsNewColumn(name string, ignoresRowComparison bool) bool {
	words := s.words
	if s.startsWith("return", "raise") {
		return false
	} else if s.startsWith("new") {
		words = words[1:]
	}
	text := strings.Join(words, " ")
	if ignoresRowComparison {
		text = rowComparisonPattern.ReplaceAllString(text, "")
	}
	return strings.Contains(" "+text+" ", " new . "+strings.ToLower(name)+" ") || wholeRowPattern.MatchString(text)
}

// hasFlow reports whether a write of sharded rows depends on a step for which isSource is true. It calls isSource once for each step,
// in order, until it has the result. With hasSkippedWrites, FOUND and ROW_COUNT of a write to a reference table are sources too.
func (f *flowFunction) hasFlow(hasSkippedWrites bool, isSource func(*flowStep) bool) bool {
	return f.hasFlowTo(hasSkippedWrites, isSource, func(step *flowStep) bool { return step.writesShardedRows })
}

// hasFlowTo is hasFlow for the steps for which isSink is true, instead of the writes of sharded rows.
func (f *flowFunction) hasFlowTo(hasSkippedWrites bool, isSource, isSink func(*flowStep) bool) bool {
	var variables, settings []string
	// The steps at controlledDepth or deeper run under a condition that depends on a source.
	controlledDepth, isFoundAffected := -1, false
	for index := range f.steps {
		step := &f.steps[index]
		if step.depth < controlledDepth {
			controlledDepth = -1
		}
		isAffected := isSource(step) || controlledDepth >= 0 || step.containsAny(variables...) ||
			isFoundAffected && step.containsAny("found", "row_count") || hasCommonElement(step.readSettings, settings)
		if step.setsFound() {
			isFoundAffected = isAffected || hasSkippedWrites && step.writtenReferences != nil
		}
		switch {
		case !isAffected:
			continue
		case isSink(step):
			return true
		case step.startsWith("return", "exit", "continue") && step.depth > 0:
			controlledDepth = 0
		case controlledDepth < 0 && step.startsWith("elsif", "elseif", "when"):
			controlledDepth = step.depth
		case controlledDepth < 0 && step.isHeader():
			controlledDepth = step.depth + 1
		}
		settings = append(settings, step.writtenSettings...)
		for _, name := range step.listTargets() {
			if name != "new" || !f.isBeforeRow {
				variables = append(variables, name)
			}
		}
	}
	return false
}

// explainUnrepeatableFlow completes the sentence "it ..." if the sharded rows of a trigger get a value that no copy can repeat, or returns "".
func (s *schema) explainUnrepeatableFlow(own *flowFunction, called []flowFunction) string {
	cause := s.explainFunctionFlow(own, true)
	for index := range called {
		isCalledOnce := slices.ContainsFunc(own.steps, func(step flowStep) bool {
			return step.startsWith("perform", "call") && step.containsAny(strings.ToLower(called[index].name)) &&
				!step.containsAny("from") && !step.dependsOnShardedRows
		})
		cause = cmp.Or(cause, s.explainFunctionFlow(&called[index], isCalledOnce))
	}
	return cause
}

// explainFunctionFlow ignores generated values unless isCalledOnce, because a call for each sharded row draws values for that row.
func (s *schema) explainFunctionFlow(function *flowFunction, isCalledOnce bool) string {
	followsReferenceWrite := false
	usesWriteResult := func(step *flowStep) bool {
		readsDrawnValue := followsReferenceWrite && step.containsAny("currval", "lastval")
		followsReferenceWrite = step.writtenReferences != nil || followsReferenceWrite && !step.writesShardedRows
		return step.usesWriteResult || readsDrawnValue
	}
	switch {
	case !function.writesShardedRows():
	case function.hasFlow(true, usesWriteResult):
		return "uses the result of its own write to a reference table for that"
	case isCalledOnce && function.hasFlow(false, s.generatesSharedValue):
		return "computes one volatile value for those rows"
	}
	return ""
}

// generatesSharedValue reports whether step calls a generator once for any number of sharded rows.
func (s *schema) generatesSharedValue(step *flowStep) bool {
	switch {
	case step.dependsOnShardedRows || step.isHeader() || !s.callsGenerator(step.sql):
		return false
	case !step.writesShardedRows:
		return !step.readsShardedRows
	case checkNesting(step.sql) != nil:
		return false
	}
	statement, err := parseStatement(step.sql)
	if err != nil || !step.startsWith("insert", "update", "delete", "with") {
		return false
	}
	checker := rowwiseChecker{schema: s}
	for index := range s.tables {
		if !s.tables[index].IsReference {
			checker.tableNames = append(checker.tableNames, s.tables[index].Name)
		}
	}
	checker.findConstantGenerator(statement)
	return checker.hasConstantGenerator
}

// CheckCopyException returns a refusal if a copy's exception with message and context comes from a test of a write that the copy skips,
// or stores before it fires the trigger.
func (w *ReferenceWrite) CheckCopyException(message, context string) error {
	innermostFrame, _, _ := strings.Cut(strings.ReplaceAll(context, `"`, ""), "\n")
	for _, event := range slices.Concat(w.ownEvents, w.nestedEvents) {
		for _, fired := range w.schema.effects.ofEvent[event] {
			if fired.code == nil || fired.code.Kind != "trigger" {
				continue
			}
			for _, reached := range fired.code.sources {
				if reached.functionName == "" || !strings.Contains(innermostFrame, reached.functionName+"(") {
					continue
				}
				if canRaiseForSkippedWrite(w.schema.listFlowSteps(fired.code.index, reached), message) {
					return newRefusal("Test the condition by a query before that write.", "trigger %s of table %s checks the result of its own write "+
						"to a reference table, which the other shards cannot repeat: %s", fired.code.Name, fired.code.Table, message)
				} else if fired.code.IsBeforeRow && !w.isSharded(event.rootName) && fired.code.readsOwnReferenceWrite() {
					return newRefusal("Write that table in an AFTER trigger, or use a CHECK constraint.", "BEFORE trigger %s of table %s checks a "+
						"reference table that it writes, which the other shards cannot repeat: %s", fired.code.Name, fired.code.Table, message)
				}
			}
		}
	}
	return nil
}

// readsOwnReferenceWrite reports whether c uses only reference tables, and reads one that it writes. The leader has then passed its checks.
func (c *CodeEffects) readsOwnReferenceWrite() bool {
	var reads, writes []string
	for _, use := range c.Uses {
		switch {
		case !use.Table.IsReference:
			return false
		case use.IsWrite:
			writes = append(writes, use.Table.GetRootName())
		default:
			reads = append(reads, use.Table.GetRootName())
		}
	}
	return c.UnsafeCause == "" && hasCommonElement(reads, writes)
}

// canRaiseForSkippedWrite reports whether one of steps that can raise message depends on the result of a write to a reference table.
func canRaiseForSkippedWrite(steps []flowStep, message string) bool {
	function := flowFunction{steps: steps}
	return function.hasFlowTo(true, func(step *flowStep) bool { return step.usesWriteResult }, func(step *flowStep) bool {
		if match := raisedPrefixPattern.FindStringSubmatch(step.sql); match != nil {
			return strings.HasPrefix(message, match[1])
		}
		return step.raisesError() || step.startsWith("assert") || step.usesWriteResult && step.containsAny("strict")
	})
}

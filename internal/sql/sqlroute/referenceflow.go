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

// listHandledWrites returns the root names of the reference tables whose unique violation decides whether sharded rows are written.
func (f *flowFunction) listHandledWrites() (rootNames []string) {
	var blockWrites []string
	hasShardedWrite := false
	for index, step := range f.steps {
		switch {
		case step.startsWith("begin"):
			blockWrites, hasShardedWrite = nil, false
		case step.startsWith("when") && step.containsAny("unique_violation"):
			handler := flowFunction{steps: f.steps[index:]}
			isBlockEnd := func(other flowStep) bool { return other.startsWith("end") && !other.containsAny("if", "loop", "case") }
			if length := slices.IndexFunc(handler.steps, isBlockEnd); length > 0 {
				handler.steps = handler.steps[:length]
			}
			if hasShardedWrite || handler.writesShardedRows() ||
				slices.ContainsFunc(handler.steps, func(other flowStep) bool { return other.startsWith("return") }) {
				rootNames = appendDistinct(rootNames, blockWrites...)
			}
		}
		blockWrites, hasShardedWrite = append(blockWrites, step.writtenReferences...), hasShardedWrite || step.writesShardedRows
	}
	return rootNames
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
		case use.IsWrite:
			step.writtenReferences = appendDistinct(step.writtenReferences, use.Table.GetRootName())
		default:
			step.readReferences = appendDistinct(step.readReferences, use.Table.GetRootName())
		}
	}
	if step.readReferences != nil {
		step.columnReads = s.collectColumnReads(code)
	}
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
	var variables []string
	// The steps at controlledDepth or deeper run under a condition that depends on a source.
	controlledDepth, isFoundAffected := -1, false
	for index := range f.steps {
		step := &f.steps[index]
		if step.depth < controlledDepth {
			controlledDepth = -1
		}
		isAffected := isSource(step) || controlledDepth >= 0 || step.containsAny(variables...) ||
			isFoundAffected && step.containsAny("found", "row_count")
		if step.setsFound() {
			isFoundAffected = isAffected || hasSkippedWrites && step.writtenReferences != nil
		}
		switch {
		case !isAffected:
			continue
		case step.writesShardedRows:
			return true
		case step.startsWith("return", "exit", "continue") && step.depth > 0:
			controlledDepth = 0
		case controlledDepth < 0 && step.startsWith("elsif", "elseif", "when"):
			controlledDepth = step.depth
		case controlledDepth < 0 && step.isHeader():
			controlledDepth = step.depth + 1
		}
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

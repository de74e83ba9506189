package sqlroute

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// timeAssignment is a column to which stored code assigns an expression of the transaction's time and of constants.
type timeAssignment struct {
	table  *catalog.Table
	column *catalog.Column
	// shardSQL is the expression, and sharedSQL its rewritten form.
	shardSQL, sharedSQL string
	// isAmbiguous is true if the column can have the value of shardSQL from another source.
	isAmbiguous bool
}

// assignmentScanner finds the time reads of one catalog.ImplicitCode.
type assignmentScanner struct {
	schema  *schema
	code    *CodeEffects
	effects Effects
	// isConditional is true if a row can fire the code and skip its assignments.
	isConditional bool
	// assignedColumns has the fields of NEW that have a shard's time so far.
	assignedColumns []string
}

func (s *schema) scanImplicitTimeReads(code *CodeEffects) Effects {
	scanner := assignmentScanner{schema: s, code: code, isConditional: conditionPattern.MatchString(code.Text)}
	if match := moddatetimePattern.FindStringSubmatch(code.SQL); match != nil {
		scanner.scanStatement(`NEW."` + match[1] + `" = now()`)
	}
	scanner.scanSources()
	scanner.scanLaterTriggers()
	return scanner.effects
}

func (s *assignmentScanner) scanSources() {
	for _, reached := range s.code.sources {
		tokens, start := lexer{sql: inlineTimeVariables(reached.sql) + "\n;"}, 0
		for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
			if current.isSymbol(";") {
				s.scanStatement(tokens.sql[start:current.start])
				start = tokens.offset
			}
		}
	}
}

// scanStatement handles the text between two semicolons.
func (s *assignmentScanner) scanStatement(sql string) {
	rest, writeSQL, isRowAssignment := cutWrite(sql)
	var statement *pg.Node
	if writeSQL != "" && checkNesting(writeSQL) == nil {
		statement, _ = parseStatement(writeSQL) // Without a tree, no read of the statement is an assignment.
	}
	if statement == nil {
		text := normalizeCode(sql)
		s.effects.addEffects(scanTimeReads(text), "")
		s.scanPossibleDefaults(text, 0)
		if s.computesFromAssignedColumn(text) {
			s.effects.TransactionTimeRead = uncorrectedTimeRead
		}
		return
	}
	s.expandRowStars(statement.GetInsertStmt())
	s.scanPossibleDefaults(normalizeCode(sql), countKnownInsertions(statement))
	tables := s.schema.listNamedTables(getWrittenRelation(statement))
	if isRowAssignment {
		tables = s.schema.listTables(func(table *catalog.Table) bool { return table.FormatName() == s.code.Table })
	}
	var recorded []*pg.Node
	for _, table := range tables {
		recorded = append(recorded, s.addWrite(statement, table, isRowAssignment)...)
	}
	for _, value := range recorded {
		value.Node = pg.MakeAConstIntNode(0, 0).Node
	}
	if remainingSQL, err := formatStatement(statement); err == nil {
		writeSQL = remainingSQL
	}
	s.effects.addEffects(scanTimeReads(normalizeCode(rest+"\n;"+writeSQL)), "")
}

// addWrite records the assignments of statement to table, and returns their values.
func (s *assignmentScanner) addWrite(statement *pg.Node, table *catalog.Table, isRowAssignment bool) (recorded []*pg.Node) {
	for _, name := range s.schema.listTimeDefaults(statement, table) {
		sql := s.schema.findDefinition(table).TimeDefaults[name]
		if !s.addAssignment(table, name, (&analyzer{}).parseExpression(sql), false) {
			s.effects.addEffects(scanTimeReads(normalizeCode(sql)), "")
		}
	}
	for _, stored := range listStoredValues(statement, table) {
		if !s.addCopy(stored, table) && s.copiesAssignedColumn(stored, isRowAssignment) {
			s.effects.TransactionTimeRead = uncorrectedTimeRead
		}
		for _, value := range listAlternatives(stored.value) {
			if s.addAssignment(table, stored.column, value, isRowAssignment && s.isConditional || value != stored.value) {
				if recorded = append(recorded, value); isRowAssignment {
					s.assignedColumns = append(s.assignedColumns, stored.column)
				}
			}
		}
	}
	return recorded
}

// addCopy records stored if its value is a field of NEW that has an unambiguous assignment and the same type.
func (s *assignmentScanner) addCopy(stored storedValue, table *catalog.Table) (isAdded bool) {
	fields, column := stored.value.GetColumnRef().GetFields(), table.FindColumn(stored.column)
	if len(fields) != 2 || getString(fields[0]) != "new" || column == nil || !table.HasTimeWriter {
		return false
	}
	for _, source := range s.effects.timeAssignments {
		isSource := source.table.FormatName() == s.code.Table && source.column.Name == getString(fields[1])
		if isSource && source.column.TypeName == column.TypeName && hasMicroseconds(column, source.shardSQL) {
			source.table, source.column = table, column
			s.effects.timeAssignments, isAdded = appendDistinct(s.effects.timeAssignments, source), true
			s.assignedColumns = append(s.assignedColumns, column.Name)
		}
	}
	return isAdded
}

// copiesAssignedColumn reports whether stored takes a shard's time from NEW before the fence has corrected it.
func (s *assignmentScanner) copiesAssignedColumn(stored storedValue, isRowAssignment bool) bool {
	return s.assignedColumns != nil && containsNode(func(node *pg.Node) bool {
		fields := node.GetColumnRef().GetFields()
		if len(fields) == 0 || getString(fields[0]) != "new" {
			return false
		}
		name := getString(fields[len(fields)-1])
		return len(fields) == 1 || isStar(node) || slices.Contains(s.assignedColumns, name) && (name != stored.column || !isRowAssignment)
	}, stored.value)
}

// addAssignment returns false if the fence cannot correct value.
func (s *assignmentScanner) addAssignment(table *catalog.Table, name string, value *pg.Node, isConditional bool) bool {
	column, a := table.FindColumn(name), &analyzer{schema: s.schema}
	// A deferred trigger runs after the next statement has replaced the corrections.
	if column == nil || !table.HasTimeWriter || s.code.IsDeferrable || !s.schema.isTimeConstant(value) {
		return false
	}
	shardSQL := a.formatExpression(value)
	shared := a.parseExpression(shardSQL)
	a.replaceTimeReads(shared, 0)
	added := timeAssignment{table, column, shardSQL, a.formatExpression(shared), isConditional && !hasMicroseconds(column, shardSQL)}
	if a.err == nil {
		s.effects.timeAssignments = appendDistinct(s.effects.timeAssignments, added)
	}
	return a.err == nil
}

// hasMicroseconds reports whether column keeps every digit of the time in sql, so that no other value is likely to equal it.
func hasMicroseconds(column *catalog.Column, sql string) bool {
	return slices.Contains(microsecondTypeNames, column.TypeName) && microsecondTimePattern.MatchString(normalizeCode(sql))
}

var microsecondTypeNames = []string{
	"timestamp with time zone", "timestamp without time zone", "timestamp(6) with time zone", "timestamp(6) without time zone",
}

// isTimeConstant reports whether value depends on the transaction's time and on nothing else.
func (s *schema) isTimeConstant(value *pg.Node) bool {
	isVariable := func(node *pg.Node) bool {
		if call := node.GetFuncCall(); call != nil {
			name := getBuiltinName(call.Funcname)
			return s.classifyFunction(call) != classScalar || s.findUserFunction(call) != nil ||
				name == statementTimeName || name == "current_setting"
		}
		return node.GetColumnRef() != nil || node.GetParamRef() != nil || node.GetSubLink() != nil
	}
	return containsNode(isTimeRead, value) && !containsNode(isVariable, value)
}

// listAlternatives returns the expressions of which value returns one.
func listAlternatives(value *pg.Node) (alternatives []*pg.Node) {
	branches := slices.Concat(value.GetCoalesceExpr().GetArgs(), value.GetMinMaxExpr().GetArgs())
	for _, branch := range value.GetCaseExpr().GetArgs() {
		branches = append(branches, branch.GetCaseWhen().GetResult())
	}
	if otherwise := value.GetCaseExpr().GetDefresult(); otherwise != nil {
		branches = append(branches, otherwise)
	}
	if len(branches) == 0 {
		return []*pg.Node{value}
	}
	for _, branch := range branches {
		alternatives = append(alternatives, listAlternatives(branch)...)
	}
	return alternatives
}

// cutWrite separates the INSERT, UPDATE or assignment to NEW in a PL/pgSQL statement from the rest. An assignment becomes an UPDATE.
func cutWrite(sql string) (rest, writeSQL string, isRowAssignment bool) {
	tokens, start := lexer{sql: sql}, -1
	var previous token
	for current := tokens.readToken(); current.kind != tokenEnd; previous, current = current, tokens.readToken() {
		isFirst := start < 0 && (previous.kind == tokenEnd || previous.isWord("begin", "then", "else", "loop", "atomic", "do", "instead"))
		switch {
		case start >= 0 && current.isWord("returning"):
			return sql[:start] + sql[current.start:], sql[start:current.start], false
		case isFirst && current.isWord("insert", "update"):
			start = current.start
		case isFirst && current.isWord("new"):
			if match := rowAssignmentPattern.FindStringSubmatch(sql[tokens.offset:]); match != nil {
				return sql[:current.start], "UPDATE new SET " + match[1] + " = " + match[2], true
			}
		}
	}
	if start < 0 {
		return sql, "", false
	}
	return sql[:start], sql[start:], false
}

var rowAssignmentPattern = regexp.MustCompile(`(?s)^\s*\.\s*([\pL\w]+|"[^"]+")\s*:?=(.*)`)

var timeVariablePattern = regexp.MustCompile(`(?i)\b(\w+)\s+(?:constant\s+)?timestamp(?:tz|\s+with\s+time\s+zone)?\s*` +
	`(?::?=|default\s)\s*(?:now\(\)|current_timestamp|transaction_timestamp\(\))\s*;`)

// inlineTimeVariables replaces, for the analysis, each variable that is declared as now() and never assigned by that call.
func inlineTimeVariables(sql string) string {
	for _, declaration := range timeVariablePattern.FindAllStringSubmatch(sql, -1) {
		name := strings.ToLower(declaration[1])
		if regexp.MustCompile(statementStart + name + ` [:=]| into (strict )?(\w+ , )*` + name + ` `).MatchString(normalizeCode(sql)) {
			continue
		}
		var inlined strings.Builder
		var previous token
		tokens, copiedLength := lexer{sql: strings.Replace(sql, declaration[0], ";", 1)}, 0
		for current := tokens.readToken(); current.kind != tokenEnd; previous, current = current, tokens.readToken() {
			if current.isWord(name) && !previous.isSymbol(".") {
				inlined.WriteString(tokens.sql[copiedLength:current.start] + "now()")
				copiedLength = tokens.offset
			}
		}
		sql = inlined.String() + tokens.sql[copiedLength:]
	}
	return sql
}

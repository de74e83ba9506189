package sqlroute

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// This file finds the constants 'now' that take a date or time type from their context, and the other reads
// of the time in a statement that analyzer.shareTime cannot rewrite.

var (
	// timeArgumentPattern matches the built-in functions that can give an untyped constant a date or time type.
	timeArgumentPattern = regexp.MustCompile(`time|date|^(age|extract|generate_series|isfinite|overlaps|to_char|ts(tz)?range)$`)
	// polymorphicPattern matches those that give it the type of another argument.
	polymorphicPattern = regexp.MustCompile(`^(array_(append|prepend|positions?|remove|replace)|lag|lead|width_bucket)$`)
	nowRangePattern    = regexp.MustCompile(`(?i)^[\[(][\s"]*(now[\s"()]*,[\s"]*(|\d.*|infinity|now|to.*)|` +
		`(|\d.*|-infinity)"?,[\s"]*now)[\s"()]*[\])]$`)
	nowComponentPattern = regexp.MustCompile(`(?i)[{(\[,][\s"\\]*now[\s"\\(]*[,})\]]`)
)

// IsNowRange reports whether text is a range with the bound now.
func IsNowRange[Text string | []byte](text Text) bool {
	return len(text) >= len("[now,)") && len(text) <= maxRelativeDayLength && (text[0] == '[' || text[0] == '(') &&
		nowRangePattern.MatchString(string(text))
}

// HasTimeDomains reports whether the schema has a domain over a date or time type.
func (p *Plan) HasTimeDomains() bool { return p.schema != nil && len(p.schema.effects.timeDomains) > 0 }

// HasNowComponent reports whether text is an array, a multirange or a composite value with the component now.
func HasNowComponent[Text string | []byte](text Text) bool {
	if len(text) < len("{now}") || text[0] != '{' && text[0] != '(' || isJSONObject(text) {
		return false
	}
	for index := len("{no"); index < len(text); index++ {
		if text[index]|' ' == 'w' && text[index-1]|' ' == 'o' && text[index-2]|' ' == 'n' {
			return nowComponentPattern.MatchString(string(text))
		}
	}
	return false
}

// isJSONObject reports whether a colon follows the first quoted string of text, as in no array.
func isJSONObject[Text string | []byte](text Text) bool {
	quoteCount := 0
	for index := 1; index < len(text) && text[index] != '\\' && text[0] == '{'; index++ {
		if text[index] == '"' {
			quoteCount++
		} else if quoteCount != 1 && text[index] > ' ' {
			return quoteCount == 2 && text[index] == ':'
		}
	}
	return false
}

func (a *analyzer) addUntypedNow() {
	a.effects.addEffects(Effects{TransactionTimeRead: "the constant 'now' has no cast to a built-in date or time type"}, "")
}

// inspectNowText records a constant in node that is converted to the time, other than by isNowCast or by its neighbors' type.
func (a *analyzer) inspectNowText(node *pg.Node) {
	call, cast := node.GetFuncCall(), node.GetTypeCast()
	isArgument := func(argument *pg.Node) bool {
		return isNowConstant(argument) || isNowConstant(argument.GetNamedArgExpr().GetArg())
	}
	if text := node.GetAConst().GetSval().GetSval(); IsNowRange(text) || HasNowComponent(text) && a.schema.conversions.types.HasStructuredTimes() ||
		slices.ContainsFunc(call.GetArgs(), isArgument) && a.schema.canTakeTime(call) {
		a.addUntypedNow()
	}
	operand := cast.GetArg()
	for operand.GetTypeCast() != nil && !isNowCast(operand) {
		operand = operand.GetTypeCast().Arg
	}
	if cast == nil || isNowCast(node) || !slices.ContainsFunc(listAlternatives(operand), isNowConstant) &&
		!HasNowComponent(operand.GetAConst().GetSval().GetSval()) {
		return
	}
	if a.findCastOperand(node) != nil {
		a.addUntypedNow()
	}
}

func (s *schema) canTakeTime(call *pg.FuncCall) bool {
	if function := s.findUserFunction(call); function != nil {
		return function.takesTime
	}
	return timeArgumentPattern.MatchString(getBuiltinName(call.Funcname))
}

// textOperationPattern matches the operators and functions that give no untyped constant a date or time type, and return none.
var textOperationPattern = regexp.MustCompile(`^(!?~.*|\|\||@@|%|[-#]>>?|\?|lower|upper|btrim|concat(_ws)?|unaccent|to_char)$`)

func isTextOperation(node *pg.Node) bool {
	return textOperationPattern.MatchString(getBuiltinName(node.GetAExpr().GetName()) + getBuiltinName(node.GetFuncCall().GetFuncname()))
}

// listTypedOperands returns the operands of node to which PostgreSQL gives a common type. A subquery stands for its columns.
func listTypedOperands(node *pg.Node) []*pg.Node {
	switch typed := node.Node.(type) {
	case *pg.Node_AExpr:
		if isTextOperation(node) {
			return nil
		} else if list := typed.AExpr.Rexpr.GetList(); list != nil {
			return append([]*pg.Node{typed.AExpr.Lexpr}, list.Items...)
		}
		return []*pg.Node{typed.AExpr.Lexpr, typed.AExpr.Rexpr}
	case *pg.Node_CoalesceExpr, *pg.Node_MinMaxExpr, *pg.Node_CaseExpr:
		return listAlternatives(node)
	case *pg.Node_SubLink:
		return []*pg.Node{typed.SubLink.Testexpr, typed.SubLink.Subselect}
	case *pg.Node_FuncCall:
		if polymorphicPattern.MatchString(getBuiltinName(typed.FuncCall.Funcname)) {
			return typed.FuncCall.Args
		}
	}
	return node.GetAArrayExpr().GetElements()
}

// inspectNowOperands casts or records the constants 'now' that take their type from another operand of node.
func (a *analyzer) inspectNowOperands(level *scope, node *pg.Node) {
	if !a.effects.hasNowConstant {
		return
	}
	a.inspectTypedOperands(level, listTypedOperands(node))
	operands := []*pg.Node{node.GetCaseExpr().GetArg()}
	for _, branch := range node.GetCaseExpr().GetArgs() {
		operands = append(operands, branch.GetCaseWhen().GetExpr())
	}
	a.inspectTypedOperands(level, operands)
}

func (a *analyzer) inspectTypedOperands(level *scope, operands []*pg.Node) {
	if index := slices.IndexFunc(operands, func(operand *pg.Node) bool { return operand.GetRowExpr() != nil }); index >= 0 {
		for fieldIndex := range operands[index].GetRowExpr().Args {
			a.inspectTypedOperands(level, listFieldsAt(operands, fieldIndex))
		}
	}
	if !slices.ContainsFunc(operands, isNowConstant) {
		return
	}
	var typeNames []string
	for _, operand := range operands {
		if column := a.findOperandColumn(level, operand); column != nil && !strings.HasSuffix(column.TypeName, "[]") {
			typeNames = appendDistinct(typeNames, getTimeTypeName(column))
		} else if a.canBeTime(level, operand) {
			a.addUntypedNow()
		}
	}
	if len(typeNames) > 1 {
		a.addUntypedNow()
	}
	for _, operand := range operands {
		if len(typeNames) == 1 {
			a.castNowConstant(operand, typeNames[0])
		}
	}
}

// castNowConstant makes the type of node explicit, if it is 'now' and typeName is not empty.
func (a *analyzer) castNowConstant(node *pg.Node, typeName string) {
	if isNowConstant(node) && typeName != "" {
		node.Node = a.parseExpression("'now'::" + typeName).GetNode()
	}
}

// listFieldsAt replaces each row constructor among operands by its field at index.
func listFieldsAt(operands []*pg.Node, index int) (fields []*pg.Node) {
	for _, operand := range operands {
		if row := operand.GetRowExpr(); row == nil {
			fields = append(fields, operand)
		} else if index < len(row.Args) {
			fields = append(fields, row.Args[index])
		}
	}
	return fields
}

// findOperandColumn returns the table column that operand certainly is, or nil.
func (a *analyzer) findOperandColumn(level *scope, operand *pg.Node) *catalog.Column {
	resolved, owner := level.resolveColumn(operand)
	if resolved != nil {
		return resolved.column
	}
	// The scope of RETURNING and of ON CONFLICT has no sources. A FROM item could have another column of the same name.
	if owner != nil && owner.sources == nil && a.writtenTable != nil && a.fromItemCount == 0 {
		return a.writtenTable.FindColumn(deriveColumnName(operand))
	}
	return nil
}

// getTimeTypeName returns the date or time type of column or of its domain, without a precision, or "". column may be nil.
func getTimeTypeName(column *catalog.Column) string {
	if column == nil || !timeColumnPattern.MatchString(cmp.Or(column.BaseTypeName, column.TypeName)) {
		return ""
	}
	return typeModifierPattern.ReplaceAllString(cmp.Or(column.BaseTypeName, column.TypeName), "")
}

// canBeTime reports whether a part of expression, or of its subqueries, is not known to have another type than a date or time.
func (a *analyzer) canBeTime(level *scope, expression *pg.Node) (isPossible bool) {
	walkNodes(func(node *pg.Node) bool {
		column, call := a.findOperandColumn(level, node), node.GetFuncCall()
		typeName := getBuiltinName(node.GetTypeCast().GetTypeName().GetNames())
		isPossible = isPossible || isTimeRead(node) || node.GetSelectStmt() != nil ||
			slices.Contains(timeTypeNames, typeName) || slices.Contains(a.schema.effects.timeDomains, typeName) ||
			call != nil && !isTextOperation(node) && (a.schema.findUserFunction(call) != nil || a.schema.canTakeTime(call)) ||
			node.GetColumnRef() != nil && (column == nil || timeArgumentPattern.MatchString(column.BaseTypeName+column.TypeName))
		return !isPossible && typeName != "text" && typeName != "varchar" && !isTextOperation(node)
	}, expression)
	return isPossible
}

// inspectStarDefaults gives an INSERT without a column list the names that its * stands for, if it omits columns, whose
// defaults can read the time. rows is the output of its query.
func (a *analyzer) inspectStarDefaults(insert *pg.InsertStmt, table *catalog.Table, rows *source) {
	if _, isComplete := listInsertedColumns(insert, table); isComplete || len(rows.columns) >= len(table.Columns) {
		return
	}
	if rows.isIncomplete || containsNode(isFieldExpansion, insert.SelectStmt.GetSelectStmt().GetTargetList()...) {
		if len(a.schema.findDefinition(table).TimeDefaults) > 0 {
			a.effects.addEffects(Effects{TransactionTimeRead: "an INSERT without a column list can use a default that reads the time"}, "")
		}
		return
	}
	for _, column := range table.Columns[:len(rows.columns)] {
		insert.Cols = append(insert.Cols, pg.MakeResTargetNodeWithName(column.Name, 0))
	}
	a.inspectEffects(&pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: insert}})
}

// isFieldExpansion reports whether node is (value).*, whose number of columns is unknown.
func isFieldExpansion(node *pg.Node) bool { return node.GetAIndirection() != nil && isStar(node) }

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

package sqlroute

import (
	"cmp"
	"regexp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/sql/storedcode"
)

// A conversion of the text 'now' reads the shard's own time. timecast.go gives most casts the transaction's time instead.
// For the other conversions, a statement with a shared time tests the operand, and stored code needs the proof of package storedcode.
// The shards also check the stored rows, for compiled functions and dynamic SQL. See journal/decisions/converted-now.md.

// inspectTextConversion records node unless it converts only constants and parameters, whose values the router sees.
func (a *analyzer) inspectTextConversion(node *pg.Node) {
	switch typed := node.Node.(type) {
	case *pg.Node_FuncCall:
		a.effects.CanConvertText = a.effects.CanConvertText || len(typed.FuncCall.Args) > 0 || a.schema.findUserFunction(typed.FuncCall) != nil
		if name := deriveColumnName(node); storedcode.IsInputFunction(name) {
			a.effects.addEffects(Effects{TransactionTimeRead: "function " + name + " can convert the text 'now' to a time"}, "")
		}
	case *pg.Node_TypeCast:
		operand := typed.TypeCast.Arg
		a.effects.CanConvertText = a.effects.CanConvertText || operand.GetAConst() == nil && operand.GetParamRef() == nil
	case *pg.Node_RangeTableFunc, *pg.Node_JsonTable, *pg.Node_JsonFuncExpr:
		a.effects.CanConvertText = true
	}
	if a.findCastOperand(node) == nil && a.listConvertedOperands(node) != nil {
		a.addConvertedOperands(a.expandedViews != nil)
		if containsNode(isComputingPath, node) {
			a.effects.addEffects(Effects{TransactionTimeRead: "the path of XMLTABLE or of a JSON query can compute the text 'now' for a time"}, "")
		}
	}
}

// inspectCastOperands is inspectTextConversion for a cast, whose operands can be columns of level.
func (a *analyzer) inspectCastOperands(level *scope, node *pg.Node) {
	operand := a.findCastOperand(node)
	if operand == nil {
		return
	}
	for _, element := range listCastElements(operand) {
		if column := a.findOperandColumn(level, element); column != nil {
			a.operandColumns[element] = column
		} else if a.canBeWholeRow(node, element) && deriveRowName(element) != storedcode.FormatTypeName(node.GetTypeCast().TypeName) {
			a.effects.addEffects(Effects{TransactionTimeRead: "the cast of a whole row can convert the text 'now' to a time"}, "")
		}
	}
	if a.listConvertedOperands(node) != nil {
		a.addConvertedOperands(a.viewDepth > 0)
	}
}

// inspectAttributeCast records that (value).name is a cast if value is a scalar.
func (a *analyzer) inspectAttributeCast(name string) {
	if types := a.schema.conversions.types; types.GetContent(name) == storedcode.DateOnly {
		a.effects.readsDate = true
	} else if types.IsCastFunction(name) {
		a.effects.addEffects(Effects{TransactionTimeRead: "field " + name + " can be a cast of the text 'now' to a time"}, "")
	}
}

// findCastOperand returns the operand of node if that is a cast, in either syntax, to a type that can contain a time.
func (a *analyzer) findCastOperand(node *pg.Node) *pg.Node {
	types, cast, call := a.schema.conversions.types, node.GetTypeCast(), node.GetFuncCall()
	switch {
	case cast != nil && types.GetContent(storedcode.FormatTypeName(cast.TypeName)) != storedcode.NoTime:
		return cast.Arg
	case len(call.GetArgs()) == 1 && a.schema.findUserFunction(call) == nil && types.IsCastFunction(deriveColumnName(node)):
		return call.Args[0]
	}
	return nil
}

// listCastElements returns the parts of operand to which a cast applies one by one.
func listCastElements(operand *pg.Node) (elements []*pg.Node) {
	if operand.GetAArrayExpr() == nil && operand.GetRowExpr() == nil {
		return []*pg.Node{operand}
	}
	for _, element := range slices.Concat(operand.GetAArrayExpr().GetElements(), operand.GetRowExpr().GetArgs()) {
		elements = append(elements, listCastElements(element)...)
	}
	return elements
}

// canBeWholeRow reports whether element of the cast node can be an anonymous row, which could no longer be cast after a test.
func (a *analyzer) canBeWholeRow(node, element *pg.Node) bool {
	cast := node.GetTypeCast()
	return cast != nil && (isStar(element) || element == cast.Arg && len(element.GetColumnRef().GetFields()) == 1 && a.operandColumns[element] == nil) &&
		a.schema.conversions.types.CanBeNowText(storedcode.FormatTypeName(cast.TypeName))
}

func deriveRowName(row *pg.Node) string {
	if fields := row.GetColumnRef().GetFields(); fields != nil {
		return getString(fields[max(0, len(fields)-2)])
	}
	return ""
}

// addConvertedOperands records that listConvertedOperands has a result for a node of the statement or of a view.
func (a *analyzer) addConvertedOperands(isInView bool) {
	if a.hasConvertedOperand = true; isInView {
		a.hasViewTimeCast = true
	} else {
		a.effects.hasTimeText = true
	}
	a.effects.TestsOperands = true
}

var (
	// plainXMLPathPattern matches the paths that only select nodes.
	plainXMLPathPattern = regexp.MustCompile(`^(?:[\w\s./@:*-]|text\(\)|\[[^\[\]]*\])*$`)
	nowWordPattern      = regexp.MustCompile(`(?i)\bnow\b|\\`)
)

// isComputingPath reports whether node has a path whose result need not be a part of the document.
func isComputingPath(node *pg.Node) bool {
	if path := node.GetRangeTableFuncCol().GetColexpr(); path != nil {
		return path.GetAConst() == nil && path.GetTypeCast().GetArg().GetAConst() == nil ||
			!plainXMLPathPattern.MatchString(cmp.Or(path.GetAConst(), path.GetTypeCast().GetArg().GetAConst()).GetSval().GetSval())
	}
	return containsNode(func(part *pg.Node) bool { return nowWordPattern.MatchString(part.GetAConst().GetSval().GetSval()) },
		node.GetJsonFuncExpr().GetPathspec(), node.GetJsonTable().GetPathspec().GetString_(), node.GetJsonTableColumn().GetPathspec().GetString_())
}

// convertedOperand is an expression whose text, or whose parts in format, a conversion can read as a time.
type convertedOperand struct {
	node *pg.Node
	// format is the argument of pgrekey.refuse_now_text, and typeSQL the type that the conversion gives a constant or a parameter.
	format, typeSQL string
}

// listConvertedOperands returns those of node, unless analyzer.shareTimeInCasts handles it.
func (a *analyzer) listConvertedOperands(node *pg.Node) (operands []convertedOperand) {
	hasTime := func(typeName string) bool {
		return a.schema.conversions.types.GetContent(typeName) != storedcode.NoTime
	}
	addJSON := func(context *pg.JsonValueExpr, arguments []*pg.Node) {
		operands = append(operands, convertedOperand{context.RawExpr, "json", "pg_catalog.jsonb"})
		for _, argument := range arguments {
			operands = append(operands, convertedOperand{argument.GetJsonArgument().Val.RawExpr, "json", "pg_catalog.text"})
		}
	}
	if operand := a.findCastOperand(node); operand != nil {
		return a.listCastOperands(node, operand)
	}
	switch typed := node.Node.(type) {
	case *pg.Node_FuncCall:
		arguments, name := typed.FuncCall.Args, deriveColumnName(node)
		if len(arguments) > 1 && storedcode.IsPopulateFunction(name) && hasTime(storedcode.FormatTypeName(arguments[0].GetTypeCast().GetTypeName())) {
			return a.listDocumentOperands(name, arguments[1])
		}
	case *pg.Node_AExpr:
		if names := typed.AExpr.Name; len(names) > 0 && getString(names[len(names)-1]) == "#=" {
			return a.listDocumentOperands("", typed.AExpr.Rexpr)
		}
	case *pg.Node_RangeFunction:
		for call, columns := range storedcode.ListRecordColumns(typed.RangeFunction) {
			if name := getString(call.Funcname[len(call.Funcname)-1]); slices.ContainsFunc(storedcode.ListColumnTypes(columns), hasTime) {
				operands = append(operands, a.listDocumentOperands(name, call.Args[min(1, len(call.Args)-1)])...)
			}
		}
	case *pg.Node_RangeTableFunc:
		if slices.ContainsFunc(storedcode.ListColumnTypes(typed.RangeTableFunc.Columns), hasTime) {
			return []convertedOperand{{typed.RangeTableFunc.Docexpr, "xml", "pg_catalog.xml"}}
		}
	case *pg.Node_JsonTable:
		if slices.ContainsFunc(storedcode.ListColumnTypes(typed.JsonTable.Columns), hasTime) {
			addJSON(typed.JsonTable.ContextItem, typed.JsonTable.Passing)
		}
	case *pg.Node_JsonFuncExpr:
		if typeName := typed.JsonFuncExpr.GetOutput().GetTypeName(); typeName != nil && hasTime(storedcode.FormatTypeName(typeName)) {
			addJSON(typed.JsonFuncExpr.ContextItem, typed.JsonFuncExpr.Passing)
		}
	}
	return operands
}

// listCastOperands omits constants and parameters, whose values the router sees, and what certainly is no text.
func (a *analyzer) listCastOperands(node, operand *pg.Node) (operands []convertedOperand) {
	if cast := node.GetTypeCast(); a.canCastNowText(cast) && a.countCastLevels(cast) <= maxTestedCastLevels && !a.testsEveryCast {
		return nil
	}
	for _, element := range listCastElements(operand) {
		typeName, call := storedcode.FormatTypeName(element.GetTypeCast().GetTypeName()), element.GetFuncCall()
		if column := a.operandColumns[element]; column != nil {
			typeName = column.TypeName
		}
		isTimeCall := call != nil && a.schema.findUserFunction(call) == nil && storedcode.IsTimeFunction(getBuiltinName(call.Funcname))
		if element.GetAConst() == nil && element.GetParamRef() == nil && element.GetNamedArgExpr() == nil && !isStar(element) && !isTimeRead(element) &&
			!isTimeCall && !a.canBeWholeRow(node, element) && a.schema.conversions.types.CanBeNowText(typeName) {
			operands = append(operands, convertedOperand{node: element, format: "text"})
		}
	}
	return operands
}

var jsonFunctionPattern = regexp.MustCompile(`^jsonb?`)

// listDocumentOperands takes the name of the function that converts document, or "" for the operator of hstore.
func (a *analyzer) listDocumentOperands(functionName string, document *pg.Node) []convertedOperand {
	typeSQL := a.schema.conversions.hstoreTypeSQL
	if typeName := jsonFunctionPattern.FindString(functionName); typeName != "" {
		typeSQL = "pg_catalog." + typeName
	}
	if typeSQL == "" {
		return nil
	}
	return []convertedOperand{{document, "json", typeSQL}}
}

// testConvertedOperands makes statement fail if such an operand has the text 'now'. Result columns keep their names.
func (a *analyzer) testConvertedOperands(statement *pg.Node) (isChanged bool) {
	if !a.hasConvertedOperand {
		return false
	}
	operands, columnNames := map[*pg.Node]convertedOperand{}, map[*pg.ResTarget]string{}
	walkNodes(func(node *pg.Node) bool {
		if target := node.GetResTarget(); target != nil && target.Name == "" {
			columnNames[target] = deriveCastName(target.Val)
		}
		for _, operand := range a.listConvertedOperands(node) {
			operands[operand.node] = operand
		}
		return node.GetIndexElem() == nil // A conflict target must equal its index's expression.
	}, statement)
	for node, operand := range operands {
		argument := &pg.Node{Node: node.Node}
		if node.GetAConst() != nil || node.GetParamRef() != nil {
			argument = a.parseExpression("NULL::" + operand.typeSQL)
			argument.GetTypeCast().Arg.Node = node.Node
		}
		node.Node = a.parseExpression("pgrekey." + operandTestName + "(NULL, '" + operand.format + "')").Node
		node.GetFuncCall().Args[0] = argument
	}
	for target, name := range columnNames {
		if deriveCastName(target.Val) == operandTestName {
			target.Name = name
		}
	}
	return len(operands) > 0
}

const operandTestName = "refuse_now_text"

// deriveCastName is deriveColumnName for an expression that can be a cast of any operand. It returns the name of the type if it knows no other.
func deriveCastName(node *pg.Node) string {
	operand, name := node, ""
	for {
		if cast := operand.GetTypeCast(); cast != nil {
			operand, name = cast.Arg, cmp.Or(name, storedcode.FormatTypeName(cast.TypeName))
		} else if inner := cmp.Or(operand.GetCollateClause().GetArg(), operand.GetCaseExpr().GetDefresult()); inner != nil {
			if operand.GetCaseExpr() != nil {
				name = cmp.Or(name, "case")
			}
			operand = inner
		} else if targets := operand.GetSubLink().GetSubselect().GetSelectStmt().GetTargetList(); len(targets) == 1 {
			return cmp.Or(targets[0].GetResTarget().Name, deriveCastName(targets[0].GetResTarget().Val))
		} else if indirection := operand.GetAIndirection(); indirection != nil {
			for _, step := range slices.Backward(indirection.Indirection) {
				if step.GetString_() != nil {
					return getString(step)
				}
			}
			operand = indirection.Arg
		} else {
			break
		}
	}
	if own := deriveColumnName(operand); own != "" && own != unnamedColumn {
		return own
	}
	return cmp.Or(name, unnamedColumn)
}

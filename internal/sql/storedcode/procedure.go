package storedcode

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// procedureWalker adds the statements of one PL/pgSQL function.
type procedureWalker struct {
	*routine
	datums []jsonNode
}

const statementPrefix = "PLpgSQL_stmt_"

// plainStatements run only their expressions and nested statements.
var plainStatements = strings.Fields("assert block call case close exit if loop open perform raise return_query while")

func (r *routine) addProcedureBody(source string) {
	body := r.parsedBodies[r.function]
	if body == nil {
		var err error
		if body, err = parseProcedureBody(r.function, source); err != nil {
			r.addSyntaxError(err, source+" "+r.function.ResultTypeName)
			return
		}
		r.parsedBodies[r.function] = body
	}
	w := procedureWalker{routine: r, datums: body.Datums}
	w.declareVariables(body.declarations)
	for _, declared := range body.declarations {
		if declared.defaultSQL != "" && !strings.EqualFold(declared.defaultSQL, "null") {
			w.addAssignment(assignmentTarget{variable: r.variables[declared.name]}, declared.defaultSQL)
		}
	}
	for _, datum := range body.Datums {
		if _, fields := unwrapNode(datum); fields["cursor_explicit_expr"] != nil {
			w.walkTree(fields)
			if index := getInteger(fields, "cursor_explicit_argrow"); index >= 0 {
				w.assignResult(w.datums[index], &tuple{isOpen: true})
			}
		}
	}
	w.walkTree(body.Action)
}

func (w procedureWalker) declareVariables(declarations []declaration) {
	if w.function.IsTrigger {
		for _, input := range w.newInputScope().relations {
			w.declareVariable(input.name, w.summary.Code.Table).assignValue(w.locals.addVersion(), Value{composite: input.columns})
		}
	}
	for _, declared := range declarations {
		if declared.aliasedName == "" {
			w.declareVariable(declared.name, declared.typeName)
		}
	}
	for _, datum := range w.datums { // Loops and cursors declare variables too.
		_, fields := unwrapNode(datum)
		if name, _ := fields["refname"].(string); w.variables[name] == nil {
			_, datatype := unwrapNode(fields["datatype"])
			typeName, _ := datatype["typname"].(string)
			*w.declareVariable(name, "").fields.variableRow.variableType = cmp.Or(typeName, recordTypeName)
		}
	}
	for _, declared := range declarations {
		if declared.aliasedName == "" {
			continue
		}
		if w.variables[declared.name] != nil {
			w.addUnknownCause("declares " + declared.name + " both as an alias and as another variable")
			continue
		}
		w.variables[declared.name] = w.variables[declared.aliasedName]
	}
}

// unwrapNode splits an object of the form {"type": {fields}}.
func unwrapNode(tree any) (nodeType string, fields jsonNode) {
	wrapper, _ := tree.(jsonNode)
	for nodeType, content := range wrapper {
		fields, _ = content.(jsonNode)
		return nodeType, fields
	}
	return "", nil
}

func getInteger(fields jsonNode, name string) int {
	number, _ := fields[name].(float64)
	return int(number)
}

// getQuery returns the text of a PLpgSQL_expr.
func getQuery(expression any) string {
	_, fields := unwrapNode(expression)
	query, _ := fields["query"].(string)
	return query
}

// walkTree adds every statement and expression in tree.
func (w procedureWalker) walkTree(tree any) {
	elements, _ := tree.([]any)
	for _, element := range elements {
		w.walkTree(element)
	}
	if elements != nil {
		w.currentVersion = nil
	}
	object, _ := tree.(jsonNode)
	for _, name := range slices.Sorted(maps.Keys(object)) {
		switch fields, _ := object[name].(jsonNode); {
		case strings.HasPrefix(name, statementPrefix):
			w.addProcedureStatement(strings.TrimPrefix(name, statementPrefix), fields)
		case name != "PLpgSQL_expr":
			w.walkTree(object[name])
		case getInteger(fields, "parseMode") == 0:
			w.addSQL(nil, getQuery(object))
		default:
			w.addSQL(nil, "SELECT "+getQuery(object))
		}
	}
}

func (w procedureWalker) addProcedureStatement(kind string, fields jsonNode) {
	if kind == "assign" {
		w.addAssignmentStatement(w.listTargets(w.datums[getInteger(fields, "varno")])[0], getQuery(fields["expr"]))
		return
	}
	w.currentVersion = nil
	unknownResult := &tuple{isOpen: true}
	switch {
	case kind == "dynexecute", kind == "dynfors", fields["dynquery"] != nil:
		w.addUnknownCause("runs dynamic SQL")
		for _, name := range []string{"target", "var"} {
			if fields[name] != nil {
				w.assignResult(fields[name], w.addConstantQuery(getQuery(fields["query"])))
			}
		}
		w.walkTree(fields)
	case kind == "execsql":
		w.assignResult(fields["target"], w.addSQL(nil, getQuery(fields["sqlstmt"])))
	case kind == "fors":
		w.assignResult(fields["var"], w.addSQL(nil, getQuery(fields["query"])))
		w.walkTree(fields["body"])
	case kind == "return":
		w.addReturn(getQuery(fields["expr"]))
		w.addResultConversion(w.resolveSQL(w.getReturnedSQL(fields)))
	case kind == "return_next":
		w.addResultConversion(w.addSQL(nil, "SELECT "+w.getReturnedSQL(fields)).getValue(0))
	case kind == "getdiag":
		items, _ := fields["diag_items"].([]any)
		for _, item := range items {
			_, itemFields := unwrapNode(item)
			w.assignResult(w.datums[getInteger(itemFields, "target")], unknownResult)
		}
	case kind == "foreach_a":
		w.walkTree(fields)
		elements := Value{valueType: valueType{operands: []Value{w.resolveSQL(getQuery(fields["expr"]))}}}
		w.assignResult(w.datums[getInteger(fields, "varno")], &tuple{names: []string{""}, values: []Value{elements}, isOpen: true})
	case kind == "fetch", kind == "forc", kind == "fori":
		w.assignResult(fields["target"], unknownResult)
		w.assignResult(fields["var"], unknownResult)
		w.walkTree(fields)
	case slices.Contains(plainStatements, kind):
		w.summary.HasExceptionHandler = w.summary.HasExceptionHandler || fields["exceptions"] != nil
		w.walkTree(fields)
	default:
		w.addUnknownCause("runs " + strings.ToUpper(kind))
	}
}

// addConstantQuery returns the result of EXECUTE expression, which is unknown unless that is a string without parameters.
func (w procedureWalker) addConstantQuery(expression string) *tuple {
	for _, statement := range w.parseSQL("SELECT " + expression) {
		targets := statement.GetSelectStmt().GetTargetList()
		if len(targets) == 1 {
			if sql := targets[0].GetResTarget().GetVal().GetAConst().GetSval().GetSval(); sql != "" && !strings.Contains(sql, "$") {
				return w.newRoutine(w.location).addSQL(nil, sql)
			}
		}
	}
	return &tuple{isOpen: true}
}

// getReturnedSQL returns the expression of RETURN or RETURN NEXT, which is NULL for output arguments.
func (w procedureWalker) getReturnedSQL(fields jsonNode) string {
	return cmp.Or(getQuery(fields["expr"]), "NULL")
}

// resolveSQL returns the value of an expression that the summary already has.
func (w procedureWalker) resolveSQL(expression string) Value {
	for _, statement := range w.parseSQL("SELECT " + expression) {
		if result := w.subqueries[statement.GetSelectStmt()].result; result != nil {
			return result.getValue(0)
		}
	}
	return Value{valueType: valueType{name: anyNumberType}}
}

func (w procedureWalker) addReturn(expression string) {
	result, isTrigger := w.findVariable("new")
	if !isTrigger || !strings.EqualFold(expression, "new") {
		result = w.addSQL(nil, "SELECT "+expression).getValue(0)
	}
	if w.function.IsTrigger && strings.EqualFold(expression, "null") {
		w.summary.ResultRow.addVersion()
	} else if w.function.IsTrigger {
		// PostgreSQL takes the fields by index.
		returned := variable{fields: newTableTuple(w.summary.Table, w.summary.ResultRow)}
		returned.fields.variableRow = w.summary.ResultRow
		returned.assignValue(w.locals.addVersion(), result)
	}
}

// addAssignmentStatement takes "target := expression".
func (w procedureWalker) addAssignmentStatement(target assignmentTarget, sql string) {
	tokens := scanTokens(sql)
	operatorIndex := findToken(tokens, ":=", "=")
	expression := getSource(sql, tokens[min(operatorIndex+1, len(tokens)):])
	if operatorIndex == 1 || operatorIndex == 3 && target.field != "" {
		w.addAssignment(target, expression)
		return
	}
	// The target has a label, a subscript or a nested field.
	w.addSQL(nil, "SELECT "+getSource(sql, tokens[:operatorIndex]))
	w.addAssignmentConversion(target, w.addSQL(nil, "SELECT "+expression).getValue(0), false)
	w.currentVersion = nil
	w.assignTarget(target, Value{})
}

func (w procedureWalker) addAssignment(target assignmentTarget, expression string) {
	earlierUseCount := w.useCount
	value := w.addSQL(nil, "SELECT "+expression).getValue(0)
	if w.useCount > earlierUseCount { // The expression can use the variables between two assignments.
		w.currentVersion = nil
	}
	w.addAssignmentConversion(target, value, false)
	w.assignTarget(target, value)
}

// assignResult assigns a row of result to datum, which can be nil.
func (w procedureWalker) assignResult(datum any, result *tuple) {
	w.currentVersion = nil
	targets := w.listTargets(datum)
	for index, target := range targets {
		value := result.getValue(index)
		if len(targets) == 1 {
			value.composite = result
		}
		w.addAssignmentConversion(target, value, len(targets) == 1)
		w.assignTarget(target, value)
	}
	w.currentVersion = nil
}

func (w procedureWalker) listTargets(datum any) (targets []assignmentTarget) {
	switch nodeType, fields := unwrapNode(datum); nodeType {
	case "PLpgSQL_var", "PLpgSQL_rec":
		name, _ := fields["refname"].(string)
		return []assignmentTarget{{variable: w.variables[name]}}
	case "PLpgSQL_recfield":
		targets = w.listTargets(w.datums[getInteger(fields, "recparentno")])
		targets[0].field, _ = fields["fieldname"].(string)
	case "PLpgSQL_row":
		members, _ := fields["fields"].([]any)
		for _, member := range members {
			memberFields, _ := member.(jsonNode)
			targets = append(targets, w.listTargets(w.datums[getInteger(memberFields, "varno")])...)
		}
	}
	return targets
}

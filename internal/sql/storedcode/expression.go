package storedcode

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/sql/syntax"
)

// addExpressions adds the subqueries and the calls in nodes.
func (r *routine) addExpressions(current *scope, nodes ...*pg.Node) {
	syntax.WalkNodes(func(node *pg.Node) bool {
		switch typed := node.Node.(type) {
		case *pg.Node_SelectStmt:
			r.addSelect(current, typed.SelectStmt)
			return false
		case *pg.Node_FuncCall:
			r.addCall(current, listNames(typed.FuncCall.Funcname), typed.FuncCall.Args)
		case *pg.Node_ColumnRef:
			names := listNames(typed.ColumnRef.Fields)
			if r.summary.ReadNames = append(r.summary.ReadNames, names[len(names)-1]); len(names) > 1 {
				r.addAttributeCalls(r.resolveQualifier(current, names[:len(names)-1]), names[len(names)-1:], true)
			}
		case *pg.Node_AIndirection:
			r.addAttributeCalls(r.resolveValue(current, typed.AIndirection.Arg).composite, listNames(typed.AIndirection.Indirection), false)
		}
		return true
	}, nodes...)
	r.addExpressionConversions(current, nodes)
}

// addAttributeCalls adds the functions that the notation operand.name can call.
func (r *routine) addAttributeCalls(operand *tuple, names []string, isRow bool) {
	for _, name := range names {
		_, isColumn := operand.findColumn(name)
		for _, function := range r.functions[name] {
			if !isColumn && function.ArgumentCount > 0 && (function.TakesRow || !isRow) {
				r.addCall(nil, []string{function.Schema, name}, nil)
			}
		}
		operand = nil
	}
}

// resolveValue returns the origin of an expression, and adds nothing to the summary.
func (r *routine) resolveValue(current *scope, node *pg.Node) Value {
	switch typed := node.GetNode().(type) {
	case *pg.Node_ColumnRef:
		return r.resolveName(current, listNames(typed.ColumnRef.Fields))
	case *pg.Node_ParamRef:
		value, _ := r.findVariable(formatParameter(int(typed.ParamRef.Number)))
		return value
	case *pg.Node_AIndirection:
		if steps := typed.AIndirection.Indirection; len(steps) == 1 && steps[0].GetAIndices() == nil {
			return selectField(r.resolveValue(current, typed.AIndirection.Arg).composite, listNames(steps)[0])
		}
	case *pg.Node_TypeCast:
		if target := typed.TypeCast.TypeName; target.Typmods == nil && target.ArrayBounds == nil {
			operand := r.resolveValue(current, typed.TypeCast.Arg)
			typeName, castType := strings.Join(listNames(target.Names), "."), resolveCastType(target, operand)
			if typeName == wrappedCastType {
				return operand
			} else if isJSONType(typeName) {
				return Value{document: operand.document, valueType: castType}
			}
			return Value{Row: operand.Row, Field: operand.Field, CastTypes: append(slices.Clip(operand.CastTypes), typeName), valueType: castType}
		}
	case *pg.Node_CoalesceExpr:
		return r.resolveCoalesce(current, typed.CoalesceExpr.Args)
	case *pg.Node_CaseExpr:
		return r.resolveCase(current, typed.CaseExpr)
	}
	value := r.resolveJSON(current, node)
	if value.Row == nil && value.valueType.name == "" && value.valueType.operands == nil {
		value.valueType = r.resolveType(current, node)
	}
	return value
}

// selectField returns a column of operand, or the whole row for the name "", which stands for *.
func selectField(operand *tuple, name string) Value {
	if name == "" {
		return Value{composite: operand}
	}
	value, _ := operand.findColumn(name)
	return value
}

// prefersColumns reports whether a column hides a variable. In PL/pgSQL, a setting decides.
func (r *routine) prefersColumns() bool { return r.function == nil || r.function.Language == "sql" }

func (r *routine) resolveName(current *scope, names []string) Value {
	qualifier, name := splitName(names)
	variableValue, isVariable := r.findVariable(name)
	if len(names) > 1 {
		operand := r.resolveQualifier(current, names[:len(names)-1])
		if operand == nil && len(names) == 2 && r.function != nil && qualifier == r.function.Name {
			return variableValue
		}
		return selectField(operand, name)
	}
	if name == "" {
		return Value{composite: current.expandStar()}
	}
	column, canBeColumn := current.findColumn(name)
	switch wholeRow := current.findRelation(name); {
	case isVariable && !canBeColumn && wholeRow == nil:
		return variableValue
	case isVariable && !r.prefersColumns():
		return Value{}
	case canBeColumn:
		return column
	default:
		return Value{composite: wholeRow}
	}
}

// resolveQualifier returns the columns of the relation or the variable before a dot, or nil.
func (r *routine) resolveQualifier(current *scope, names []string) *tuple {
	if len(names) > 1 {
		return nil
	}
	columns := current.findRelation(names[0])
	switch value, isVariable := r.findVariable(names[0]); {
	case columns == nil:
		return value.composite
	case isVariable && !r.prefersColumns():
		return &tuple{isOpen: true}
	}
	return columns
}

// resolveChoice returns a value that is one of branches. Expressions with the same selector, unless that is empty, take the same branch.
func (r *routine) resolveChoice(selector string, branches []Value) Value {
	row := r.choices[selector]
	if row == nil || selector == "" {
		row = &Row{}
		for range branches {
			row.addVersion()
		}
		r.choices[selector] = row
	}
	field := strconv.Itoa(len(row.Versions[0].Fields))
	var composites, documents []*tuple
	for index, branch := range branches {
		row.Versions[index].Fields[field] = branch
		composites, documents = append(composites, branch.composite), append(documents, branch.document)
	}
	choice := Value{Row: row, Field: field}
	if !slices.Contains(composites, nil) {
		choice.composite = uniteTuples(composites...)
	}
	if !slices.Contains(documents, nil) {
		choice.document = uniteTuples(documents...)
	}
	return choice
}

// resolveCoalesce knows that the NOT NULL columns of NEW, or of OLD, are null together.
func (r *routine) resolveCoalesce(current *scope, arguments []*pg.Node) Value {
	var branches []Value
	var recordNames []string
	for _, argument := range arguments {
		branch := r.resolveValue(current, argument)
		branches = append(branches, branch)
		for _, name := range []string{"new", "old"} {
			if record := r.variables[name]; record != nil && r.function.IsTrigger && r.summary.Table != nil && record.fields.variableRow == branch.Row {
				if column := r.summary.Table.FindColumn(branch.Field); column != nil && !column.IsNullable {
					recordNames = append(recordNames, name)
				}
			}
		}
	}
	if len(recordNames) < len(branches) {
		recordNames = nil
	}
	return r.resolveChoice(strings.Join(recordNames, ","), branches)
}

// resolveCase knows that comparisons of TG_OP with equal constants have equal results.
func (r *routine) resolveCase(current *scope, expression *pg.CaseExpr) Value {
	var branches []Value
	var conditions []string
	for _, node := range expression.Args {
		branch := node.GetCaseWhen()
		branches = append(branches, r.resolveValue(current, branch.Result))
		operand, operator, constant := expression.Arg, []string{"="}, branch.Expr
		if comparison := branch.Expr.GetAExpr(); operand == nil && comparison.GetKind() == pg.A_Expr_Kind_AEXPR_OP {
			operand, operator, constant = comparison.Lexpr, listNames(comparison.Name), comparison.Rexpr
		}
		_, canBeColumn := current.findColumn("tg_op")
		if text := constant.GetAConst().GetSval(); text != nil && !canBeColumn && r.variables["tg_op"] == nil &&
			slices.Equal(listNames(operand.GetColumnRef().GetFields()), []string{"tg_op"}) {
			conditions = append(conditions, fmt.Sprintf("%s %q", operator, text.Sval))
		}
	}
	if expression.Defresult != nil {
		branches, conditions = append(branches, r.resolveValue(current, expression.Defresult)), append(conditions, "else")
	}
	if len(conditions) < len(branches) {
		conditions = nil
	}
	return r.resolveChoice(strings.Join(conditions, ","), branches)
}

// resolveTargets returns the columns of a select list, a VALUES row or a row constructor.
func (r *routine) resolveTargets(current *scope, targets []*pg.Node) *tuple {
	result := &tuple{}
	for _, expression := range targets {
		var name string
		if target := expression.GetResTarget(); target != nil {
			name, expression = target.Name, target.Val
		}
		value := r.resolveValue(current, expression)
		steps := slices.Concat(expression.GetColumnRef().GetFields(), expression.GetAIndirection().GetIndirection())
		if len(steps) > 0 && steps[len(steps)-1].GetAStar() != nil {
			result.addColumns(value.composite)
			continue
		}
		if name == "" {
			_, name = splitName(listNames(append(steps, expression.GetFuncCall().GetFuncname()...)))
		}
		result.addColumn(name, value)
	}
	return result
}

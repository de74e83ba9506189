package storedcode

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// This file derives as much of the type of an expression as timeconversion.go needs. Any form that it does not list has an unknown type.

// valueType describes the type of a Value that is no copy of a field.
type valueType struct {
	// name stands for the type, or for another with the same TimeContent and the same result of CanBeNowText.
	name string
	// operands is set if the text of the value consists of the texts of these, or if the value has the type of one of them.
	operands []Value
	// isConcatenation is true if the text can consist of several operands.
	isConcatenation bool
	// fields is set for a row constructor.
	fields *tuple
}

const (
	anyTimeType   = "timestamptz"
	anyNumberType = "numeric"
	unknownType   = "%"
	// settingTypePrefix precedes the name of a setting in the type of its value.
	settingTypePrefix = "%setting "
)

var (
	// timeFunctionPattern matches built-in functions whose result is a time, an interval or a number.
	timeFunctionPattern = regexp.MustCompile(`^(now|(transaction|statement|clock|to|uuid_extract|pg_xact_commit)_timestamp|timeofday|timezone|to_date|age|` +
		`date_(trunc|bin|add|subtract|part)|extract|make_(date|time|timestamp|timestamptz|interval)|generate_series|count|sum|avg|round|floor|ceil|` +
		`date|time(stamp)?(tz)?|(ts|tstz|date)(multi)?range|range_(agg|intersect_agg|merge)|pg_postmaster_start_time)$`)
	// transparentFunctionPattern matches built-in functions whose arguments are valueType.operands.
	transparentFunctionPattern = regexp.MustCompile(
		`^(min|max|lower|upper|unnest|array_(agg|append|prepend|cat|remove)|lag|lead|(first|last|nth|any)_value|to_char|concat|to_jsonb?|jsonb?_build_(object|array))$`)
	// harmlessStringPattern matches a string that no concatenation turns into 'now', and those that the router finds in the code's text.
	harmlessStringPattern = regexp.MustCompile(`(?i)^([^w]*|now|tomorrow)$`)
)

// IsTimeFunction reports whether the built-in function called name returns a time, an interval or a number.
func IsTimeFunction(name string) bool { return timeFunctionPattern.MatchString(name) }

// resolveType returns the type of an expression whose origin resolveValue does not know.
func (r *routine) resolveType(current *scope, node *pg.Node) valueType {
	resolveOperands := func(nodes ...*pg.Node) (result valueType) {
		result.operands = []Value{{valueType: valueType{name: anyNumberType}}}
		for _, operand := range slices.DeleteFunc(slices.Clone(nodes), func(operand *pg.Node) bool { return operand == nil }) {
			result.operands = append(result.operands, r.resolveValue(current, operand))
		}
		return result
	}
	switch typed := node.GetNode().(type) {
	case *pg.Node_AConst:
		if harmlessStringPattern.MatchString(typed.AConst.GetSval().GetSval()) {
			return valueType{name: anyNumberType}
		}
		return valueType{name: "text"}
	case *pg.Node_SqlvalueFunction:
		if operation := typed.SqlvalueFunction.Op.String(); strings.Contains(operation, "TIME") || strings.Contains(operation, "DATE") {
			return valueType{name: anyTimeType}
		}
	case *pg.Node_TypeCast:
		return resolveCastType(typed.TypeCast.TypeName, r.resolveValue(current, typed.TypeCast.Arg))
	case *pg.Node_AExpr:
		switch _, operator := splitName(listNames(typed.AExpr.Name)); {
		case typed.AExpr.Kind == pg.A_Expr_Kind_AEXPR_NULLIF:
			return resolveOperands(typed.AExpr.Lexpr)
		case slices.Contains(r.operatorNames, operator):
		case operator == "+", operator == "*":
			return valueType{name: anyTimeType}
		case operator == "-", operator == "->", operator == "->>":
			return resolveOperands(typed.AExpr.Lexpr)
		case operator == "||":
			return valueType{operands: resolveOperands(typed.AExpr.Lexpr, typed.AExpr.Rexpr).operands, isConcatenation: true}
		}
	case *pg.Node_FuncCall:
		return r.resolveResultType(typed.FuncCall, func() valueType { return resolveOperands(typed.FuncCall.Args...) })
	case *pg.Node_MinMaxExpr:
		return resolveOperands(typed.MinMaxExpr.Args...)
	case *pg.Node_AArrayExpr:
		return resolveOperands(typed.AArrayExpr.Elements...)
	case *pg.Node_AIndirection:
		if !slices.ContainsFunc(typed.AIndirection.Indirection, func(step *pg.Node) bool { return step.GetAIndices() == nil }) {
			return resolveOperands(typed.AIndirection.Arg)
		}
	case *pg.Node_RowExpr:
		return valueType{fields: r.resolveTargets(current, typed.RowExpr.Args)}
	case *pg.Node_SubLink:
		if result := r.subqueries[typed.SubLink.Subselect.GetSelectStmt()].result; result != nil {
			return valueType{operands: []Value{result.getValue(0)}}
		}
	}
	return valueType{}
}

func resolveCastType(target *pg.TypeName, operand Value) valueType {
	if name := FormatTypeName(target); !slices.Contains([]string{"text", "varchar"}, name) {
		return valueType{name: name}
	}
	return valueType{operands: []Value{operand}}
}

// resolveResultType takes the function that returns the arguments of call as valueType.operands.
func (r *routine) resolveResultType(call *pg.FuncCall, resolveArguments func() valueType) (result valueType) {
	schemaName, name := splitName(listNames(call.Funcname))
	for _, function := range r.functions[name] {
		if schemaName == "" || schemaName == function.Schema {
			result.operands = append(result.operands, Value{valueType: valueType{name: function.ResultTypeName}})
		}
	}
	switch {
	case name == "current_setting" && len(call.Args) > 0:
		if constant := cmp.Or(call.Args[0].GetTypeCast().GetArg(), call.Args[0]).GetAConst(); constant != nil {
			result.operands = append(result.operands, newTypedValue(settingTypePrefix+strings.ToLower(constant.GetSval().GetSval())))
		}
	case IsTimeFunction(name):
		result.operands = append(result.operands, Value{valueType: valueType{name: anyTimeType}})
	case transparentFunctionPattern.MatchString(name): // An extension's overload, such as max(citext), has its arguments' type too.
		result.operands = slices.DeleteFunc(result.operands, func(Value) bool { return r.areExtensionFunctions(name) })
		result.operands, result.isConcatenation = append(result.operands, resolveArguments().operands...), name == "concat"
	case IsPopulateFunction(name) && len(call.Args) > 0:
		result.operands = resolveArguments().operands[:2]
	}
	return result
}

func (a *Analyzer) areExtensionFunctions(name string) bool {
	return !slices.ContainsFunc(a.functions[name], func(function *catalog.Function) bool { return function.Extension == "" })
}

// field is one field of a Row.
type field struct {
	row  *Row
	name string
}

// listTypeNames returns the types that value can have, with "" for an unknown one. It follows the analysis of all assignments.
func (s *summarizer) listTypeNames(value Value, isVisited map[field]bool) (names []string) {
	row, sources := value.Row, value.valueType.operands
	switch {
	case value.valueType.name != "":
		return []string{value.valueType.name}
	case sources != nil:
	case row == nil:
		return []string{""}
	case row.IsInput, row.Access != nil:
		table := s.summary.Table
		if row.Access != nil {
			table = row.Access.Table
		}
		if table == nil || table.FindColumn(value.Field) == nil {
			return []string{""}
		}
		return []string{table.FindColumn(value.Field).TypeName}
	case row.variableType != nil && !isRecordType(*row.variableType) && !isJSONType(*row.variableType):
		return []string{s.types.findFieldType(*row.variableType, value.Field)}
	case !isVisited[field{row, value.Field}]:
		isVisited[field{row, value.Field}] = true
		for _, version := range row.Versions {
			if source, isAssigned := version.Fields[value.Field]; isAssigned || version.IsOpen {
				sources = append(sources, source)
			}
		}
	}
	for _, source := range sources {
		names = append(names, s.listTypeNames(source, isVisited)...)
	}
	if value.valueType.isConcatenation && slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, settingTypePrefix) }) {
		return []string{"text"}
	}
	return names
}

func isRecordType(typeName string) bool { return strings.EqualFold(typeName, recordTypeName) }

// getType returns the declared type of the variable. That of a record is unknown.
func (v *variable) getType() valueType {
	if typeName := *v.fields.variableRow.variableType; !isRecordType(typeName) {
		return valueType{name: cmp.Or(typeName, unknownType)}
	}
	return valueType{name: unknownType}
}

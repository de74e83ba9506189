package storedcode

import (
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
	"github.com/pgrekey/pgrekey/internal/sql/syntax"
)

// The input functions of the time types read the text 'now' as the start of the shard's own transaction. This file proves that code
// passes them no such text: each conversion has a target without a time, a source that is no text, or a wrapper.
// See journal/decisions/converted-now.md.

// TimeConversion describes the most precise conversion of a text to a time that is not proved harmless. The zero value stands for none.
type TimeConversion struct {
	Content TimeContent
	// Cause completes the sentence "it ...".
	Cause string
	// Settings has the settings whose values are converted. They are harmless unless one is 'now'.
	Settings []string
}

// conversion passes source to the input function of the type of target, unless their types are equal.
type conversion struct {
	target, source Value
	// isFieldWise is true if source is a query's result, whose first column or whose columns target gets.
	isFieldWise bool
	// description names the construct and its location.
	description string
}

// wrappedCastType is the type of a cast that replaces a wrapper around another cast, which it leaves unchanged.
const wrappedCastType = "pgrekey_wrapped_cast"

var (
	castTextPattern         = regexp.MustCompile(`(?i)::|^cast\b`)
	populateFunctionPattern = regexp.MustCompile(`^(jsonb?_populate_record(set)?|populate_record)$`)
	recordFunctionPattern   = regexp.MustCompile(`^jsonb?_(to|populate)_record(set)?$`)
	inputFunctionPattern    = regexp.MustCompile(`^(time(stamp)?(tz)?|date|array|record|(multi)?range|domain)_in$`)
	// timeWordPattern matches the words through which code that cannot be parsed can name a conversion without a type of the schema.
	timeWordPattern = regexp.MustCompile(`populate_record|^(new|old|rowtype)$`)
)

// IsPopulateFunction reports whether the function called name converts its second argument to the type of its first.
func IsPopulateFunction(name string) bool { return populateFunctionPattern.MatchString(name) }

// IsInputFunction reports whether the function called name is the input function of a type that can contain a time.
func IsInputFunction(name string) bool { return inputFunctionPattern.MatchString(name) }

// ListRecordColumns returns the column definitions of each call in item, which can be nil, that converts JSON to these columns.
func ListRecordColumns(item *pg.RangeFunction) map[*pg.FuncCall][]*pg.Node {
	var columns map[*pg.FuncCall][]*pg.Node
	for _, function := range item.GetFunctions() {
		parts := function.GetList().GetItems()
		call, definitions := parts[0].GetFuncCall(), slices.Concat(item.Coldeflist, parts[len(parts)-1].GetList().GetItems())
		if _, name := splitName(listNames(call.GetFuncname())); recordFunctionPattern.MatchString(name) && len(call.Args) > 0 && definitions != nil {
			if columns == nil {
				columns = map[*pg.FuncCall][]*pg.Node{}
			}
			columns[call] = definitions
		}
	}
	return columns
}

// ListColumnTypes returns the names of the types in column definitions, also those of XMLTABLE and the nested ones of JSON_TABLE.
func ListColumnTypes(columns []*pg.Node) (names []string) {
	syntax.WalkNodes(func(node *pg.Node) bool {
		for _, typeName := range []*pg.TypeName{
			node.GetColumnDef().GetTypeName(), node.GetRangeTableFuncCol().GetTypeName(), node.GetJsonTableColumn().GetTypeName(),
		} {
			if typeName != nil {
				names = append(names, FormatTypeName(typeName))
			}
		}
		return true
	}, columns...)
	return names
}

// replaceWrappers restores the original reads in sql, and marks the casts among them with wrappedCastType.
func replaceWrappers(sql string) string {
	return fencesql.ReplaceTimeWrappers(sql, func(readSQL string) string {
		if castTextPattern.MatchString(readSQL) {
			return "((" + readSQL + ")::" + wrappedCastType + ")"
		}
		return readSQL
	})
}

func newTypedValue(typeName string) Value { return Value{valueType: valueType{name: typeName}} }

func (r *routine) addConversion(description string, target, source Value) {
	r.recordConversion(conversion{target: target, source: source, description: description})
}

// recordConversion trusts an IMMUTABLE function, whose declaration excludes the text 'now' on one server too.
func (r *routine) recordConversion(added conversion) {
	if r.function == nil || !r.function.IsImmutable {
		added.description += formatLocation(r.location)
		r.conversions = append(r.conversions, added)
	}
}

// addAssignmentConversion takes the result of a query as source.composite if isFieldWise.
func (r *routine) addAssignmentConversion(assigned assignmentTarget, source Value, isFieldWise bool) {
	target, name := Value{valueType: assigned.variable.getType()}, assigned.variable.name
	if assigned.field != "" {
		target, name = Value{Row: assigned.variable.fields.variableRow, Field: assigned.field}, name+"."+assigned.field
	} else if isRecordType(*assigned.variable.fields.variableRow.variableType) { // A record takes the types of its source.
		return
	}
	r.recordConversion(conversion{target, source, isFieldWise && assigned.field == "", "an assignment to " + name})
}

// addResultConversion takes the value of RETURN or RETURN NEXT, which convert no field of a composite value.
func (r *routine) addResultConversion(result Value) {
	if typeName := r.function.ResultTypeName; typeName != "" && (strings.HasSuffix(typeName, "]") || r.types.fields[simplifyTypeName(typeName)] == nil) {
		r.addConversion("RETURN", newTypedValue(typeName), result)
	}
}

// addExpressionConversions adds those of nodes, outside of subqueries. It follows the analysis of the subqueries.
func (r *routine) addExpressionConversions(current *scope, nodes []*pg.Node) {
	isListed := map[*pg.Node]bool{}
	hasColumnList := map[*pg.FuncCall]bool{}
	addColumns := func(description string, columns []*pg.Node) {
		for _, typeName := range ListColumnTypes(columns) {
			r.addConversion(description, newTypedValue(typeName), Value{})
		}
	}
	syntax.WalkNodes(func(node *pg.Node) bool {
		switch typed := node.Node.(type) {
		case *pg.Node_TypeCast:
			name := FormatTypeName(typed.TypeCast.TypeName)
			if isListed[typed.TypeCast.Arg] = name == wrappedCastType; !isListed[node] && r.types.GetContent(name) != NoTime {
				r.addConversion("a cast to "+name, newTypedValue(name), r.resolveValue(current, typed.TypeCast.Arg))
			}
		case *pg.Node_FuncCall:
			_, name := splitName(listNames(typed.FuncCall.Funcname))
			if arguments := typed.FuncCall.Args; IsPopulateFunction(name) && len(arguments) > 1 && !hasColumnList[typed.FuncCall] {
				r.addDocumentConversion(name, r.resolveValue(current, arguments[0]), r.resolveValue(current, arguments[1]))
			} else if len(arguments) == 1 && r.functions[name] == nil && r.types.IsCastFunction(name) {
				r.addConversion("a cast to "+name, newTypedValue(name), r.resolveValue(current, arguments[0]))
			} else if IsInputFunction(name) {
				r.addConversion(name, Value{}, Value{})
			}
		case *pg.Node_ColumnRef:
			if qualifier, name := splitName(listNames(typed.ColumnRef.Fields)); qualifier != "" {
				if columns := current.findRelation(qualifier); columns != nil && columns.canBeScalar {
					r.addAttributeConversions(Value{composite: columns}, []string{name})
				}
			}
		case *pg.Node_AIndirection:
			r.addAttributeConversions(r.resolveValue(current, typed.AIndirection.Arg), listNames(typed.AIndirection.Indirection))
		case *pg.Node_AExpr:
			if _, operator := splitName(listNames(typed.AExpr.Name)); operator == "#=" {
				r.addDocumentConversion("operator #=", r.resolveValue(current, typed.AExpr.Lexpr), Value{})
			}
		case *pg.Node_RangeFunction:
			for call, columns := range ListRecordColumns(typed.RangeFunction) {
				hasColumnList[call] = true
				addColumns("a column definition list", columns)
			}
		case *pg.Node_RangeTableFunc:
			addColumns("XMLTABLE", typed.RangeTableFunc.Columns)
		case *pg.Node_JsonTable:
			addColumns("JSON_TABLE", typed.JsonTable.Columns)
		case *pg.Node_JsonFuncExpr:
			if typeName := typed.JsonFuncExpr.GetOutput().GetTypeName(); typeName != nil {
				r.addConversion("a JSON query function", newTypedValue(FormatTypeName(typeName)), Value{})
			}
		}
		return node.GetSelectStmt() == nil
	}, nodes...)
}

// addAttributeConversions adds the casts in the notation (operand).name.
func (r *routine) addAttributeConversions(operand Value, names []string) {
	for _, name := range names {
		if _, isField := operand.composite.findColumn(name); !isField && r.types.IsCastFunction(name) && !r.types.hasField(operand.valueType.name, name) {
			r.addConversion("a cast to "+name, newTypedValue(name), operand)
		}
		operand = Value{}
	}
}

// addDocumentConversion adds the conversion of the members of document to the fields of base with their names.
func (r *routine) addDocumentConversion(description string, base, document Value) {
	fields := r.types.fields[simplifyTypeName(base.valueType.name)]
	if fields == nil || document.document == nil {
		r.addConversion(description, base, Value{})
		return
	}
	for _, target := range fields {
		member, _ := document.document.findColumn(target.Name)
		r.addConversion(description, newTypedValue(target.TypeName), member)
	}
}

// addUnparsedConversion stands for those of sql, which has a syntax error, if it names anything that can have a time.
func (r *routine) addUnparsedConversion(sql string) {
	if slices.ContainsFunc(scanTokens(sql), func(current token) bool {
		return timeWordPattern.MatchString(current.name) || current.name != "%" && r.types.GetContent(current.name) != NoTime
	}) {
		r.addConversion("SQL that pgrekey cannot parse", Value{}, Value{})
	}
}

// reviewConversions sets Summary.TimeConversion.
func (s *summarizer) reviewConversions() {
	found := &s.summary.TimeConversion
	for _, next := range s.conversions {
		for _, targetType := range s.listTypeNames(next.target, map[field]bool{}) {
			if content := s.getUnprovedContent(targetType, next.source, next.isFieldWise); content > found.Content {
				found.Content, found.Cause = content, "can convert the text 'now' to a time by "+next.description
			}
		}
	}
}

// getUnprovedContent returns what the conversion of source to the type targetType can compute from the text 'now'.
func (s *summarizer) getUnprovedContent(targetType string, source Value, isFieldWise bool) (content TimeContent) {
	if s.types.GetContent(targetType) == NoTime {
		return NoTime
	}
	targetName, columns := simplifyTypeName(targetType), source.composite
	fields := s.types.fields[targetName]
	if source.valueType.fields != nil && !isFieldWise {
		columns = source.valueType.fields
	}
	isComposite := fields != nil || unknownTypePattern.MatchString(targetName) || s.types.hasTime[targetName] && s.types.CanBeNowText(targetName)
	switch {
	case isFieldWise && isComposite && (columns.isOpen || len(columns.values) > 1):
	case !slices.ContainsFunc(s.listTypeNames(source, map[field]bool{}), func(sourceType string) bool {
		setting, isSetting := strings.CutPrefix(sourceType, settingTypePrefix)
		if found := &s.summary.TimeConversion; isSetting && !slices.Contains(found.Settings, setting) {
			found.Settings = append(found.Settings, setting)
		}
		return !isSetting && s.types.CanBeNowText(sourceType) && (simplifyTypeName(sourceType) != targetName || targetName == "" || targetName == unknownType)
	}):
		return NoTime
	}
	if fields == nil || columns == nil {
		return s.types.GetContent(targetType)
	}
	for index, target := range fields {
		if index < len(columns.values) || columns.isOpen {
			content = max(content, s.getUnprovedContent(target.TypeName, columns.getValue(index), false))
		}
	}
	return content
}

package sqlroute

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/sql/storedcode"
)

// PostgreSQL reads value.name as the call name(value) unless the value has a field of that name. This is
// attribute notation. The router does not resolve types, so it takes every such name for a call unless it knows the field.

// overOnlyFunctions need OVER or WITHIN GROUP, which attribute notation cannot have.
var overOnlyFunctions = strings.Fields(`cume_dist dense_rank first_value lag last_value lead mode nth_value ntile
	percent_rank percentile_cont percentile_disc rank row_number`)

// inspectAttributes checks the functions that node can call in attribute notation.
func (a *analyzer) inspectAttributes(level *scope, node *pg.Node) {
	if fields := node.GetColumnRef().GetFields(); len(fields) > 1 {
		a.inspectAttribute(level.findVisibleSource(getString(fields[len(fields)-2])), getString(fields[len(fields)-1]))
	}
	for index, field := range node.GetAIndirection().GetIndirection() {
		receiver := &source{isIncomplete: true, canBeScalar: true}
		if index == 0 {
			receiver = a.describeValue(level, node.GetAIndirection().Arg)
		}
		a.inspectAttribute(receiver, getString(field))
	}
}

// describeValue returns what is known about the fields of expression.
func (a *analyzer) describeValue(level *scope, expression *pg.Node) *source {
	column, owner := level.resolveColumn(expression)
	if row := level.findVisibleSource(getBareName(expression)); row != nil && owner == nil {
		return row
	}
	if column != nil {
		return newPartialSource(a.schema.compositeFields[column.column.TypeName])
	}
	if expression.GetFuncCall() != nil && storedcode.IsPopulateFunction(deriveColumnName(expression)) {
		return &source{isIncomplete: true}
	}
	return newPartialSource(a.schema.listResultColumns(expression.GetFuncCall()))
}

// listResultColumns returns the known columns of the result of call, which may be nil.
func (s *schema) listResultColumns(call *pg.FuncCall) []string {
	if call == nil {
		return nil
	}
	if function := s.findUserFunction(call); function != nil {
		return function.resultColumns
	}
	if name := getBuiltinName(call.Funcname); strings.HasPrefix(name, "json") && strings.Contains(name, "_each") {
		return []string{"key", "value"}
	}
	return nil
}

// newPartialSource describes a value with at least the fields called names. Without any it can be a scalar.
func newPartialSource(names []string) *source {
	partial := &source{isIncomplete: true, canBeScalar: len(names) == 0}
	for _, name := range names {
		partial.columns = append(partial.columns, sourceColumn{name: name})
	}
	return partial
}

// inspectAttribute checks receiver.name. A nil receiver is a row in RETURNING or ON CONFLICT, which allow no aggregate.
func (a *analyzer) inspectAttribute(receiver *source, name string) {
	if receiver == nil {
		if function := a.schema.functions[name]; function != nil && function.takesRow {
			a.addHiddenSQL(&function.hiddenSQL, "function "+name)
		}
		return
	}
	if _, matchCount := receiver.findColumn(name); matchCount > 0 || name == "" {
		return
	}
	if receiver.canBeScalar {
		a.inspectAttributeCast(name)
	}
	call := &pg.FuncCall{Funcname: []*pg.Node{pg.MakeStrNode(name)}}
	class, function, isCertain := a.schema.classifyFunction(call), a.schema.functions[name], !receiver.canHaveOtherNames()
	switch {
	case class == classUnknown, function == nil && slices.Contains(overOnlyFunctions, name):
		return
	case class != classAggregate && (function == nil || !function.takesRow) && !receiver.canBeScalar && !isCertain:
		return
	case class == classAggregate && isCertain:
		a.recordRefusal(newRefusal("Write it as a call.", "aggregate %s is not supported in the notation of a column", name))
	case class != classScalar:
		a.singleShardFeature = "field " + name + ", which can be a call of that function (write a call, or give the column an alias),"
	}
	a.inspectCall(call)
}

// attributeTracker finds, in SQL that is only scanned, the names that can be calls on a scalar in attribute notation.
type attributeTracker struct {
	// scalarNames has the names that can stand for a scalar: arguments, and functions in FROM and their aliases.
	scalarNames map[string]bool
	// preceding has the last two tokens.
	preceding [2]token
}

// newAttributeTracker returns the tracker for sql, the body of a function with argumentNames or an expression.
func newAttributeTracker(sql string, argumentNames []string) *attributeTracker {
	tracker := &attributeTracker{scalarNames: map[string]bool{}}
	for _, name := range argumentNames {
		tracker.scalarNames[name] = true
	}
	tokens, isAfterParenthesis := lexer{sql: sql}, false
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		following := tokens
		if next := following.readToken(); next.isSymbol("(") || isAfterParenthesis && !next.isSymbol(".") {
			tracker.scalarNames[parseIdentifierToken(current)] = true
		}
		isAfterParenthesis = current.isSymbol(")") || isAfterParenthesis && current.isWord("as")
	}
	return tracker
}

// addToken reports whether current, the next token, can be such a call.
func (t *attributeTracker) addToken(current token) bool {
	receiver, isField := t.preceding[0], t.preceding[1].isSymbol(".")
	t.preceding = [2]token{t.preceding[1], current}
	return isField && (receiver.isSymbol(")]") || t.scalarNames[receiver.text] || t.scalarNames[parseIdentifierToken(receiver)])
}

package sqlroute

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// PostgreSQL selects an operator or a cast by the types of its operands, which the router does not resolve.
// One whose function uses a sharded table is therefore refused in all SQL that has its syntax, and a name that can yield its type.

const (
	operatorKind      = "operator"
	castKind          = "cast function"
	domainDefaultKind = "default of domain"
)

// unnamedOperators are those that IN, CASE, BETWEEN, LIKE, SIMILAR TO or a join's USING call without their symbols.
var unnamedOperators = strings.Fields("= <> < <= > >= ~~ !~~ ~~* !~~* ~ !~")

// typeCode is an operator, a cast or the default of a domain that can have another result on each shard.
type typeCode struct {
	catalog.TypeCode
	// cause completes the sentence "it ...".
	cause string
	// isUnchecked is true if the code shows no use of a sharded table, but can have one. Only DDL refuses it.
	isUnchecked bool
}

// addTypeCode fills s.typeCode, and refuses the functions that can call one of its elements.
func (s *schema) addTypeCode(definitions *catalog.Definitions, codes []CodeEffects) {
	s.addTablelessCode(definitions, codes)
	isAdded := make([]bool, len(codes))
	for isChanged := true; isChanged; { // One operator's function can call another operator.
		isChanged = false
		for index := range codes {
			code := &codes[index]
			if isAdded[index] || !slices.Contains([]string{operatorKind, castKind, domainDefaultKind}, code.Kind) {
				continue
			}
			if cause := s.explainShardedUse(code); cause != "" {
				isAdded[index], isChanged = true, true
				s.appendTypeCode(definitions, code, cause, false)
			}
		}
	}
	for index := range codes {
		// As in a default, an extension's compiled function is trusted to read no table.
		if code := &codes[index]; !isAdded[index] && code.UnsafeCause != "" && !strings.HasSuffix(code.UnsafeCause, "is in language c") {
			s.appendTypeCode(definitions, code, code.UnsafeCause, true)
		}
	}
	if s.typeCode == nil {
		return
	}
	for _, function := range definitions.Functions {
		combined := s.functions[function.Name]
		combined.refusalCause = cmp.Or(combined.refusalCause, s.findStoredTypeCode(function.Name, function.Body))
	}
	s.propagateCalls(definitions.Functions)
}

func (s *schema) explainShardedUse(code *CodeEffects) (cause string) {
	if index := slices.IndexFunc(code.Uses, func(use TableUse) bool { return !use.Table.IsReference }); index >= 0 {
		return "uses table " + code.Uses[index].Table.FormatName()
	}
	for _, reached := range code.sources {
		cause = cmp.Or(cause, s.findStoredTypeCode(reached.functionName, reached.sql))
	}
	return cause
}

func (s *schema) appendTypeCode(definitions *catalog.Definitions, code *CodeEffects, cause string, isUnchecked bool) {
	if code.Kind == domainDefaultKind {
		s.typeCode = append(s.typeCode, typeCode{catalog.TypeCode{Kind: code.Kind, Name: code.Name}, cause, isUnchecked})
	}
	for _, described := range definitions.TypeCode {
		if described.Kind == code.Kind && described.Name == code.Name {
			s.typeCode = append(s.typeCode, typeCode{described, cause, isUnchecked})
		}
	}
}

func (c *typeCode) describe() string {
	return "can call " + c.Kind + " " + c.Name + ", which " + c.cause
}

// sqlContext says how the results of some SQL are used.
type sqlContext int

const (
	contextQuery sqlContext = iota
	// contextAssignment can convert them to the type of a column or a variable.
	contextAssignment
	// contextDDL also stores them in the existing rows of every shard.
	contextDDL
)

// findStoredTypeCode is findTypeCode for the SQL of the function or relation called ownerName, whose arguments or columns it can use.
func (s *schema) findStoredTypeCode(ownerName, sql string) string {
	return s.findTypeCode(contextAssignment, sql, ownerName)
}

// findTypeCode completes the sentence "it ..." if sql, which can also use the objects called names, can call an operator or a cast
// of s.typeCode. It returns "" otherwise.
func (s *schema) findTypeCode(context sqlContext, sql string, names ...string) string {
	if s.typeCode == nil {
		return ""
	}
	syntax := scanTypeSyntax(context, sql, names)
	for _, code := range s.typeCode {
		if syntax.canCall(&code.TypeCode) && (!code.isUnchecked || context == contextDDL) {
			return code.describe()
		}
	}
	return ""
}

// typeSyntax has the parts of some SQL that can select a catalog.TypeCode.
type typeSyntax struct {
	context        sqlContext
	symbols        string
	isNamed        map[string]bool
	hasEscapedName bool
}

func scanTypeSyntax(context sqlContext, sql string, names []string) *typeSyntax {
	var symbols strings.Builder
	isNamed, tokens := map[string]bool{}, lexer{sql: sql}
	for _, name := range names {
		isNamed[name] = true
	}
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		if current.kind == tokenSymbol {
			if !isWildcard(current, tokens) || isNamed["operator"] || isNamed["using"] {
				symbols.WriteString(current.text)
			}
			continue
		}
		if symbols.WriteByte(' '); current.kind == tokenWord || current.text[0] == '"' {
			isNamed[parseIdentifierToken(current)] = true
		}
	}
	return &typeSyntax{context, symbols.String(), isNamed, strings.Contains(sql, `U&"`) || strings.Contains(sql, `u&"`)}
}

func (t *typeSyntax) hasCast() bool {
	return strings.Contains(t.symbols, castOperator) || t.isNamed["cast"]
}

func (t *typeSyntax) canYieldType(code *catalog.TypeCode) bool {
	return code.TypeSources == nil || t.hasEscapedName || slices.ContainsFunc(code.TypeSources, func(name string) bool { return t.isNamed[name] })
}

// canCall reports whether the SQL can call code, if that is an operator or a cast.
func (t *typeSyntax) canCall(code *catalog.TypeCode) bool {
	hasSyntax := false
	switch code.Kind {
	case operatorKind:
		hasSyntax = strings.Contains(t.symbols, code.Name) || slices.Contains(unnamedOperators, code.Name)
	case castKind:
		hasSyntax = t.hasCast() || code.CastContext == catalog.CastImplicit || code.CastContext == catalog.CastAssignment && t.context != contextQuery
	}
	return hasSyntax && t.canYieldType(code)
}

// isWildcard reports whether current is a * without a right operand in remaining. Only OPERATOR() and ORDER BY USING have an operator like that.
func isWildcard(current token, remaining lexer) bool {
	if !current.isSymbol("*") {
		return false
	}
	next := remaining.readToken()
	return next.kind == tokenEnd || next.isSymbol(",);") || next.isWord("from")
}

// inspectTypeCode refuses a statement with the text sql if it, or a view that it reads, can call an element of schema.typeCode.
func (a *analyzer) inspectTypeCode(sql string) {
	a.inspectTablelessCode(sql)
	if a.schema.typeCode == nil {
		return
	}
	context := contextQuery
	if a.writtenTable != nil {
		context = contextAssignment
	}
	cause := a.schema.findTypeCode(context, sql)
	for _, expanded := range a.expandedViews {
		cause = cmp.Or(cause, a.schema.findTypeCode(contextQuery, expanded.output.view.ViewQuery))
	}
	if cause != "" {
		a.recordRefusal(newRefusal("Send that SQL as statements of the application.",
			"the statement can run SQL that the router cannot route: it %s", cause))
	}
}

// inspectTypeCode refuses command of ALTER TABLE if an element of schema.typeCode can compute the values of existing rows.
func (d *DDL) inspectTypeCode(tables *schema, command *pg.AlterTableCmd) {
	cause, expressions := "", listRowExpressions(command)
	hasExpression := slices.ContainsFunc(expressions, func(expression *pg.Node) bool { return expression != nil })
	if hasExpression || command.Subtype == pg.AlterTableType_AT_AlterColumnType {
		cause = tables.findTypeCode(contextDDL, d.SQL)
	} else if typeNames := command.Def.GetColumnDef().GetTypeName().GetNames(); command.Subtype == pg.AlterTableType_AT_AddColumn {
		for _, code := range tables.typeCode {
			if code.Kind == domainDefaultKind && code.Name == getString(typeNames[len(typeNames)-1]) {
				cause = code.describe()
			}
		}
	}
	d.CallsUserFunction = d.CallsUserFunction || containsNode(tables.isUserOperator, expressions...)
	if cause != "" && d.Refusal == nil {
		d.Refusal = newRefusal(fillByUpdateHint, "the statement can run SQL that the router cannot route: it %s", cause)
	}
}

// commonOperators are built in. Any other operator can be one that the transaction has just created.
var commonOperators = strings.Fields("+ - * / % ^ || = <> < <= > >= -> ->>")

func (s *schema) isUserOperator(node *pg.Node) bool {
	expression := node.GetAExpr()
	if expression.GetKind() != pg.A_Expr_Kind_AEXPR_OP {
		return false
	}
	name := getString(expression.Name[len(expression.Name)-1])
	_, isDefined := s.effects.ofOperator[name]
	return isDefined || !slices.Contains(commonOperators, name)
}

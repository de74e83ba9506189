package sqlroute

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
)

// A cast of a text that is 'now' only at run time reads the shard's own time. With a shared time, the statement tests that text first.

// maxTestedCastLevels bounds the growth of the statement, which doubles with each level of nested casts.
const maxTestedCastLevels = 3

var timeOrNumberTypePattern = regexp.MustCompile(`^(date|time|timestamp|interval|smallint|integer|bigint)\b`)

// inspectTimeCast records whether node can be such a cast.
func (a *analyzer) inspectTimeCast(level *scope, node *pg.Node) {
	if !a.canCastNowText(node.GetTypeCast()) {
		return
	}
	column := a.findOperandColumn(level, node.GetTypeCast().Arg)
	switch {
	case column != nil && timeOrNumberTypePattern.MatchString(cmp.Or(column.BaseTypeName, column.TypeName)):
	case a.viewDepth > 0:
		a.hasViewTimeCast, a.hasTextTimeCast = true, true
	default:
		a.effects.hasTimeText, a.hasTextTimeCast = true, true
	}
}

// canCastNowText judges cast, which may be nil, without the types of columns. The router sees the values
// of constants and parameters, and the test must not evaluate a volatile operand a second time.
func (a *analyzer) canCastNowText(cast *pg.TypeCast) bool {
	operand := cast.GetArg()
	return cast != nil && a.isTimeType(cast.TypeName) && operand.GetAConst() == nil && operand.GetParamRef() == nil && !isTimeRead(operand) &&
		(operand.GetTypeCast() == nil || !a.isTimeType(operand.GetTypeCast().TypeName)) &&
		!a.schema.containsClass([]*pg.Node{operand}, classVolatile, classSet)
}

// listTextTimeCasts also finds the copies that a rewrite has made of an expression.
func (a *analyzer) listTextTimeCasts(statement *pg.Node) (casts []*pg.TypeCast) {
	isListed := map[*pg.TypeCast]bool{}
	walkNodes(func(node *pg.Node) bool {
		if cast := node.GetTypeCast(); !isListed[cast] && a.canCastNowText(cast) && a.countCastLevels(cast) <= maxTestedCastLevels {
			casts, isListed[cast] = append(casts, cast), true
		}
		return a.hasTextTimeCast
	}, statement)
	return casts
}

// countCastLevels returns the deepest nesting of such casts in cast, including itself.
func (a *analyzer) countCastLevels(cast *pg.TypeCast) (levelCount int) {
	walkNodes(func(node *pg.Node) bool {
		isNested := a.canCastNowText(node.GetTypeCast())
		if isNested {
			levelCount = max(levelCount, a.countCastLevels(node.GetTypeCast()))
		}
		return !isNested
	}, cast.Arg)
	return levelCount + 1
}

func (a *analyzer) isTimeType(typeName *pg.TypeName) bool {
	return typeName.ArrayBounds == nil && (slices.Contains(timeTypeNames, getBuiltinName(typeName.Names)) ||
		slices.Contains(a.schema.effects.timeDomains, getString(typeName.Names[len(typeName.Names)-1])))
}

// shareTimeInCasts must follow replaceTimeReads, because it repeats each operand. A result column keeps its name.
func (a *analyzer) shareTimeInCasts(casts []*pg.TypeCast, timeParameter int) {
	for _, cast := range casts {
		test := a.parseExpression("CASE WHEN pgrekey.is_now_text(NULL) THEN pg_catalog.now() END")
		branch := test.GetCaseExpr().Args[0].GetCaseWhen()
		a.replaceTimeReads(branch.Result, timeParameter)
		castNode := func(operand *pg.Node) *pg.Node {
			return &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: operand, TypeName: cast.TypeName}}}
		}
		branch.Expr.GetFuncCall().Args[0], branch.Result = cast.Arg, castNode(branch.Result)
		test.GetCaseExpr().Defresult, cast.Arg = castNode(cast.Arg), test
	}
}

const timestampTypeText = `(timestamptz|timestamp(?:\s+with(?:out)?\s+time\s+zone)?)\b`

var (
	// storedCastPattern captures the operand and the type in either syntax of a cast.
	storedCastPattern = regexp.MustCompile(`(?i)^(?:(` + fencesql.CastOperandPattern + `)\s*::\s*` + timestampTypeText + `|` +
		`cast\s*\(([^()]*)\sas\s+` + timestampTypeText + `\s*\))`)
	// variableCastPattern matches the start of a cast whose operand is no column.
	variableCastPattern = regexp.MustCompile(`(?i)^(cast\s*)?[(\s]*(new\.|old\.|\$\d)`)
	zonedTypePattern    = regexp.MustCompile(`(?i)tz|with\s`)
	// unwrappedOperandPattern matches a constant, and an operand that has its own wrapper or override, a comment or a dollar quote.
	unwrappedOperandPattern = regexp.MustCompile(`(?i)^\(?\s*('[^']*'|null)\s*\)?$|\b(current_|local)time|--|/\*|\$\D`)
)

// wrapTimeCast is wrapTimeRead for a cast at the start of sql, which follows previous in the quoted body of a function.
func wrapTimeCast(previous token, sql string) (original, wrapper string) {
	if !previous.isWord(expressionKeywords...) && (previous.kind != tokenSymbol || previous.isSymbol(")].:")) {
		return "", ""
	}
	match := storedCastPattern.FindStringSubmatch(sql)
	if match == nil {
		return "", ""
	}
	operand, typeName := cmp.Or(match[1], "("+match[3]+")"), "timestamp"
	if zonedTypePattern.MatchString(match[2] + match[4]) {
		typeName = "timestamptz"
	}
	wrapper = fencesql.FormatCastWrapper(match[0], operand, typeName)
	following := lexer{sql: sql[len(match[0]):]}
	if next := following.readToken(); next.isSymbol("([") || next.isWord("array", "with", "without") || strings.Count(operand, "'")%2 == 1 ||
		unwrappedOperandPattern.MatchString(operand) || fencesql.RemoveTimeWrappers(wrapper) != match[0] {
		return "", ""
	}
	return match[0], wrapper
}

// wrapTimeCasts takes the body of a function. It skips what can be a column, whose wrapper would keep a query from using an index.
func wrapTimeCasts(body string) string {
	var wrapped strings.Builder
	var position expressionTracker
	tokens, copiedLength, canNameColumns := lexer{sql: body}, 0, false
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		// A conflict target must equal its index's expression, and DDL would store the wrapper.
		canNameColumns = (canNameColumns || current.isWord("conflict", "create", "alter")) && !current.isSymbol(";")
		previous, isInQuery := position.previous, canNameColumns || position.level.isInQuery ||
			slices.ContainsFunc(position.outerLevels, func(level clauseState) bool { return level.isInQuery })
		if position.addToken(current) && current.start >= copiedLength && (!isInQuery || variableCastPattern.MatchString(body[current.start:])) {
			if original, wrapper := wrapTimeCast(previous, body[current.start:]); original != "" {
				wrapped.WriteString(body[copiedLength:current.start] + wrapper)
				copiedLength = current.start + len(original)
			}
		}
	}
	return wrapped.String() + body[copiedLength:]
}

// functionBodyPattern captures the parts of pg_get_functiondef before and after the start of a quoted body.
var functionBodyPattern = regexp.MustCompile(`(?s)^(CREATE OR REPLACE FUNCTION .*?\nAS \$\w+\$)(.*)$`)

// wrapFunctionCasts returns definition with wrapTimeCasts, if it is that of a function that may read the time.
func wrapFunctionCasts(definition string) string {
	if parts := functionBodyPattern.FindStringSubmatch(definition); parts != nil && !strings.Contains(parts[1], "\n IMMUTABLE") {
		return parts[1] + wrapTimeCasts(parts[2])
	}
	return definition
}

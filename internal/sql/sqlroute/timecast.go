package sqlroute

import (
	"cmp"
	"regexp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A cast of a text that is 'now' only at run time reads the shard's own time. With a shared time, the statement tests that text first.

// maxTestedCastLevels bounds the growth of the statement, which doubles with each level of nested casts.
const maxTestedCastLevels = 3

var timeOrNumberTypePattern = regexp.MustCompile(`^(date|time|timestamp|interval|smallint|integer|bigint)\b`)

// inspectTimeCast records whether node can be such a cast.
func (a *analyzer) inspectTimeCast(level *scope, node *pg.Node) {
	if a.viewDepth > 0 || !a.canCastNowText(node.GetTypeCast()) {
		return
	}
	column := a.findOperandColumn(level, node.GetTypeCast().Arg)
	if column == nil || !timeOrNumberTypePattern.MatchString(cmp.Or(column.BaseTypeName, column.TypeName)) {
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

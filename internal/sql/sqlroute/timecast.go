package sqlroute

import (
	"cmp"
	"regexp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A cast of a text that is 'now' only at run time reads the shard's own time. With a shared time, the statement tests that text first.

var timeOrNumberTypePattern = regexp.MustCompile(`^(date|time|timestamp|interval|smallint|integer|bigint)\b`)

// inspectTimeCast records node if it can be such a cast.
func (a *analyzer) inspectTimeCast(level *scope, node *pg.Node) {
	cast := node.GetTypeCast()
	if cast == nil || a.viewDepth > 0 || !a.isTimeType(cast.TypeName) {
		return
	}
	operand, column := cast.Arg, a.findOperandColumn(level, cast.Arg)
	switch {
	case operand.GetAConst() != nil, operand.GetParamRef() != nil: // The router sees their values.
	case isTimeRead(operand), operand.GetTypeCast() != nil && a.isTimeType(operand.GetTypeCast().TypeName):
	case column != nil && timeOrNumberTypePattern.MatchString(cmp.Or(column.BaseTypeName, column.TypeName)):
	case a.schema.containsClass([]*pg.Node{operand}, classVolatile, classSet): // The test would evaluate it again.
	default:
		a.effects.hasTimeText, a.textTimeCasts = true, appendDistinct(a.textTimeCasts, cast)
	}
}

func (a *analyzer) isTimeType(typeName *pg.TypeName) bool {
	return typeName.ArrayBounds == nil && (slices.Contains(timeTypeNames, getBuiltinName(typeName.Names)) ||
		slices.Contains(a.schema.effects.timeDomains, getString(typeName.Names[len(typeName.Names)-1])))
}

// shareTimeInCasts must follow replaceTimeReads, because it repeats each operand. A result column keeps its name.
func (a *analyzer) shareTimeInCasts(timeParameter int) {
	for _, cast := range a.textTimeCasts {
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

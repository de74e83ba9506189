package sqlroute

import pg "github.com/pganalyze/pg_query_go/v6"

// A conversion of the text 'now' reads the shard's own time, and the router sees neither the text nor every conversion.
// This file finds the statements that certainly have none. The shards check the rows of the others. See journal/converted-now.md.

// inspectTextConversion records node unless it converts only constants and parameters, whose values the router sees.
func (a *analyzer) inspectTextConversion(node *pg.Node) {
	switch typed := node.Node.(type) {
	case *pg.Node_FuncCall:
		a.effects.CanConvertText = a.effects.CanConvertText || len(typed.FuncCall.Args) > 0 || a.schema.findUserFunction(typed.FuncCall) != nil
	case *pg.Node_TypeCast:
		operand := typed.TypeCast.Arg
		a.effects.CanConvertText = a.effects.CanConvertText || operand.GetAConst() == nil && operand.GetParamRef() == nil
	case *pg.Node_RangeTableFunc, *pg.Node_JsonTable, *pg.Node_JsonFuncExpr:
		a.effects.CanConvertText = true
	}
}

package sqlroute

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// infallibleOperators raise no error that depends on a row.
var infallibleOperators = []string{"=", "<>", "<", "<=", ">", ">=", "~~", "!~~", "~~*", "!~~*", "@>", "<@", "&&", "?", "->", "->>", "||"}

// hasFallibleCondition reports whether a scan can evaluate an expression of statement that raises an error for some rows.
// The planner can move any expression into a scan, except the outputs of the top query level.
func hasFallibleCondition(statement *pg.Node) (isFound bool) {
	top := stripExplain(statement)
	isOutput := map[*pg.Node]bool{}
	for _, output := range slices.Concat(top.GetSelectStmt().GetTargetList(), top.GetSelectStmt().GetSortClause(),
		top.GetSelectStmt().GetGroupClause(), top.GetUpdateStmt().GetTargetList(),
		top.GetUpdateStmt().GetReturningList(), top.GetDeleteStmt().GetReturningList()) {
		isOutput[output] = !containsNode(func(node *pg.Node) bool { return node.GetSubLink() != nil }, output)
	}
	walkNodes(func(node *pg.Node) bool {
		if isFound || isOutput[node] {
			return false
		} else if !isFallible(node) {
			return true
		}
		isFound = containsNode(func(operand *pg.Node) bool { return operand.GetColumnRef() != nil }, node)
		return false
	}, top)
	return isFound
}

func isFallible(node *pg.Node) bool {
	switch typed := node.Node.(type) {
	case *pg.Node_AExpr:
		isBetween := typed.AExpr.Kind >= pg.A_Expr_Kind_AEXPR_BETWEEN
		return !isBetween && !slices.Contains(infallibleOperators, getBuiltinName(typed.AExpr.Name))
	case *pg.Node_FuncCall, *pg.Node_TypeCast, *pg.Node_JsonFuncExpr, *pg.Node_JsonParseExpr, *pg.Node_XmlExpr:
		return true
	}
	return false
}

package sqlroute

import pg "github.com/pganalyze/pg_query_go/v6"

// CanConditionFail reports whether the SQL expression condition can raise an error for some rows. It is true for invalid SQL.
func CanConditionFail(condition string) (canFail bool) {
	statement, err := parseStatement("SELECT WHERE " + condition)
	if err != nil {
		return true
	}
	walkNodes(func(node *pg.Node) bool {
		isTextCast := getBuiltinName(node.GetTypeCast().GetTypeName().GetNames()) == "text"
		isScalarSubquery := node.GetSubLink().GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK // It fails for several rows.
		if !isScalarSubquery && (isTextCast || !isFallible(node)) {
			return true
		}
		walkNodes(func(operand *pg.Node) bool {
			canFail = canFail || operand.GetColumnRef() != nil
			return true
		}, node)
		return false
	}, statement)
	return canFail
}

package sqlroute

import pg "github.com/pganalyze/pg_query_go/v6"

// CanConditionFail reports whether the SQL expression condition can raise an error for some rows. It is true for invalid SQL.
func CanConditionFail(condition string) bool {
	statement, err := parseStatement("SELECT WHERE " + condition)
	return err != nil || containsNode(func(node *pg.Node) bool {
		isTextCast := getBuiltinName(node.GetTypeCast().GetTypeName().GetNames()) == "text"
		return isFallible(node) && !isTextCast && containsNode(func(operand *pg.Node) bool { return operand.GetColumnRef() != nil }, node)
	}, statement)
}

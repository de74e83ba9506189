package sqlroute

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// findKeywordCall returns the name of the function that node calls on a server whose grammar predates that keyword, or "".
func findKeywordCall(node *pg.Node) string {
	switch typed := node.Node.(type) {
	case *pg.Node_JsonFuncExpr:
		return strings.ToLower(strings.TrimSuffix(typed.JsonFuncExpr.Op.String(), "_OP"))
	case *pg.Node_JsonParseExpr:
		return "json"
	case *pg.Node_JsonScalarExpr:
		return "json_scalar"
	case *pg.Node_JsonSerializeExpr:
		return "json_serialize"
	case *pg.Node_JsonArrayConstructor:
		return "json_array"
	case *pg.Node_JsonObjectConstructor:
		return "json_object"
	case *pg.Node_JsonArrayAgg:
		return "json_arrayagg"
	case *pg.Node_MergeSupportFunc:
		return "merge_action"
	}
	return ""
}

// inspectKeywordCall checks the application's function that node calls if a shard is older than the router's parser.
func (a *analyzer) inspectKeywordCall(node *pg.Node) {
	function := a.schema.functions[findKeywordCall(node)]
	if function == nil {
		return
	}
	a.addHiddenSQL(&function.hiddenSQL, "function "+function.name)
	// The other checks take the node for a built-in function, which is not volatile and returns one value.
	if function.class != classScalar || node.GetJsonArrayAgg() != nil {
		a.singleShardFeature = "function " + function.name + ", whose name is a keyword (write it with its schema),"
	}
}

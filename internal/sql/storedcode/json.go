package storedcode

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// An audit trigger that serves several tables often takes the key from to_jsonb(NEW).

func isJSONType(typeName string) bool {
	typeName = strings.TrimPrefix(strings.ToLower(typeName), "pg_catalog.")
	return typeName == "json" || typeName == "jsonb"
}

// resolveJSON is resolveValue for NULL, the conversion of a row to JSON, and object ->> 'name'.
func (r *routine) resolveJSON(current *scope, node *pg.Node) Value {
	switch typed := node.GetNode().(type) {
	case *pg.Node_AConst:
		if typed.AConst.Isnull {
			return Value{document: newTableTuple(r.summary.Table, &Row{})}
		}
	case *pg.Node_FuncCall:
		_, name := splitName(listNames(typed.FuncCall.Funcname))
		if slices.Contains([]string{"to_json", "to_jsonb", "row_to_json"}, name) && r.functions[name] == nil && len(typed.FuncCall.Args) == 1 {
			row, document := r.resolveValue(current, typed.FuncCall.Args[0]).composite, newTableTuple(r.summary.Table, nil)
			for index, member := range document.names {
				document.values[index] = selectField(row, member)
			}
			return Value{document: document}
		}
	case *pg.Node_AExpr:
		if member := typed.AExpr.Rexpr.GetAConst().GetSval().GetSval(); member != "" && slices.Equal(listNames(typed.AExpr.Name), []string{"->>"}) {
			return selectField(r.resolveValue(current, typed.AExpr.Lexpr).document, member)
		}
	}
	return Value{}
}

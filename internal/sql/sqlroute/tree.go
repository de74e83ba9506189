package sqlroute

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/sql/syntax"
)

func walkNodes(visit func(*pg.Node) bool, nodes ...*pg.Node) { syntax.WalkNodes(visit, nodes...) }

// containsNode reports whether isMatch accepts one of nodes or of their descendants outside of subqueries.
func containsNode(isMatch func(*pg.Node) bool, nodes ...*pg.Node) bool {
	isFound := false
	walkNodes(func(node *pg.Node) bool {
		isFound = isFound || isMatch(node)
		return !isFound && node.GetSelectStmt() == nil
	}, nodes...)
	return isFound
}

// containsCall is containsNode for function calls.
func containsCall(isMatch func(*pg.FuncCall) bool, nodes ...*pg.Node) bool {
	return containsNode(func(node *pg.Node) bool { return node.GetFuncCall() != nil && isMatch(node.GetFuncCall()) }, nodes...)
}

func getString(node *pg.Node) string { return node.GetString_().GetSval() }

// getBareName returns the name in a column reference without a qualifier, or "".
func getBareName(node *pg.Node) string {
	if fields := node.GetColumnRef().GetFields(); len(fields) == 1 {
		return getString(fields[0])
	}
	return ""
}

// listRowFields returns the fields of a row constructor, or else node itself.
func listRowFields(node *pg.Node) []*pg.Node {
	row := node.GetRowExpr()
	if row == nil {
		return []*pg.Node{node}
	}
	for _, field := range row.Args {
		if isStar(field) {
			return nil
		}
	}
	return row.Args
}

// isStar reports whether node expands to several columns, as *, t.* and (x).* do.
func isStar(node *pg.Node) bool {
	fields := node.GetColumnRef().GetFields()
	if fields == nil {
		fields = node.GetAIndirection().GetIndirection()
	}
	return len(fields) > 0 && fields[len(fields)-1].GetAStar() != nil
}

// unnamedColumn is the name that PostgreSQL gives to a column that has no other.
const unnamedColumn = "?column?"

// deriveColumnName returns the name of an output column without an alias, as
// PostgreSQL's FigureColname does, or "" if this function does not know it.
func deriveColumnName(node *pg.Node) string {
	switch typed := node.GetNode().(type) {
	case *pg.Node_ColumnRef:
		return getString(typed.ColumnRef.Fields[len(typed.ColumnRef.Fields)-1])
	case *pg.Node_FuncCall:
		return getString(typed.FuncCall.Funcname[len(typed.FuncCall.Funcname)-1])
	case *pg.Node_CollateClause:
		return deriveColumnName(typed.CollateClause.Arg)
	case *pg.Node_TypeCast:
		name := deriveColumnName(typed.TypeCast.Arg)
		if typeNames := typed.TypeCast.TypeName.Names; name == unnamedColumn {
			return getString(typeNames[len(typeNames)-1])
		} else if typed.TypeCast.Arg.GetTypeCast() != nil || typed.TypeCast.Arg.GetCollateClause() != nil {
			return ""
		}
		return name
	case *pg.Node_CoalesceExpr:
		return "coalesce"
	case *pg.Node_AExpr:
		if typed.AExpr.Kind == pg.A_Expr_Kind_AEXPR_NULLIF {
			return "nullif"
		}
		return unnamedColumn
	case *pg.Node_AConst, *pg.Node_ParamRef, *pg.Node_BoolExpr, *pg.Node_NullTest:
		return unnamedColumn
	}
	return ""
}

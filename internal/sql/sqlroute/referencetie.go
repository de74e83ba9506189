package sqlroute

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/sql/syntax"
)

// A view that keeps its name gets no sort keys from orderReferenceRows. So its own order must be proved total.

var errTiedReferenceRows = newRefusal("Add the table's primary key to that ORDER BY in the view, or restrict the statement to one shard.",
	"a view that grants access or has row-level security depends on the order of a reference table's rows, and so can choose differently on each shard")

// hasTiedView reports whether the shards can compute different rows for a view, without a digest that would show it.
func (a *analyzer) hasTiedView() bool {
	return !a.canExpandViews() && slices.ContainsFunc(a.referenceLevels, func(level referenceLevel) bool {
		return level.isInView && level.dependsOnOrder() && !a.hasTotalOrder(level) &&
			!slices.ContainsFunc(a.expandedViews, func(view expandedView) bool { return a.findDigestedQuery(view) == level.statement })
	})
}

// hasTotalOrder reports whether each of the level's order-dependent parts has the same result for every order of the stored rows.
func (a *analyzer) hasTotalOrder(level referenceLevel) bool {
	statement := level.statement
	readsTable := false
	syntax.WalkFields(func(node *pg.Node) bool {
		readsTable = readsTable || node.GetRangeVar() != nil
		return true
	}, statement.ProtoReflect())
	if !readsTable {
		return true
	}
	ofAggregates, ofWindows := level.listOrderedInputs()
	hasTiedCall := containsCall(func(call *pg.FuncCall) bool {
		if call.Over != nil && slices.Contains(ofWindows, &call.Over.OrderClause) {
			return !level.isUniqueBy(append(listSortKeys(call.Over.OrderClause), call.Over.PartitionClause...))
		}
		keys := append(listSortKeys(call.AggOrder), statement.GroupClause...)
		return slices.Contains(ofAggregates, &call.AggOrder) && !level.isUniqueBy(keys) && !a.areSortKeys(call.Args, keys)
	}, statement.TargetList...)
	keys := listSortKeys(statement.SortClause)
	return !hasTiedCall && (!level.selectsByOrder() || level.isUniqueBy(keys) || a.areSortKeys(statement.TargetList, keys) ||
		a.areSortKeys(statement.GroupClause, keys))
}

func listSortKeys(clause []*pg.Node) (keys []*pg.Node) {
	for _, item := range clause {
		keys = append(keys, item.GetSortBy().GetNode())
	}
	return keys
}

// isConstant reports whether expression is a literal, with or without a cast.
func isConstant(expression *pg.Node) bool {
	return expression.GetAConst() != nil || expression.GetTypeCast().GetArg().GetAConst() != nil
}

// areSortKeys reports whether there are expressions, and each is one of keys or a constant.
func (a *analyzer) areSortKeys(expressions, keys []*pg.Node) bool {
	return expressions != nil && !slices.ContainsFunc(expressions, func(expression *pg.Node) bool {
		expression = cmp.Or(expression.GetResTarget().GetVal(), expression)
		return !isConstant(expression) &&
			!slices.ContainsFunc(keys, func(key *pg.Node) bool { return a.formatExpression(key) == a.formatExpression(expression) })
	})
}

// isUniqueBy reports whether keys, with the columns that WHERE equates with constants, include a unique key of each FROM item.
func (l referenceLevel) isUniqueBy(keys []*pg.Node) bool {
	if l.scope == nil || len(l.scope.sources) != len(l.scope.relations) {
		return false
	}
	walkNodes(func(node *pg.Node) bool {
		if test := node.GetAExpr(); test.GetKind() == pg.A_Expr_Kind_AEXPR_OP && getBuiltinName(test.Name) == "=" && isConstant(test.Rexpr) {
			keys = append(slices.Clip(keys), test.Lexpr)
			if cast := test.Lexpr.GetTypeCast(); getBuiltinName(cast.GetTypeName().GetNames()) == "text" { // As for a varchar column.
				keys = append(keys, cast.Arg)
			}
		}
		return node.GetBoolExpr().GetBoolop() == pg.BoolExprType_AND_EXPR
	}, l.statement.WhereClause)
	return !slices.ContainsFunc(l.scope.relations, func(read *relation) bool {
		canTie := func(name string) bool {
			return !slices.ContainsFunc(keys, func(key *pg.Node) bool {
				column, _ := l.scope.resolveColumn(key)
				return column != nil && column.relation == read && column.column.Name == name && !column.column.IsNullable
			})
		}
		return !slices.ContainsFunc(read.table.UniqueIndexes, func(index catalog.UniqueIndex) bool {
			return index.Predicate == "" && len(index.Columns) == len(index.Expressions) && !slices.ContainsFunc(index.Columns, canTie)
		})
	})
}

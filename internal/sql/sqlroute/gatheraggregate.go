package sqlroute

import (
	"fmt"
	"reflect"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// groupedUses has the nodes through which the clauses after GROUP BY depend on the rows of the FROM clause.
type groupedUses struct {
	// keys are equal to an item of GROUP BY. columns are outside those and the aggregates, so they depend on a primary key there.
	keys, aggregates, columns []*pg.Node
	// hasUnresolvedColumn is true if one of columns is *, or can belong to another query level.
	hasUnresolvedColumn bool
}

func (g *gatherPlanner) listGroupedUses(query *pg.SelectStmt, level queryLevel, keys []*pg.Node) (uses groupedUses) {
	isKeyType, isKeyIdentity := map[reflect.Type]bool{}, map[string]bool{}
	for _, key := range keys {
		isKeyType[reflect.TypeOf(key.Node)], isKeyIdentity[g.trace.computeIdentity(key)] = key.GetAConst() == nil, true
	}
	isKey := func(node *pg.Node) bool {
		return isKeyType[reflect.TypeOf(node.Node)] && isKeyIdentity[g.trace.computeIdentity(node)]
	}
	isOwn := func(item *source) bool { return slices.Contains(level.scope.sources, item) }
	addColumn := func(node *pg.Node) bool {
		if sources := g.trace.columns[node].sources; slices.ContainsFunc(sources, isOwn) {
			uses.columns = append(uses.columns, node)
			uses.hasUnresolvedColumn = uses.hasUnresolvedColumn || isStar(node) || len(slices.DeleteFunc(slices.Clone(sources), isOwn)) > 0
		}
		return true
	}
	walkNodes(func(node *pg.Node) bool {
		switch {
		case isKey(node):
			uses.keys = append(uses.keys, node)
		case node.GetSelectStmt() != nil:
			walkNodes(addColumn, node)
		case node.GetFuncCall().GetOver() == nil && g.schema.isAggregate(node):
			uses.aggregates = append(uses.aggregates, node)
		default:
			return addColumn(node)
		}
		return false
	}, listResults(query)...)
	uses.columns = slices.DeleteFunc(uses.columns, func(node *pg.Node) bool { // A subquery can also use a key.
		if isKey(node) {
			uses.keys = append(uses.keys, node)
		}
		return isKey(node)
	})
	return uses
}

// aggregateDependentColumns keeps a GROUP BY of a primary key valid, although the gathered rows have no such constraint.
func (g *gatherPlanner) aggregateDependentColumns(query *pg.SelectStmt, level queryLevel) {
	keys, _ := level.listGroupKeys(query)
	groupedNames := map[*relation][]string{}
	for _, key := range keys {
		if column := level.scope.resolveTerm(key); column != nil {
			groupedNames[column.relation] = append(groupedNames[column.relation], column.column.Name)
		}
	}
	for _, node := range g.listGroupedUses(query, level, keys).columns {
		column := g.trace.columns[node].term
		isUngrouped := func(name string) bool { return !slices.Contains(groupedNames[column.relation], name) }
		if column != nil && !column.relation.table.IsKeyless() && !slices.ContainsFunc(column.relation.table.PrimaryKey, isUngrouped) {
			node.Node = makeGatherCall(anyValueName, &pg.Node{Node: node.Node}).Node
		}
	}
}

// pushPartialAggregates makes a fragment of the groups of each shard, which query then combines.
func (g *gatherPlanner) pushPartialAggregates(query *pg.SelectStmt, level queryLevel) bool {
	keys, isPlain := level.listGroupKeys(query)
	uses := g.listGroupedUses(query, level, keys)
	inputs := slices.Concat(query.FromClause, keys, uses.aggregates, []*pg.Node{query.WhereClause})
	if !isPlain || uses.hasUnresolvedColumn || len(keys)+len(uses.aggregates) == 0 || level.scope.drivers == nil ||
		slices.ContainsFunc(uses.aggregates, g.needsAllRows) || g.schema.containsClass(keys, classSet) ||
		!g.isComputedByShards(level.scope.drivers, inputs...) {
		return false
	}
	rows := makeSelectNode(&pg.SelectStmt{FromClause: query.FromClause, WhereClause: query.WhereClause})
	pushed := g.addFragment(rows.GetSelectStmt(), rowsAlias)
	query.FromClause, query.WhereClause, query.GroupClause = []*pg.Node{pushed.makeItem(nil)}, nil, nil
	for _, key := range keys {
		query.GroupClause = append(query.GroupClause, pushed.addGroupKey(g.trace, key))
	}
	for _, node := range uses.keys {
		node.Node = pushed.makeReference(pushed.addColumn(g.trace, node)).Node
	}
	for _, node := range uses.columns {
		node.Node = makeGatherCall(anyValueName, pushed.makeReference(pushed.addColumn(g.trace, node))).Node
	}
	for _, node := range uses.aggregates {
		node.Node = g.parseExpression(g.divideAggregate(pushed, node)).GetNode()
	}
	return true
}

// needsAllRows reports whether divideAggregate cannot compute an aggregate from the results of the shards.
func (g *gatherPlanner) needsAllRows(aggregate *pg.Node) bool {
	call := aggregate.GetFuncCall()
	if aggregateFunctions[getBuiltinName(call.GetFuncname())] == 0 || len(call.Args) > 1 || len(call.AggOrder) > 0 {
		return true
	}
	function := g.schema.findUserFunction(call)
	return function != nil && function.canOverrideAggregate || call.AggDistinct && (call.Args[0].GetRowExpr() != nil || isStar(call.Args[0]))
}

// divideAggregate adds the partial results of aggregate to pushed, and returns the SQL that combines them.
func (g *gatherPlanner) divideAggregate(pushed *fragment, aggregate *pg.Node) string {
	call := aggregate.GetFuncCall()
	name := getBuiltinName(call.Funcname)
	addPartial := func(partial *pg.Node) string {
		return g.formatExpression(pushed.makeReference(pushed.addColumn(g.trace, partial)))
	}
	switch {
	case call.AggDistinct: // Each shard returns a group for each value. All these functions ignore NULL.
		value := call.Args[0]
		if call.AggFilter != nil {
			value = pg.MakeCaseExprNode(nil, []*pg.Node{pg.MakeCaseWhenNode(call.AggFilter, value, 0)}, 0)
		}
		call.Args, call.AggFilter = []*pg.Node{pushed.addGroupKey(g.trace, value)}, nil
	case name == "count":
		return fmt.Sprintf("COALESCE(pgrekey.%s%s, 0)", sumPartialsName, addPartial(aggregate))
	case name == "sum":
		return "pgrekey." + sumPartialsName + addPartial(aggregate)
	case name == "avg": // The product converts real to double precision, in which avg adds it.
		sum, operator := makeCallNode(call, "sum"), []*pg.Node{pg.MakeStrNode("pg_catalog"), pg.MakeStrNode("*")}
		sum.GetFuncCall().Args = []*pg.Node{pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_OP, operator, call.Args[0], pg.MakeAConstIntNode(1, 0), 0)}
		return fmt.Sprintf("pgrekey.%[1]s%[2]s OPERATOR(pg_catalog./) pgrekey.%[1]s%[3]s::pg_catalog.numeric",
			sumPartialsName, addPartial(sum), addPartial(makeCallNode(call, "count")))
	default:
		call.Args, call.AggFilter = []*pg.Node{pushed.makeReference(pushed.addColumn(g.trace, aggregate))}, nil
	}
	return g.formatExpression(aggregate)
}

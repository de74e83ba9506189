package sqlroute

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// An UPDATE or DELETE changes the rows that match its condition in the snapshot of the read.
// So the read also returns the primary keys of those rows, and gatherlock.go keeps them unchanged.
//
// Several shards evaluate the final statement, but an uncorrelated subquery must have one result. So it is a fragment
// whatever it contains, and the read is an ordinary query, which can need a Gather of its own.

// writeClauses has the parts that UPDATE and DELETE share.
type writeClauses struct {
	target                            *pg.RangeVar
	with                              **pg.WithClause
	where                             **pg.Node
	fromItems, assignments, returning []*pg.Node
}

func getWriteClauses(statement *pg.Node) writeClauses {
	if update := statement.GetUpdateStmt(); update != nil {
		return writeClauses{update.Relation, &update.WithClause, &update.WhereClause, update.FromClause, update.TargetList, update.ReturningList}
	}
	deletion := statement.GetDeleteStmt()
	return writeClauses{deletion.Relation, &deletion.WithClause, &deletion.WhereClause, deletion.UsingClause, nil, deletion.ReturningList}
}

// makeTargetItem returns the target as a FROM item. It has a schema, because a common table would hide the name there.
func (g *gatherPlanner) makeTargetItem(write writeClauses) *pg.Node {
	item := &pg.Node{Node: &pg.Node_RangeVar{RangeVar: proto.CloneOf(write.target)}}
	item.GetRangeVar().Schemaname = g.top.scope.relations[0].table.Schema
	g.trace.items[item] = tracedItem{namespace: newNamespace(g.top.scope.sources[0])}
	return item
}

func (g *gatherPlanner) formatTargetVersion() string {
	return formatRowVersion(sqltext.QuoteIdentifier(g.top.scope.sources[0].name))
}

// moveToWith makes query a common table with columnNames, which may be empty, and returns the query of selectList from that table.
func (g *gatherPlanner) moveToWith(write writeClauses, query *pg.Node, columnNames []string, selectList string) *pg.Node {
	if *write.with == nil {
		*write.with = &pg.WithClause{}
	}
	with := *write.with
	table := &pg.CommonTableExpr{
		Ctename: fmt.Sprint("pgrekey_subquery_", len(with.Ctes)), Ctequery: query, Ctematerialized: pg.CTEMaterialize_CTEMaterializeAlways,
	}
	for _, name := range columnNames {
		table.Aliascolnames = append(table.Aliascolnames, pg.MakeStrNode(name))
	}
	with.Ctes = append(with.Ctes, &pg.Node{Node: &pg.Node_CommonTableExpr{CommonTableExpr: table}})
	return g.parseExpression("(SELECT " + selectList + " FROM " + table.Ctename + ")").GetSubLink().GetSubselect()
}

// prepareWrite moves the uncorrelated subqueries of statement to its WITH clause, and restricts it to the rows that match in the read.
func (g *gatherPlanner) prepareWrite(statement *pg.Node) {
	write, target := getWriteClauses(statement), g.top.scope.relations[0]
	walkNodes(func(node *pg.Node) bool { return !g.moveUncorrelatedQuery(write, node) },
		slices.Concat(write.fromItems, write.assignments, []*pg.Node{*write.where})...)
	fromItems := append([]*pg.Node{g.makeTargetItem(write)}, write.fromItems...)
	switch {
	case target.table.IsKeyless():
		g.recordRefusal(refuseFanOut("this join or subquery in a write to a table without a primary key"))
		return
	case containsNode(func(node *pg.Node) bool { return node.GetSubLink() != nil }, write.returning...):
		g.recordRefusal(refuseFanOut("this subquery in RETURNING"))
	case !g.isSelfContained(append(slices.Clone(fromItems), *write.where)...),
		containsNode(func(node *pg.Node) bool { return slices.Contains(g.volatileViews, node) },
			slices.Concat(write.fromItems, write.assignments, []*pg.Node{*write.where})...):
		g.recordRefusal(refuseFanOut("a volatile function in this condition"))
	}
	g.checkSelectPolicies(target)
	key := strings.Join(g.top.scope.listPrimaryKey(target), ", ")
	condition := g.parseExpression(fmt.Sprintf("(%s) IN (SELECT %[1]s, %s)", key, g.formatTargetVersion()))
	link, names := condition.GetSubLink(), listColumnNames(len(target.table.PrimaryKey))
	link.Subselect.GetSelectStmt().FromClause, link.Subselect.GetSelectStmt().WhereClause = fromItems, *write.where
	link.Subselect = g.moveToWith(write, proto.CloneOf(link.Subselect), listColumnNames(len(names)+1), strings.Join(names, ", "))
	addConjunct(write.where, condition)
}

// moveUncorrelatedQuery reports whether node has such a query.
func (g *gatherPlanner) moveUncorrelatedQuery(write writeClauses, node *pg.Node) bool {
	if node.GetCommonTableExpr() != nil {
		g.recordRefusal(refuseFanOut("WITH in a correlated subquery of a write"))
	}
	if item := node.GetRangeSubselect(); item != nil && g.trace.isUncorrelated(item.Subquery) {
		item.Subquery = g.moveToWith(write, item.Subquery, nil, "*")
		return true
	}
	link := node.GetSubLink()
	if assignment := node.GetMultiAssignRef(); assignment != nil {
		link = assignment.Source.GetSubLink()
	}
	if link == nil || !g.trace.isUncorrelated(link.Subselect) {
		return false
	}
	names := listColumnNames(max(len(listRowFields(link.Testexpr)), int(node.GetMultiAssignRef().GetNcolumns())))
	if link.SubLinkType == pg.SubLinkType_EXISTS_SUBLINK {
		names = nil
	}
	link.Subselect = g.moveToWith(write, link.Subselect, names, strings.Join(names, ", "))
	walkNodes(func(operand *pg.Node) bool { return !g.moveUncorrelatedQuery(write, operand) }, link.Testexpr)
	return true
}

// divideWrite makes a fragment of every table of statement, other than its target, so that all have the snapshot of the read.
func (g *gatherPlanner) divideWrite(statement *pg.Node) {
	write, conjuncts := getWriteClauses(statement), listConjuncts(*getWriteClauses(statement).where)
	g.sharedWith, *write.with = *write.with, nil
	g.targetLock = g.planTargetLock(statement, conjuncts)
	for _, item := range write.fromItems {
		g.pushTables(item, conjuncts, nil)
	}
	g.divideQueries(slices.Concat(write.fromItems, write.assignments, conjuncts)...)
	// The last conjunct has the matching primary keys.
	addConjunct(&g.targetLock.WhereClause, conjuncts[len(conjuncts)-1])
	matched, target := g.fragments[len(g.fragments)-1], g.top.scope.relations[0]
	matched.columns, matched.hasTargetKeys = nil, true
	for index, column := range target.table.Columns {
		if slices.Contains(target.table.PrimaryKey, column.Name) {
			matched.columns = append(matched.columns, fragmentColumn{term: &target.terms[index]})
		}
	}
	matched.appendColumn(g.parseExpression(formatColumnName(len(matched.columns))), fragmentColumn{})
}

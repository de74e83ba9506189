package sqlroute

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// allColumns in a list of column names stands for every column. It is the tracedColumn.name of *.
const allColumns = ""

func listConjuncts(condition *pg.Node) (conjuncts []*pg.Node) {
	if condition.GetBoolExpr().GetBoolop() != pg.BoolExprType_AND_EXPR && condition != nil {
		return []*pg.Node{condition}
	}
	for _, operand := range condition.GetBoolExpr().GetArgs() {
		conjuncts = append(conjuncts, listConjuncts(operand)...)
	}
	return conjuncts
}

// pushTables makes a fragment of each table and view of a FROM item. A row of item that fails one of conjuncts
// is irrelevant, and joinColumns has the names that the enclosing joins use without a column reference.
func (g *gatherPlanner) pushTables(item *pg.Node, conjuncts []*pg.Node, joinColumns []string) {
	join, table := item.GetJoinExpr(), item.GetRangeVar()
	if join == nil {
		isCommonTable := g.trace.items[item].isCommonTable
		if isCommonTable && g.sharedWith != nil || !isCommonTable && table != nil && !isCatalogRelation(table) {
			g.pushTable(item, conjuncts, joinColumns)
		}
		return
	}
	joinColumns = slices.Clone(joinColumns)
	for _, name := range join.UsingClause {
		joinColumns = append(joinColumns, getString(name))
	}
	if join.IsNatural || join.Alias != nil {
		joinColumns = append(joinColumns, allColumns)
	}
	var left, right []*pg.Node
	switch own := listConjuncts(join.Quals); join.Jointype {
	case pg.JoinType_JOIN_INNER:
		left, right = slices.Concat(conjuncts, own), slices.Concat(conjuncts, own)
	case pg.JoinType_JOIN_LEFT:
		left, right = conjuncts, own
	case pg.JoinType_JOIN_RIGHT:
		left, right = own, conjuncts
	default:
	}
	g.pushTables(join.Larg, left, joinColumns)
	g.pushTables(join.Rarg, right, joinColumns)
}

// canPush reports whether a fragment can consist of nodes, the first of which is a table or view.
func (g *gatherPlanner) canPush(nodes ...*pg.Node) bool {
	if g.sharedWith != nil {
		return g.isSelfContained(nodes...)
	}
	return g.isComputedByShards(g.trace.items[nodes[0]].drivers, nodes...)
}

// pushTable replaces item with a fragment of the same name, which takes the conjuncts that need no other item.
func (g *gatherPlanner) pushTable(item *pg.Node, conjuncts []*pg.Node, joinColumns []string) {
	if !g.canPush(item) {
		g.needsViewExpansion = true
		return
	}
	traced, query, alias := g.trace.items[item], &pg.SelectStmt{FromClause: []*pg.Node{item}}, rowsAlias
	for _, conjunct := range conjuncts {
		if conjunct.GetAConst() == nil && g.canPush(item, conjunct) {
			walkNodes(func(node *pg.Node) bool { delete(g.trace.columns, node); return true }, conjunct)
			addConjunct(&query.WhereClause, &pg.Node{Node: conjunct.Node})
			conjunct.Node = g.parseExpression("true").Node
		}
	}
	if len(traced.shardedRelations) == 0 {
		alias = referenceAlias
	}
	pushed, columns := g.addFragment(makeSelectNode(query).GetSelectStmt(), alias), traced.sources[0]
	names := &pg.Alias{Aliasname: columns.name}
	for _, column := range g.listUsedColumns(columns, joinColumns) {
		if traced.isCommonTable {
			column.term = nil // Its other readers have the same terms.
		}
		reference := pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(columns.name), pg.MakeStrNode(column.name)}, 0)
		pushed.appendColumn(reference, fragmentColumn{term: column.term})
		names.Colnames = append(names.Colnames, pg.MakeStrNode(column.name))
	}
	if version := g.rowVersions[columns]; version != nil {
		name := pg.MakeStrNode("pgrekey_version")
		pushed.appendColumn(version, fragmentColumn{})
		names.Colnames = append(names.Colnames, name)
		version.Node = pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(columns.name), name}, 0).Node
	}
	item.Node = pushed.makeItem(names).Node
	switch {
	case traced.isCommonTable:
	case columns.view != nil:
		g.rowTypeNames[columns] = sqltext.Identifier{columns.view.Schema, columns.view.Name}.Sanitize()
	default:
		g.rowTypeNames[columns] = traced.relations[0].table.FormatName()
	}
}

// restoreRowTypes casts each whole row of a gathered table in final, which would otherwise be an anonymous record.
func (g *gatherPlanner) restoreRowTypes(final *pg.Node) {
	isArgument := map[*pg.Node]bool{}
	walkNodes(func(node *pg.Node) bool {
		for _, argument := range node.GetFuncCall().GetArgs() {
			isArgument[argument] = true
		}
		column := g.trace.columns[node]
		if len(column.sources) != 1 || g.rowTypeNames[column.sources[0]] == "" {
			return true
		}
		_, matchCount := column.sources[0].findColumn(column.name)
		if matchCount == 0 && getBareName(node) != "" || isStar(node) && isArgument[node] {
			g.castWholeRow(node, g.rowTypeNames[column.sources[0]])
		}
		return false
	}, final)
}

// listUsedColumns returns the columns of item that the final statement can read.
func (g *gatherPlanner) listUsedColumns(item *source, joinColumns []string) []sourceColumn {
	names := slices.Clone(joinColumns)
	for _, reference := range g.trace.columns {
		if !slices.Contains(reference.sources, item) {
			continue
		}
		if _, matchCount := item.findColumn(reference.name); matchCount == 0 { // It uses the whole row.
			reference.name = allColumns
		}
		names = append(names, reference.name)
	}
	if !slices.Contains(names, allColumns) {
		return slices.DeleteFunc(slices.Clone(item.columns), func(column sourceColumn) bool { return !slices.Contains(names, column.name) })
	}
	if item.canHaveOtherNames() {
		g.recordRefusal(refuseFanOut("a write that uses columns of " + item.name + " whose names the router does not know"))
	}
	return item.columns
}

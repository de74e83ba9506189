package sqlroute

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// A view is analyzed as the subquery that it stands for. The shard still receives
// the view's name, so that the privileges and policies of its owner apply, unless
// a condition of the fence must be added inside the view.

// expandedView is a FROM item that was replaced by its view's query.
type expandedView struct {
	item      *pg.Node
	reference *pg.RangeVar
	output    *source
	columns   []*viewColumn
	// isNested is true if another view reads it, whose owner then needs the privilege.
	isNested bool
	// relations has the sharded tables that the view reads, also through other views.
	relations []*relation
	// rowWiseItems is the FROM clause of the view's query if that is row-wise.
	rowWiseItems []*pg.Node
}

// viewReference is a column reference that must change if its view is replaced by its query.
type viewReference struct {
	view       *catalog.Relation
	isWholeRow bool
}

// analyzeView replaces item, which names view, with the view's query.
func (a *analyzer) analyzeView(item *pg.Node, view *catalog.Relation) namespace {
	reference := item.GetRangeVar()
	var query *pg.Node
	err := checkNesting(view.ViewQuery)
	if err == nil {
		query, err = parseStatement(view.ViewQuery)
	}
	if a.viewBytes += len(view.ViewQuery); err != nil || a.viewBytes > MaxStatementBytes {
		a.recordRefusal(newRefusal("Send the view's query instead.", "the router cannot parse the definition of view %s", view.Name))
		return namespace{}
	}
	alias := &pg.Alias{Aliasname: reference.Relname, Colnames: slices.Clone(reference.Alias.GetColnames())}
	if reference.Alias != nil {
		alias.Aliasname = reference.Alias.Aliasname
	}
	for _, name := range view.ViewColumns[min(len(alias.Colnames), len(view.ViewColumns)):] {
		alias.Colnames = append(alias.Colnames, pg.MakeStrNode(name))
	}
	item.Node = &pg.Node_RangeSubselect{RangeSubselect: &pg.RangeSubselect{Subquery: query, Alias: alias}}
	a.dependence.usesDefinitions = true
	if strings.Contains(view.ViewQuery, nextvalName) {
		a.dependence.sequenceTexts = append(a.dependence.sequenceTexts, []byte(view.ViewQuery))
	}
	viewIndex, firstRelationIndex := len(a.expandedViews), len(a.relations)
	a.expandedViews = append(a.expandedViews, expandedView{item: item, reference: reference, isNested: a.viewDepth > 0})

	walkNodes(a.inspectNode, query)
	a.viewDepth++
	level := a.analyzeStatement(query, nil)
	a.viewDepth--
	columns := level.output.applyAlias(alias)
	columns.view = view
	expanded := &a.expandedViews[viewIndex]
	expanded.output, expanded.relations = columns, a.relations[firstRelationIndex:]
	expanded.columns = trackViewColumns(columns, view.ViewColumns)
	if level.isRowWise {
		expanded.rowWiseItems = query.GetSelectStmt().FromClause
	}
	return a.describeSubquery(query.GetSelectStmt(), level, columns)
}

// addViewReference records node if it has another meaning for a subquery than for a view: a whole row, or schema.view.column.
func (a *analyzer) addViewReference(level *scope, node *pg.Node) {
	if a.expandedViews == nil {
		return
	}
	level.markViewReads(node)
	for _, argument := range node.GetFuncCall().GetArgs() {
		if fields := argument.GetColumnRef().GetFields(); len(fields) > 1 && isStar(argument) {
			a.setViewReference(argument, level.findVisibleSource(getString(fields[len(fields)-2])), true)
		}
	}
	if fields := node.GetColumnRef().GetFields(); len(fields) > 2 {
		a.setViewReference(node, level.findVisibleSource(getString(fields[len(fields)-2])), false)
	} else if name := getBareName(node); !level.hasVisibleColumn(name) {
		a.setViewReference(node, level.findVisibleSource(name), true)
	}
}

func (a *analyzer) setViewReference(node *pg.Node, item *source, isWholeRow bool) {
	if _, isRecorded := a.viewReferences[node]; !isRecorded && item != nil && item.view != nil {
		a.viewReferences[node] = viewReference{item.view, isWholeRow}
	}
}

// keepOutputNames forgets the references that can name an output column of statement instead.
func (a *analyzer) keepOutputNames(statement *pg.SelectStmt) {
	if a.expandedViews == nil {
		return
	}
	a.unmarkOutputNames(statement)
	for _, item := range slices.Concat(statement.DistinctClause, statement.GroupClause, statement.SortClause) {
		if item = cmp.Or(item.GetSortBy().GetNode(), item); getBareName(item) != "" {
			delete(a.viewReferences, item)
		}
	}
}

// rewriteViewReference gives node, which now refers to a subquery, the meaning that it had for the view.
func (a *analyzer) rewriteViewReference(node *pg.Node, reference viewReference) {
	column := node.GetColumnRef()
	if count := len(column.Fields); count > 2 && getString(column.Fields[count-3]) == reference.view.Schema {
		column.Fields = column.Fields[count-2:]
	}
	if reference.isWholeRow {
		a.castWholeRow(node, sqltext.Identifier{reference.view.Schema, reference.view.Name}.Sanitize())
	}
}

// castWholeRow gives node the type called typeName. The cast alone would turn the NULL of an outer join into a row of NULLs.
func (a *analyzer) castWholeRow(node *pg.Node, typeName string) {
	node.Node = a.parseExpression(fmt.Sprintf("CASE WHEN %[1]s IS NOT DISTINCT FROM NULL THEN NULL ELSE %[1]s::%[2]s END",
		a.formatExpression(node), typeName)).GetNode()
}

// finishViews restores the views' names, unless the rewrite has added conditions to their queries.
func (a *analyzer) finishViews(hasInnerConditions bool) {
	if hasInnerConditions && a.viewHasRowSecurity {
		a.recordRefusal(newRefusal(singleShardHint,
			"a view over a table with row-level security is not supported in a statement that uses several ranges of a move"))
	}
	if !hasInnerConditions {
		for _, view := range a.expandedViews {
			view.item.Node = &pg.Node_RangeVar{RangeVar: view.reference}
		}
		return
	}
	for node, reference := range a.viewReferences {
		a.rewriteViewReference(node, reference)
	}
	for _, view := range a.expandedViews {
		if !view.isNested {
			a.addViewPrivilegeCheck(view)
		}
	}
}

const privilegeCheckAlias = "pgrekey_privilege_check"

// addViewPrivilegeCheck keeps view in the statement's range table, so that PostgreSQL still requires SELECT on its columns.
func (a *analyzer) addViewPrivilegeCheck(view expandedView) {
	name := sqltext.Identifier{view.output.view.Schema, view.output.view.Name}.Sanitize()
	clauses := listTopWhereClauses(view.item.GetRangeSubselect().Subquery.GetSelectStmt())
	addConjunct(clauses[0], a.parseExpression("NOT EXISTS (SELECT "+view.formatReadColumns()+" FROM "+name+" AS "+privilegeCheckAlias+" WHERE false)"))
}

// removeViewPrivilegeCheck is the visitor for a statement that must not lock, because the check has the locking clause of its view.
func removeViewPrivilegeCheck(node *pg.Node) bool {
	if statement := node.GetSelectStmt(); statement != nil && isViewPrivilegeCheck(statement) {
		statement.TargetList, statement.FromClause = nil, nil
	}
	return true
}

// isViewPrivilegeCheck reports whether statement is the subquery of addViewPrivilegeCheck, which reads no row.
func isViewPrivilegeCheck(statement *pg.SelectStmt) bool {
	condition := statement.WhereClause.GetAConst().GetBoolval()
	if condition == nil || condition.Boolval || len(statement.FromClause) != 1 {
		return false
	}
	return statement.FromClause[0].GetRangeVar().GetAlias().GetAliasname() == privilegeCheckAlias && statement.WithClause == nil &&
		statement.IntoClause == nil && !containsNode(func(node *pg.Node) bool { return node.GetAConst() == nil },
		slices.Concat(slices.DeleteFunc(listResults(statement), isCheckedColumn), statement.GroupClause,
			[]*pg.Node{statement.LimitCount, statement.LimitOffset})...)
}

package sqlroute

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/catalog"
)

// A view is analyzed as the subquery that it stands for. The shard still receives
// the view's name, so that the privileges and policies of its owner apply, unless
// a condition of the fence must be added inside the view.

// expandedView is a FROM item that was replaced by its view's query.
type expandedView struct {
	item      *pg.Node
	reference *pg.RangeVar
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
		a.refuse(newRefusal("Send the view's query instead.", "the router cannot parse the definition of view %s", view.Name))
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
	a.expandedViews = append(a.expandedViews, expandedView{item, reference})

	walkNodes(a.inspectNode, query)
	a.viewDepth++
	level := a.analyzeStatement(query, nil)
	a.viewDepth--
	return newNamespace(level.output.applyAlias(alias), level.listRestrictable()...)
}

// finishViews restores the views' names, unless the rewrite has added conditions to their queries.
func (a *analyzer) finishViews(hasInnerConditions bool) {
	if hasInnerConditions && a.viewHasRowSecurity {
		a.refuse(newRefusal(singleShardHint, "a view over a table with row-level security is not supported in a statement that uses several ranges of a move"))
	}
	if !hasInnerConditions {
		for _, view := range a.expandedViews {
			view.item.Node = &pg.Node_RangeVar{RangeVar: view.reference}
		}
	}
}

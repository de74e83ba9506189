package sqlroute

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// An aggregate belongs to the innermost query level whose columns or rows it uses. If that is an
// enclosing query, it turns that query into an aggregation, although its select list shows none.

// inspectAggregateLevel keeps an aggregate of a subquery on one shard unless it certainly belongs to level.
func (a *analyzer) inspectAggregateLevel(level *scope, call *pg.Node) {
	if containsNode(func(node *pg.Node) bool { return level.isLocalColumn(node) && !a.canBeUnknownOuterColumn(level, node) }, call) {
		return
	}
	if hasOnlyOuterColumns(level, call) && !containsNode(level.isLocalColumn, call) {
		a.recordRefusal(newRefusal("Move the aggregate to the query whose columns it uses.",
			"aggregate %s of an enclosing query's columns is not supported in a subquery", deriveColumnName(call)))
	}
	walkNodes(func(node *pg.Node) bool {
		if level.canBeOuterColumn(node) {
			a.singleShardFeature = "an aggregate in a subquery that can belong to the enclosing query (qualify its columns)"
		}
		return true
	}, call)
}

// hasOnlyOuterColumns reports whether call certainly belongs to an enclosing query level.
func hasOnlyOuterColumns(level *scope, call *pg.Node) bool {
	hasLocal, hasOuter := false, false
	walkNodes(func(node *pg.Node) bool {
		if _, owner := level.resolveColumn(node); owner == level {
			hasLocal = true
		} else if owner != nil && len(owner.relations) > 0 {
			hasOuter = true
		}
		return node.GetSelectStmt() == nil
	}, call)
	return hasOuter && !hasLocal
}

// isLocalColumn reports whether node certainly refers to a column or to the row of a FROM item of s.
func (s *scope) isLocalColumn(node *pg.Node) bool {
	if name := getBareName(node); name != "" {
		// A column of any level takes precedence over a row.
		_, matchCount := s.unqualified.findColumn(name)
		return matchCount > 0 || s.findSource(name) != nil && !s.parent.hasVisibleColumn(name)
	}
	column, owner := s.resolveColumn(node)
	return owner == s && (len(node.GetColumnRef().Fields) == 2 || column != nil)
}

// canBeOuterColumn reports whether node can refer to a column or to a row of a scope that encloses s.
func (s *scope) canBeOuterColumn(node *pg.Node) bool {
	name := getBareName(node)
	if _, owner := s.parent.resolveColumn(node); owner != nil || s.parent.findVisibleSource(name) != nil {
		return true
	}
	return s.parent != nil && isSystemColumn(name)
}

// builtinResultColumns has the output columns of the built-in functions whose names do not start with pg_.
var builtinResultColumns = strings.Fields(`alias description dictionaries dictionary grantee grantor is_grantable key lexeme lexemes
	ordinality positions privilege_type token tokid value weights`)

// canBeUnknownOuterColumn reports whether node, the alias of a FROM item of level, can instead be a column of an enclosing function.
func (a *analyzer) canBeUnknownOuterColumn(level *scope, node *pg.Node) bool {
	name := getBareName(node)
	if _, matchCount := level.unqualified.findColumn(name); name == "" || matchCount > 0 || !level.parent.hasUnknownColumns() {
		return false
	}
	return a.usesCatalog || slices.Contains(builtinResultColumns, name) || a.schema.hasField(name)
}

// hasField reports whether a row type or a function's result has a field called name.
func (s *schema) hasField(name string) (isFound bool) {
	for _, fields := range s.compositeFields {
		isFound = isFound || slices.Contains(fields, name)
	}
	for _, function := range s.functions {
		isFound = isFound || slices.Contains(function.resultColumns, name)
	}
	for _, named := range s.relations {
		isFound = isFound || named.table != nil && named.table.FindColumn(name) != nil ||
			named.view != nil && slices.Contains(named.view.ViewColumns, name)
	}
	return isFound
}

// hasUnknownColumns reports whether s or an enclosing scope can have a column of any name.
func (s *scope) hasUnknownColumns() bool {
	return s != nil && (s.unqualified.canHaveOtherNames() || s.parent.hasUnknownColumns())
}

package sqlroute

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/catalog"
)

// analyzeFromClause returns the scope of a query level whose first FROM items are already in preceding.
func (a *analyzer) analyzeFromClause(items []*pg.Node, outer *scope, preceding namespace) *scope {
	for _, item := range items {
		preceding = preceding.concatenate(a.analyzeFromItem(item, outer, preceding))
	}
	return &scope{parent: outer, namespace: preceding}
}

// analyzeFromItem analyzes one FROM item. LATERAL items can refer to preceding.
func (a *analyzer) analyzeFromItem(item *pg.Node, outer *scope, preceding namespace) namespace {
	if a.fromItemCount++; a.fromItemCount > 2*MaxTableCount { // Joins are items too.
		a.refuse(newTableCountError())
		return namespace{}
	}
	lateral := &scope{parent: outer, namespace: preceding}
	unknown := &source{isIncomplete: true}
	switch typed := item.Node.(type) {
	case *pg.Node_RangeVar:
		return a.analyzeTableReference(item, outer)
	case *pg.Node_JoinExpr:
		return a.analyzeJoin(typed.JoinExpr, outer, preceding)
	case *pg.Node_RangeSubselect:
		if typed.RangeSubselect.Lateral {
			outer = lateral
		}
		subquery := a.analyzeStatement(typed.RangeSubselect.Subquery, outer)
		for index, column := range subquery.output.columns {
			// An outer join or a grouping set can make the copy of a lateral column NULL, while the column is not.
			if column.term != nil && slices.Contains(preceding.relations, column.term.relation) {
				subquery.output.columns[index].term = nil
			}
		}
		return newNamespace(subquery.output.applyAlias(typed.RangeSubselect.Alias), subquery.listRestrictable()...)
	case *pg.Node_RangeFunction:
		a.analyzeExpressions(lateral, typed.RangeFunction.Functions...)
		unknown.name = deriveColumnName(typed.RangeFunction.Functions[0].GetList().GetItems()[0])
		return newNamespace(unknown.applyAlias(typed.RangeFunction.Alias))
	case *pg.Node_RangeTableFunc:
		a.analyzeExpressions(lateral, item)
		return newNamespace(unknown.applyAlias(typed.RangeTableFunc.Alias))
	case *pg.Node_JsonTable:
		a.analyzeExpressions(lateral, item)
		return newNamespace(unknown.applyAlias(typed.JsonTable.Alias))
	}
	a.refuse(newRefusal("Use WHERE random() < fraction.", "TABLESAMPLE is not supported by the router"))
	return namespace{}
}

func newTableCountError() *Error {
	return &Error{
		Code:    codeTooComplex,
		Message: fmt.Sprintf("the statement has more than %d table references", MaxTableCount),
		Hint:    "Split the statement.",
	}
}

func (a *analyzer) analyzeTableReference(item *pg.Node, outer *scope) namespace {
	reference := item.GetRangeVar()
	if commonTable := outer.findCommonTable(reference.Relname); commonTable != nil && reference.Schemaname == "" {
		return newNamespace(commonTable.applyAlias(reference.Alias))
	}
	if isCatalogRelation(reference) {
		a.usesCatalog = true
		return newNamespace((&source{name: reference.Relname, isIncomplete: true}).applyAlias(reference.Alias))
	}
	if view := a.schema.findRelation(reference, a.searchPath).view; view != nil {
		return a.analyzeView(item, view)
	}
	table := a.findTable(reference)
	if table == nil {
		return namespace{}
	}
	added, columns := a.addRelation(table, reference)
	added.fromItem = item
	return newNamespace(columns, added)
}

// findTable returns the application table that reference names, or refuses the statement and returns nil.
func (a *analyzer) findTable(reference *pg.RangeVar) *catalog.Table {
	found, name := a.schema.findRelation(reference, a.searchPath), reference.Relname
	if reference.Schemaname != "" {
		name = reference.Schemaname + "." + name
	}
	switch {
	case found.view != nil:
		a.refuse(newRefusal("Write to its table, or use COPY (SELECT ...).", "view %s is read-only through the router, and only in a query", name))
	case found.table == nil:
		a.refuse(&Error{
			Code:    codeUndefinedTable,
			Message: fmt.Sprintf("relation %q does not exist in the shard map", name),
			Hint:    "Check the name and search_path. The router serves tables and views, but no materialized view or foreign table.",
		})
	case found.policies != nil:
		a.addHiddenSQL(found.policies, "a policy of table "+name)
		a.viewHasRowSecurity = a.viewHasRowSecurity || a.viewDepth > 0
	}
	return found.table
}

func newRelation(table *catalog.Table) *relation {
	added := &relation{table: table, terms: make([]term, len(table.Columns))}
	for index := range table.Columns {
		added.terms[index] = term{relation: added, column: &table.Columns[index]}
	}
	return added
}

// addRelation registers a reference whose rows the statement reads.
func (a *analyzer) addRelation(table *catalog.Table, reference *pg.RangeVar) (*relation, *source) {
	added := newRelation(table)
	columns := &source{name: reference.Relname, columns: make([]sourceColumn, len(added.terms))}
	for index := range added.terms {
		columns.columns[index] = sourceColumn{name: table.Columns[index].Name, term: &added.terms[index]}
	}
	columns = columns.applyAlias(reference.Alias)
	added.scopeName, added.columnAliases, added.isUnaliased = columns.name, reference.Alias.GetColnames(), reference.Alias == nil
	if table.IsReference {
		a.readsReferenceTable = true
	} else if a.relations = append(a.relations, added); len(a.relations) > MaxTableCount {
		a.refuse(newTableCountError())
	}
	return added, columns
}

func (a *analyzer) analyzeJoin(join *pg.JoinExpr, outer *scope, preceding namespace) namespace {
	left := a.analyzeFromItem(join.Larg, outer, preceding)
	right := a.analyzeFromItem(join.Rarg, outer, preceding.concatenate(left))
	joined := left.concatenate(right)

	var restricted, nullable []*relation
	switch join.Jointype {
	case pg.JoinType_JOIN_INNER:
		restricted = joined.relations
	case pg.JoinType_JOIN_LEFT:
		restricted, nullable = right.relations, right.relations
	case pg.JoinType_JOIN_RIGHT:
		restricted, nullable = left.relations, left.relations
	default:
		nullable = joined.relations
	}
	joinCondition := condition{a, &scope{parent: outer, namespace: joined}, restricted}
	joinCondition.analyze(join.Quals)
	if join.IsNatural || len(join.UsingClause) > 0 {
		joined.unqualified = joinCondition.mergeJoinColumns(join, &left.unqualified, &right.unqualified)
	}
	for _, nullableRelation := range nullable {
		nullableRelation.isNullable = true
	}

	if join.Alias != nil {
		return newNamespace(joined.unqualified.applyAlias(join.Alias), joined.relations...)
	}
	if join.JoinUsingAlias != nil {
		joined.sources = append(joined.sources, &source{name: join.JoinUsingAlias.Aliasname, isIncomplete: true})
	}
	return joined
}

// mergeJoinColumns records the equalities of USING or NATURAL, and returns the
// join's columns: the merged ones, then the others of each side.
func (c condition) mergeJoinColumns(join *pg.JoinExpr, left, right *source) source {
	var names []string
	for _, name := range join.UsingClause {
		names = append(names, getString(name))
	}
	if join.IsNatural {
		if left.canHaveOtherNames() || right.canHaveOtherNames() {
			return source{isIncomplete: true}
		}
		for _, column := range left.columns {
			if _, matchCount := right.findColumn(column.name); matchCount > 0 {
				names = append(names, column.name)
			}
		}
	}
	merged := source{isIncomplete: left.canHaveOtherNames() || right.canHaveOtherNames()}
	for _, name := range names {
		leftColumn, _ := left.findColumn(name)
		rightColumn, _ := right.findColumn(name)
		c.addEquality(leftColumn.term, rightColumn.term)
		merged.columns = append(merged.columns, sourceColumn{name: name, term: selectMergedTerm(join.Jointype, leftColumn.term, rightColumn.term)})
	}
	for _, column := range slices.Concat(left.columns, right.columns) {
		if !slices.Contains(names, column.name) {
			merged.columns = append(merged.columns, column)
		}
	}
	return merged
}

// selectMergedTerm returns the term that a merged join column equals, or nil if it is converted or coalesced.
func selectMergedTerm(joinType pg.JoinType, left, right *term) *term {
	switch {
	case !left.isKeyCandidate(), !right.isKeyCandidate(), left.column.KeyType != right.column.KeyType, joinType == pg.JoinType_JOIN_FULL:
		return nil
	case joinType == pg.JoinType_JOIN_RIGHT:
		return right
	}
	return left
}

package sqlroute

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// analyzeFromClause returns the scope of a query level whose first FROM items are already in preceding.
func (a *analyzer) analyzeFromClause(items []*pg.Node, outer *scope, preceding namespace) *scope {
	for _, item := range items {
		preceding = preceding.appendNamespace(a.analyzeFromItem(item, outer, preceding))
	}
	return &scope{parent: outer, namespace: preceding}
}

// analyzeFromItem analyzes one FROM item. LATERAL items can refer to preceding.
func (a *analyzer) analyzeFromItem(item *pg.Node, outer *scope, preceding namespace) namespace {
	firstRelationIndex := len(a.relations)
	names := a.describeFromItem(item, outer, preceding)
	a.trace.addItem(item, outer, names, a.relations[firstRelationIndex:])
	return names
}

func (a *analyzer) describeFromItem(item *pg.Node, outer *scope, preceding namespace) namespace {
	if a.fromItemCount++; a.fromItemCount > 2*MaxTableCount { // Joins are items too.
		a.recordRefusal(newTableCountError())
		return namespace{}
	}
	lateral := &scope{parent: outer, namespace: preceding}
	switch typed := item.Node.(type) {
	case *pg.Node_RangeVar:
		return a.analyzeTableReference(item, outer)
	case *pg.Node_JoinExpr:
		return a.analyzeJoin(typed.JoinExpr, outer, preceding)
	case *pg.Node_RangeSubselect:
		if typed.RangeSubselect.Lateral {
			outer = lateral
		}
		firstRelationIndex := len(a.relations)
		subquery := a.analyzeStatement(typed.RangeSubselect.Subquery, outer)
		a.addSubquery(typed.RangeSubselect, subquery, a.relations[firstRelationIndex:])
		for index, column := range subquery.output.columns {
			// An outer join or a grouping set can make the copy of a lateral column NULL, while the column is not.
			if column.term != nil && slices.Contains(preceding.relations, column.term.relation) {
				subquery.output.columns[index].term = nil
			}
		}
		return a.describeSubquery(typed.RangeSubselect.Subquery.GetSelectStmt(), subquery, subquery.output.applyAlias(typed.RangeSubselect.Alias))
	case *pg.Node_RangeFunction:
		a.analyzeExpressions(lateral, typed.RangeFunction.Functions...)
		return newNamespace(a.describeFunctionItem(typed.RangeFunction))
	case *pg.Node_RangeTableFunc:
		a.analyzeExpressions(lateral, item)
		return newNamespace(describeTableFunction(item).applyAlias(typed.RangeTableFunc.Alias))
	case *pg.Node_JsonTable:
		a.analyzeExpressions(lateral, item)
		return newNamespace(describeTableFunction(item).applyAlias(typed.JsonTable.Alias))
	}
	a.recordRefusal(newRefusal("Use WHERE random() < fraction.", "TABLESAMPLE is not supported by the router"))
	return namespace{}
}

// describeFunctionItem returns what is known about the columns of a function in FROM.
func (a *analyzer) describeFunctionItem(item *pg.RangeFunction) *source {
	call := item.Functions[0].GetList().GetItems()[0]
	names := slices.Clone(a.schema.listResultColumns(call.GetFuncCall()))
	for _, definition := range item.Coldeflist {
		names = append(names, definition.GetColumnDef().GetColname())
	}
	columns := newPartialSource(names)
	columns.name, columns.canBeScalar = deriveColumnName(call), len(names) <= 1
	return columns.applyAlias(item.Alias)
}

// describeTableFunction returns the column names of an XMLTABLE or JSON_TABLE.
func describeTableFunction(item *pg.Node) *source {
	var names []string
	walkNodes(func(node *pg.Node) bool {
		if name := node.GetRangeTableFuncCol().GetColname() + node.GetJsonTableColumn().GetName(); name != "" {
			names = append(names, name)
		}
		return node.GetSelectStmt() == nil
	}, item)
	return newPartialSource(names)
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
		a.effects.ReadsCursorView = a.effects.ReadsCursorView || reference.Relname == "pg_cursors"
		a.substituteSequenceView(reference)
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
	return newTableNamespace(columns, added)
}

// findTable returns the application table that reference names, or refuses the statement and returns nil.
func (a *analyzer) findTable(reference *pg.RangeVar) *catalog.Table {
	found, name := a.schema.findRelation(reference, a.searchPath), reference.Relname
	if reference.Schemaname != "" {
		name = reference.Schemaname + "." + name
	}
	switch {
	case found.view != nil:
		a.recordRefusal(newRefusal("Write to its table, or use COPY (SELECT ...).",
			"view %s is read-only through the router, and only in a query", name))
	case found.table == nil:
		a.recordRefusal(&Error{
			Code:    codeUndefinedTable,
			Message: fmt.Sprintf("relation %q does not exist in the shard map", name),
			Hint:    "Check the name and search_path. The router serves tables and views, but no materialized view or foreign table.",
		})
	case found.policies != nil:
		a.addHiddenSQL(found.policies, "a policy of table "+name)
		a.viewHasRowSecurity = a.viewHasRowSecurity || a.viewDepth > 0
		a.dependence.policyTableNames = appendDistinct(a.dependence.policyTableNames, reference.Relname)
	default:
		a.dependence.plainTableNames = appendDistinct(a.dependence.plainTableNames, formatRelationName(reference))
	}
	return found.table
}

func newRelation(table *catalog.Table) *relation {
	added := &relation{table: table, index: -1, terms: make([]term, len(table.Columns))}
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
	} else {
		added.index, a.relations = len(a.relations), append(a.relations, added)
	}
	if len(a.relations) > MaxTableCount {
		a.recordRefusal(newTableCountError())
	}
	return added, columns
}

func (a *analyzer) analyzeJoin(join *pg.JoinExpr, outer *scope, preceding namespace) namespace {
	left := a.analyzeFromItem(join.Larg, outer, preceding)
	isFalse := join.Quals.GetAConst().GetBoolval() != nil && !join.Quals.GetAConst().GetBoolval().Boolval
	if isTypeSource(join.Rarg) && isFalse && join.Jointype == pg.JoinType_JOIN_LEFT {
		a.isGatherStep = true
		return left.appendNamespace(newNamespace((&source{}).applyAlias(join.Rarg.GetRangeSubselect().Alias)))
	}
	right := a.analyzeFromItem(join.Rarg, outer, preceding.appendNamespace(left))
	joined := left.appendNamespace(right)

	var restricted, nullable []*relation
	switch join.Jointype {
	case pg.JoinType_JOIN_INNER:
		restricted = joined.relations
	case pg.JoinType_JOIN_LEFT:
		restricted, nullable, joined.drivers = right.relations, right.relations, left.drivers
	case pg.JoinType_JOIN_RIGHT:
		restricted, nullable, joined.drivers = left.relations, left.relations, right.drivers
	default:
		nullable, joined.drivers = joined.relations, nil
	}
	joinCondition := condition{a, &scope{parent: outer, namespace: joined}, restricted}
	joinCondition.analyzeExpression(join.Quals)
	if join.IsNatural || len(join.UsingClause) > 0 {
		joined.unqualified = joinCondition.mergeJoinColumns(join, &left.unqualified, &right.unqualified)
	}
	for _, nullableRelation := range nullable {
		nullableRelation.isNullable = true
	}

	if join.Alias != nil {
		if joined.unqualified.isIncomplete && len(join.Alias.Colnames) > 0 { // The names hide which columns are read.
			joined.unqualified.markViewColumns("", nil)
		}
		aliased := newNamespace(joined.unqualified.applyAlias(join.Alias), joined.relations...)
		aliased.drivers = joined.drivers
		return aliased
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
			left.markViewColumns("", nil)
			right.markViewColumns("", nil)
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
		left.markViewColumns(name, nil)
		right.markViewColumns(name, nil)
		c.addEquality(leftColumn.term, rightColumn.term)
		merged.columns = append(merged.columns, sourceColumn{
			name: name, term: selectMergedTerm(join.Jointype, leftColumn.term, rightColumn.term),
		})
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

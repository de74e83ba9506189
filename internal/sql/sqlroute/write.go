package sqlroute

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// findWritableTable returns the table that reference names, or refuses the statement and returns nil.
func (a *analyzer) findWritableTable(reference *pg.RangeVar) *catalog.Table {
	a.writeCount++
	if isCatalogRelation(reference) {
		a.recordRefusal(newRefusal("Use SET to change a setting.", "system catalog %q is read-only through the router", reference.Relname))
		return nil
	}
	table := a.findTable(reference)
	a.writesReferenceTable = a.writesReferenceTable || table != nil && table.IsReference
	a.writtenTable = table
	a.addImplicitWrites(table)
	return table
}

// analyzeModification returns the scope of an UPDATE or DELETE, whose first relation is the target. table may be nil.
func (a *analyzer) analyzeModification(table *catalog.Table, target *pg.RangeVar, fromItems []*pg.Node, whereClause **pg.Node, outer *scope,
) *scope {
	if table == nil {
		return &scope{parent: outer}
	}
	added, columns := a.addRelation(table, target)
	added.whereClause = whereClause
	if a.schema.findRelation(target, a.searchPath).hasWriteOnlyRows {
		a.unreadTargets = append(a.unreadTargets, added)
	}
	level := a.analyzeFromClause(fromItems, outer, newTableNamespace(columns, added))
	a.analyzeWhere(level, whereClause)
	return level
}

// analyzeAssignments analyzes a SET list. In SET (a, b) = (SELECT ...) each
// column has a copy of the subquery, and the deparser prints the first.
func (a *analyzer) analyzeAssignments(level *scope, assignments []*pg.Node) {
	for _, assignment := range assignments {
		if target := assignment.GetResTarget(); target.Val.GetMultiAssignRef().GetColno() > 1 {
			a.analyzeExpressions(level, target.Indirection...)
		} else {
			a.analyzeExpressions(level, assignment)
		}
	}
}

// analyzeReturning returns the level of a write. Its output has no terms, because it has the new values.
func (a *analyzer) analyzeReturning(level *scope, returning []*pg.Node) queryLevel {
	// Facts about the target's old row do not hold for the new row that RETURNING sees.
	a.analyzeExpressions(newOpaqueScope(level.parent), returning...)
	if a.trace != nil { // A Gather must fetch the columns of the other FROM items.
		walkNodes(func(node *pg.Node) bool {
			a.trace.addColumn(level, node)
			return node.GetSelectStmt() == nil
		}, returning...)
	}
	return queryLevel{output: &source{isIncomplete: true}, scope: level}
}

func (a *analyzer) analyzeInsert(statement *pg.InsertStmt, outer *scope) queryLevel {
	outer = a.analyzeWith(statement.WithClause, outer)
	table := a.findWritableTable(statement.Relation)
	if table == nil {
		return queryLevel{output: &source{isIncomplete: true}}
	}
	rows := &source{}
	if statement.SelectStmt != nil {
		rows = a.analyzeStatement(statement.SelectStmt, outer).output
	}
	a.inspectStarDefaults(statement, table, rows)
	positions := listInsertPositions(statement, table)
	valuesLists := statement.SelectStmt.GetSelectStmt().GetValuesLists()
	for _, list := range valuesLists {
		row := &source{}
		for _, value := range list.GetList().Items {
			row.columns = append(row.columns, sourceColumn{expression: value})
			row.isIncomplete = row.isIncomplete || isStar(value)
		}
		a.addInsertedRow(table, positions, row, statement.Override)
	}
	if len(valuesLists) == 0 {
		a.addInsertedRow(table, positions, rows, statement.Override)
	}

	level := newOpaqueScope(outer)
	conflict := statement.OnConflictClause
	if conflict.GetAction() == pg.OnConflictAction_ONCONFLICT_UPDATE && !table.IsReference {
		target := newRelation(table)
		target.scopeName, target.whereClause = cmp.Or(statement.Relation.Alias.GetAliasname(), table.Name), &conflict.WhereClause
		a.conflictTargets = append(a.conflictTargets, target)
	}
	a.addIndexedWrites(table, conflict)
	a.addInsertedKeys(statement, table, positions)
	a.analyzeAssignments(level, conflict.GetTargetList())
	a.analyzeExpressions(level, slices.Concat(statement.Cols, []*pg.Node{conflict.GetWhereClause()})...)
	return a.analyzeReturning(level, statement.ReturningList)
}

// listInsertPositions returns, for each column of table, the index of its value in a row, or -1.
func listInsertPositions(statement *pg.InsertStmt, table *catalog.Table) []int {
	positions := make([]int, len(table.Columns))
	for index, column := range table.Columns {
		positions[index] = index
		if len(statement.Cols) > 0 {
			positions[index] = slices.IndexFunc(statement.Cols, func(node *pg.Node) bool { return node.GetResTarget().Name == column.Name })
		}
	}
	return positions
}

// addInsertedRow records which values the key candidates of an inserted row can have.
func (a *analyzer) addInsertedRow(table *catalog.Table, positions []int, row *source, override pg.OverridingKind) {
	added := newRelation(table)
	a.insertedRows = append(a.insertedRows, added)
	for index := range added.terms {
		target := &added.terms[index]
		hasDefault := target.column.HasDefault || target.column.IsAlwaysIdentity || target.column.IsGenerated
		if !target.isKeyCandidate() || row.isIncomplete || hasDefault && override == pg.OverridingKind_OVERRIDING_USER_VALUE {
			continue
		}
		position := positions[index]
		if position < 0 || position >= len(row.columns) || row.columns[position].expression.GetSetToDefault() != nil {
			if !hasDefault {
				target.constrainColumn(constraint{{constant: datum{isNull: true}}})
			}
			continue
		}
		addImplication(row.columns[position].term, target, []*relation{added})
		template := operand{casts: []keyspace.Type{target.column.KeyType}, isStored: true, modifier: parseTypeModifier(target.column)}
		if value, isExact := a.parseOperand(row.columns[position].expression, template); isExact {
			target.constrainColumn(constraint{value})
		}
	}
}

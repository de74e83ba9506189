package sqlroute

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// PostgreSQL locks an updated row FOR UPDATE if the value of a unique column changes. If the table has any BEFORE UPDATE row trigger,
// as it has during a move, it does so whenever such a column is assigned. That lock conflicts with the foreign key check of a new child row.
// An ORM assigns every column. So the first attempt omits the assignments of unique columns, and fails if one would change a row.

// unboundedTypeNames has the types whose SQL name without a modifier means a length of 1.
var unboundedTypeNames = map[string]string{"character": `"bpchar"`, "character[]": `"bpchar"[]`, "bit": `"bit"`, "bit[]": `"bit"[]`}

// omission is an UPDATE whose first attempt does not assign the columns with columnNames.
type omission struct {
	update      *pg.UpdateStmt
	table       *catalog.Table
	columnNames []string
}

// listOmissions inspects statement and its WITH queries.
func (a *analyzer) listOmissions(statement *pg.Node) (omissions []omission) {
	if a.writeCount == 0 || statement.GetExplainStmt() != nil {
		return nil
	}
	nodes := []*pg.Node{statement}
	// PostgreSQL accepts a data-modifying query only in the WITH clause of the top level.
	with := cmp.Or(statement.GetSelectStmt().GetWithClause(), statement.GetInsertStmt().GetWithClause(),
		statement.GetUpdateStmt().GetWithClause(), statement.GetDeleteStmt().GetWithClause())
	for _, node := range with.GetCtes() {
		nodes = append(nodes, node.GetCommonTableExpr().Ctequery)
	}
	for _, node := range nodes {
		update, table := node.GetUpdateStmt(), a.findWrittenTable(node)
		if names := a.schema.listOmittableColumns(update, table); names != nil {
			omissions = append(omissions, omission{update, table, names})
		}
	}
	return omissions
}

// needsOmission reports whether a table with an omission has a BEFORE UPDATE row trigger of the fence.
func (q *query) needsOmission(shardMap *shardmap.Map) bool {
	return slices.ContainsFunc(q.omittingTables, func(table *catalog.Table) bool { return shardMap.Move != nil || table.HasTimeWriter })
}

// listOmittableColumns returns the unique columns of table whose assignments the first attempt of update can omit. update may be nil.
func (s *schema) listOmittableColumns(update *pg.UpdateStmt, table *catalog.Table) (names []string) {
	if update == nil || table == nil || table.HasRules {
		return nil
	}
	for _, node := range update.TargetList {
		assignment := node.GetResTarget()
		if !isUniqueColumn(table, assignment.Name) {
			continue
		}
		if !isAssignable(table.FindColumn(assignment.Name)) || assignment.Indirection != nil || !isRepeatable(assignment.Val) ||
			slices.Contains(names, assignment.Name) {
			return nil
		}
		names = append(names, assignment.Name)
	}
	if names == nil {
		return nil
	}
	isReferenced := slices.ContainsFunc(table.Columns, func(column catalog.Column) bool {
		return s.referencingColumns[tableColumn{table.GetRootName(), column.Name}] != nil
	})
	omitsAll := len(names) == len(update.TargetList)
	seesAssignment := slices.ContainsFunc(s.effects.ofEvent[tableEvent{table.GetRootName(), catalog.EventUpdate}], func(fired firedCode) bool {
		return fired.code != nil && slices.ContainsFunc(table.Columns, func(column catalog.Column) bool {
			return (omitsAll || slices.Contains(names, column.Name) || !isAssignable(&column)) && fired.code.canTestAssignment(column.Name)
		})
	})
	// Without a column in WHERE, the added comparison would also apply the policies for SELECT.
	readsRow := containsNode(func(node *pg.Node) bool { return node.GetColumnRef() != nil }, update.WhereClause)
	if !isReferenced || seesAssignment || !readsRow || omitsAll && findOrdinaryColumn(table) == "" {
		return nil
	}
	return names
}

// canTestAssignment reports whether the code is a trigger that has columnName in UPDATE OF or in its arguments.
// A compiled function, such as tsvector_update_trigger, can test whether the statement assigns a column.
func (c *CodeEffects) canTestAssignment(columnName string) bool {
	argument := "'" + strings.ReplaceAll(columnName, "'", "''") + "'" // As pg_get_triggerdef quotes it.
	return slices.Contains(c.ColumnList, columnName) || c.Kind == "trigger" && strings.Contains(c.SQL, argument)
}

// isUniqueColumn reports whether a foreign key could refer to the column called name.
func isUniqueColumn(table *catalog.Table, name string) bool {
	return slices.ContainsFunc(table.UniqueIndexes, func(index catalog.UniqueIndex) bool {
		return !index.IsExclusion && index.Predicate == "" && len(index.Columns) == len(index.Expressions) && slices.Contains(index.Columns, name)
	})
}

// isAssignable accepts a nil column.
func isAssignable(column *catalog.Column) bool {
	return column != nil && !column.IsGenerated && !column.IsAlwaysIdentity
}

// findOrdinaryColumn returns the name of an assignable column that is not unique, or "".
func findOrdinaryColumn(table *catalog.Table) string {
	for _, column := range table.Columns {
		if isAssignable(&column) && !isUniqueColumn(table, column.Name) {
			return column.Name
		}
	}
	return ""
}

// isRepeatable reports whether the evaluation of value for a row that is not updated has no effect.
func isRepeatable(value *pg.Node) bool {
	if cast := value.GetTypeCast(); cast != nil {
		return isRepeatable(cast.Arg)
	}
	return value.GetParamRef() != nil || value.GetAConst() != nil || value.GetColumnRef() != nil
}

// omitAssignments replaces the assignments of the columns with names by a condition that raises an error unless they change nothing.
func (a *analyzer) omitAssignments(update *pg.UpdateStmt, table *catalog.Table, names []string) {
	qualifier := update.Relation.Relname
	if alias := update.Relation.Alias; alias != nil {
		qualifier = alias.Aliasname
	}
	var conditions []string
	update.TargetList = slices.DeleteFunc(update.TargetList, func(node *pg.Node) bool {
		assignment := node.GetResTarget()
		if !slices.Contains(names, assignment.Name) {
			return false
		}
		// An explicit cast to a type with a modifier would truncate a value that the assignment refuses.
		typeName := typeModifierPattern.ReplaceAllString(table.FindColumn(assignment.Name).GetBaseTypeName(), "")
		if unbounded, isFound := unboundedTypeNames[typeName]; isFound {
			typeName = unbounded
		}
		// CASE fails unless the value and the column have a common type, so that the cast accepts no type that the assignment refuses.
		conditions = append(conditions, fmt.Sprintf(
			"pg_catalog.record_image_eq(ROW(%s::%s), ROW((CASE WHEN false THEN %[1]s ELSE %[3]s END)::%[2]s)) AND "+
				"pg_catalog.has_column_privilege(%[4]s::pg_catalog.regclass, %s, 'UPDATE')",
			sqltext.Identifier{qualifier, assignment.Name}.Sanitize(), typeName, a.formatExpression(assignment.Val),
			sqltext.QuoteLiteral(table.FormatName()), sqltext.QuoteLiteral(assignment.Name)))
		return true
	})
	if len(update.TargetList) == 0 {
		name := findOrdinaryColumn(table)
		update.TargetList = []*pg.Node{pg.MakeResTargetNodeWithNameAndVal(name, a.parseExpression(sqltext.Identifier{qualifier, name}.Sanitize()), 0)}
	}
	addConjunct(&update.WhereClause,
		a.parseExpression("CASE WHEN "+strings.Join(conditions, " AND ")+" THEN true ELSE pgrekey.refuse_omitted_assignment() END"))
}

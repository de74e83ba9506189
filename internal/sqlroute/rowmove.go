package sqlroute

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/catalog"
	"github.com/pgrekey/pgrekey/internal/fence"
	"github.com/pgrekey/pgrekey/internal/keyspace"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// An UPDATE whose new keys belong to other shards runs as three statements: a DELETE of the
// rows that leave, which returns their new values; the UPDATE itself, for the rest; and an INSERT.

// Departure is a statement on the rows that an UPDATE would move to other shards.
type Departure int

// The values of Request.Departure.
const (
	// DepartureCount returns a row without columns for each.
	DepartureCount Departure = iota + 1
	// DepartureRemoval deletes them. Its one column is the result of pgrekey.collect_moved_rows.
	DepartureRemoval
)

// truncatingTypes are the built-in types whose explicit cast cuts off what an assignment refuses.
var truncatingTypes = []uint32{
	pgtype.BPCharOID, pgtype.VarcharOID, pgtype.BitOID, pgtype.VarbitOID, pgtype.BPCharArrayOID, pgtype.VarcharArrayOID, pgtype.BitArrayOID, pgtype.VarbitArrayOID,
}

// addAssignments records the table and the columns that a top-level UPDATE sets.
func (q *query) addAssignments(statement *pg.Node, top queryLevel) {
	for _, assignment := range statement.GetUpdateStmt().GetTargetList() {
		q.updatedTableName, q.assignedColumns = top.scope.relations[0].table.FormatName(), append(q.assignedColumns, assignment.GetResTarget().Name)
	}
}

func (q *query) assignsKey(shardMap *shardmap.Map) bool {
	return slices.ContainsFunc(q.assignedColumns, func(column string) bool { return isKeyColumn(shardMap, q.updatedTableName, column) })
}

// isKeyColumn reports whether a layout of shardMap shards the table by the column called name.
func isKeyColumn(shardMap *shardmap.Map, tableName, name string) bool {
	isInLayout := func(layout *shardmap.Layout) bool {
		return slices.ContainsFunc(layout.TableKeys[tableName].Columns, func(column keyspace.Column) bool { return column.Name == name })
	}
	return isInLayout(shardMap.Current) || shardMap.Move != nil && isInLayout(shardMap.Move.Target)
}

func refuseRowMove(feature string) *Error {
	return newRefusal("Simplify the UPDATE, or delete the row and insert it with its new key, in one transaction.",
		"the write would leave a row on the wrong shard, and the router cannot move rows for an UPDATE with %s", feature)
}

// convertToDeparture replaces an UPDATE with the statement on the rows that leave shard.
func (a *analyzer) convertToDeparture(statement *pg.Node, shardMap *shardmap.Map, shard string, departure Departure) {
	update := statement.GetUpdateStmt()
	updated := a.relations[slices.IndexFunc(a.relations, func(candidate *relation) bool { return candidate.whereClause == &update.WhereClause })]
	table, qualifier := updated.table, postgres.QuoteIdentifier(updated.scopeName)+"."
	var newKey, names, values []string
	for _, column := range table.Columns {
		name, isKey := postgres.QuoteIdentifier(column.Name), isKeyColumn(shardMap, table.FormatName(), column.Name)
		if !isKey && departure == DepartureCount {
			continue
		}
		expression, isLiteral := a.formatAssignment(update, column.Name)
		if expression != "" {
			names, values = append(names, postgres.QuoteLiteral(column.Name)), append(values, formatAssignedText(expression, isLiteral, qualifier+name, &column))
		}
		if isKey {
			newKey = append(newKey, fmt.Sprintf("%s::%s AS %s", cmp.Or(expression, qualifier+name), column.TypeName, name))
		}
	}
	addConjunct(&update.WhereClause, a.parseExpression(fmt.Sprintf("(SELECT NOT (%s) FROM (SELECT %s) AS pgrekey_new)",
		fence.FormatOwnershipCondition(shardMap, shard, table.FormatName(), "pgrekey_new."), strings.Join(newKey, ", "))))
	if departure == DepartureCount {
		tables := append([]*pg.Node{{Node: &pg.Node_RangeVar{RangeVar: update.Relation}}}, update.FromClause...)
		statement.Node = makeSelectNode(&pg.SelectStmt{WithClause: update.WithClause, FromClause: tables, WhereClause: update.WhereClause}).Node
		return
	}
	collection := a.parseExpression(fmt.Sprintf("pgrekey.collect_moved_rows(%s*, %[1]stableoid, pg_catalog.jsonb_object(ARRAY[%s], ARRAY[%s]))",
		qualifier, strings.Join(names, ", "), strings.Join(values, ", ")))
	statement.Node = &pg.Node_DeleteStmt{DeleteStmt: &pg.DeleteStmt{
		Relation: update.Relation, UsingClause: update.FromClause, WhereClause: update.WhereClause,
		ReturningList: []*pg.Node{pg.MakeResTargetNodeWithVal(collection, 0)},
	}}
}

// formatAssignment returns the expression that update assigns to column, or "" if there is none.
func (a *analyzer) formatAssignment(update *pg.UpdateStmt, column string) (expression string, isLiteral bool) {
	index := slices.IndexFunc(update.TargetList, func(node *pg.Node) bool { return node.GetResTarget().Name == column })
	if index < 0 {
		return "", false
	}
	target := update.TargetList[index].GetResTarget()
	value := target.Val
	if multiple := value.GetMultiAssignRef(); multiple != nil && int(multiple.Colno) <= len(multiple.Source.GetRowExpr().GetArgs()) {
		value = multiple.Source.GetRowExpr().Args[multiple.Colno-1]
	}
	if len(target.Indirection) > 0 || value.GetSetToDefault() != nil || value.GetMultiAssignRef() != nil || isStar(value) {
		a.refuse(refuseRowMove("DEFAULT, a subscript or a multi-column subquery in SET"))
		return "", false
	}
	return a.formatExpression(value), value.GetAConst() != nil
}

// formatAssignedText returns the SQL for the text of the value that column gets from expression. columnSQL refers to the old value.
// An explicit cast equals the assignment unless it truncates, and the UPDATE has already failed for a literal that is too long.
func formatAssignedText(expression string, isLiteral bool, columnSQL string, column *catalog.Column) string {
	if isLiteral || column.BuiltInTypeOID != 0 && !slices.Contains(truncatingTypes, column.BuiltInTypeOID) {
		return "pgrekey.format_value(" + expression + "::" + column.TypeName + ")"
	}
	return "pgrekey.format_value(pgrekey.assign_value(" + columnSQL + ", " + expression + "))"
}

// RowMove has what the router needs to insert the rows that an UPDATE moves.
type RowMove struct {
	// TableName is that of the updated table.
	TableName string
	// ParameterIndexes has the indexes of the client's parameters that precede the values in FormatInsert.
	ParameterIndexes []int

	alias, returning string
}

// PlanRowMove analyzes an UPDATE for which Route.AssignsKey was true, or refuses to move its rows.
func (p *Plan) PlanRowMove() (*RowMove, error) {
	statement, err := parseStatement(p.SQL)
	if err != nil {
		return nil, err
	}
	update := statement.GetUpdateStmt()
	switch {
	case update.WithClause != nil || len(p.query.references) > 1:
		return nil, refuseRowMove("WITH or a second sharded table") // They would miss the rows that have already left.
	case len(update.FromClause) > 0 && len(update.ReturningList) > 0:
		return nil, refuseRowMove("both FROM and RETURNING")
	}
	move := &RowMove{TableName: p.query.updatedTableName, alias: update.Relation.Relname}
	if update.Relation.Alias != nil {
		move.alias = update.Relation.Alias.Aliasname
	}
	if len(update.ReturningList) > 0 {
		selection, err := formatStatement(makeSelectNode(&pg.SelectStmt{TargetList: update.ReturningList}))
		if err != nil {
			return nil, err
		}
		var part insertPart
		part.appendText(strings.TrimPrefix(selection, "SELECT"))
		move.returning, move.ParameterIndexes = " RETURNING"+string(part.sql), part.parameterIndexes
	}
	return move, nil
}

// FormatInsert returns the INSERT of rowCount moved rows. With isUpdated it has the
// UPDATE's RETURNING list and its parameters; otherwise the rows follow by a foreign key.
func (m *RowMove) FormatInsert(tableName string, columns []string, rowCount int, isUpdated bool) string {
	alias, returning, skippedCount := "", "", 0
	if isUpdated {
		alias, returning, skippedCount = " AS "+postgres.QuoteIdentifier(m.alias), m.returning, len(m.ParameterIndexes)
	}
	return "INSERT INTO " + tableName + alias + " (" + postgres.FormatColumnList("", columns) + ") OVERRIDING SYSTEM VALUE VALUES " +
		formatParameterRows(skippedCount, rowCount, len(columns)) + returning
}

// AppendChangedTables adds to names the top-level tables whose existing rows a KindWrite may update or delete.
func (p *Plan) AppendChangedTables(names []string) []string {
	if p.query == nil {
		return names
	}
	for _, reference := range p.query.references {
		if name := reference.table.GetRootName(); !reference.isInserted && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

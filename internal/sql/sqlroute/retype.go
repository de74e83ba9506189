package sqlroute

import (
	pg "github.com/pganalyze/pg_query_go/v6"
)

// ListComputedColumns returns those of RetypedColumns whose USING clause is more than a cast of the column.
func (d *DDL) ListComputedColumns() (names []string) {
	if len(d.RetypedColumns) == 0 {
		return nil
	}
	statement, err := parseStatement(d.SQL)
	if err != nil {
		return d.RetypedColumns
	}
	for _, node := range statement.GetAlterTableStmt().GetCmds() {
		command := node.GetAlterTableCmd()
		if command.Subtype == pg.AlterTableType_AT_AlterColumnType && !isColumnCast(command.Def.GetColumnDef().GetRawDefault(), command.Name) {
			names = append(names, command.Name)
		}
	}
	return names
}

// isColumnCast reports whether expression is nil, the column called columnName, or one cast of it to a type without modifiers.
func isColumnCast(expression *pg.Node, columnName string) bool {
	if cast := expression.GetTypeCast(); cast != nil && len(cast.TypeName.Typmods) == 0 {
		expression = cast.Arg
	}
	fields := expression.GetColumnRef().GetFields()
	return expression == nil || len(fields) == 1 && getString(fields[0]) == columnName
}

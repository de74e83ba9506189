package sqlroute

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// ComputesValues reports whether an ALTER COLUMN ... TYPE has a USING clause that is more than a cast of its column.
func (d *DDL) ComputesValues() bool {
	if len(d.RetypedColumns) == 0 {
		return false
	}
	statement, err := parseStatement(d.SQL)
	return err != nil || slices.ContainsFunc(statement.GetAlterTableStmt().GetCmds(), func(node *pg.Node) bool {
		command := node.GetAlterTableCmd()
		return command.Subtype == pg.AlterTableType_AT_AlterColumnType && !isColumnCast(command.Def.GetColumnDef().GetRawDefault(), command.Name)
	})
}

// isColumnCast reports whether expression is nil, the column called columnName, or one cast of it to a type without modifiers.
func isColumnCast(expression *pg.Node, columnName string) bool {
	if cast := expression.GetTypeCast(); cast != nil && len(cast.TypeName.Typmods) == 0 {
		expression = cast.Arg
	}
	fields := expression.GetColumnRef().GetFields()
	return expression == nil || len(fields) == 1 && getString(fields[0]) == columnName
}

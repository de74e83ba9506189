package sqlroute

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// RestartsSequence reports whether the statement restarts a sequence or an identity column.
func (d *DDL) RestartsSequence() bool {
	if !strings.Contains(strings.ToLower(d.SQL), "restart") {
		return false
	}
	statement, err := parseStatement(d.SQL)
	if err != nil {
		return false
	}
	isRestart := func(option *pg.Node) bool { return option.GetDefElem().GetDefname() == "restart" }
	restartsIdentity := func(node *pg.Node) bool {
		command := node.GetAlterTableCmd()
		return command.Subtype == pg.AlterTableType_AT_SetIdentity && slices.ContainsFunc(command.Def.GetList().GetItems(), isRestart)
	}
	return statement.GetTruncateStmt().GetRestartSeqs() || slices.ContainsFunc(statement.GetAlterSeqStmt().GetOptions(), isRestart) ||
		slices.ContainsFunc(statement.GetAlterTableStmt().GetCmds(), restartsIdentity)
}

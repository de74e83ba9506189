package sqlroute

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// ListRestartedNames returns the unqualified names of the sequences and identity columns that the statement restarts.
func (d *DDL) ListRestartedNames() (names []string) {
	if !strings.Contains(strings.ToLower(d.SQL), "restart") {
		return nil
	}
	statement, err := parseStatement(d.SQL)
	if err != nil {
		return nil
	}
	isRestart := func(option *pg.Node) bool { return option.GetDefElem().GetDefname() == "restart" }
	if alteration := statement.GetAlterSeqStmt(); slices.ContainsFunc(alteration.GetOptions(), isRestart) {
		return []string{alteration.Sequence.Relname}
	}
	for _, node := range statement.GetAlterTableStmt().GetCmds() {
		command := node.GetAlterTableCmd()
		if command.Subtype == pg.AlterTableType_AT_SetIdentity && slices.ContainsFunc(command.Def.GetList().GetItems(), isRestart) {
			names = append(names, command.Name)
		}
	}
	return names
}

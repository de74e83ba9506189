package sqlroute

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// inspectReferenceLocks records an exclusive lock that names a reference table, which two transactions could get on two copies.
func (a *analyzer) inspectReferenceLocks(statement *pg.SelectStmt, level *scope) {
	for _, node := range statement.LockingClause {
		clause := node.GetLockingClause()
		isNamedReference := func(locked *relation) bool {
			isNamed := func(name *pg.Node) bool { return name.GetRangeVar().GetRelname() == locked.scopeName }
			return locked.table.IsReference && slices.ContainsFunc(clause.LockedRels, isNamed)
		}
		if clause.Strength >= pg.LockClauseStrength_LCS_FORNOKEYUPDATE && slices.ContainsFunc(level.relations, isNamedReference) {
			a.locksReferenceTable = true
		}
	}
}

package sqlroute

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// Each locked candidate of SKIP LOCKED costs a round trip. So the list of candidates omits the rows that are certainly locked.

const lockTestName = "is_locked_by_other"

// isLockTest matches the call in the result of formatUnlockedCondition, which is exact on any shard.
func isLockTest(call *pg.FuncCall) bool {
	return len(call.GetFuncname()) == 2 && getString(call.Funcname[0]) == "pgrekey" && getString(call.Funcname[1]) == lockTestName
}

// formatUnlockedCondition returns a condition that only the rows fail that statement would skip, or "".
// xmax does not show the mode of a lock, and only FOR UPDATE conflicts with every mode.
func (s *schema) formatUnlockedCondition(statement *pg.SelectStmt, top *scope) string {
	if len(statement.LockingClause) != 1 {
		return ""
	}
	clause, driver := statement.LockingClause[0].GetLockingClause(), selectLockedDriver(statement, top)
	isLocked := len(clause.LockedRels) == 0 ||
		containsNode(func(node *pg.Node) bool { return node.GetRangeVar().GetRelname() == driver.scopeName }, clause.LockedRels...)
	hasSystemColumns := top.findSource(driver.scopeName) != nil && len(s.findDefinition(driver.table).UnreadableColumns) == 0 &&
		containsNode(func(node *pg.Node) bool { return node == driver.fromItem }, statement.FromClause...)
	if clause.Strength != pg.LockClauseStrength_LCS_FORUPDATE || clause.WaitPolicy != pg.LockWaitPolicy_LockWaitSkip ||
		!isLocked || !hasSystemColumns {
		return ""
	}
	locker := sqltext.QuoteIdentifier(driver.scopeName) + ".xmax"
	return "pgrekey." + lockTestName + "(NULLIF(" + locker + ", 0)) IS NOT TRUE"
}

package sqlroute

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// backendIdentityFunctions have one result in a transaction of one server, but another on each connection of a router.
var backendIdentityFunctions = []string{"txid_current", "pg_current_xact_id", "pg_backend_pid"}

// ReadsBackendIdentity reports whether the statement or one of its views can return or store a result of backendIdentityFunctions.
func (e *Effects) ReadsBackendIdentity() bool { return e.identityCallCount > e.pidComparisonCount }

func (e *Effects) inspectBackendIdentity(node *pg.Node) {
	if slices.Contains(backendIdentityFunctions, getBuiltinName(node.GetFuncCall().GetFuncname())) {
		e.identityCallCount++
	}
	if left, right := node.GetAExpr().GetLexpr(), node.GetAExpr().GetRexpr(); isPIDComparison(left, right) || isPIDComparison(right, left) {
		e.pidComparisonCount++
	}
}

// isPIDComparison matches the condition with which a query of pg_stat_activity or pg_locks selects or omits its own backend.
func isPIDComparison(column, call *pg.Node) bool {
	fields := column.GetColumnRef().GetFields()
	return len(fields) > 0 && getString(fields[len(fields)-1]) == "pid" && getBuiltinName(call.GetFuncCall().GetFuncname()) == "pg_backend_pid"
}

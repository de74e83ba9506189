package sqlroute

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// PostgreSQL applies SELECT policies to an UPDATE or DELETE only if it reads a column of its target.
// The filter of a move reads the key, so it would make any other such statement skip the rows that those policies hide.

// markTargetRead removes from unreadTargets the relation, if any, whose column node names.
func (a *analyzer) markTargetRead(level *scope, node *pg.Node) {
	a.unreadTargets = slices.DeleteFunc(a.unreadTargets, func(target *relation) bool {
		column := level.resolveTerm(node)
		return column != nil && column.relation == target
	})
}

// checkSelectPolicies refuses the statement if a condition on filtered would change which policies apply.
func (a *analyzer) checkSelectPolicies(filtered *relation) {
	if slices.Contains(a.unreadTargets, filtered) {
		a.recordRefusal(newRefusal("Add a condition on a column, to which the SELECT policies then apply, or run it after the move.",
			"during a move, a write that reads no column of table %s cannot reach the rows that its SELECT policies hide", filtered.table.Name))
	}
}

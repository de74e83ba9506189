package sqlroute

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// The read assertion and the commit report are conditions that a statement evaluates in its own snapshot. Each is true or raises.
// See journal/bugs/planner-skips-read-assertion.md.

// addReadConditions makes the SELECT statement evaluate conditions before anything else, in an OFFSET of zero. The planner can remove or
// reorder any part of a WHERE clause. But it puts an OFFSET that is no constant at the root of every plan, which evaluates it first.
// It must be the last change of statement.
func (a *analyzer) addReadConditions(statement *pg.Node, conditions []string) {
	isAnalyzeOption := func(option *pg.Node) bool { return option.GetDefElem().GetDefname() == "analyze" }
	if explain := statement.GetExplainStmt(); conditions == nil || explain != nil && !slices.ContainsFunc(explain.Options, isAnalyzeOption) {
		return // A plain EXPLAIN evaluates nothing.
	}
	statement = stripExplain(statement)
	selection := statement.GetSelectStmt()
	// The planner estimates such an OFFSET as a tenth of the rows, which would change the plan for a LIMIT of the same level.
	if selection.LimitCount != nil || selection.LimitOffset != nil {
		subquery := &pg.RangeSubselect{Subquery: &pg.Node{Node: statement.Node}, Alias: &pg.Alias{Aliasname: "pgrekey_statement"}}
		selection = &pg.SelectStmt{
			TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(pg.MakeColumnRefNode([]*pg.Node{pg.MakeAStarNode()}, 0), 0)},
			FromClause: []*pg.Node{{Node: &pg.Node_RangeSubselect{RangeSubselect: subquery}}},
		}
		statement.Node = makeSelectNode(selection).Node
	}
	selection.LimitOption = pg.LimitOption_LIMIT_OPTION_COUNT
	selection.LimitOffset = a.parseExpression("CASE WHEN " + strings.Join(conditions, " AND ") + " THEN 0::pg_catalog.int8 END")
}

// NeedsEarlyAssertion reports whether fencesql.ReadAssertion must precede a read. PostgreSQL can run stored code, and so read a table,
// while it converts a parameter or plans the statement.
func (p *Plan) NeedsEarlyAssertion() bool {
	return p.ReachesStoredCode() && (p.Kind == KindRead || p.Kind == KindAnyShard && p.needsOwner())
}

// isGatedByWhere reports whether statement is a SELECT that reads no row unless it evaluates an uncorrelated condition in its top WHERE
// clauses. Only a subquery expression, which a view or a policy can have too, or stored code can read a row outside of the FROM clause.
func (p *Plan) isGatedByWhere(statement *pg.Node) bool {
	isGated := p.Kind != KindWrite && !p.UsesDefinitions() && !p.ReachesStoredCode()
	walkNodes(func(node *pg.Node) bool {
		isGated = isGated && node.GetSubLink() == nil
		return isGated
	}, statement)
	return isGated
}

// addWriteConditions puts conditions first into each WHERE clause of a write that has a sharded table. A plan that skips them
// uses no row of that table. The write assertion precedes the statement, whatever its plan.
func (a *analyzer) addWriteConditions(conditions []string) {
	for _, condition := range slices.Backward(conditions) {
		conjunct := a.parseExpression(condition)
		for _, clause := range a.shardedWhereClauses {
			prependConjunct(clause, conjunct)
		}
	}
}

func prependConjunct(clause **pg.Node, conjunct *pg.Node) {
	isEmpty := *clause == nil
	if addConjunct(clause, conjunct); !isEmpty {
		conjunction := (*clause).GetBoolExpr()
		conjunction.Args = slices.Insert(conjunction.Args[:len(conjunction.Args)-1], 0, conjunct)
	}
}

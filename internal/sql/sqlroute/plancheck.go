package sqlroute

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
)

// PostgreSQL plans a statement again after DDL on a table that it names. So a read that runs no stored code needs no
// assertion in each execution: a condition that the planner evaluates is exact. See journal/object-digests.md.

// NeedsObjectAssertion reports whether the statement depends on definitions that Request.NeedsPlanCheck cannot check.
// With keepsSnapshot those include policies, because a query of the catalogs can miss the ones that the planner uses.
func (p *Plan) NeedsObjectAssertion(keepsSnapshot bool) bool {
	return p.Kind == KindWrite || p.ReadsSequence() || p.UsesDefinitions() ||
		p.query != nil && (p.query.dependence.reachesStoredCode || keepsSnapshot && p.query.dependence.policyTableNames != nil)
}

func formatRelationName(reference *pg.RangeVar) string {
	if reference.Schemaname == "" {
		return sqltext.QuoteIdentifier(reference.Relname)
	}
	return sqltext.Identifier{reference.Schemaname, reference.Relname}.Sanitize()
}

// addPlanCheck makes the check the first condition, because the planner skips those after a false constant.
func (a *analyzer) addPlanCheck(statement *pg.Node) {
	var conditions []string
	for _, name := range a.dependence.plainTableNames {
		conditions = append(conditions, fencesql.FormatPlainTableCheck(name))
	}
	if a.dependence.policyTableNames != nil {
		search := a.schema.newObjectSearch(true)
		for _, name := range a.dependence.policyTableNames {
			search.addName(name, true)
		}
		conditions = append(conditions, fencesql.FormatPolicyCheck(search.formatDigests()))
	}
	for _, clause := range listTopWhereClauses(stripExplain(statement).GetSelectStmt()) {
		for _, condition := range conditions {
			addConjunct(clause, a.parseExpression(condition))
			if conjuncts := (*clause).GetBoolExpr().GetArgs(); conjuncts != nil {
				last := len(conjuncts) - 1
				(*clause).GetBoolExpr().Args = slices.Concat(conjuncts[last:], conjuncts[:last])
			}
		}
	}
}

package sqlroute

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/fencesql"
)

// PostgreSQL plans a statement again after DDL on a table that it names. So a read that runs no stored code needs no
// assertion in each execution: a condition that the planner evaluates is exact. See journal/decisions/object-digests.md.

// NeedsObjectAssertion reports whether the statement depends on definitions that Request.NeedsPlanCheck cannot check.
// With keepsSnapshot those include policies, and with isAttached all, because a query of the catalogs can miss the ones that the planner uses.
func (p *Plan) NeedsObjectAssertion(keepsSnapshot, isAttached bool) bool {
	return p.Kind == KindWrite || p.ReadsSequence() || p.UsesDefinitions() || p.ReachesStoredCode() ||
		keepsSnapshot && p.hasPlanCheck() && (isAttached || p.query.dependence.policyTableNames != nil)
}

// ReachesStoredCode reports whether the statement can run a user's function, which DDL can replace meanwhile.
func (p *Plan) ReachesStoredCode() bool {
	return p.query != nil && p.query.dependence.reachesStoredCode
}

func (p *Plan) hasPlanCheck() bool {
	return p.query != nil && (p.query.dependence.tables != nil || p.query.dependence.hasExpression && p.schema.objects != nil)
}

// isPlannedRepeatedly reports whether a shard is likely to plan the statement for each execution. A point read never is.
func (p *Plan) isPlannedRepeatedly() bool {
	return !p.query.isPointRead && (p.literals != nil || p.query.dependence.hasRangeParameter)
}

// isRangeParameter reports whether node is an inequality or a BETWEEN with a parameter as an operand.
// A generic plan cannot estimate its selectivity, so PostgreSQL usually prefers custom plans.
func isRangeParameter(node *pg.Node) bool {
	comparison := node.GetAExpr()
	if comparison == nil || !slices.Contains([]string{"<", "<=", ">", ">=", "BETWEEN"}, getBuiltinName(comparison.Name)) {
		return false
	}
	return slices.ContainsFunc(append([]*pg.Node{comparison.Lexpr, comparison.Rexpr}, comparison.Rexpr.GetList().GetItems()...),
		func(operand *pg.Node) bool {
			return cmp.Or(operand.GetTypeCast().GetArg(), operand).GetParamRef() != nil
		})
}

// selectSeparatePlanCheck returns Route.SeparatePlanCheck. It has the whole check of a statement without tables, whose text stays unchanged,
// or the costly comparison of column types. It has no parameter, so only DDL makes a shard plan it again.
func (p *Plan) selectSeparatePlanCheck(route *Route) string {
	if !p.hasPlanCheck() || p.query.dependence.tables != nil && !route.omitsColumnCheck {
		return ""
	}
	cache := p.query.objectDigests
	cache.separateCheckOnce.Do(func() {
		var conditions []string
		if p.query.dependence.tables == nil {
			conditions = append(conditions, p.schema.formatTypeCodeCheck(p.SQL))
		}
		mentionedNames := listIdentifiers(p.SQL)
		for _, name := range p.query.dependence.plainTableNames {
			if hashes := p.schema.selectColumnHashes(name, mentionedNames); hashes != nil {
				conditions = append(conditions, fencesql.FormatDependency(name), fencesql.FormatColumnTypeCheck(name, hashes))
			}
		}
		if conditions != nil {
			cache.separateCheck = "SELECT WHERE " + strings.Join(conditions, " AND ")
		}
	})
	return cache.separateCheck
}

// formatTypeCodeCheck returns the condition for a statement with the text sql, which calls no user's function.
func (s *schema) formatTypeCodeCheck(sql string) string {
	search := s.newObjectSearch(true)
	search.scanSQL(sql, false)
	maps.DeleteFunc(search.digests, func(name, digest string) bool { return digest != "" && name != catalog.TypeCodeName })
	_, functionNames := search.listReachedSQL()
	slices.Sort(functionNames)
	return fencesql.FormatTypeCodeCheck(search.digests[catalog.TypeCodeName], search.formatDigests(), functionNames)
}

func formatRelationName(reference *pg.RangeVar) string {
	if reference.Schemaname == "" {
		return sqltext.QuoteIdentifier(reference.Relname)
	}
	return sqltext.Identifier{reference.Schemaname, reference.Relname}.Sanitize()
}

// listIdentifiers returns the distinct words and quoted names of sql.
func listIdentifiers(sql string) (names []string) {
	tokens := lexer{sql: sql}
	for current := tokens.readToken(); current.kind != tokenEnd; current = tokens.readToken() {
		if current.kind == tokenWord || current.text[0] == '"' {
			names = append(names, parseIdentifierToken(current))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// selectColumnHashes returns the hashes of the columns of tableName, in SQL syntax, that have one of columnNames.
// A parameter gets its type from such a column, and a prepared statement keeps that type if the column gets another.
func (s *schema) selectColumnHashes(tableName string, columnNames []string) (hashes []string) {
	if parts, err := catalog.ParseQualifiedName(tableName); err == nil {
		name := parts[len(parts)-1]
		for _, candidate := range append([]string{name}, s.rootNames[name]...) {
			hashes = append(hashes, s.objects[candidate].SelectColumnHashes(columnNames)...)
		}
	}
	return hashes
}

// addPlanCheck makes the check the first condition, because the planner skips those after a false constant.
func (a *analyzer) addPlanCheck(statement *pg.Node, sql string, omitsColumnCheck bool) {
	var conditions []string
	if _, exists := a.schema.objects[catalog.TypeCodeName]; exists {
		conditions = append(conditions, a.schema.formatTypeCodeCheck(sql))
	}
	mentionedNames := listIdentifiers(sql)
	for _, name := range a.dependence.plainTableNames {
		conditions = append(conditions, fencesql.FormatPlainTableCheck(name))
		if hashes := a.schema.selectColumnHashes(name, mentionedNames); hashes != nil && !omitsColumnCheck {
			conditions = append(conditions, fencesql.FormatColumnTypeCheck(name, hashes))
		}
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
			if conjuncts := (*clause).GetBoolExpr().GetArgs(); (*clause).GetBoolExpr().GetBoolop() == pg.BoolExprType_AND_EXPR {
				last := len(conjuncts) - 1
				(*clause).GetBoolExpr().Args = slices.Concat(conjuncts[last:], conjuncts[:last])
			}
		}
	}
}

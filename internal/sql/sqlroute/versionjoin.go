package sqlroute

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// versionJoin finds the columns in which a FROM and WHERE clause makes its two transition tables equal.
type versionJoin struct {
	*rowwiseChecker
	// qualifiers has the names of the FROM items that derive from a transition table.
	qualifiers []string
	// conjuncts must hold for every pair of their rows.
	conjuncts []*pg.Node
	columns   []string
}

// addVersionJoin records the columns within whose groups items and condition pair rows.
func (c *rowwiseChecker) addVersionJoin(items []*pg.Node, condition *pg.Node) {
	join := versionJoin{rowwiseChecker: c}
	join.addConjuncts(condition)
	for _, item := range items {
		join.addItem(item)
	}
	for _, conjunct := range join.conjuncts {
		join.addEquality(conjunct.GetAExpr())
	}
	columns := slices.DeleteFunc(join.columns, c.isRenamed)
	if len(c.primaryKey) > 0 && !slices.ContainsFunc(c.primaryKey, func(name string) bool { return !slices.Contains(columns, name) }) {
		c.joinsByPrimaryKey = true
	} else {
		c.groupings = append(c.groupings, columns)
	}
}

func (j *versionJoin) addConjuncts(condition *pg.Node) {
	if condition.GetBoolExpr().GetBoolop() != pg.BoolExprType_AND_EXPR {
		j.conjuncts = append(j.conjuncts, condition)
		return
	}
	for _, operand := range condition.GetBoolExpr().Args {
		j.addConjuncts(operand)
	}
}

func (j *versionJoin) addItem(item *pg.Node) {
	join := item.GetJoinExpr()
	if join == nil {
		if j.usesTransitionTable(item) {
			alias := cmp.Or(item.GetRangeVar().GetAlias(), item.GetRangeSubselect().GetAlias())
			j.qualifiers = append(j.qualifiers, cmp.Or(alias.GetAliasname(), item.GetRangeVar().GetRelname()))
		}
		return
	}
	j.addItem(join.Larg)
	j.addItem(join.Rarg)
	joinsBoth := j.usesTransitionTable(join.Larg) && j.usesTransitionTable(join.Rarg)
	if joinsBoth || join.Jointype == pg.JoinType_JOIN_INNER {
		j.addConjuncts(join.Quals)
	}
	for _, name := range join.UsingClause {
		if joinsBoth {
			j.columns = append(j.columns, getString(name))
		}
	}
}

func (j *versionJoin) addEquality(operation *pg.A_Expr) {
	isEquality := operation.GetKind() == pg.A_Expr_Kind_AEXPR_OP || operation.GetKind() == pg.A_Expr_Kind_AEXPR_NOT_DISTINCT
	if !isEquality || getBuiltinName(operation.Name) != "=" {
		return
	}
	left, right := listRowFields(operation.Lexpr), listRowFields(operation.Rexpr)
	for index := range min(len(left), len(right)) {
		name, leftIndex, rightIndex := deriveColumnName(left[index]), j.findQualifier(left[index]), j.findQualifier(right[index])
		if min(leftIndex, rightIndex) >= 0 && leftIndex != rightIndex && name == deriveColumnName(right[index]) {
			j.columns = append(j.columns, name)
		}
	}
}

// findQualifier returns the index in j.qualifiers of the item whose column node is, or -1.
func (j *versionJoin) findQualifier(node *pg.Node) int {
	if fields := node.GetColumnRef().GetFields(); len(fields) == 2 {
		return slices.Index(j.qualifiers, getString(fields[0]))
	}
	return -1
}

func (c *rowwiseChecker) isRenamed(name string) bool { return slices.Contains(c.aliases, name) }

// listColumnAliases returns the names that statement gives to something other than a column of the same name.
func listColumnAliases(statement *pg.Node) (names []string) {
	walkNodes(func(node *pg.Node) bool {
		if target := node.GetResTarget(); target.GetVal() != nil && target.Name != "" &&
			(target.Val.GetColumnRef() == nil || target.Name != deriveColumnName(target.Val)) {
			names = append(names, target.Name)
		}
		alias := cmp.Or(node.GetRangeVar().GetAlias(), node.GetRangeSubselect().GetAlias(), node.GetJoinExpr().GetAlias(),
			node.GetRangeFunction().GetAlias())
		for _, name := range slices.Concat(alias.GetColnames(), node.GetCommonTableExpr().GetAliascolnames()) {
			names = append(names, getString(name))
		}
		return true
	}, statement)
	return names
}

package storedcode

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// equality states that column, which belongs to the row of an Access, is not null and equals value.
type equality struct{ column, value Value }

// subquery has the result of a query, and the equalities of its WHERE clause.
type subquery struct {
	result     *tuple
	equalities []equality
}

// addCondition adds a WHERE or ON clause that filters the rows of accesses. It returns listEqualities.
func (r *routine) addCondition(current *scope, condition *pg.Node, accesses []*Access) []equality {
	r.addExpressions(current, condition)
	equalities := r.listEqualities(current, condition)
	recordEqualities(equalities, accesses)
	return equalities
}

// recordEqualities stores those of equalities whose column belongs to one of accesses.
func recordEqualities(equalities []equality, accesses []*Access) {
	for _, found := range equalities {
		if access := found.column.Row.Access; slices.Contains(accesses, access) {
			access.Equalities[found.column.Field] = append(access.Equalities[found.column.Field], found.value)
		}
	}
}

// listEqualities returns equalities that hold whenever condition is true. It follows addExpressions.
func (r *routine) listEqualities(current *scope, condition *pg.Node) []equality {
	switch typed := condition.GetNode().(type) {
	case *pg.Node_AExpr:
		return r.listComparisonEqualities(current, typed.AExpr)
	case *pg.Node_SubLink:
		link, query := typed.SubLink, typed.SubLink.Subselect.GetSelectStmt()
		if link.SubLinkType == pg.SubLinkType_ANY_SUBLINK && (link.OperName == nil || isEqualityOperator(link.OperName)) {
			return equateTuples(r.resolveOperand(current, link.Testexpr), r.subqueries[query].result)
		} else if link.SubLinkType == pg.SubLinkType_EXISTS_SUBLINK && needsMatchingRow(query) {
			return r.subqueries[query].equalities
		}
	case *pg.Node_BoolExpr:
		var operands [][]equality
		for _, operand := range typed.BoolExpr.Args {
			operands = append(operands, r.listEqualities(current, operand))
		}
		if typed.BoolExpr.Boolop == pg.BoolExprType_AND_EXPR {
			return slices.Concat(operands...)
		}
		if typed.BoolExpr.Boolop == pg.BoolExprType_OR_EXPR {
			return uniteEqualities(operands)
		}
	}
	return nil
}

func isEqualityOperator(name []*pg.Node) bool {
	schemaName, operator := splitName(listNames(name))
	return operator == "=" && (schemaName == "" || schemaName == "pg_catalog")
}

// needsMatchingRow reports whether query is empty unless a row satisfies its WHERE clause. A query with an aggregate is not.
func needsMatchingRow(query *pg.SelectStmt) bool {
	return query.HavingClause == nil && len(slices.Concat(query.GroupClause, query.SortClause, query.DistinctClause, query.WindowClause)) == 0 &&
		!slices.ContainsFunc(query.TargetList, func(target *pg.Node) bool {
			expression := target.GetResTarget().GetVal()
			return expression.GetAConst() == nil && len(expression.GetColumnRef().GetFields()) != 1
		})
}

// listComparisonEqualities takes left = right, left IN (list) and left = ANY (ARRAY[list]), also between row constructors.
func (r *routine) listComparisonEqualities(current *scope, comparison *pg.A_Expr) []equality {
	alternatives := map[pg.A_Expr_Kind][]*pg.Node{
		pg.A_Expr_Kind_AEXPR_OP:     {comparison.Rexpr},
		pg.A_Expr_Kind_AEXPR_IN:     comparison.Rexpr.GetList().GetItems(),
		pg.A_Expr_Kind_AEXPR_OP_ANY: comparison.Rexpr.GetAArrayExpr().GetElements(),
	}[comparison.Kind]
	if len(alternatives) == 0 || !isEqualityOperator(comparison.Name) {
		return nil
	}
	var branches []*tuple
	for _, alternative := range alternatives {
		branches = append(branches, r.resolveOperand(current, alternative))
	}
	right := branches[0]
	if len(branches) > 1 {
		right = uniteTuples(branches...)
	}
	return equateTuples(r.resolveOperand(current, comparison.Lexpr), right)
}

// resolveOperand returns the fields of a row constructor, or else one column.
func (r *routine) resolveOperand(current *scope, operand *pg.Node) *tuple {
	if row := operand.GetRowExpr(); row != nil {
		return r.resolveTargets(current, row.Args)
	}
	return &tuple{names: []string{""}, values: []Value{r.resolveValue(current, operand)}}
}

func equateTuples(left, right *tuple) (equalities []equality) {
	for index, value := range left.values {
		equalities = append(equalities, equateValues(value, right.getValue(index))...)
	}
	return equalities
}

// equateValues returns an equality for each side that is a column of a table.
func equateValues(left, right Value) (equalities []equality) {
	for _, found := range []equality{{left, right}, {right, left}} {
		if found.column.Row != nil && found.column.Row.Access != nil && found.value.Row != nil {
			found.value.CastTypes = slices.Concat(found.value.CastTypes, found.column.CastTypes)
			equalities = append(equalities, found)
		}
	}
	return equalities
}

// uniteEqualities takes the operands of an OR, and returns an equality for each column that all of them have.
func uniteEqualities(operands [][]equality) (united []equality) {
	findValue := func(operand []equality, column Value) Value {
		for _, found := range operand {
			if found.column.Row == column.Row && found.column.Field == column.Field {
				return found.value
			}
		}
		return Value{}
	}
	var branches []*tuple
	for _, operand := range operands {
		branch := &tuple{}
		for _, first := range operands[0] {
			branch.addColumn("", findValue(operand, first.column))
		}
		branches = append(branches, branch)
	}
	for index, value := range uniteTuples(branches...).values {
		if !slices.ContainsFunc(branches, func(branch *tuple) bool { return branch.values[index].Row == nil }) {
			united = append(united, equality{operands[0][index].column, value})
		}
	}
	return united
}

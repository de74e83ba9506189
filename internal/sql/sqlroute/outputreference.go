package sqlroute

import (
	"regexp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// This file resolves the items of GROUP BY and ORDER BY that refer to an output column.

// resolveGroupItem returns the expression of a GROUP BY item, where a name is first an input column. It can return nil.
func (l queryLevel) resolveGroupItem(item *pg.Node) *pg.Node {
	name, input := getBareName(item), &l.scope.unqualified
	if name == "" {
		return l.resolveSortItem(item)
	}
	if _, matchCount := input.findColumn(name); matchCount > 0 {
		return item
	}
	expression := l.resolveSortItem(item)
	if input.canHaveOtherNames() && getBareName(expression) != name {
		return nil
	}
	return expression
}

// resolveSortItem returns the expression of an ORDER BY item, where a name is first an output column. It can return nil.
func (l queryLevel) resolveSortItem(item *pg.Node) *pg.Node {
	output := l.output
	if ordinal := item.GetAConst().GetIval(); ordinal != nil {
		if output.isIncomplete || ordinal.Ival < 1 || int(ordinal.Ival) > len(output.columns) {
			return nil
		}
		return output.columns[ordinal.Ival-1].expression
	}
	name := getBareName(item)
	if name == "" {
		return item
	}
	if column, matchCount := output.findColumn(name); matchCount > 0 {
		return column.expression
	}
	// An output column whose name is not known can have the name of a column inside its expression.
	if slices.ContainsFunc(output.columns, func(column sourceColumn) bool {
		return column.name == "" && canBeNamed(column.expression, name)
	}) {
		return nil
	}
	return item
}

// syntaxNamePattern matches the names that PostgreSQL derives from an expression's syntax, and deriveColumnName does not.
var syntaxNamePattern = regexp.MustCompile(
	`^(case|array|row|exists|greatest|least|grouping|xml\w+|json(_\w+)?|current_\w+|localtime(stamp)?|(session_)?user)$`)

// canBeNamed reports whether PostgreSQL could derive name from expression.
func canBeNamed(expression *pg.Node, name string) bool {
	isFound := expression == nil || syntaxNamePattern.MatchString(name)
	walkNodes(func(node *pg.Node) bool {
		isFound = isFound || deriveColumnName(node) == name || getString(node) == name || node.GetResTarget().GetName() == name || isStar(node)
		return !isFound
	}, expression)
	return isFound
}

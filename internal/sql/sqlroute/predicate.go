package sqlroute

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// This file derives two kinds of fact from conditions. Both are about the rows
// of a table reference that can influence the result, its relevant rows:
//
//   - A constraint: a column of the relevant rows has one of some operands' values.
//   - An implication from column a to column b: a row of b's table is relevant
//     only together with a row of a's table where a = b.
//
// Implications are directed because an outer join's condition does not restrict
// its preserved side, and a subquery's does not restrict the enclosing query.

// relation is one reference to an application table.
type relation struct {
	table *catalog.Table
	terms []term
	// index is the position in analyzer.relations, or -1.
	index int
	// isNullable is true once the relation is on the nullable side of an outer join.
	isNullable bool
	// scopeName and columnAliases are the names under which the statement refers to it.
	scopeName     string
	columnAliases []*pg.Node
	isUnaliased   bool
	// fromItem is the relation's node in a FROM clause, or else nil.
	fromItem *pg.Node
	// whereClause is that of the UPDATE or DELETE whose target the relation is, or else nil.
	whereClause **pg.Node
	// enclosingWhereClause is that of the SELECT whose FROM list has the relation outside of any join, or else nil.
	enclosingWhereClause **pg.Node
}

// term is one column of a relation.
type term struct {
	relation   *relation
	column     *catalog.Column
	constraint constraint
	// implied has the targets of this term's implications.
	implied []*term
}

// constraint lists the possible values of a column. It is nil if they are not known.
type constraint []operand

func (c constraint) isSingleValue() bool { return len(c) == 1 && !c[0].isArray }

// isKeyCandidate reports whether equality on the term implies equal hashes.
func (t *term) isKeyCandidate() bool { return t != nil && t.column.KeyType != "" }

// constrainColumn keeps the more selective constraint, and passes it along the implications.
func (t *term) constrainColumn(values constraint) {
	if values == nil || t.constraint != nil && (t.constraint.isSingleValue() || !values.isSingleValue()) {
		return
	}
	t.constraint = values
	for _, implied := range t.implied {
		implied.constrainColumn(values)
	}
}

// addImplication records from = to, if it restricts to's relation.
func addImplication(from, to *term, restricted []*relation) {
	if from.isKeyCandidate() && to.isKeyCandidate() && from.column.KeyType == to.column.KeyType &&
		slices.Contains(restricted, to.relation) && !slices.Contains(from.implied, to) {
		from.implied = append(from.implied, to)
		to.constrainColumn(from.constraint)
	}
}

// condition analyzes the top-level conjuncts of a WHERE or ON clause.
type condition struct {
	*analyzer
	scope *scope
	// restricted are the relations whose rows are irrelevant unless the condition is true.
	restricted []*relation
}

func (c condition) analyzeExpression(node *pg.Node) {
	if conjunction := node.GetBoolExpr(); conjunction.GetBoolop() == pg.BoolExprType_AND_EXPR {
		for _, conjunct := range conjunction.Args {
			c.analyzeExpression(conjunct)
		}
		return
	}
	switch typed := node.GetNode().(type) {
	case *pg.Node_SubLink:
		c.analyzeSubLink(typed.SubLink, false)
		return
	case *pg.Node_BoolExpr:
		if link := typed.BoolExpr.Args[0].GetSubLink(); link != nil && typed.BoolExpr.Boolop == pg.BoolExprType_NOT_EXPR {
			c.analyzeSubLink(link, true)
			return
		}
	case *pg.Node_AExpr:
		if getBuiltinName(typed.AExpr.Name) == "=" {
			c.analyzeEquality(typed.AExpr)
		}
	case *pg.Node_NullTest:
		// IS NULL is also true for the rows that an outer join adds when it finds no match.
		column := c.resolveRestricted(typed.NullTest.Arg)
		if column != nil && !column.relation.isNullable && typed.NullTest.Nulltesttype == pg.NullTestType_IS_NULL {
			column.constrainColumn(constraint{{constant: datum{isNull: true}}})
		}
	}
	c.analyzeExpressions(c.scope, node)
}

// resolveRestricted returns the key candidate of a restricted relation that node refers to, or nil.
func (c condition) resolveRestricted(node *pg.Node) *term {
	if column := c.scope.resolveTerm(node); column.isKeyCandidate() && slices.Contains(c.restricted, column.relation) {
		return column
	}
	return nil
}

func (c condition) analyzeEquality(comparison *pg.A_Expr) {
	switch comparison.Kind {
	case pg.A_Expr_Kind_AEXPR_OP:
		left, right := listRowFields(comparison.Lexpr), listRowFields(comparison.Rexpr)
		for index := 0; len(left) == len(right) && index < len(left); index++ {
			c.addEquality(c.scope.resolveTerm(left[index]), c.scope.resolveTerm(right[index]))
			c.addValues(left[index], right[index:index+1], nil)
			c.addValues(right[index], left[index:index+1], nil)
		}
	case pg.A_Expr_Kind_AEXPR_IN:
		c.analyzeList(listRowFields(comparison.Lexpr), comparison.Rexpr.GetList().GetItems())
	case pg.A_Expr_Kind_AEXPR_OP_ANY:
		c.analyzeArray(comparison.Lexpr, comparison.Rexpr)
	}
}

func (c condition) addEquality(left, right *term) {
	addImplication(left, right, c.restricted)
	addImplication(right, left, c.restricted)
}

// addValues records that reference equals one of values, each after casts.
func (c condition) addValues(reference *pg.Node, values []*pg.Node, casts []keyspace.Type) {
	column := c.resolveRestricted(reference)
	if column == nil || len(values) == 0 {
		return
	}
	template := operand{casts: append(slices.Clone(casts), column.column.KeyType), isListItem: len(values) > 1}
	operands := make(constraint, len(values))
	for index, value := range values {
		var isExact bool
		if operands[index], isExact = c.parseOperand(value, template); !isExact {
			return
		}
	}
	column.constrainColumn(operands)
}

// analyzeList handles (references) IN (items), one column at a time.
func (c condition) analyzeList(references, items []*pg.Node) {
	columns := make([][]*pg.Node, len(references))
	for _, item := range items {
		fields := listRowFields(item)
		if len(fields) != len(references) {
			return
		}
		for index, field := range fields {
			columns[index] = append(columns[index], field)
		}
	}
	for index, reference := range references {
		c.addValues(reference, columns[index], nil)
	}
}

// analyzeArray handles reference = ANY (array).
func (c condition) analyzeArray(reference, array *pg.Node) {
	if inner, casts := stripCasts(array, nil, true); inner.GetAArrayExpr() != nil {
		c.addValues(reference, inner.GetAArrayExpr().Elements, casts)
	} else if column := c.resolveRestricted(reference); column != nil {
		if values, isExact := c.parseOperand(array, operand{casts: []keyspace.Type{column.column.KeyType}, isArray: true}); isExact {
			column.constrainColumn(constraint{values})
		}
	}
}

// analyzeSubLink handles a conjunct that is a subquery. IN (SELECT ...) is a semi-join. NOT IN is an anti-join unless a NULL can occur.
func (c condition) analyzeSubLink(link *pg.SubLink, isNegated bool) {
	c.analyzeExpressions(c.scope, link.Testexpr)
	subquery := c.analyzeStatement(link.Subselect, c.scope)
	isEquality := len(link.OperName) == 0 || getBuiltinName(link.OperName) == "="
	references := listRowFields(link.Testexpr)
	if link.SubLinkType != pg.SubLinkType_ANY_SUBLINK || !isEquality ||
		subquery.output.isIncomplete || len(references) != len(subquery.output.columns) {
		return
	}
	unordered := copyLevel(link.Subselect.GetSelectStmt())
	unordered.SortClause = nil // It has no effect on IN, except through LIMIT or DISTINCT ON.
	restrictable := c.describeSubquery(unordered, subquery, subquery.output).relations
	for index, reference := range references {
		outer, inner := c.scope.resolveTerm(reference), subquery.output.columns[index].term
		if !isNegated {
			addImplication(inner, outer, c.restricted)
		}
		if !isNegated || c.resolveRestricted(reference).isNeverNull() && inner.isNeverNull() {
			addImplication(outer, inner, restrictable)
		}
	}
}

func (t *term) isNeverNull() bool { return t != nil && !t.column.IsNullable && !t.relation.isNullable }

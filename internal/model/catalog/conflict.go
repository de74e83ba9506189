package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// FormatEquality returns the SQL condition that two values of the column are equal or both
// NULL. It is independent of search_path, and can use an index if the column is NOT NULL.
func (c *Column) FormatEquality(left, right string) string {
	if c.EnumTypeName != "" {
		left, right = left+"::"+c.EnumTypeName, right+"::"+c.EnumTypeName
	}
	return formatComparison(left, cmp.Or(c.EqualityOperator, "="), right, c.IsNullable)
}

func formatComparison(left, operator, right string, areNullsEqual bool) string {
	if areNullsEqual {
		return fmt.Sprintf("(%s %s %s OR %[1]s IS NULL AND %[3]s IS NULL)", left, operator, right)
	}
	return left + " " + operator + " " + right
}

// CoversKey reports whether two rows can conflict only if they are equal on key.
func (i *UniqueIndex) CoversKey(key keyspace.Key) bool {
	return !slices.ContainsFunc(key.Columns, func(column keyspace.Column) bool { return !slices.Contains(i.Columns, column.Name) })
}

// HasDeferrableIndex reports whether the table has a constraint that PostgreSQL enforces by a trigger.
func (t *Table) HasDeferrableIndex() bool {
	return slices.ContainsFunc(t.UniqueIndexes, func(index UniqueIndex) bool { return index.IsDeferrable })
}

// FormatKeyList returns a select list of the index's expressions, for FormatKeyCondition. They
// are NULL outside the predicate, where they may not be computable.
func (i *UniqueIndex) FormatKeyList() string {
	keys := make([]string, len(i.Expressions))
	for keyIndex, expression := range i.Expressions {
		if i.Predicate != "" {
			expression = "CASE WHEN " + i.Predicate + " THEN " + expression + " END"
		}
		keys[keyIndex] = fmt.Sprintf("%s AS pgrekey_key_%d", expression, keyIndex)
	}
	return strings.Join(keys, ", ")
}

// FormatKeyCondition returns the SQL condition that a row of the table, whose
// columns are not qualified, conflicts with the row of a FormatKeyList.
func (i *UniqueIndex) FormatKeyCondition() string {
	terms := []string{i.FormatPredicate()}
	for keyIndex, expression := range i.Expressions {
		operator := "="
		if i.Operators != nil {
			operator = i.Operators[keyIndex]
		}
		terms = append(terms, formatComparison("("+expression+")", operator, fmt.Sprintf("pgrekey_key_%d", keyIndex), i.NullsNotDistinct))
	}
	return strings.Join(terms, " AND ")
}

// FormatPredicate returns the SQL condition that a row is in the index.
func (i *UniqueIndex) FormatPredicate() string { return "(" + cmp.Or(i.Predicate, "true") + ")" }

// FormatConflictSource returns the FROM and WHERE clauses of a query for the rows of the
// table, with the alias pgrekey_other, that conflict in index with a candidate row.
// qualifier precedes each stored column of the candidate; its generated columns are computed.
func (t *Table) FormatConflictSource(index *UniqueIndex, qualifier string) string {
	var stored []string
	computed := []string{"*"}
	for _, column := range t.Columns {
		if name := (sqltext.Identifier{column.Name}).Sanitize(); column.IsGenerated {
			computed = append(computed, fmt.Sprintf("(%s)::%s AS %s", column.GenerationSQL, column.TypeName, name))
		} else {
			stored = append(stored, qualifier+name+" AS "+name)
		}
	}
	return fmt.Sprintf("FROM (SELECT %s FROM (SELECT %s FROM (SELECT %s) AS stored) AS candidate WHERE %s) AS pgrekey_keys, "+
		"ONLY %s AS pgrekey_other WHERE %s",
		index.FormatKeyList(), strings.Join(computed, ", "), strings.Join(stored, ", "), index.FormatPredicate(),
		t.FormatName(), index.FormatKeyCondition())
}

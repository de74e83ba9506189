package change

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// The planner estimates one row for a whole key, and often also for a part of it. It then prefers the smaller index, which can
// have a whole tenant under one value. So a lookup by a composite key asks for the order of its last column, which an index on
// the other columns cannot supply. That column is compared as an interval, because an equality would imply the order.
// See journal/decisions/row-lookups.md.

// PlannerSettings has the settings of a session that reads chunks of blocks, or rows by their identity.
// With a disabled plan type, any statement could exceed the cost threshold of jit.
var PlannerSettings = map[string]string{
	"enable_tidscan": "on", "enable_indexscan": "on", "enable_sort": "off", "enable_incremental_sort": "off", "jit": "off",
}

// The elements of the argument indexTerms of FormatIndexedCondition. Zero adds no term.
const (
	TermEquals byte = iota + 1
	TermIsNull
)

func isPlainKey(index catalog.UniqueIndex) bool {
	return !index.IsExclusion && index.Predicate == "" && len(index.Columns) == len(index.Expressions)
}

// findLookupIndex returns the unique index that finds every row, or nil. That of a keyless table is deferrable.
func (t *Table) findLookupIndex() *catalog.UniqueIndex {
	isUnusable := func(name string) bool { return t.FindColumnIndex(name) < 0 || t.FindColumn(name).IsNullable }
	for _, index := range t.UniqueIndexes {
		if isPlainKey(index) && (slices.Equal(index.Columns, t.PrimaryKey) ||
			t.IsKeyless() && index.IsDeferrable && !slices.ContainsFunc(index.Columns, isUnusable)) {
			return &index
		}
	}
	return nil
}

// listParkedIndexColumns returns none for a table without a unique index on a stored column.
func (t *Table) listParkedIndexColumns() []string {
	if !t.IsKeyless() {
		return t.PrimaryKey
	} else if index := t.findLookupIndex(); index != nil {
		return index.Columns
	}
	for _, index := range t.UniqueIndexes {
		stored := slices.DeleteFunc(slices.Clone(index.Columns), func(name string) bool { return t.FindColumnIndex(name) < 0 })
		if isPlainKey(index) && index.Operators == nil && len(stored) > 0 {
			return stored
		}
	}
	return nil
}

// FormatIdentityCondition returns the SQL condition that selects the row of relation, which is the table or
// its parked table, whose identity equals the parameters from $1. Of identical rows without a key it selects one.
// Of a row with a key it selects every copy, because a resumed backfill can leave several in the parked table.
func (t *Table) FormatIdentityCondition(relation string) string {
	return t.FormatIndexedCondition(relation, "")
}

// FormatIndexedCondition is FormatIdentityCondition with further terms for the indexes of a keyless table.
// indexTerms is empty, or has one byte for each of Columns.
func (t *Table) FormatIndexedCondition(relation, indexTerms string) string {
	condition, order := t.formatLookup("", t.listIdentityParameters(), indexTerms)
	switch query := fmt.Sprintf("SELECT ctid FROM ONLY %s WHERE %s%s", relation, condition, order); {
	case t.IsKeyless():
		return "ctid = (" + query + " LIMIT 1)"
	case order != "":
		return "ctid = ANY (ARRAY(" + query + "))"
	}
	return condition
}

func (t *Table) listIdentityParameters() []string {
	parameters := make([]string, len(t.Identity))
	for identityIndex, columnIndex := range t.Identity {
		// The row can violate a constraint of the column's domain.
		parameters[identityIndex] = fmt.Sprint("$", identityIndex+1, "::", t.Columns[columnIndex].GetBaseTypeName())
	}
	return parameters
}

// FormatExistenceCondition returns the SQL condition that the table has a row with the identity of the row called alias.
func (t *Table) FormatExistenceCondition(alias string) string {
	operands := t.ListIdentityNames()
	for identityIndex, name := range operands {
		operands[identityIndex] = alias + "." + sqltext.QuoteIdentifier(name)
	}
	condition, order := t.formatLookup("live.", operands, "")
	return fmt.Sprintf("EXISTS (SELECT FROM ONLY %s AS live WHERE %s%s OFFSET 0)", t.QuotedName, condition, order)
}

// findLookupKey returns the columns that an index may serve, or nil for all, and the one whose order selects that index, or "".
func (t *Table) findLookupKey() (key []string, orderedName string) {
	index := t.findLookupIndex()
	if index == nil {
		return t.PrimaryKey, ""
	}
	lastIndex := len(index.Columns) - 1
	last := t.FindColumn(index.Columns[lastIndex])
	hasDefaultOrder := last.EqualityOperator == "" && last.EnumTypeName == "" && (index.Operators == nil || index.Operators[lastIndex] == "=") &&
		!strings.Contains(index.Expressions[lastIndex], " COLLATE ")
	if lastIndex > 0 && hasDefaultOrder {
		return index.Columns, last.Name
	}
	return index.Columns, ""
}

// formatLookup compares the identity of the row with qualifier to operands. Like AppendIdentity and the verification, it
// keeps 1.0 and 1.00 apart, or 'Bob' and 'bob' of citext. The types' own operators, which not all have, let a statement use an index.
func (t *Table) formatLookup(qualifier string, operands []string, indexTerms string) (condition, order string) {
	var terms, storedValues, otherValues []string
	key, orderedName := t.findLookupKey()
	for identityIndex, columnIndex := range t.Identity {
		column := t.Columns[columnIndex]
		name, operand := qualifier+sqltext.QuoteIdentifier(column.Name), operands[identityIndex]
		switch hasEquality := !t.IsKeyless() || column.KeyType != ""; {
		case column.Name == orderedName:
			terms, order = append(terms, name+" >= "+operand, name+" <= "+operand), " ORDER BY "+name
		case slices.Contains(key, column.Name):
			terms = append(terms, column.FormatEquality(name, operand))
		case len(key) > 0 && hasEquality: // No index can serve this form.
			terms = append(terms, "("+column.FormatEquality(name, operand)+") IS TRUE")
		case len(key) > 0:
		case indexTerms != "" && indexTerms[columnIndex] == TermIsNull: // The second term gives the parameter its type.
			terms = append(terms, name+" IS NOT DISTINCT FROM NULL", operand+" IS NULL")
		case indexTerms != "" && indexTerms[columnIndex] == TermEquals:
			column.IsNullable = false
			terms = append(terms, column.FormatEquality(name, operand))
		case hasEquality:
			terms = append(terms, column.FormatEquality(name, operand))
		}
		if cast := "::" + column.GetBaseTypeName(); !column.HasExactEquality() {
			storedValues = append(storedValues, column.FormatCanonicalValue(name+cast))
			otherValues = append(otherValues, column.FormatCanonicalValue(operand+cast))
		}
	}
	if len(storedValues) > 0 {
		terms = append(terms, fmt.Sprintf("record_send(ROW(%s)) = record_send(ROW(%s))",
			strings.Join(storedValues, ", "), strings.Join(otherValues, ", ")))
	}
	return strings.Join(terms, " AND "), order
}

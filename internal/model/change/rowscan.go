package change

import (
	"fmt"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// These statements find many rows of a keyless table in one scan, by a hash of their text. The results are only
// hints for FormatHintedCondition, so a collision, or a row with two hashes, costs time but selects no wrong row.

// These conditions select the values of a hash.
const (
	// rowHashCondition omits the values whose text could exceed the server's limit of 1 GB.
	rowHashCondition = "pg_column_size(%[1]s) <= 65536"
	// filterHashCondition omits every large value without reading it. Its limit is above the size up to which a stored value has a shorter header.
	filterHashCondition = "pg_column_size(%[1]s) <= 200 AND pg_column_compression(%[1]s) IS NULL"
)

func formatRowHash(operands []string, condition string) string {
	values := make([]string, len(operands))
	for index, operand := range operands {
		values[index] = fmt.Sprintf("CASE WHEN "+condition+" THEN %[1]s END", operand)
	}
	return `hashtextextended(ROW(` + strings.Join(values, ", ") + `)::text COLLATE "C", 0)`
}

// FormatHashQuery returns the query for the hash and the filter hash of the row whose identity is in the parameters from $1.
func (t *Table) FormatHashQuery() string {
	parameters := t.listIdentityParameters()
	return "SELECT " + formatRowHash(parameters, rowHashCondition) + ", " + formatRowHash(parameters, filterHashCondition)
}

// FormatHashScan returns the query for the ctid and the hash of the rows that have the values of an index in indexTerms,
// and one of the hashes in $1. It hashes only the rows with one of the filter hashes in $2.
// The further parameters are the values of the columns with TermEquals.
func (t *Table) FormatHashScan(indexTerms string) string {
	names := make([]string, len(t.Columns))
	var terms []string
	parameterCount := 2
	for columnIndex, column := range t.Columns {
		names[columnIndex], column.IsNullable = sqltext.QuoteIdentifier(column.Name), false
		switch indexTerms[columnIndex] {
		case TermIsNull:
			terms = append(terms, names[columnIndex]+" IS NOT DISTINCT FROM NULL")
		case TermEquals:
			parameterCount++
			terms = append(terms, column.FormatEquality(names[columnIndex], fmt.Sprint("$", parameterCount, "::", column.GetBaseTypeName())))
		}
	}
	hash := formatRowHash(names, rowHashCondition)
	terms = append(terms, fmt.Sprintf("CASE WHEN %s = ANY ($2::bigint[]) THEN %s = ANY ($1::bigint[]) END", formatRowHash(names, filterHashCondition), hash))
	return fmt.Sprintf("SELECT ctid, %s FROM ONLY %s WHERE %s", hash, t.QuotedName, strings.Join(terms, " AND "))
}

// FormatHintedCondition is FormatIndexedCondition for a keyless table itself. It first tests the ctid in the parameter after the identity.
func (t *Table) FormatHintedCondition(indexTerms string) string {
	condition, order := t.formatLookup("", t.listIdentityParameters(), indexTerms)
	return fmt.Sprintf("ctid = coalesce((SELECT ctid FROM ONLY %s WHERE ctid = $%d::tid AND (%s) IS TRUE), "+
		"(SELECT ctid FROM ONLY %[1]s WHERE %[3]s%[4]s LIMIT 1))", t.QuotedName, len(t.Identity)+1, condition, order)
}

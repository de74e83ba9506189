package assumption

import (
	"context"
	_ "embed" // Required by go:embed.
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

//go:embed index.sql
var indexQuery string

// typeQuery returns indexColumn.TypeName and IsHashable for the type $1. An enum has no operator class of its own.
const typeQuery = `SELECT format_type(oid, -1), EXISTS (
		SELECT FROM pg_opclass JOIN pg_am ON pg_am.oid = opcmethod JOIN pg_amproc ON (amprocfamily, amproclefttype) = (opcfamily, opcintype)
		WHERE amname = 'hash' AND opcdefault AND amprocnum = 2 AND opcintype = CASE typcategory WHEN 'A' THEN typelem ELSE pg_type.oid END)
	FROM pg_type WHERE oid = $1`

// index has what a query needs to compare values as a unique index or an exclusion constraint does. Its texts are SQL.
type index struct {
	Table            string
	Predicate        string
	NullsNotDistinct bool
	Columns          []indexColumn
}

type indexColumn struct {
	Expression string
	// Collation is empty if the type has none.
	Collation     string
	AreNullsFirst bool
	// Before and After refer to the order of the index, and are empty for an exclusion constraint.
	Operators struct{ Conflict, Before, After string }
	// TypeName is no domain.
	TypeName string
	// IsHashable is true if equal values have the same hash on all shards. Otherwise their text is hashed.
	IsHashable bool
}

// readIndex returns nil if the table with the quoted name tableName has no index called name.
func readIndex(ctx context.Context, tx pgx.Tx, tableName, name string) (*index, error) {
	var definition index
	if err := tx.QueryRow(ctx, indexQuery, tableName, name).Scan(&definition); err != nil {
		return nil, ignoreNoRows(err)
	}
	definition.Table = tableName
	expressions := definition.joinColumns(", ", func(_ int, column indexColumn) string { return column.Expression })
	description, err := tx.Conn().PgConn().Prepare(ctx, "", "SELECT "+expressions+" FROM ONLY "+tableName, nil)
	for columnIndex := 0; err == nil && columnIndex < len(definition.Columns); columnIndex++ {
		column := &definition.Columns[columnIndex]
		err = tx.QueryRow(ctx, typeQuery, description.Fields[columnIndex].DataTypeOID).Scan(&column.TypeName, &column.IsHashable)
	}
	if err != nil {
		return nil, err
	}
	return &definition, nil
}

func ignoreNoRows(err error) error {
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	}
	return err
}

func (i *index) joinColumns(separator string, format func(columnIndex int, column indexColumn) string) string {
	parts := make([]string, len(i.Columns))
	for columnIndex, column := range i.Columns {
		parts[columnIndex] = format(columnIndex, column)
	}
	return strings.Join(parts, separator)
}

// formatSource returns the FROM and WHERE clauses for the rows of the index that satisfy condition.
func (i *index) formatSource(condition string) string {
	return fmt.Sprintf("FROM ONLY %s WHERE (%s) AND %s", i.Table, i.Predicate, condition)
}

// formatKey returns the SQL of a row's key, as a text array.
func (i *index) formatKey() string {
	return "ARRAY[" + i.joinColumns(", ", func(_ int, column indexColumn) string { return "(" + column.Expression + ")::text" }) + "]"
}

// formatConflict returns the condition that a row conflicts with one that has values.
func (i *index) formatConflict(values key) string {
	return i.joinColumns(" AND ", func(columnIndex int, column indexColumn) string { return column.formatConflict(values[columnIndex]) })
}

// formatValue converts the SQL expression sql to the column's type and collation.
func (c indexColumn) formatValue(sql string) string {
	if c.Collation == "" {
		return fmt.Sprintf("(%s)::%s", sql, c.TypeName)
	}
	return fmt.Sprintf("((%s)::%s COLLATE %s)", sql, c.TypeName, c.Collation)
}

// formatComparison applies operator to a row's value and to the SQL expression sql.
func (c indexColumn) formatComparison(operator, sql string) string {
	return c.formatValue(c.Expression) + " " + operator + " " + c.formatValue(sql)
}

func (c indexColumn) formatConflict(text *string) string {
	if text == nil {
		return c.formatValue(c.Expression) + " IS NULL"
	}
	return c.formatComparison(c.Operators.Conflict, sqltext.QuoteLiteral(*text))
}

// formatOrder returns the element of ORDER BY that sorts the SQL expression sql as the index does.
func (c indexColumn) formatOrder(sql string) string {
	if c.AreNullsFirst {
		return c.formatValue(sql) + " USING " + c.Operators.Before + " NULLS FIRST"
	}
	return c.formatValue(sql) + " USING " + c.Operators.Before + " NULLS LAST"
}

// keyListSource has a row for each key in the JSON array $1.
const keyListSource = "json_array_elements($1) WITH ORDINALITY AS pgrekey_keys (pgrekey_key, pgrekey_ordinal)"

// formatListedValue returns the text of one column of a key in keyListSource.
func formatListedValue(columnIndex int) string { return fmt.Sprint("pgrekey_key ->> ", columnIndex) }

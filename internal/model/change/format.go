package change

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// HasTextColumn reports whether one of Columns has UsesTextFormat.
func (t *Table) HasTextColumn() bool {
	return slices.ContainsFunc(t.Columns, func(column catalog.Column) bool { return column.UsesTextFormat })
}

// FormatSelectList returns the expressions whose results in binary format are the Value.Data of Columns.
func (t *Table) FormatSelectList() string {
	expressions := make([]string, len(t.Columns))
	for columnIndex, column := range t.Columns {
		expressions[columnIndex] = column.FormatExactValue(sqltext.QuoteIdentifier(column.Name))
	}
	return strings.Join(expressions, ", ")
}

// SetSelectedFormats sets IsText in values, which are the results of FormatSelectList.
func (t *Table) SetSelectedFormats(values []Value) {
	for columnIndex := range values {
		values[columnIndex].IsText = t.Columns[columnIndex].UsesTextFormat
	}
}

// FormatInsert returns the statement that inserts one row into relation, which is the table or its parked table.
// Its parameters are Columns.
func (t *Table) FormatInsert(relation string) string {
	placeholders := make([]string, len(t.Columns))
	for columnIndex := range placeholders {
		placeholders[columnIndex] = fmt.Sprintf("$%d", columnIndex+1)
	}
	return fmt.Sprintf("INSERT INTO %s (%s) OVERRIDING SYSTEM VALUE VALUES (%s)",
		relation, t.FormatColumnList(), strings.Join(placeholders, ", "))
}

// BindValues returns the parameter values and format codes of a statement that takes values.
func BindValues(values []Value) (parameters [][]byte, formatCodes []int16) {
	parameters, formatCodes = make([][]byte, len(values)), make([]int16, len(values))
	for index, value := range values {
		parameters[index] = value.Data
		if !value.IsText && value.Data != nil { // Even NULL needs a receive function in binary format.
			formatCodes[index] = pgtype.BinaryFormatCode
		}
	}
	return parameters, formatCodes
}

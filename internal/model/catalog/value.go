package catalog

import (
	"cmp"

	"github.com/jackc/pgx/v5/pgtype"
)

// IsXML reports whether the column's type is xml itself.
func (c *Column) IsXML() bool { return c.BuiltInTypeOID == pgtype.XMLOID }

// FormatExactValue returns an SQL expression whose binary format has every detail of operand, a value
// of the column. That is operand itself or, if UsesTextFormat, the text from which the type's input function restores it.
func (c *Column) FormatExactValue(operand string) string {
	if c.UsesTextFormat {
		return "pgrekey.format_value(" + operand + ")"
	}
	return operand
}

// GetBaseTypeName returns the name of a type that has the column's formats, and none of its domain's constraints.
func (c *Column) GetBaseTypeName() string { return cmp.Or(c.BaseTypeName, c.TypeName) }

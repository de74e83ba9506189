package catalog

import (
	"cmp"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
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

// HasCanonicalBinaryFormat reports whether a value has the same bytes on every shard. The binary format of an array tells whether
// it is stored with a null bitmap, which a copy can lack, and that of a user-defined type can contain arrays and the OIDs of types.
func (c *Column) HasCanonicalBinaryFormat() bool {
	return c.BuiltInTypeOID != 0 && !c.UsesTextFormat && !strings.HasSuffix(c.TypeName, "[]")
}

// FormatCanonicalValue returns an SQL expression whose binary format is equal exactly if operand, a value of the
// column, appears the same to a client. It needs the settings of an administrator's session.
func (c *Column) FormatCanonicalValue(operand string) string {
	if c.UsesTextFormat || c.HasCanonicalBinaryFormat() {
		return c.FormatExactValue(operand)
	}
	return "ROW(" + operand + ")::text" // The type's output function. A user's cast could hide a difference.
}

// HasExactEquality reports whether values that the column's operator equates are known to appear the same, unlike 1.0 and 1.00.
func (c *Column) HasExactEquality() bool {
	return c.KeyType != "" && c.KeyType != keyspace.TypeNumeric && c.KeyType != keyspace.TypeCharacter
}

// GetBaseTypeName returns the name of a type that has the column's formats, and none of its domain's constraints.
func (c *Column) GetBaseTypeName() string { return cmp.Or(c.BaseTypeName, c.TypeName) }

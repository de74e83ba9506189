package keyspace

import (
	"encoding/binary"
	"fmt"
)

// Type is a family of PostgreSQL types whose equal values have equal hashes.
type Type string

// The types that a key column can have.
const (
	TypeInteger Type = "integer" // smallint, integer, bigint
	TypeText    Type = "text"    // text and varchar with a deterministic collation
	TypeUUID    Type = "uuid"
)

// NullHash is the hash of NULL in a key column of any type.
const NullHash uint64 = 0

const uuidBytes = 16

// HashBinary hashes a value in PostgreSQL's binary wire format. A nil value is NULL.
func (t Type) HashBinary(value []byte) (uint64, error) {
	switch {
	case value == nil:
		return NullHash, nil
	case t == TypeText, t == TypeUUID && len(value) == uuidBytes:
		return HashBytes(value), nil
	case t == TypeInteger && len(value) == 8:
		return HashInteger(int64(binary.BigEndian.Uint64(value))), nil //nolint:gosec // Two's complement.
	case t == TypeInteger && len(value) == 4:
		return HashInteger(int64(int32(binary.BigEndian.Uint32(value)))), nil //nolint:gosec // Two's complement.
	case t == TypeInteger && len(value) == 2:
		return HashInteger(int64(int16(binary.BigEndian.Uint16(value)))), nil //nolint:gosec // Two's complement.
	}
	return 0, fmt.Errorf("a binary value of %d bytes is not a valid key of type %q", len(value), t)
}

// formatHashExpression returns the SQL equivalent of HashBinary for the SQL expression operand.
func (t Type) formatHashExpression(operand string) string {
	var call string
	switch t {
	case TypeInteger:
		call = "hashint8extended(" + operand + "::bigint, 0)"
	case TypeText:
		call = "hashtextextended(" + operand + `::text COLLATE "C", 0)`
	case TypeUUID:
		call = "uuid_hash_extended(" + operand + ", 0)"
	}
	return "COALESCE(pg_catalog." + call + ", 0)"
}

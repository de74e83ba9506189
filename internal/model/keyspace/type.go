package keyspace

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

// Type is a family of PostgreSQL types whose equal values have equal hashes.
type Type string

// The types that a key column can have. The collation of a string type must be deterministic.
const (
	TypeInteger     Type = "integer" // smallint, integer, bigint
	TypeText        Type = "text"    // text, varchar
	TypeUUID        Type = "uuid"
	TypeCharacter   Type = "character" // char(n), which ignores trailing spaces
	TypeBytea       Type = "bytea"
	TypeBoolean     Type = "boolean"
	TypeNumeric     Type = "numeric" // 1.0 equals 1.00
	TypeDate        Type = "date"
	TypeTimestamp   Type = "timestamp"
	TypeTimestampTZ Type = "timestamptz"
)

// NullHash is the hash of NULL in a key column of any type.
const NullHash uint64 = 0

const (
	uuidBytes = 16
	// The binary format of numeric is four 16-bit words (digit count, weight, sign, scale), then the digits.
	numericHeaderBytes = 8
	// numericSpecialMask is set in the first byte of the sign of NaN and the infinities.
	numericSpecialMask = 0x80
)

// HashBinary hashes a value in PostgreSQL's binary wire format, as a server sends it. A nil value is NULL.
func (t Type) HashBinary(value []byte) (uint64, error) {
	switch length := len(value); {
	case value == nil:
		return NullHash, nil
	case t == TypeText, t == TypeBytea, t == TypeUUID && length == uuidBytes:
		return HashBytes(value), nil
	case t == TypeInteger && (length == 8 || length == 4 || length == 2),
		t == TypeBoolean && length == 1, t == TypeDate && length == 4, (t == TypeTimestamp || t == TypeTimestampTZ) && length == 8:
		integer := int64(int8(value[0])) //nolint:gosec // Extends the sign.
		for _, next := range value[1:] {
			integer = integer<<8 | int64(next)
		}
		return HashInteger(integer), nil
	case t == TypeCharacter:
		return HashBytes(bytes.TrimRight(value, " ")), nil
	case t == TypeNumeric && length >= numericHeaderBytes && length == numericHeaderBytes+2*int(binary.BigEndian.Uint16(value)):
		return hashNumeric(value), nil
	}
	return 0, fmt.Errorf("a binary value of %d bytes is not a valid key of type %q", len(value), t)
}

// hashNumeric returns hash_numeric_extended(value, 0), which ignores the sign and the scale. value has no leading or trailing zero digit.
func hashNumeric(value []byte) uint64 {
	switch {
	case value[4]&numericSpecialMask != 0:
		return 0
	case len(value) == numericHeaderBytes:
		return ^uint64(0)
	}
	digits := slices.Clone(value[numericHeaderBytes:])
	for digit := range slices.Chunk(digits, 2) {
		slices.Reverse(digit) // The server hashes its little-endian memory.
	}
	return HashBytes(digits) ^ uint64(int16(binary.BigEndian.Uint16(value[2:]))) //nolint:gosec // Extends the weight's sign.
}

// formatHashExpression returns the SQL equivalent of HashBinary for the SQL expression operand.
func (t Type) formatHashExpression(operand string) string {
	var call string
	switch t {
	case TypeInteger:
		call = "hashint8extended(" + operand + "::bigint, 0)"
	case TypeText, TypeCharacter: // The cast of char(n) removes its trailing spaces.
		call = "hashtextextended(" + operand + `::text COLLATE "C", 0)`
	case TypeUUID:
		call = "uuid_hash_extended(" + operand + ", 0)"
	default:
		// Before version 18, SQL cannot call the hash function of most types. The hash of a one-field row is that of the field.
		call = "hash_record_extended(ROW(" + operand + "), 0)"
	}
	return "COALESCE(pg_catalog." + call + ", 0)"
}

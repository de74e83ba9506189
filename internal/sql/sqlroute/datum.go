package sqlroute

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

const uuidBytes = 16

// datum is a value of a type that a key column can have. The functions that
// return one also report whether it is exactly the value that PostgreSQL computes.
type datum struct {
	isNull bool
	// valueType selects the field. If it is empty, the value is text.
	// The types of keyTextParsers have their binary format in text.
	valueType keyspace.Type
	text      []byte
	integer   int64
	uuid      [uuidBytes]byte
}

// keyTypesByOID has the parameter types, and the element types of the array types, that decodeDatum accepts.
var keyTypesByOID = map[uint32]keyspace.Type{
	pgtype.Int2OID: keyspace.TypeInteger, pgtype.Int2ArrayOID: keyspace.TypeInteger,
	pgtype.Int4OID: keyspace.TypeInteger, pgtype.Int4ArrayOID: keyspace.TypeInteger,
	pgtype.Int8OID: keyspace.TypeInteger, pgtype.Int8ArrayOID: keyspace.TypeInteger,
	pgtype.TextOID: keyspace.TypeText, pgtype.TextArrayOID: keyspace.TypeText,
	pgtype.VarcharOID: keyspace.TypeText, pgtype.VarcharArrayOID: keyspace.TypeText,
	pgtype.UUIDOID: keyspace.TypeUUID, pgtype.UUIDArrayOID: keyspace.TypeUUID,
	pgtype.BPCharOID: keyspace.TypeCharacter, pgtype.BPCharArrayOID: keyspace.TypeCharacter,
	pgtype.ByteaOID: keyspace.TypeBytea, pgtype.ByteaArrayOID: keyspace.TypeBytea,
	pgtype.BoolOID: keyspace.TypeBoolean, pgtype.BoolArrayOID: keyspace.TypeBoolean,
	pgtype.NumericOID: keyspace.TypeNumeric, pgtype.NumericArrayOID: keyspace.TypeNumeric,
	pgtype.DateOID: keyspace.TypeDate, pgtype.DateArrayOID: keyspace.TypeDate,
	pgtype.TimestampOID: keyspace.TypeTimestamp, pgtype.TimestampArrayOID: keyspace.TypeTimestamp,
	pgtype.TimestamptzOID: keyspace.TypeTimestampTZ, pgtype.TimestamptzArrayOID: keyspace.TypeTimestampTZ,
}

// decodeDatum decodes a value of valueType from a wire format. A nil value is NULL.
func decodeDatum(value []byte, valueType keyspace.Type, isBinary bool) (datum, bool) {
	switch {
	case value == nil:
		return datum{isNull: true}, true
	case !isBinary, valueType == keyspace.TypeText:
		return datum{text: value}.convertTo(valueType)
	case valueType == keyspace.TypeUUID && len(value) == uuidBytes:
		return datum{valueType: valueType, uuid: [uuidBytes]byte(value)}, true
	case valueType == keyspace.TypeInteger:
		integer, isValid := decodeInteger(value)
		return datum{valueType: valueType, integer: integer}, isValid
	case keyTextParsers[valueType] != nil:
		normalized, isValid := normalizeBinaryKey(value, valueType)
		return datum{valueType: valueType, text: normalized}, isValid
	}
	return datum{}, false
}

// decodeNumericDatum returns an integer for a numeric value without fractional digits, so that it also matches integer columns.
func decodeNumericDatum(value []byte, isBinary bool) (datum, bool) {
	if isBinary {
		number, isValid := decodeKeyDecimal(value)
		if !isValid {
			return datum{}, false
		}
		value = number.formatText()
	}
	if integer, isInteger := (datum{text: value}).convertToInteger(); isInteger {
		return integer, true
	}
	return datum{text: value}.convertTo(keyspace.TypeNumeric)
}

// decodeInteger decodes the binary format of smallint, integer or bigint.
func decodeInteger(value []byte) (int64, bool) {
	switch len(value) {
	case 2:
		return int64(int16(binary.BigEndian.Uint16(value))), true //nolint:gosec // Two's complement.
	case 4:
		return int64(int32(binary.BigEndian.Uint32(value))), true //nolint:gosec // Two's complement.
	case 8:
		return int64(binary.BigEndian.Uint64(value)), true //nolint:gosec // Two's complement.
	}
	return 0, false
}

// convertTo applies PostgreSQL's cast to valueType.
func (d datum) convertTo(valueType keyspace.Type) (datum, bool) {
	isText := d.valueType == "" || d.valueType == keyspace.TypeText
	switch {
	case d.isNull, d.valueType == valueType, isText && valueType == keyspace.TypeText:
		return d, true
	case isText && valueType == keyspace.TypeInteger:
		return d.convertToInteger()
	case isText && valueType == keyspace.TypeUUID:
		return d.convertToUUID()
	case isText && keyTextParsers[valueType] != nil:
		value, isExact := keyTextParsers[valueType](d.text)
		return datum{valueType: valueType, text: value}, isExact
	case d.valueType == keyspace.TypeInteger && valueType == keyspace.TypeNumeric:
		return datum{text: strconv.AppendInt(nil, d.integer, 10)}.convertTo(valueType)
	case d.valueType == keyspace.TypeInteger && valueType == keyspace.TypeText:
		return datum{text: strconv.AppendInt(nil, d.integer, 10)}, true
	case d.valueType == keyspace.TypeUUID && valueType == keyspace.TypeText:
		return datum{text: []byte(pgtype.UUID{Bytes: d.uuid, Valid: true}.String())}, true
	}
	return datum{}, false
}

const whiteSpace = " \t\n\v\f\r"

// convertToInteger accepts the decimal syntax of int8in. Underscores and other
// bases depend on the server's version, so they are not interpreted.
func (d datum) convertToInteger() (datum, bool) {
	integer, err := strconv.ParseInt(string(bytes.Trim(d.text, whiteSpace)), 10, 64)
	return datum{valueType: keyspace.TypeInteger, integer: integer}, err == nil
}

// convertToUUID accepts the syntax of uuid_in: optional braces, and an optional hyphen after any group of four digits.
func (d datum) convertToUUID() (datum, bool) {
	text, result := d.text, datum{valueType: keyspace.TypeUUID}
	if len(text) >= 2 && text[0] == '{' && text[len(text)-1] == '}' {
		text = text[1 : len(text)-1]
	}
	for index := 0; index < uuidBytes; index += 2 {
		if index > 0 && len(text) > 0 && text[0] == '-' {
			text = text[1:]
		}
		if len(text) < 4 {
			return datum{}, false
		}
		if _, err := hex.Decode(result.uuid[index:], text[:4]); err != nil {
			return datum{}, false
		}
		text = text[4:]
	}
	return result, len(text) == 0
}

func (d datum) computeHash() uint64 {
	switch {
	case d.isNull:
		return keyspace.NullHash
	case d.valueType == keyspace.TypeInteger:
		return keyspace.HashInteger(d.integer)
	case d.valueType == keyspace.TypeUUID:
		return keyspace.HashBytes(d.uuid[:])
	case keyTextParsers[d.valueType] != nil:
		hash, _ := d.valueType.HashBinary(d.text) // An invalid value is never exact.
		return hash
	}
	return keyspace.HashBytes(d.text)
}

// isEqual reports whether two values of the same type are identical.
func (d datum) isEqual(other datum) bool {
	return d.isNull == other.isNull && d.integer == other.integer && d.uuid == other.uuid && bytes.Equal(d.text, other.text)
}

// splitBinaryArray returns the element type and the elements of an array in binary format.
func splitBinaryArray(array []byte) (elementOID uint32, elements [][]byte, isValid bool) {
	const headerBytes, dimensionBytes = 12, 8
	if len(array) < headerBytes {
		return 0, nil, false
	}
	offset := headerBytes + dimensionBytes*int(binary.BigEndian.Uint32(array))
	if offset > len(array) {
		return 0, nil, false
	}
	for rest := array[offset:]; len(rest) > 0; {
		var element []byte
		if element, rest, isValid = cutValue(rest); !isValid {
			return 0, nil, false
		}
		elements = append(elements, element)
	}
	return binary.BigEndian.Uint32(array[8:]), elements, true
}

// cutValue splits a length-prefixed value, nil for NULL, from the start of data.
func cutValue(data []byte) (value, rest []byte, isValid bool) {
	if len(data) < 4 {
		return nil, nil, false
	}
	length, _ := decodeInteger(data[:4])
	if length < 0 {
		return nil, data[4:], length == -1
	}
	if length > int64(len(data)-4) {
		return nil, nil, false
	}
	return data[4 : 4+length], data[4+length:], true
}

// splitTextArray returns the elements of a one-dimensional array in text format
// that has no backslash and no explicit bounds.
func splitTextArray(array []byte) (elements [][]byte, isValid bool) {
	rest, hasOpening := bytes.CutPrefix(bytes.Trim(array, whiteSpace), []byte("{"))
	rest, hasClosing := bytes.CutSuffix(rest, []byte("}"))
	if !hasOpening || !hasClosing || bytes.IndexByte(rest, '\\') >= 0 {
		return nil, false
	}
	for hasNext := len(bytes.Trim(rest, whiteSpace)) > 0; hasNext; {
		var element, trailer []byte
		if quoted, isQuoted := bytes.CutPrefix(bytes.TrimLeft(rest, whiteSpace), []byte(`"`)); isQuoted {
			element, rest, isValid = bytes.Cut(quoted, []byte(`"`))
			trailer, rest, hasNext = bytes.Cut(rest, []byte(","))
			isValid = isValid && len(bytes.Trim(trailer, whiteSpace)) == 0
		} else {
			element, rest, hasNext = bytes.Cut(rest, []byte(","))
			element = bytes.Trim(element, whiteSpace)
			isValid = len(element) > 0 && !bytes.ContainsAny(element, `{}"`)
			if bytes.EqualFold(element, []byte("null")) {
				element = nil
			}
		}
		if !isValid {
			return nil, false
		}
		elements = append(elements, element)
	}
	return elements, true
}

package sqlroute

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/jackc/pgx/v5/pgtype"
)

// This file encodes values so that bytes.Compare gives PostgreSQL's order and
// equality. No encoding is a prefix of another, so keys can be concatenated.

const moneyOID = 790

// appendKey appends the key of a value, in the direction and with the position of NULL that k asks for.
func (m *mergePlan) appendKey(key []byte, k sortKey, value field, row *partialRow) ([]byte, error) {
	if value.value == nil {
		if k.isNullsFirst {
			return append(key, 0), nil
		}
		return append(key, 2), nil
	}
	key = append(key, 1)
	start := len(key)
	key, err := m.appendValueKey(key, k.probe, value, row, true)
	if k.isDescending {
		invertBytes(key[start:])
	}
	return key, err
}

// appendValueKey appends the key of a value that is not NULL. Unless needsOrder, only its equality is meaningful.
func (m *mergePlan) appendValueKey(key []byte, source probe, value field, row *partialRow, needsOrder bool) ([]byte, error) {
	switch value.typeOID {
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.DateOID, pgtype.TimeOID, pgtype.TimestampOID, pgtype.TimestamptzOID, moneyOID:
		integer, _ := decodeInteger(value.value)
		return appendIntegerKey(key, integer), nil
	case pgtype.BoolOID, pgtype.UUIDOID:
		return append(key, value.value...), nil
	case pgtype.OIDOID:
		if source.isTableColumn { // Any other OID, such as tableoid, can differ between shards.
			return append(key, value.value...), nil
		}
	case pgtype.Float4OID, pgtype.Float8OID:
		return appendFloatKey(key, decodeFloat(value.value)), nil
	case pgtype.NumericOID:
		return appendNumericKey(key, value.value)
	case pgtype.IntervalOID:
		return appendIntervalKey(key, value.value)
	case pgtype.ByteaOID:
		return appendBytesKey(key, value.value), nil
	case pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID, pgtype.NameOID:
		return m.appendTextKey(key, source, value, row, needsOrder)
	}
	if source.enumRank != noField {
		if rank, _ := decodeInteger(row.fields[source.enumRank].value); rank > 0 {
			return appendIntegerKey(key, rank), nil
		}
	}
	return key, refuseFanOut(fmt.Sprintf("comparing values of the type with OID %d", value.typeOID))
}

func invertBytes(data []byte) {
	for index := range data {
		data[index] = ^data[index]
	}
}

func appendIntegerKey(key []byte, value int64) []byte {
	return binary.BigEndian.AppendUint64(key, uint64(value)^1<<63) //nolint:gosec // Two's complement.
}

func decodeFloat(value []byte) float64 {
	bits, _ := decodeInteger(value)
	if len(value) == 4 {
		return float64(math.Float32frombits(uint32(bits))) //nolint:gosec // Two's complement.
	}
	return math.Float64frombits(uint64(bits)) //nolint:gosec // Two's complement.
}

// appendFloatKey makes the two zeros equal, and NaN equal to itself and above every other value.
func appendFloatKey(key []byte, value float64) []byte {
	bits := math.Float64bits(value)
	switch {
	case math.IsNaN(value):
		bits = math.MaxUint64
	case value < 0:
		bits = ^bits
	default:
		bits |= 1 << 63
	}
	return binary.BigEndian.AppendUint64(key, bits)
}

// appendBytesKey escapes each zero byte as 0 255 and ends with 0 0.
func appendBytesKey(key, value []byte) []byte {
	for _, character := range value {
		if key = append(key, character); character == 0 {
			key = append(key, math.MaxUint8)
		}
	}
	return append(key, 0, 0)
}

// appendIntervalKey counts 30 days in a month and 24 hours in a day, as interval_cmp does.
func appendIntervalKey(key, value []byte) ([]byte, error) {
	const intervalBytes, daysPerMonth, microsecondsPerDay = 16, 30, 86_400_000_000
	if len(value) != intervalBytes {
		return key, errMalformedRow
	}
	microseconds, _ := decodeInteger(value[:8])
	days, _ := decodeInteger(value[8:12])
	months, _ := decodeInteger(value[12:])
	days += months*daysPerMonth + microseconds/microsecondsPerDay
	if microseconds %= microsecondsPerDay; microseconds < 0 {
		days, microseconds = days-1, microseconds+microsecondsPerDay
	}
	return appendIntegerKey(appendIntegerKey(key, days), microseconds), nil
}

// appendNumericKey appends the class, the weight and the digits. PostgreSQL sends no leading or trailing zero digit.
func appendNumericKey(key, value []byte) ([]byte, error) {
	if len(value) < numericHeaderBytes {
		return key, errMalformedRow
	}
	// The classes in ascending order are -Infinity, negative, zero, positive, Infinity and NaN.
	sign := binary.BigEndian.Uint16(value[4:])
	switch {
	case sign == signNegativeInfinity:
		return append(key, 0), nil
	case sign == signInfinity:
		return append(key, 4), nil
	case sign == signNaN:
		return append(key, 5), nil
	case len(value) == numericHeaderBytes:
		return append(key, 2), nil
	}
	start := len(key)
	key = appendBytesKey(append(key, 3, value[2]^0x80, value[3]), value[numericHeaderBytes:])
	if sign == signNegative {
		invertBytes(key[start:])
		key[start] = 1
	}
	return key, nil
}

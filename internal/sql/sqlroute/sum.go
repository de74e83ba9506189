package sqlroute

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
)

// total adds the shards' partial sums of one aggregate in one group.
type total struct {
	// typeOID is zero while every partial sum was NULL.
	typeOID uint32
	exact   decimal
	float   float64
	// rowCount is the divisor of an average.
	rowCount int64
}

var errSumOutOfRange = &Error{Code: codeOutOfRange, Message: "the sum of the shards' results is out of range for its type"}

func (t *total) addPartial(partial field) error {
	if partial.value == nil {
		return nil
	}
	var addend decimal
	switch partial.typeOID {
	case pgtype.Int4OID, pgtype.Int8OID:
		integer, _ := decodeInteger(partial.value)
		addend.coefficient = big.NewInt(integer)
	case pgtype.NumericOID:
		var isValid bool
		if addend, isValid = decodeDecimal(partial.value); !isValid {
			return errMalformedRow
		}
	case pgtype.Float8OID:
		return t.addFloat(decodeFloat(partial.value))
	default:
		return refuseFanOut(fmt.Sprintf("sum or avg of the type with OID %d", partial.typeOID))
	}
	if t.typeOID != 0 {
		addend = addend.addDecimal(t.exact)
	}
	t.typeOID, t.exact = partial.typeOID, addend
	return nil
}

func (t *total) addFloat(addend float64) error {
	sum := t.float + addend
	if t.typeOID == 0 {
		sum = addend // The initial 0 would turn -0 into 0.
	}
	if math.IsInf(sum, 0) && !math.IsInf(t.float, 0) && !math.IsInf(addend, 0) {
		return errSumOutOfRange
	}
	t.typeOID, t.float = pgtype.Float8OID, sum
	return nil
}

// computeResult returns the sum or the average, as a field and as text. Both are nil for NULL.
func (t *total) computeResult(function aggregateFunction, extraFloatDigits int) (result field, text []byte, err error) {
	switch {
	case t.typeOID == 0:
		return field{}, nil, nil
	case function == functionAverage && t.rowCount <= 0:
		return field{}, nil, errMalformedRow
	case t.typeOID == pgtype.Float8OID:
		value := t.float
		if function == functionAverage {
			value /= float64(t.rowCount)
		}
		return field{t.typeOID, binary.BigEndian.AppendUint64(nil, math.Float64bits(value))}, formatFloat(value, extraFloatDigits), nil
	case function == functionAverage:
		average := t.exact.divideByCount(t.rowCount)
		return field{pgtype.NumericOID, average.formatBinary()}, average.formatText(), nil
	case t.typeOID == pgtype.NumericOID:
		return field{t.typeOID, t.exact.formatBinary()}, t.exact.formatText(), nil
	}
	integer := t.exact.coefficient.Int64()
	value := binary.BigEndian.AppendUint64(nil, uint64(integer)) //nolint:gosec // Two's complement.
	if t.typeOID == pgtype.Int4OID {
		value = value[4:]
	}
	if decoded, _ := decodeInteger(value); decoded != integer || !t.exact.coefficient.IsInt64() {
		return field{}, nil, errSumOutOfRange
	}
	return field{t.typeOID, value}, strconv.AppendInt(nil, integer, 10), nil
}

// float8Digits is DBL_DIG, the precision to which an extra_float_digits of 0 or less is added.
const float8Digits = 15

// formatFloat is float8out.
func formatFloat(value float64, extraFloatDigits int) []byte {
	switch magnitude := math.Abs(value); {
	case math.IsInf(value, 1):
		return []byte("Infinity")
	case math.IsInf(value, -1):
		return []byte("-Infinity")
	case extraFloatDigits <= 0:
		return strconv.AppendFloat(nil, value, 'g', max(float8Digits+extraFloatDigits, 1), 64)
	case magnitude != 0 && (magnitude < 1e-4 || magnitude >= 1e15):
		return strconv.AppendFloat(nil, value, 'e', -1, 64)
	}
	return strconv.AppendFloat(nil, value, 'f', -1, 64)
}

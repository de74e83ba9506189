package sqlroute

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"unicode/utf8"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// An INSERT is routed by the key that the column stores. varchar(n) drops excess spaces, and numeric(p, s) and timestamp(p) round.

// typeModifier converts a value of a column's type, which is not NULL, to the stored one.
type typeModifier func(datum) datum

var typeModifierPattern = regexp.MustCompile(`\((\d+)(?:,(-?\d+))?\)`)

// parseTypeModifier returns nil if column stores its keys unchanged, or has a domain, whose modifier the catalog lacks.
func parseTypeModifier(column *catalog.Column) typeModifier {
	match := typeModifierPattern.FindStringSubmatch(column.TypeName)
	if match == nil || column.BuiltInTypeOID == 0 {
		return nil
	}
	size, _ := strconv.Atoi(match[1]) // PostgreSQL has formatted both numbers.
	scale, _ := strconv.Atoi(cmp.Or(match[2], "0"))
	switch column.KeyType {
	case keyspace.TypeText:
		return func(value datum) datum { return value.truncateText(size) }
	case keyspace.TypeNumeric:
		return func(value datum) datum { return value.roundNumeric(scale) }
	case keyspace.TypeTimestamp, keyspace.TypeTimestampTZ:
		return func(value datum) datum { return value.roundTimestamp(size) }
	default:
		return nil
	}
}

// truncateText also drops characters other than spaces, for which the INSERT fails on any shard.
func (d datum) truncateText(maxCharacterCount int) datum {
	byteCount := 0
	for characterCount := 0; characterCount < maxCharacterCount && byteCount < len(d.text); characterCount++ {
		_, characterBytes := utf8.DecodeRune(d.text[byteCount:])
		byteCount += characterBytes
	}
	d.text = d.text[:byteCount]
	return d
}

// roundNumeric rounds half away from zero.
func (d datum) roundNumeric(scale int) datum {
	number, isValid := decodeDecimal(d.text)
	if !isValid || number.special != 0 || number.scale <= scale {
		return d
	}
	coefficient := shiftDecimal(number.coefficient, scale+1-number.scale)
	coefficient.Add(coefficient, big.NewInt(5*int64(coefficient.Sign())))
	d.text = decimal{coefficient: shiftDecimal(shiftDecimal(coefficient, -1), max(-scale, 0)), scale: max(scale, 0)}.formatBinary()
	return d
}

// roundTimestamp rounds half away from the year 2000.
func (d datum) roundTimestamp(precision int) datum {
	const maxPrecision = 6
	microseconds, _ := decodeInteger(d.text)
	if microseconds == math.MaxInt64 || microseconds == math.MinInt64 { // These are infinite.
		return d
	}
	unit := int64(math.Pow10(maxPrecision - precision))
	rounded := (microseconds + int64(cmp.Compare(microseconds, 0))*(unit/2)) / unit * unit
	d.text = binary.BigEndian.AppendUint64(nil, uint64(rounded)) //nolint:gosec // Two's complement.
	return d
}

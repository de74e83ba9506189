package sqlroute

import (
	"encoding/binary"
	"math/big"
	"strconv"
	"strings"
)

// The binary format of numeric is four 16-bit words (digit count, weight, sign,
// scale), then the digits in base 10000. The first digit is worth 10000^weight.
const (
	numericHeaderBytes = 8
	digitWidth         = 4

	signPositive         = 0x0000
	signNegative         = 0x4000
	signNaN              = 0xC000
	signInfinity         = 0xD000
	signNegativeInfinity = 0xF000
)

// decimal is a numeric value: coefficient / 10^scale, unless special is one of the signs that are not finite.
type decimal struct {
	coefficient *big.Int
	scale       int
	special     uint16
}

func computePowerOfTen(exponent int) *big.Int {
	return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(exponent)), nil)
}

// shiftDecimal returns value * 10^exponent, truncated.
func shiftDecimal(value *big.Int, exponent int) *big.Int {
	if exponent < 0 {
		return new(big.Int).Quo(value, computePowerOfTen(-exponent))
	}
	return new(big.Int).Mul(value, computePowerOfTen(exponent))
}

func decodeDecimal(value []byte) (decimal, bool) {
	if len(value) < numericHeaderBytes || len(value) != numericHeaderBytes+2*int(binary.BigEndian.Uint16(value)) {
		return decimal{}, false
	}
	number := decimal{coefficient: new(big.Int), scale: int(binary.BigEndian.Uint16(value[6:]))}
	sign := binary.BigEndian.Uint16(value[4:])
	if sign != signPositive && sign != signNegative {
		number.special = sign
		return number, true
	}
	weight, _ := decodeInteger(value[2:4])
	base, digit := big.NewInt(10000), new(big.Int)
	for digits := value[numericHeaderBytes:]; len(digits) > 0; digits = digits[2:] {
		number.coefficient.Mul(number.coefficient, base).Add(number.coefficient, digit.SetBytes(digits[:2]))
		weight--
	}
	number.coefficient = shiftDecimal(number.coefficient, int(weight+1)*digitWidth+number.scale)
	if sign == signNegative {
		number.coefficient.Neg(number.coefficient)
	}
	return number, true
}

func (d decimal) addDecimal(other decimal) decimal {
	switch {
	case d.special != 0 && other.special != 0 && d.special != other.special:
		return decimal{coefficient: d.coefficient, special: signNaN}
	case d.special != 0:
		return d
	case other.special != 0:
		return other
	}
	scale := max(d.scale, other.scale)
	sum := shiftDecimal(d.coefficient, scale-d.scale)
	return decimal{coefficient: sum.Add(sum, shiftDecimal(other.coefficient, scale-other.scale)), scale: scale}
}

// listDigits returns the magnitude's digits in base 10000, without leading or trailing zeros, and the weight of the first.
func (d decimal) listDigits() (digits []uint16, weight int) {
	if d.coefficient.Sign() == 0 {
		return nil, 0
	}
	fractionDigitCount := (d.scale + digitWidth - 1) / digitWidth
	text := strings.TrimPrefix(shiftDecimal(d.coefficient, fractionDigitCount*digitWidth-d.scale).String(), "-")
	text = strings.Repeat("0", (digitWidth-len(text)%digitWidth)%digitWidth) + text
	weight = len(text)/digitWidth - fractionDigitCount - 1
	for ; strings.Trim(text, "0") != ""; text = text[digitWidth:] {
		digit, _ := strconv.ParseUint(text[:digitWidth], 10, 16)
		digits = append(digits, uint16(digit))
	}
	return digits, weight
}

// divideByCount returns d / count for a positive count, with the scale of
// PostgreSQL's select_div_scale and its rounding, half away from zero.
func (d decimal) divideByCount(count int64) decimal {
	const minSignificantDigits, maxScale = 16, 1000
	if d.special != 0 {
		return d
	}
	divisor := big.NewInt(count)
	dividendDigits, dividendWeight := d.listDigits()
	divisorDigits, divisorWeight := decimal{coefficient: divisor}.listDigits()
	quotientWeight := dividendWeight - divisorWeight
	if len(dividendDigits) == 0 || dividendDigits[0] <= divisorDigits[0] {
		quotientWeight--
	}
	scale := min(max(minSignificantDigits-quotientWeight*digitWidth, d.scale, 0), maxScale)
	// One more digit than the scale decides the rounding.
	quotient := shiftDecimal(d.coefficient, scale+1-d.scale)
	quotient.Quo(quotient, divisor)
	quotient.Add(quotient, big.NewInt(5*int64(quotient.Sign())))
	return decimal{coefficient: shiftDecimal(quotient, -1), scale: scale}
}

func (d decimal) formatBinary() []byte {
	digits, weight := d.listDigits()
	sign := d.special
	if sign != 0 {
		digits, weight = nil, 0
	} else if d.coefficient.Sign() < 0 {
		sign = signNegative
	}
	var value []byte
	//nolint:gosec // They were 16-bit words.
	for _, word := range append([]uint16{uint16(len(digits)), uint16(weight), sign, uint16(d.scale)}, digits...) {
		value = binary.BigEndian.AppendUint16(value, word)
	}
	return value
}

var specialNames = map[uint16]string{signNaN: "NaN", signInfinity: "Infinity", signNegativeInfinity: "-Infinity"}

func (d decimal) formatText() []byte {
	if d.special != 0 {
		return []byte(specialNames[d.special])
	}
	return []byte(new(big.Rat).SetFrac(d.coefficient, computePowerOfTen(d.scale)).FloatString(d.scale))
}

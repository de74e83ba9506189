package sqlroute

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// The parsers of this file convert text to the binary format of a key type. They accept
// only text that has the same value in every session and server version.
var keyTextParsers = map[keyspace.Type]func(text []byte) ([]byte, bool){
	keyspace.TypeCharacter:   func(text []byte) ([]byte, bool) { return append([]byte{}, text...), true },
	keyspace.TypeBytea:       parseBytea,
	keyspace.TypeBoolean:     parseBoolean,
	keyspace.TypeNumeric:     parseNumeric,
	keyspace.TypeDate:        parseDate,
	keyspace.TypeTimestamp:   func(text []byte) ([]byte, bool) { return parseTimestamp(text, false) },
	keyspace.TypeTimestampTZ: func(text []byte) ([]byte, bool) { return parseTimestamp(text, true) },
}

const (
	// epochSeconds is the Unix time of 2000-01-01, from which PostgreSQL counts.
	epochSeconds  = 946684800
	secondsPerDay = 24 * 60 * 60
)

var (
	numericPattern = regexp.MustCompile(`^([+-]?\d{0,1000})(?:\.(\d{0,1000}))?$`)
	// timePattern matches a date, hours and minutes, seconds, microseconds, and an offset from UTC with its sign, hours and minutes.
	timePattern = regexp.MustCompile(
		`^(\d{4}-\d\d-\d\d)(?:[ T](\d\d:\d\d)(?::(\d\d)(?:\.(\d{1,6}))?)?)?( ?Z| ?([+-])(0\d|1[0-5])(?::?([0-5]\d))?)?$`)

	booleanValues = map[string]byte{"t": 1, "true": 1, "yes": 1, "on": 1, "1": 1, "f": 0, "false": 0, "no": 0, "off": 0, "0": 0}
)

func parseBytea(text []byte) ([]byte, bool) {
	if digits, isHex := bytes.CutPrefix(text, []byte(`\x`)); isHex {
		value, err := hex.AppendDecode([]byte{}, digits)
		return value, err == nil
	}
	return append([]byte{}, text...), bytes.IndexByte(text, '\\') < 0
}

func parseBoolean(text []byte) ([]byte, bool) {
	value, isKnown := booleanValues[strings.ToLower(string(text))]
	return []byte{value}, isKnown
}

func parseNumeric(text []byte) ([]byte, bool) {
	match := numericPattern.FindSubmatch(text)
	if match == nil {
		return nil, false
	}
	coefficient, hasDigits := new(big.Int).SetString(string(match[1])+string(match[2]), 10)
	if !hasDigits {
		return nil, false
	}
	return decimal{coefficient: coefficient, scale: len(match[2])}.formatBinary(), true
}

// parseLocalTime returns the written time as if it were UTC, and the written offset or nil.
func parseLocalTime(text []byte) (local time.Time, offset *time.Duration, isValid bool) {
	match := timePattern.FindStringSubmatch(string(text))
	// Directly after a date, a sign would be read as a part of it.
	if match == nil || match[2] == "" && match[5] != "" && match[5][0] != ' ' {
		return time.Time{}, nil, false
	}
	complete := func(field, zeros string) string { return field + zeros[len(field):] }
	local, err := time.Parse(time.DateTime,
		match[1]+" "+complete(match[2], "00:00")+":"+complete(match[3], "00")+"."+complete(match[4], "000000"))
	if match[5] != "" {
		hours, _ := strconv.Atoi(match[6] + complete(match[7], "00"))
		minutes, _ := strconv.Atoi(match[6] + complete(match[8], "00"))
		offset = new(time.Duration(hours)*time.Hour + time.Duration(minutes)*time.Minute)
	}
	return local, offset, err == nil && local.Year() > 0
}

// parseDate ignores a time and an offset, as PostgreSQL does.
func parseDate(text []byte) ([]byte, bool) {
	local, _, isValid := parseLocalTime(text)
	days := (local.Truncate(secondsPerDay*time.Second).Unix() - epochSeconds) / secondsPerDay
	return binary.BigEndian.AppendUint32(nil, uint32(days)), isValid //nolint:gosec // Two's complement.
}

// parseTimestamp requires an offset if hasTimeZone is true, because the session's time zone is not known here. Otherwise it ignores one.
func parseTimestamp(text []byte, hasTimeZone bool) ([]byte, bool) {
	instant, offset, isValid := parseLocalTime(text)
	if hasTimeZone {
		if offset == nil {
			return nil, false
		}
		instant = instant.Add(-*offset)
	}
	return binary.BigEndian.AppendUint64(nil, uint64(instant.UnixMicro()-epochSeconds*1e6)), isValid //nolint:gosec // Two's complement.
}

// decodeKeyDecimal is decodeDecimal within the limits of numericPattern. Beyond them, ten bytes could expand to 200,000 digits.
func decodeKeyDecimal(value []byte) (decimal, bool) {
	const maxDigitCount = 1000
	if len(value) < numericHeaderBytes || len(value) > maxDigitCount+2*numericHeaderBytes {
		return decimal{}, false
	}
	weight, _ := decodeInteger(value[2:4])
	if max(weight, -weight)*digitWidth > maxDigitCount || binary.BigEndian.Uint16(value[6:]) > maxDigitCount {
		return decimal{}, false
	}
	return decodeDecimal(value)
}

// normalizeBinaryKey returns a client's binary value of a type of keyTextParsers as a server would send it.
func normalizeBinaryKey(value []byte, valueType keyspace.Type) ([]byte, bool) {
	switch {
	case valueType == keyspace.TypeNumeric:
		number, isValid := decodeKeyDecimal(value)
		if !isValid {
			return nil, false
		}
		return number.formatBinary(), true
	case valueType == keyspace.TypeBoolean && len(value) == 1:
		return []byte{min(value[0], 1)}, true
	}
	_, err := valueType.HashBinary(value)
	return value, err == nil
}

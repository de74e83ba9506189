package sqlroute

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
)

var (
	// intervalTypePattern matches PostgreSQL's name of an interval type with fields.
	intervalTypePattern = regexp.MustCompile(`^interval (\w+)(?: to (\w+))?(?:\((\d)\))?(\[\])?$`)
	intervalFields      = []string{"year", "month", "day", "hour", "minute", "second"}
	// intervalFieldBits has the bit of each of intervalFields in a type modifier, from PostgreSQL's datetime.h.
	intervalFieldBits = []int{2, 1, 3, 10, 11, 12}
)

// formatIntervalInput returns the expression that parses the text parameter $1 as COPY does for typeName, or "" unless
// that is an interval type with fields. A cast would apply the type modifier after the input function.
func formatIntervalInput(typeName string) string {
	match := intervalTypePattern.FindStringSubmatch(typeName)
	if match == nil {
		return ""
	}
	const fieldShift, fullPrecision = 16, 0xffff
	modifier, err := strconv.Atoi(match[3])
	if err != nil {
		modifier = fullPrecision
	}
	first := slices.Index(intervalFields, match[1])
	for _, bit := range intervalFieldBits[first : max(first, slices.Index(intervalFields, match[2]))+1] {
		modifier |= 1 << (bit + fieldShift)
	}
	arguments := fmt.Sprintf("(pg_catalog.textout($1::pg_catalog.text), %d, %d)", pgtype.IntervalOID, modifier)
	if match[4] != "" {
		return "pg_catalog.array_in" + arguments + "::pg_catalog.text::pg_catalog.interval[]"
	}
	return "pg_catalog.interval_in" + arguments
}

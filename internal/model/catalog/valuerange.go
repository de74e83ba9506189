package catalog

import (
	"fmt"
	"regexp"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
)

// PostgreSQL stores a timetz with any offset, and a timestamp that its precision
// has rounded past the last year. No input or receive function reads those, so they would stop a stream.

var timeTypePattern = regexp.MustCompile(`^(time|timestamp)(\(\d\))? (with|without) time zone(\[\])?$`)

// FormatRangeViolation returns the condition that the value of c in NEW is outside the range of its type, or "" if it cannot be.
func (c *Column) FormatRangeViolation() string {
	match := timeTypePattern.FindStringSubmatch(c.GetBaseTypeName())
	var format string
	switch {
	case match == nil, match[1] == "time" && match[3] == "without":
		return ""
	case match[1] == "time":
		format = "pg_catalog.abs(pg_catalog.date_part('timezone', %s)) >= 16 * 3600"
	case match[2] == "" && c.BaseTypeName == "":
		return ""
	default:
		format = "%s > '294276-12-31 23:59:59.999999Z' AND pg_catalog.isfinite(%[1]s)"
	}
	value := "NEW." + sqltext.QuoteIdentifier(c.Name)
	if match[4] != "" {
		return fmt.Sprintf("EXISTS (SELECT FROM pg_catalog.unnest(%s) AS element WHERE %s)", value, fmt.Sprintf(format, "element"))
	}
	return fmt.Sprintf(format, value)
}

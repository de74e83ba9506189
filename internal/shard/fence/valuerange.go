package fence

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

// PostgreSQL stores a timetz with any offset, and a timestamp that its precision
// has rounded past the last year. No input or receive function reads those, so they would stop a stream.

var timeTypePattern = regexp.MustCompile(`^(time|timestamp)(\(\d\))? (with|without) time zone(\[\])?$`)

// formatRangeChecks returns the statements of the row trigger that refuse such new values during a move.
func (i *installer) formatRangeChecks(table *catalog.Table) string {
	var checks strings.Builder
	for _, column := range table.ListStoredColumns() {
		if condition := formatRangeViolation(&column); condition != "" && i.rangeLayout != nil {
			fmt.Fprintf(&checks, `IF %s THEN
        PERFORM pgrekey.raise_refusal('0A000', pg_catalog.format(
            'a move cannot copy the new value of column "%%s" of table %%s, which is not valid input for its type', %s, TG_RELID::regclass));
    END IF;`, condition, sqltext.QuoteLiteral(column.Name))
		}
	}
	return checks.String()
}

// formatRangeViolation returns the condition that the value of column in NEW is outside the range of its type, or "" if it cannot be.
func formatRangeViolation(column *catalog.Column) string {
	match := timeTypePattern.FindStringSubmatch(column.GetBaseTypeName())
	var format string
	switch {
	case match == nil, match[1] == "time" && match[3] == "without":
		return ""
	case match[1] == "time":
		format = "pg_catalog.abs(pg_catalog.date_part('timezone', %s)) >= 16 * 3600"
	case match[2] == "" && column.BaseTypeName == "":
		return ""
	default:
		format = "%s > '294276-12-31 23:59:59.999999Z' AND pg_catalog.isfinite(%[1]s)"
	}
	value := "NEW." + sqltext.QuoteIdentifier(column.Name)
	if match[4] != "" {
		return fmt.Sprintf("EXISTS (SELECT FROM pg_catalog.unnest(%s) AS element WHERE %s)", value, fmt.Sprintf(format, "element"))
	}
	return fmt.Sprintf(format, value)
}

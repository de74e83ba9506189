package fence

import (
	_ "embed"
	"fmt"
	"regexp"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

//go:embed storedtime.sql
var storedTimeSQL string

const (
	// CodeShardTime is the code of the notice that a value has the start time of the shard's transaction. Its message is that time.
	CodeShardTime = "PR033"

	enableTimeReportCall = "pg_catalog.set_config('pgrekey.time_report', 'enabled', true)"
	// EnableTimeReport makes the row triggers send CodeShardTime for the next row of the transaction that has that time.
	EnableTimeReport = "SELECT " + enableTimeReportCall
	// RefuseDeferredShardTime raises if that report was sent, and else makes the row triggers raise instead of sending it.
	RefuseDeferredShardTime = "SELECT pgrekey.refuse_deferred_shard_time()"
)

// AddTimeReport returns the write assertion assertionSQL with the effect of EnableTimeReport, which saves a statement.
func AddTimeReport(assertionSQL string) string {
	return EnableTimeReport + "," + strings.TrimPrefix(assertionSQL, "SELECT")
}

// exactTimePattern matches the built-in types for which pgrekey.has_exact_time_component is true.
var exactTimePattern = regexp.MustCompile(`^(time(stamp)?(\(6\))? with(out)? time zone|ts(tz)?(multi)?range)(\[\])?$`)

// formatTimeColumns returns the expression for the text of those columns of row that can contain a time with microseconds, or "".
func formatTimeColumns(table *catalog.Table, row string) string {
	var values []string
	for _, column := range table.Columns {
		switch value := row + "." + sqltext.QuoteIdentifier(column.Name); {
		case column.IsGenerated:
		case column.BuiltInTypeOID == 0: // The planner reduces the condition to a constant. Without ARRAY, CASE would drop a domain.
			values = append(values, fmt.Sprintf("CASE WHEN pgrekey.can_contain_exact_time(CASE WHEN false THEN ARRAY[%s] END) THEN %[1]s END", value))
		case exactTimePattern.MatchString(column.TypeName):
			values = append(values, value)
		}
	}
	if values == nil {
		return ""
	}
	return `pg_catalog.concat(ROW(` + strings.Join(values, ", ") + `)) COLLATE "C"`
}

// formatShardTimeCheck returns the statement of the row trigger that implements EnableTimeReport.
// A column that DDL without a router has renamed, retyped or dropped can disable it.
func formatShardTimeCheck(table *catalog.Table) string {
	newText := formatTimeColumns(table, "NEW")
	if newText == "" {
		return ""
	}
	return fmt.Sprintf(`
    IF pg_catalog.current_setting('pgrekey.time_report', true) IN ('enabled', 'refused') THEN
        BEGIN
            IF pg_catalog.strpos(%s, LOCALTIME::pg_catalog.text) > 0 THEN
                PERFORM pgrekey.report_stored_time(%s, %[1]s);
            END IF;
        EXCEPTION WHEN undefined_column OR undefined_function OR undefined_object OR datatype_mismatch THEN
        END;
    END IF;`, newText, formatTimeColumns(table, "OLD"))
}

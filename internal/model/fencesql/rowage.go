package fencesql

// RowAgePlanCheck is the condition that must accompany FormatRowAgeCheck.
const RowAgePlanCheck = "pgrekey.report_snapshot()"

// FormatRowAgeCheck returns a true condition that reports a row whose commit the standbys can lack. qualifier ends with a dot.
// fence/postmaster.sql defines it.
func FormatRowAgeCheck(qualifier string) string {
	return "pgrekey.check_row_age(" + qualifier + "xmin)"
}

package fencesql

import (
	"fmt"
	"strings"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// FormatEarlyFilterName returns the name of the function that FormatEarlyFilter calls for the table called tableName.
func FormatEarlyFilterName(tableName string) string {
	return "pgrekey.is_row_in_ranges_" + sqltext.DigestName(tableName)
}

// FormatEarlyFilter is FormatFollowerFilter for a statement with a condition that can raise an error for a follower row.
// PostgreSQL evaluates the conditions of a scan in the order of their cost. This one is a single call that declares almost none.
func FormatEarlyFilter(targetLayoutID int, tableName string, key keyspace.Key, qualifier string, rangesParameter int) string {
	columns := make([]string, len(key.Columns))
	for index, column := range key.Columns {
		columns[index] = qualifier + sqltext.Identifier{column.Name}.Sanitize()
	}
	return fmt.Sprintf("CASE WHEN %s(%d, $%d::varbit, ROW(%s)) THEN true ELSE false END",
		FormatEarlyFilterName(tableName), targetLayoutID, rangesParameter, strings.Join(columns, ", "))
}

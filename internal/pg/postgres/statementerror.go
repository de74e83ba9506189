package postgres

import "slices"

// operationalClasses has the SQLSTATE classes of connections, concurrency, resources and the server itself.
var operationalClasses = []string{"08", "25", "28", "40", "53", "57", "58", "XX"}

// IsStatementError reports whether err is from a server, and was caused by the statement, its rows or the schema.
func IsStatementError(err error) bool {
	code := GetSQLState(err)
	return len(code) >= 2 && !IsLockTimeout(err) && !slices.Contains(operationalClasses, code[:2])
}

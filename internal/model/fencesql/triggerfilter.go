package fencesql

import "fmt"

// FormatTriggerFilter replaces FormatLockingFilter for the only target of an UPDATE or DELETE whose role may not read the key.
// The condition reads no column. It makes a trigger skip the other ranges' rows, which the statement has locked by then.
// The table must have catalog.Table.HasRestrictedWriter.
func FormatTriggerFilter(firstParameter int) string {
	return fmt.Sprintf("(SELECT pgrekey.enable_trigger_filter($%d::bigint, $%d::varbit))", firstParameter, firstParameter+2)
}

// Package fence keeps range ownership inside each database, where it holds
// against any router. schema.sql describes the locking protocol.
package fence

import (
	"fmt"

	"github.com/pgrekey/pgrekey/internal/keyspace"
)

// The SQLSTATE values that the fence raises. In each case the statement had no effect.
const (
	// CodeNotOwner means that the shard does not own the range at the request's epoch. Retry with a newer map.
	CodeNotOwner = "PR001"
	// CodeFrozen means that a cut holds the range. Retry shortly.
	CodeFrozen = "PR002"
	// CodeMisplacedRow means that the written row belongs on another shard. Do not retry.
	CodeMisplacedRow = "PR003"
	// CodeRefusedStatement means that a move cannot follow the statement. Do not retry.
	CodeRefusedStatement = "PR004"
)

// WriteAssertion precedes a write or a locking read in its transaction. Its
// parameters are the router's map epoch, shardmap.Destination.Range (NULL for
// NoRange) and shardmap.Destination.Ranges (NULL for nil).
const WriteAssertion = "SELECT pgrekey.assert_writable($1::bigint, $2::integer, $3::varbit)"

// PostmasterCheck is an expression that raises CodeNotOwner unless the postmaster is alive; postmaster.sql says why.
// The read assertion includes it. It must follow a write or a locking read, which also sees commits after its snapshot.
const PostmasterCheck = "pgrekey.assert_postmaster_alive()"

// RefreshFollowerRows returns when the shard's follower rows have every change that their owners
// committed before the call, and at once if it has none. It raises 40001 if the streams lag.
const RefreshFollowerRows = "SELECT pgrekey.refresh_follower_rows()"

// FormatReadAssertion returns the condition to add to the top-level WHERE clause
// of a statement, where it is evaluated in the statement's own snapshot. The
// three parameters from firstParameter are those of WriteAssertion.
func FormatReadAssertion(firstParameter int) string {
	return fmt.Sprintf("(SELECT pgrekey.assert_readable($%d::bigint, $%d::integer, $%d::varbit))",
		firstParameter, firstParameter+1, firstParameter+2)
}

// FormatFollowerFilter returns the condition that a row of one table is in the
// set of ranges in parameter rangesParameter. key is the table's key in the
// target layout, and qualifier is as for keyspace.Key.FormatIDExpression. CASE
// makes the planner estimate a selectivity of one half.
func FormatFollowerFilter(targetLayoutID int, key keyspace.Key, qualifier string, rangesParameter int) string {
	return fmt.Sprintf("CASE WHEN pg_catalog.get_bit($%d::varbit, %s) = 1 THEN true ELSE false END",
		rangesParameter, formatRangeCall(targetLayoutID, key, qualifier))
}

// FormatLockingFilter is FormatFollowerFilter for the rows that a statement on a set of
// ranges locks, updates or deletes. firstParameter is as for FormatReadAssertion.
//
// The condition locks the range of each row before the row itself, and refuses a range that
// has changed its owner since the snapshot. Otherwise a stream could replace the row in between, and
// the statement would skip it as deleted. The lock also makes a cut wait for a locking read.
func FormatLockingFilter(targetLayoutID int, key keyspace.Key, qualifier string, firstParameter int) string {
	return fmt.Sprintf("CASE WHEN pg_catalog.get_bit($%d::varbit, %s) = 1 THEN pgrekey.lock_range(%[2]s, $%d::bigint) ELSE false END",
		firstParameter+2, formatRangeCall(targetLayoutID, key, qualifier), firstParameter)
}

func formatRangeCall(targetLayoutID int, key keyspace.Key, qualifier string) string {
	return fmt.Sprintf("pgrekey.find_range(%d, %s)", targetLayoutID, key.FormatIDExpression(qualifier))
}

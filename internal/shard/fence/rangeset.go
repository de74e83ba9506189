package fence

import _ "embed"

//go:embed rangeset.sql
var rangeSetSQL string

// The statements that keep a cut from changing the outcome of a statement on a set of ranges.
const (
	// LockRangeSet precedes an INSERT, or a commit at SERIALIZABLE. Its parameters are those of fencesql.WriteAssertion.
	LockRangeSet = "SELECT pgrekey.lock_range_set($1::bigint, $3::varbit), $2::integer"
	// LockOwnedRanges replaces it if the statement can lock a row in any range of the shard. Its parameter is the router's map epoch.
	LockOwnedRanges = "SELECT pgrekey.lock_range_set($1::bigint, NULL)"
	// AssertNoRangeEntry follows a write or a locking read, and raises CodeNotOwner. Its parameter is the router's map epoch.
	AssertNoRangeEntry = "SELECT pgrekey.assert_no_range_entry($1::bigint) FROM pgrekey.shard_state WHERE epoch > $1::bigint"
)

// recordRangeEntry follows the row trigger's lock of the new row's range.
const recordRangeEntry = "IF TG_OP = 'UPDATE' THEN PERFORM pgrekey.record_range_entry(row_range); END IF;"

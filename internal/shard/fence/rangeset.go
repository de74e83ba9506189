package fence

import _ "embed"

//go:embed rangeset.sql
var rangeSetSQL string

// The statements that keep a cut from changing the outcome of a statement on a set of ranges.
const (
	// LockRangeSet precedes an INSERT. Its parameters are those of fencesql.WriteAssertion.
	LockRangeSet = "SELECT pgrekey.lock_range_set($1::bigint, $3::varbit), $2::integer"
	// AssertNoNewRange follows a write or a locking read, whose filter takes a row that has entered a new range for a follower row.
	// It raises CodeNotOwner if the shard has gained a range after the map epoch $1.
	AssertNoNewRange = "SELECT pgrekey.assert_readable($1::bigint, NULL, NULL) FROM pgrekey.shard_state WHERE epoch > $1::bigint"
)

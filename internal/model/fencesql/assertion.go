package fencesql

import (
	"fmt"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// WriteAssertion precedes a write or a locking read in its transaction. Its
// parameters are the router's map epoch, shardmap.Destination.Range (NULL for
// NoRange) and shardmap.Destination.Ranges (NULL for nil).
const WriteAssertion = "SELECT " + writeAssertionCall

const writeAssertionCall = "pgrekey.assert_writable($1::bigint, $2::integer, $3::varbit)"

// These are WriteAssertion for the whole shard and for one range, with the usual case outside PL/pgSQL. Their snapshot precedes the lock.
// But xmax is read from the tuple header after the lock, so a row without an updater is the one that a later snapshot has too.
// A row whose creator had locked its previous version has that creator as its xmax. Every other case calls the function.
const (
	shardWriteAssertion = "SELECT " + shardLock
	shardLock           = `CASE WHEN assigned IS NULL AND epoch <= $1::bigint
		AND pg_catalog.pg_try_advisory_xact_lock_shared(1380339267, -1)
		THEN xmax = xmin OR xmax = '0'::xid END OR ` + writeAssertionCall + " FROM pgrekey.shard_state"
	rangeLock = `SELECT (SELECT CASE WHEN pg_catalog.pg_try_advisory_xact_lock_shared(1380339267, range_index)
		THEN xmax = '0'::xid END FROM pgrekey.range_state
		WHERE range_index = $2::integer AND mode = 'serving' AND epoch <= $1::bigint) OR ` + writeAssertionCall
	rangeWriteAssertion = rangeLock + ", pg_catalog.set_config('" + LockedRangeSetting + "', $2::integer::text, true)"

	// These also disable the row trigger.
	skipRowTrigger              = "pg_catalog.set_config('" + LockedRangeSetting + "', '" + everyRange + "', true)"
	skippingRangeWriteAssertion = rangeLock + ", " + skipRowTrigger
	skippingShardWriteAssertion = "SELECT " + skipRowTrigger + ", " + shardLock
)

// LockedRangeSetting has the range of the transaction's latest assertion or locking filter, which the row trigger need not lock again.
// A rollback to a savepoint ends it together with the lock.
const LockedRangeSetting = "pgrekey.locked_range"

// everyRange is the value of LockedRangeSetting with which the row trigger does not fire, by RowTriggerCondition.
const (
	everyRange          = "*"
	RowTriggerCondition = "pg_catalog.current_setting('" + LockedRangeSetting + "', true) IS DISTINCT FROM '" + everyRange + "'"
)

// SelectSkippingWriteAssertion is SelectWriteAssertion for a destination without a set of ranges, and disables the row trigger for the
// rest of the transaction. That must then only update rows of destination, and change none of their keys and unique values.
func SelectSkippingWriteAssertion(destination *shardmap.Destination) string {
	if destination.Range != shardmap.NoRange {
		return skippingRangeWriteAssertion
	}
	return skippingShardWriteAssertion
}

// SelectWriteAssertion returns the cheapest equivalent of WriteAssertion for destination.
func SelectWriteAssertion(destination *shardmap.Destination) string {
	switch {
	case destination.Range != shardmap.NoRange:
		return rangeWriteAssertion
	case destination.Ranges == nil:
		return shardWriteAssertion
	}
	return WriteAssertion
}

// PostmasterCheck is an expression that raises CodeNotOwner unless the postmaster is alive; fence/postmaster.sql says why.
// The read assertion includes it. It must follow a write or a locking read, which also sees commits after its snapshot.
const PostmasterCheck = "pgrekey.assert_postmaster_alive()"

// ReadAssertion is FormatReadAssertion as a statement of its own, with the parameters of WriteAssertion.
const ReadAssertion = "SELECT pgrekey.assert_readable($1::bigint, $2::integer, $3::varbit)"

// FormatReadAssertion returns the condition that a statement
// must evaluate in its own snapshot, before it uses a row. The
// three parameters from firstParameter are those of WriteAssertion.
func FormatReadAssertion(firstParameter int) string {
	return fmt.Sprintf("(SELECT pgrekey.assert_readable($%d::bigint, $%d::integer, $%d::varbit))",
		firstParameter, firstParameter+1, firstParameter+2)
}

// FormatRangeSetAssertion is FormatReadAssertion for a write on a set of ranges, with the usual case outside PL/pgSQL.
// It omits PostmasterCheck, which follows the write.
func FormatRangeSetAssertion(firstParameter int) string {
	return fmt.Sprintf(`(SELECT (SELECT CASE WHEN epoch <= $%[1]d::bigint AND pg_catalog.length(readable) = pg_catalog.length($%[3]d::varbit)
		THEN readable & $%[3]d::varbit = $%[3]d::varbit END FROM pgrekey.shard_state)
		OR pgrekey.assert_readable($%[1]d::bigint, $%[2]d::integer, $%[3]d::varbit))`, firstParameter, firstParameter+1, firstParameter+2)
}

// FormatFollowerFilter returns the condition that a row of one table is in the
// set of ranges in parameter rangesParameter. key is the table's key in the
// target layout, and qualifier is as for keyspace.Key.FormatIDExpression. CASE
// makes the planner estimate a selectivity of one half.
func FormatFollowerFilter(targetLayoutID int, key keyspace.Key, qualifier string, rangesParameter int) string {
	return fmt.Sprintf("CASE WHEN pg_catalog.get_bit($%d::varbit, %s) = 1 THEN true ELSE false END",
		rangesParameter, FormatRangeCall(targetLayoutID, key, qualifier))
}

// FormatLockingFilter is FormatFollowerFilter for the rows that a statement on a set of
// ranges locks, updates or deletes. firstParameter is as for FormatReadAssertion.
//
// The condition locks the range of each row before the row itself, and refuses a range that
// has changed its owner since the snapshot. Otherwise a stream could replace the row in between, and
// the statement would skip it as deleted. The lock also makes a cut wait for a locking read.
func FormatLockingFilter(targetLayoutID int, key keyspace.Key, qualifier string, firstParameter int) string {
	return fmt.Sprintf("CASE WHEN pg_catalog.get_bit($%d::varbit, %s) = 1 THEN pgrekey.lock_range(%[2]s, $%d::bigint) ELSE false END",
		firstParameter+2, FormatRangeCall(targetLayoutID, key, qualifier), firstParameter)
}

// FormatRangeCall returns the expression for the index of a row's range. Its parameters are those of FormatFollowerFilter.
func FormatRangeCall(targetLayoutID int, key keyspace.Key, qualifier string) string {
	return fmt.Sprintf("pgrekey.find_range(%d, %s)", targetLayoutID, key.FormatIDExpression(qualifier))
}

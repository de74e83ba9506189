package fence

import (
	_ "embed" // Required by go:embed.
	"strconv"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

// followerSQL explains how a writer resolves a conflict with a follower row.
//
//go:embed follower.sql
var followerSQL string

//go:embed parkingorigin.sql
var parkingOriginSQL string

// ReportLevel says what the triggers of a statement report to the router.
type ReportLevel string

// The levels, each of which includes the previous one.
const (
	// ReportNothing makes a statement fail with FollowerRowConstraint where it would park a row.
	ReportNothing ReportLevel = ""
	// ReportParkedRows sends CodeParkedRows and CodeDeferredConflict.
	ReportParkedRows ReportLevel = "parked"
	// ReportWrittenRows sends the other three codes. A trigger cannot see a row that a stream has not committed yet, but the index does.
	// The router finds such a conflict as a row that had no visible conflict and was not stored.
	ReportWrittenRows ReportLevel = "written"
)

// The SQLSTATE values of the reports. The text of the first is a ParkingReport, and that of the last three a hash of the written row.
const (
	CodeParkedRows = "PR050"
	// CodeDeferredConflict is for a written row that can still conflict with a follower row in a deferrable constraint.
	CodeDeferredConflict  = "PR054"
	CodeVisibleConflict   = "PR051"
	CodeNoVisibleConflict = "PR052"
	CodeStoredRow         = "PR053"
)

// CodeParkingOrigin marks the reports of parkingOriginSQL. The session can have the origin until one with the text ParkingOriginReleased.
const (
	CodeParkingOrigin     = "PR055"
	ParkingOriginReleased = "released"
)

// ReserveParkingOrigin makes the server track change.ParkingOrigin, and returns whether it can. After an error the session must end.
const ReserveParkingOrigin = "SELECT CASE WHEN pgrekey.acquire_parking_origin() THEN pgrekey.release_parking_origin() ELSE false END"

// FollowerRowConstraint is the constraint name of the error of ReportNothing.
const FollowerRowConstraint = "pgrekey_follower_row"

// The statements of the router.
const (
	// BeginConflictReports precedes the client's statement. Its parameters are the three settings that followerSQL lists.
	BeginConflictReports = `SELECT pg_catalog.set_config('pgrekey.conflict_reports', $1, true),
		pg_catalog.set_config('pgrekey.live_row_hashes', $2, true) IS NULL, pg_catalog.set_config('pgrekey.max_referrer_count', $3, true)`
	// EndConflictReports follows it, because the report of a deferred trigger would come too late.
	EndConflictReports = "SELECT pg_catalog.set_config('pgrekey.conflict_reports', '', true)"
	// RefuseFollowerRows fails with FollowerRowConstraint if the shard follows a range.
	RefuseFollowerRows = "SELECT pgrekey.require_conflict_reports() FROM pgrekey.shard_state WHERE assigned <> readable"
	// FindOwnedConflicts runs on an owner. Its parameters are the router's map epoch, and a JSON array of the texts of CodeParkedRows.
	FindOwnedConflicts = "SELECT pgrekey.find_owned_conflicts($1::bigint, $2::json)"
	// HasConsumer returns "true" if another program has a logical slot in the database.
	HasConsumer = "SELECT pgrekey.has_consumer(NULL)::pg_catalog.text"
	// ParkConflicts parks rows as the triggers do. Its parameter is a JSON array of the texts of CodeDeferredConflict.
	ParkConflicts = "SELECT pgrekey.park_conflicts($1::json)"
)

// ParkingReport has the fields of a report's JSON that the router needs.
type ParkingReport struct {
	// Range and CurrentID locate the parked rows in the target layout and in the current one.
	Range     int         `json:"range"`
	CurrentID keyspace.ID `json:"current_id"`
	// IsTruncated is true if pgrekey.max_referrer_count may have left rows unparked.
	IsTruncated bool `json:"is_truncated"`
	// IsExposed is true if the delete has no replication origin, and another program's slot decodes it.
	IsExposed bool `json:"is_exposed"`
}

// ParseUnownedRange returns the range of an error by which pgrekey.lock_range refuses a range that the shard does not own.
func ParseUnownedRange(sqlState, message string) (rangeIndex int, isFound bool) {
	digits, hasPrefix := strings.CutPrefix(message, "this shard does not own range ")
	rangeIndex, err := strconv.Atoi(digits)
	return rangeIndex, sqlState == CodeNotOwner && hasPrefix && err == nil && rangeIndex >= 0
}

package fence

import (
	_ "embed"

	"github.com/pgrekey/pgrekey/internal/model/fencesql"
)

//go:embed departure.sql
var departureSQL string

// The statements that keep a write or a locking read from skipping a row that leaves its shard. departure.sql explains them.
const (
	// RecordDeparture runs on each shard from which a transaction has moved a row.
	RecordDeparture = "SELECT pgrekey.record_departure()"
	// WriteAssertionWithDepartures replaces WriteAssertion before a statement that AssertNoDeparture follows.
	WriteAssertionWithDepartures = fencesql.WriteAssertion + ", pgrekey.check_departures(false), pgrekey.assert_commits_finished($1, NULL)"
	// AssertNoDeparture raises CodeFrozen.
	AssertNoDeparture = "SELECT pgrekey.check_departures(true)"
)

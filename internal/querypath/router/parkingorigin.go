package router

import (
	"errors"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// This file is the router's part of fence/parkingorigin.sql.

var errOriginNotReleased = errors.New("the statement was interrupted while its connection had a replication origin")

// storeOriginReport reports whether message is a fence.CodeParkingOrigin.
func (b *batch) storeOriginReport(message pgwire.Message) bool {
	if pgwire.FindNoticeField(message, pgwire.FieldCode) != fence.CodeParkingOrigin {
		return false
	}
	b.mayHoldOrigin = pgwire.FindNoticeField(message, pgwire.FieldMessage) != fence.ParkingOriginReleased
	return true
}

// closeIfOriginIsHeld follows ReadyForQuery.
func (p *participant) closeIfOriginIsHeld() {
	if p.mayHoldOrigin {
		p.connection.Interrupt()
		p.connectionError = errOriginNotReleased
	}
}

// reviewExposedDeletes follows a successful attempt and askOwners. It returns an error if a
// consumer of both layouts would see the delete of a parked row. The stream may soon remove that row.
func (c *conflictCheck) reviewExposedDeletes() error {
	switch {
	case c.exposingShard == "":
		return nil
	case c.countUnexplainedAttempt(true):
		return errFollowerRow
	}
	return pgwire.NewError(codeNotSupported, "the write must delete a follower row on shard %s, which has no replication origin "+
		"to hide that from its logical replication slots", c.exposingShard).
		AddHint("On that shard, grant pgrekey's role EXECUTE on pg_replication_origin_session_reset, and allow 10 replication origins. " +
			"Or repeat the write after the cutover.")
}

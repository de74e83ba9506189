package router

import (
	"errors"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/visibility"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// A relocation is a transaction that can delete a row on one shard and insert it on another. Package visibility has the protocol.

// relocationRole describes what the statements of a transaction can have done on one shard.
type relocationRole struct{ canInsertRows, canDeleteRows bool }

func (r *relocationRole) recordWrites(plan *sqlroute.Plan) {
	effects := plan.GetEffects()
	r.canInsertRows = r.canInsertRows || effects.CanInsertRows || effects.HasUnknownCode
	r.canDeleteRows = r.canDeleteRows || effects.CanDeleteRows || effects.HasUnknownCode
}

func canRelocateRow(participants []*participant) bool {
	return slices.ContainsFunc(participants, func(source *participant) bool {
		isDestination := func(other *participant) bool { return other != source && other.canInsertRows }
		return source.movesRows || source.canDeleteRows && slices.ContainsFunc(participants, isDestination)
	})
}

// hasNewRelocation reports whether a row can have reached a shard of the statement, from one outside it, since the attempt began.
func (c *visibilityCheck) hasNewRelocation() (isFound bool) {
	participants, digests := c.execution.participants, &c.shards.router.commitDigests.relocations
	for _, p := range participants {
		if p.commitReport != nil && digests.observeDigest(p.shard, p.commitReport.RelocationDigest, c.startTime) {
			probe := c.hold.getReport(p.shard)
			isFound = isFound || probe == nil || probe.RelocationDigest != p.commitReport.RelocationDigest
		}
	}
	return isFound && len(participants) > 1 && len(participants) < visibility.CountOwners(c.execution.shardMap)
}

// isPreparedRelocationError reports whether err is that of a statement that must wait until a prepared transaction has finished.
func isPreparedRelocationError(err error) bool {
	return getTransientTableName(err) == visibility.PreparedErrorTable
}

// getTransientTableName returns the table name of the shard's error that has caused the transientError err, or "".
func getTransientTableName(err error) string {
	if transient, isFound := errors.AsType[*transientError](err); isFound {
		if serverError, isFound := errors.AsType[*pgwire.Error](transient.cause); isFound {
			return serverError.TableName
		}
	}
	return ""
}

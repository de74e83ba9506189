package router

import (
	"github.com/pgrekey/pgrekey/internal/model/visibility"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
	"github.com/pgrekey/pgrekey/internal/sql/txn"
)

// A transaction that keeps one snapshot can read reference tables before any statement selects its shard. Those reads pin
// any shard provisionally. The first statement on a sharded table takes a new snapshot on its own shard, which replaces
// the first if no write to a reference table has committed between them. Each such write records its ID on
// every shard before it commits on any, so the provisional shard alone can tell.

// referenceWriterSQL returns the ID of the last transaction that began to commit a write to a reference table.
const referenceWriterSQL = "SELECT pg_catalog.pg_sequence_last_value('pgrekey.reference_writer')"

var errReferenceSnapshotLost = newRetryableError("could not serialize access: a reference table can have changed " +
	"between the transaction's first read of one and its first statement on a sharded table")

// referenceSnapshot is the state of that replacement.
type referenceSnapshot struct {
	// isProvisional is true while the pinned participant has run no statement on a sharded table.
	isProvisional bool
	// shard is that of a released snapshot until its replacement is confirmed, and else empty. writerID is its referenceWriterSQL.
	shard, writerID string
}

// releaseReferenceSnapshot precedes the first attempt of e, and unpins the provisional participant if e needs its own shard.
func (x *executor) releaseReferenceSnapshot(e *execution) (err error) {
	tx, snapshot := x.transaction, &x.transaction.referenceSnapshot
	if kind := e.getKind(); !snapshot.isProvisional || tx.Pinned == nil || kind == sqlroute.KindAnyShard || kind == sqlroute.KindShow {
		return nil
	}
	p := tx.Pinned[0]
	if tx.clock.owner == p {
		if err := tx.clock.readValue(x.router); err != nil {
			return err
		}
	}
	// The wait fails unless the snapshot has the last write, and so also writerID.
	writerID, err := p.queryText(referenceWriterSQL)
	if err == nil {
		_, err = p.queryText(visibility.FormatReferenceWait(0))
	}
	if isTransient(err) {
		return errReferenceSnapshotLost
	} else if err != nil {
		return err
	}
	*snapshot, tx.Pinned, tx.SnapshotMap, tx.identity.owner = referenceSnapshot{shard: p.shard, writerID: writerID}, nil, nil, nil
	for _, open := range x.portals.byName {
		if open.cursor == p {
			return nil // The portal releases the connection.
		}
	}
	p.releaseConnection()
	return nil
}

// confirmReferenceSnapshot follows a successful attempt, and fails one whose new snapshot cannot replace the released one.
// queueVisibilityPrologue has ensured that it has every write that the released one had.
func (x *executor) confirmReferenceSnapshot(e *execution) error {
	tx, snapshot := x.transaction, &x.transaction.referenceSnapshot
	if !tx.KeepsSnapshot() || tx.Pinned != nil || e.mode != txn.ModeJoin {
		return nil
	}
	if snapshot.shard != "" {
		if writerID, err := x.readReferenceWriter(e, snapshot.shard); err != nil {
			return refuseRetry(err)
		} else if writerID != snapshot.writerID {
			return errReferenceSnapshotLost
		}
	}
	// A sole owner runs every statement, and its writes to reference tables record no ID.
	*snapshot = referenceSnapshot{
		isProvisional: e.getKind() == sqlroute.KindAnyShard && e.portal.statement.plan.ReadsReferenceCopy() &&
			visibility.CountOwners(e.shardMap) > 1,
	}
	return nil
}

func (x *executor) readReferenceWriter(e *execution, shard string) (string, error) {
	if p := e.participants[0]; p.shard == shard {
		return p.queryText(referenceWriterSQL)
	}
	p, err := x.shards.acquireOutsideTransaction(shard)
	if err != nil {
		return "", err
	}
	defer p.releaseConnection()
	return p.queryText(referenceWriterSQL)
}

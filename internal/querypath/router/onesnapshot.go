package router

import (
	"cmp"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/model/visibility"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
)

// Above READ COMMITTED, a statement that is a whole transaction may use several shards, and must then see them as of one instant.
// The router first reads each shard's snapshot. After the last reply it sends the statement, which fails on a shard whose snapshot
// has changed. So each snapshot was current at the time of that reply, and no writer waits. See journal/decisions/isolation-level.md.

// oneSnapshotTimeout limits the repetitions of a statement whose shards keep committing.
const oneSnapshotTimeout = 2 * time.Second

var errNoCommonSnapshot = pgwire.NewError(codeSerializationFailure,
	"could not serialize access: the statement needs one snapshot of several shards, which kept committing for %s", oneSnapshotTimeout).
	AddHint("Retry it, restrict it by its shard key, or use READ COMMITTED.")

// readSnapshots sets c.snapshots.
func (c *visibilityCheck) readSnapshots(shards []string) (err error) {
	if err := c.shards.acquireAllTargets(c.execution, shards); err != nil {
		return err
	}
	for _, p := range c.execution.unusedParticipants {
		p.beginBatch()
		p.statementStep = p.stepCount
		p.queueCommand(visibility.ReadSnapshotSQL)
		p.sendBatch()
	}
	c.snapshots = make(map[string]string, len(shards))
	for shard, p := range c.execution.unusedParticipants {
		for message := range p.readRows {
			var row pgproto3.DataRow
			if err = cmp.Or(err, row.Decode(message.GetBody())); err == nil {
				c.snapshots[shard] = string(row.Values[0])
			}
		}
		err = cmp.Or(err, p.getResult())
	}
	return err
}

func isSnapshotChange(err error) bool {
	return getTransientTableName(err) == visibility.SnapshotErrorTable
}

// limitSnapshotRetries returns err, the result of an attempt, unless its snapshots have kept changing for oneSnapshotTimeout.
func (e *execution) limitSnapshotRetries(err error) error {
	switch {
	case !isSnapshotChange(err):
	case e.holdWrites != nil:
		e.holdWrites()
	case e.firstSnapshotChangeTime.IsZero():
		e.firstSnapshotChangeTime = time.Now()
	case time.Since(e.firstSnapshotChangeTime) > oneSnapshotTimeout:
		return errNoCommonSnapshot
	}
	return err
}

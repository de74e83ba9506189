package pool

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// Without access to the server's files, no statement can tell that a signal or the postmaster's death has exposed a commit,
// so an answer waits for a heartbeat. But the row of a unique key is right if the standbys have the transaction that wrote it.
// So such a read reports a row that is not older than replicatedIDSetting, and only then waits. See journal/decisions/row-age.md.

const (
	// replicatedIDSetting is a transaction ID below which the standbys have every commit. Without the setting, a session reports every row.
	replicatedIDSetting = "pgrekey.replicated_xid"
	// codeRecentRow marks an INFO message with the xmin of the statement's snapshot.
	codeRecentRow = "PR042"
	// minReplicatedIDAge limits the updates of replicatedIDSetting.
	minReplicatedIDAge = 100 * time.Millisecond
)

// rowAge is the state of one session.
type rowAge struct {
	// snapshotXmin is that of the last report, or zero if replicatedIDSetting has it.
	snapshotXmin uint64
	// reportTime and storeTime are values of readClock. A zero reportTime means that the session has sent no report.
	reportTime, storeTime time.Duration
}

// NeedsRowAge reports whether answers of shard have had to wait for heartbeats, which ConfirmByRowAge can avoid.
func (p *Pool) NeedsRowAge(shard string) bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.servers[shard] != nil && p.servers[shard].needsRowAge.Load()
}

// recordRecentRow takes the text of a message with codeRecentRow.
func (c *Connection) recordRecentRow(text string) {
	c.rowAge.snapshotXmin, _ = strconv.ParseUint(text, 10, 64) // Zero is never stored.
	c.rowAge.reportTime = readClock()
}

// ConfirmByRowAge is ConfirmLease for answers that each consist of one row, which has passed fencesql.FormatRowAgeCheck.
func (c *Connection) ConfirmByRowAge(ctx context.Context) error {
	if !c.isRecentRowConfirmed() {
		c.owner.server.recordUse(readClock())
		c.owner.server.requestHeartbeat()
		if err := c.waitForLease(ctx, c.rowAge.reportTime+shardmap.ReadLeaseDuration); err != nil {
			return err
		}
	}
	return c.RequireLease(ctx)
}

func (c *Connection) isRecentRowConfirmed() bool {
	return c.rowAge.reportTime == 0 || int64(c.rowAge.reportTime+shardmap.ReadLeaseDuration) < c.lease.expiry.Load()
}

// canStoreReplicatedID reports whether storeReplicatedID is safe and due.
func (c *Connection) canStoreReplicatedID() bool {
	return c.rowAge.snapshotXmin != 0 && readClock()-c.rowAge.storeTime > minReplicatedIDAge && c.isRecentRowConfirmed()
}

// storeReplicatedID requires an idle connection. After a failure or a reset of the settings, the session only reports more rows.
func (c *Connection) storeReplicatedID() {
	sql := fmt.Sprintf("SET %s = '%d'", replicatedIDSetting, c.rowAge.snapshotXmin)
	c.rowAge.snapshotXmin, c.rowAge.storeTime = 0, readClock()
	_, _ = c.queryWithTimeout(sql)
}

package simulation

import (
	"time"

	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/replicastep"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// followPrimary keeps the standby streaming, and reports whether it has caught up.
func (a *agent) followPrimary(group *shardmap.Group) bool {
	progress := replicastep.Stalled
	if attachment := a.known.attachment; attachment != nil && attachment.Term == group.Term {
		progress = attachment.RecordCheck(time.Now(), a.host.server.upstream.isServing(), a.host.disk.wal.LSN)
	}
	if progress == replicastep.Stalled {
		_ = a.attachServer(group) // The next reconciliation repeats it.
	}
	a.known.isCaughtUp = a.known.isCaughtUp || progress == replicastep.CaughtUp
	return progress == replicastep.CaughtUp
}

func (c *connection) fetchWAL() (wal *walRecord, err error) {
	err = c.sendRequest(func(primary *server) error {
		wal = primary.host.disk.wal
		return nil
	})
	return wal, err
}

func (a *agent) attachServer(group *shardmap.Group) error {
	h, conn := a.host, a.connectToPrimary(group, "")
	if h.disk.hasCompleteData() {
		a.ensureStandby()
	}
	primaryWAL, err := conn.fetchWAL()
	if err != nil || primaryWAL.Timeline != group.TimelineStart.Timeline {
		return errConnectionLost
	}
	if h.server == nil || h.server.upstream != conn.server {
		if err := a.repairData(group, conn, primaryWAL); err != nil {
			return err
		}
		a.ensureStandby()
		a.attachStandby(h.server, conn.server)
	}
	a.known.attachment = &replicastep.Attachment{Term: group.Term, CatchUpLSN: primaryWAL.LSN, StartTime: time.Now(), ProgressTime: time.Now()}
	return nil
}

func (a *agent) repairData(group *shardmap.Group, conn *connection, primaryWAL *walRecord) error {
	h, repair := a.host, replicastep.BaseBackup
	if h.disk.hasCompleteData() {
		position := a.detachServer()
		standby := replicastep.Standby{HasDiverged: !primaryWAL.hasAncestor(h.disk.wal), IsWALRetained: true, WasPromoted: h.disk.wasPromoted}
		standby.IsBelowWatermark = standby.HasDiverged && a.waitForWatermark(position)
		repair, _ = replicastep.ChooseRepair(standby)
	}
	a.traceValue(h.name+" chose the repair", repair)
	diskID := h.disk.id
	switch repair {
	case replicastep.NoRepair:
		return nil
	case replicastep.DropSlots:
		h.disk.wasPromoted = false
		a.stopServer()
		return nil
	case replicastep.Rewind:
		if err := a.beginRewind(group); err != nil {
			return err
		}
		a.sleepBetween(250, 1000)
	case replicastep.BaseBackup:
		diskID = a.drawDiskID()
		a.sleepBetween(500, 2000)
	}
	copiedWAL, err := conn.fetchWAL()
	if err == nil {
		a.killServer(h)
		h.disk, a.isRewindProven = disk{wal: copiedWAL, id: diskID}, false
	}
	return err
}

func (a *agent) waitForWatermark(position shardmap.WALPosition) bool {
	for deadline := time.Now().Add(replicastep.StallTimeout); time.Now().Before(deadline); a.sleepBetween(100, 100) {
		var watermark shardmap.WALPosition
		_ = a.requestStore(func() error {
			watermark = a.store.watermarks[a.host.shard.name]
			return nil
		})
		if watermark.Compare(position) > 0 {
			return true
		}
	}
	return false
}

// beginRewind makes the data unusable until the rewind has finished.
func (a *agent) beginRewind(group *shardmap.Group) error {
	isProven := a.known.isCaughtUp || a.hasRecordedDisk(group)
	if isProven {
		if err := a.updateGroup(group.Name, failover.RecordRewind(group.Term, a.host.index, true)); err != nil {
			return err
		}
	}
	a.stopServer()
	a.host.disk.isRewinding, a.isRewindProven = true, isProven
	return nil
}

package replicastep

import "github.com/pgrekey/pgrekey/internal/model/shardmap"

// Repair is what a detached standby needs before it can stream.
type Repair string

// The repairs.
const (
	NoRepair   Repair = "none"
	DropSlots  Repair = "drop-slots"
	Rewind     Repair = "rewind"
	BaseBackup Repair = "base-backup"
)

// Standby compares a standby that has replayed all its WAL with the primary.
type Standby struct {
	HasDiverged bool
	// IsBelowWatermark means that a quorum of other replicas has every commit that the standby acknowledged.
	IsBelowWatermark bool
	// IsWALRetained means that the primary has the WAL from the end of their common history.
	IsWALRetained bool
	// WasPromoted means that the standby may have the replication slots of a primary.
	WasPromoted bool
}

// ChooseRepair returns a reason only with BaseBackup.
func ChooseRepair(standby Standby) (repair Repair, reason string) {
	switch {
	case standby.HasDiverged && !standby.IsBelowWatermark: // A rewind works in place, so it could destroy a commit's second copy.
		return BaseBackup, "the standby has diverged, but no quorum of other replicas is known to have its acknowledged commits"
	case !standby.IsWALRetained: // pg_rewind would succeed, but its result could not start.
		return BaseBackup, "the primary no longer has the WAL that the standby needs"
	case standby.HasDiverged:
		return Rewind, ""
	case standby.WasPromoted:
		return DropSlots, ""
	default:
		return NoRepair, ""
	}
}

// CanAcknowledgeBeforeReplay reports whether a standby that has all WAL up to receivedEnd, and none after it, is known
// not to have diverged from the primary. Its replay then reaches any WAL of that primary that is appended to its pg_wal.
func CanAcknowledgeBeforeReplay(receivedEnd shardmap.WALPosition, group *shardmap.Group) bool {
	isOnParent := receivedEnd.Timeline == group.ParentEnd.Timeline && receivedEnd.LSN <= group.ParentEnd.LSN
	return group.HasPrimary() && (isOnParent || receivedEnd.Timeline == group.TimelineStart.Timeline)
}

// ChooseBackupSource returns the replica that a base backup reads: a standby, unless commits need all at streamingIndexes.
func ChooseBackupSource(streamingIndexes []int, group *shardmap.Group) int {
	if len(streamingIndexes) > group.CountSynchronousStandbys() {
		return streamingIndexes[0]
	}
	return group.PrimaryIndex
}

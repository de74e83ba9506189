package shardmap

import (
	"cmp"
	"fmt"
)

// WALPosition is the end of a WAL record. Each timeline of a group is created
// by exactly one promotion, so it orders logs in the way that a Raft term does.
type WALPosition struct {
	Timeline uint32 `json:"timeline"`
	LSN      uint64 `json:"lsn"`
}

// Compare orders positions by timeline, then by LSN.
func (p WALPosition) Compare(other WALPosition) int {
	return cmp.Or(cmp.Compare(p.Timeline, other.Timeline), cmp.Compare(p.LSN, other.LSN))
}

// String returns the timeline and the LSN in PostgreSQL's notation.
func (p WALPosition) String() string {
	return fmt.Sprintf("%d:%X/%X", p.Timeline, p.LSN>>32, p.LSN&0xFFFFFFFF)
}

// Election replaces the primary of a group. Package failover has its rules.
type Election struct {
	// Votes is indexed like Group.Replicas. An entry is nil until that replica has voted.
	Votes []*Vote `json:"votes"`
	// IsPrimaryStopped is true if no process of the previous primary is left to serve a read.
	IsPrimaryStopped bool `json:"is_primary_stopped,omitempty"`
	// RestartCount is the number of earlier winners that did not become the primary.
	RestartCount int `json:"restart_count,omitempty"`
	// WinnerIndex is the replica that must promote itself to Group.LastTimeline, or nil.
	WinnerIndex *int `json:"winner_index,omitempty"`
	// BackupIndex is the replica that won with a recovered backup, or nil. A restart keeps it, because a promotion clears Vote.HasForeignWAL.
	BackupIndex *int `json:"backup_index,omitempty"`
}

// Vote is a replica's promise to receive no more WAL in this term, with the end of its WAL.
type Vote struct {
	// Position is zero if the replica has no usable data.
	Position WALPosition `json:"position"`
	// ReceivedLSN is the end of the bytes that the replica is known to have on Position.Timeline. It can lie within a record.
	ReceivedLSN uint64 `json:"received_lsn,omitempty"`
	// IsReplaying is true if the replay has only reached Position, and the WAL ends at ReceivedLSN. Such a voter cannot win.
	IsReplaying bool `json:"is_replaying,omitempty"`
	// IsCaughtUp is true if the replica has caught up with a primary since its
	// postmaster started, which proves that it did not start from an old disk.
	IsCaughtUp bool `json:"is_caught_up,omitempty"`
	// HasRecordedDisk is true if the replica's disk is the one in Group.DiskIDs, which proves the same.
	// With IsRewinding, the disk was proven when the rewind began, and the replica has acknowledged nothing since.
	HasRecordedDisk bool `json:"has_recorded_disk,omitempty"`
	// IsRewinding is true if Position is zero because of an unfinished rewind. A rewind begins only
	// when the stored watermark is beyond the replica's WAL, and so beyond every commit that it acknowledged.
	IsRewinding bool `json:"is_rewinding,omitempty"`
	// HasForeignWAL is true if the data ran as a primary that no election named, or belongs to another system.
	// Position then says nothing about the group's commits.
	HasForeignWAL bool `json:"has_foreign_wal,omitempty"`
}

// AcceptsVote reports whether vote is the first of the replica at replicaIndex, or replaces its earlier one.
// Until there is a winner, a replica votes again if it has finished its replay, has fetched WAL or has other data.
func (e *Election) AcceptsVote(replicaIndex int, vote Vote) bool {
	previous := e.Votes[replicaIndex]
	if previous == nil || e.WinnerIndex != nil || vote.IsReplaying {
		return previous == nil
	}
	hasOtherData := vote.HasForeignWAL != previous.HasForeignWAL || vote.HasData() != previous.HasData()
	return previous.IsReplaying || hasOtherData ||
		cmp.Or(vote.Position.Compare(previous.Position), cmp.Compare(vote.ReceivedLSN, previous.ReceivedLSN)) > 0
}

// HasData reports whether Position is set.
func (v *Vote) HasData() bool { return v.Position.Timeline != 0 }

// GetReceivedEnd returns ReceivedLSN with its timeline.
func (v *Vote) GetReceivedEnd() WALPosition {
	return WALPosition{Timeline: v.Position.Timeline, LSN: max(v.Position.LSN, v.ReceivedLSN)}
}

// HasPrimary reports whether the replica at PrimaryIndex has been created and is not being replaced.
func (g *Group) HasPrimary() bool {
	return g.Attachment != nil || g.TimelineStart.Timeline != 0 && g.Election == nil
}

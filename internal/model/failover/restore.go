package failover

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

var errNoOldDisks = errors.New("--old-disks requires an election in which every replica has voted with data that lacks acknowledged commits; " +
	"the leader's log says what a running election waits for")

// IsUnrecordedRestore reports whether a stopped replica whose last timeline is timeline was restored, and group does not say so yet.
// A recovery from the WAL archive creates a timeline that no election has assigned. If the archive lacks a history file,
// it reuses an assigned one, and only isBackup shows it.
func IsUnrecordedRestore(group *shardmap.Group, timeline uint32, isBackup bool) bool {
	isRecorded := group.IsRestored
	if len(group.Replicas) == 1 {
		isRecorded = group.IsClosedAfterLoss() && timeline <= group.LastTimeline
	}
	return !isRecorded && group.TimelineStart.Timeline != 0 && (timeline > group.LastTimeline || isBackup)
}

// RecordRestore records what IsUnrecordedRestore reports. It applies in any term.
// A group with standbys needs a repair only if that replica wins an election.
func RecordRestore(timeline uint32, isBackup bool) Step {
	return func(group *shardmap.Group) error {
		if !IsUnrecordedRestore(group, timeline, isBackup) {
			return ErrObsolete
		}
		if group.IsRestored = true; len(group.Replicas) == 1 {
			group.MarkRestored()
			group.LastTimeline = max(group.LastTimeline, timeline)
		}
		return nil
	}
}

// canWinnerLackCommits reports whether the winner's data did not come from an elected primary, or is the only copy and can be an old one.
func canWinnerLackCommits(group *shardmap.Group) bool {
	election := group.Election
	winner := election.Votes[*election.WinnerIndex]
	if winner.HasForeignWAL || election.BackupIndex != nil && *election.BackupIndex == *election.WinnerIndex {
		return true
	}
	isOnlyCopy := !slices.ContainsFunc(election.Votes, func(vote *shardmap.Vote) bool {
		return vote != winner && (vote == nil || vote.HasData() || vote.IsRewinding)
	})
	return isOnlyCopy && !hasProvenDisk(winner) && len(group.DiskIDs) > 1 // With one recorded disk, no standby has ever had data.
}

// isHistoryProven reports whether the disks that are known to be no copies have every acknowledged commit.
// The previous primary has flushed each of them, and so has a member of every quorum.
func isHistoryProven(group *shardmap.Group) bool {
	proven := listVoters(group, hasProvenDisk)
	return len(proven) >= countQuorum(group) || slices.Contains(proven, group.PrimaryIndex) && group.Election.Votes[group.PrimaryIndex].HasData()
}

// findRestoredWinner returns the longest WAL if every replica has voted with data of the group below watermark.
// No replica is then left to wait for. An empty or foreign disk can instead be a missing mount.
func findRestoredWinner(group *shardmap.Group, watermark shardmap.WALPosition) (replicaIndex int, areAllOld bool) {
	voters := listVoters(group, func(vote *shardmap.Vote) bool {
		return vote.HasData() && !vote.HasForeignWAL && vote.Position.Compare(watermark) < 0
	})
	if len(voters) < len(group.Replicas) {
		return 0, false
	}
	return findLongestWAL(group, voters), true
}

// AcceptOldDisks is the operator's permission to elect the result of findRestoredWinner, whose timeline then replaces any newer disk.
// It closes the shard before the promotion, which hides the loss from a restarted election.
func AcceptOldDisks(watermark shardmap.WALPosition) Step {
	return func(group *shardmap.Group) error {
		if group.Election == nil {
			return errNoOldDisks
		}
		if _, areAllOld := findRestoredWinner(group, watermark); !areAllOld {
			return errNoOldDisks
		}
		group.MarkRestored()
		return nil
	}
}

// decideForOldDisks is for an election whose longest WAL ends at position, below watermark.
// The disks with the missing commits can still exist, so only a shard that is already closed as restored gets a winner.
func decideForOldDisks(group *shardmap.Group, position, watermark shardmap.WALPosition) Decision {
	cause := fmt.Sprintf("the longest WAL ends at %s, but a quorum had reached %s, so a disk is old", position, watermark)
	switch winner, areAllOld := findRestoredWinner(group, watermark); {
	case !areAllOld:
		return Decision{Reason: cause + "; start the other replicas"}
	case !group.IsClosedAfterLoss():
		return Decision{Reason: cause + "; start a replica with its newest disk or, to lose the later commits, " +
			"run `pgrekey cluster acknowledge --old-disks --shard " + group.Name + "`"}
	default:
		return Decision{
			Step:   nameWinner(group.Term, winner),
			Reason: fmt.Sprintf("all replicas were restored to a state before %s, and replica %d has the longest WAL", watermark, winner),
		}
	}
}

// replaceRewoundPrimary also closes the shard, because the primary's new WAL can pass the watermark before its vote.
func replaceRewoundPrimary(term int64) Step {
	return func(group *shardmap.Group) error {
		err := StartElection(term, false)(group)
		if err == nil {
			group.MarkUnproven()
		}
		return err
	}
}

// RecordOldDisk closes a shard whose only replica lacks WAL that it had flushed.
func RecordOldDisk(term int64) Step { return newStep(term, (*shardmap.Group).MarkRestored) }

// RecordUnprovenDisk closes a shard whose only replica is about to start with another disk than the recorded one.
func RecordUnprovenDisk(term int64) Step { return newStep(term, (*shardmap.Group).MarkUnproven) }

// RecordMissingWAL precedes the promotion of a replica that lacks unarchived WAL.
// A switchover's former primary archives that WAL itself, at an unknown time, so only a failover sets Group.HasArchiveGap.
func RecordMissingWAL(term int64) Step {
	return newStep(term, func(group *shardmap.Group) {
		group.MinBaseTimeline = group.LastTimeline
		group.HasArchiveGap = group.HasArchiveGap || group.Switchover == nil || group.Switchover.Failure != ""
	})
}

// ClearArchiveGap clears Group.HasArchiveGap.
func ClearArchiveGap(term int64) Step {
	return newStep(term, func(group *shardmap.Group) { group.HasArchiveGap = false })
}

// Package failover decides when the primary of a replica group is replaced, and by which replica. It does no I/O.
//
// An election has four steps, each a compare-and-set of the group in etcd:
//
//  1. The leading controller, or the agent of a dead primary, starts it in a new term.
//  2. Each agent stops its replica from receiving WAL, and records the end of that WAL as a vote.
//  3. The leading controller names the winner and gives it a timeline that no other promotion has.
//  4. The winner's agent promotes it and publishes it as the primary. Only then do standbys attach.
//
// An acknowledged commit is on the primary and on CountSynchronousStandbys standbys.
// Every set of countQuorum replicas contains one of those, so its longest WAL has
// every acknowledged commit, and after its votes the old primary can acknowledge no more.
//
// A voter that is still replaying counts once another has replayed all the bytes that it has received.
package failover

import (
	"errors"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// ErrObsolete means that a step was decided on a version of the group that has been superseded.
var ErrObsolete = errors.New("the replica group has changed")

// Step changes a group. It fails with ErrObsolete unless the group is still in the term that the step was decided in.
type Step func(*shardmap.Group) error

func newStep(term int64, change func(*shardmap.Group)) Step {
	return func(group *shardmap.Group) error {
		if group.Term != term {
			return ErrObsolete
		}
		change(group)
		return nil
	}
}

// PublishFirstPrimary records that the first primary has been created on timeline.
func PublishFirstPrimary(term int64, timeline uint32, maxConnectionCount int64) Step {
	return newStep(term, func(group *shardmap.Group) {
		group.TimelineStart, group.LastTimeline, group.MaxConnectionCount = shardmap.WALPosition{Timeline: timeline}, timeline, maxConnectionCount
	})
}

// RecordDisk records the disk of the replica at replicaIndex, which must be the primary or have caught up with it.
func RecordDisk(term int64, replicaIndex int, diskID string) Step {
	return newStep(term, func(group *shardmap.Group) {
		if group.DiskIDs == nil {
			group.DiskIDs = map[int]string{}
		}
		group.DiskIDs[replicaIndex] = diskID
	})
}

// RecordRewind adds replicaIndex to Group.RewindingIndexes if isRewinding, and removes it otherwise.
func RecordRewind(term int64, replicaIndex int, isRewinding bool) Step {
	return newStep(term, func(group *shardmap.Group) {
		group.RewindingIndexes = slices.DeleteFunc(group.RewindingIndexes, func(index int) bool { return index == replicaIndex })
		if isRewinding {
			group.RewindingIndexes = append(group.RewindingIndexes, replicaIndex)
		}
	})
}

// StartElection starts an election, or restarts the running one with no votes.
func StartElection(term int64, isPrimaryStopped bool) Step {
	return newStep(term, func(group *shardmap.Group) {
		election := &shardmap.Election{Votes: make([]*shardmap.Vote, len(group.Replicas)), IsPrimaryStopped: isPrimaryStopped}
		if group.Election != nil {
			election.RestartCount, election.BackupIndex = group.Election.RestartCount+1, group.Election.BackupIndex
		}
		group.Term, group.Election = term+1, election
	})
}

// ConfirmPrimaryStopped records that no process of the previous primary is left.
func ConfirmPrimaryStopped(term int64) Step {
	return newStep(term, func(group *shardmap.Group) { group.Election.IsPrimaryStopped = true })
}

// CastVote records the vote of the replica at replicaIndex, if the election accepts it.
func CastVote(term int64, replicaIndex int, vote shardmap.Vote) Step {
	return newStep(term, func(group *shardmap.Group) {
		if group.Election.AcceptsVote(replicaIndex, vote) {
			group.Election.Votes[replicaIndex] = &vote
		}
	})
}

// nameWinner records the winner and its timeline, unless the election already has one.
func nameWinner(term int64, replicaIndex int) Step {
	return newStep(term, func(group *shardmap.Group) {
		if group.Election.WinnerIndex == nil {
			group.Election.WinnerIndex = &replicaIndex
			if isRestoredBackup(group, replicaIndex) {
				group.Election.BackupIndex = &replicaIndex
			}
			// The recovery of a backup creates a timeline that the group does not know, and an old copy of the group lacks some.
			for _, vote := range group.Election.Votes {
				if vote != nil {
					group.LastTimeline = max(group.LastTimeline, vote.Position.Timeline)
				}
			}
			group.LastTimeline++
		}
	})
}

// PublishWinner ends the election after the winner has been promoted.
func PublishWinner(term int64) Step {
	return newStep(term, func(group *shardmap.Group) {
		if canWinnerLackCommits(group) {
			group.MarkRestored()
		} else if !isHistoryProven(group) {
			group.MarkUnproven()
		}
		group.FailbackIndex = findFailbackIndex(group)
		group.PrimaryIndex = *group.Election.WinnerIndex
		group.TimelineStart = shardmap.WALPosition{Timeline: group.LastTimeline, LSN: group.Election.Votes[group.PrimaryIndex].Position.LSN}
		group.ParentEnd = group.Election.Votes[group.PrimaryIndex].GetReceivedEnd()
		group.Term, group.Election, group.Switchover, group.RestartIndex = term+1, nil, nil, nil
	})
}

// countQuorum returns the size of the smallest sets of replicas that overlap every commit's replicas.
func countQuorum(group *shardmap.Group) int {
	return len(group.Replicas) - group.CountSynchronousStandbys()
}

// listVoters returns the indexes of the replicas whose vote counts and isSelected accepts.
func listVoters(group *shardmap.Group, isSelected func(*shardmap.Vote) bool) []int {
	var indexes []int
	for index, vote := range group.Election.Votes {
		if vote != nil && !isBlockedByReplay(group, vote) && isSelected(vote) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// isBlockedByReplay reports whether vote is of a replaying voter that may have commits that no candidate has.
func isBlockedByReplay(group *shardmap.Group, vote *shardmap.Vote) bool {
	return vote.IsReplaying && !slices.ContainsFunc(group.Election.Votes, func(other *shardmap.Vote) bool {
		return isCandidate(other) && other.Position.Compare(vote.Position) >= 0 && other.GetReceivedEnd().Compare(vote.GetReceivedEnd()) >= 0
	})
}

// isCandidate accepts only votes that are in every set from which findWinner chooses.
func isCandidate(vote *shardmap.Vote) bool {
	return vote != nil && vote.IsCaughtUp && !vote.IsReplaying
}

// FindWALSource returns a replaying voter whose WAL the voter at replicaIndex must fetch for the election to finish sooner.
func FindWALSource(group *shardmap.Group, replicaIndex int) (sourceIndex int, isNeeded bool) {
	own := group.Election.Votes[replicaIndex]
	caughtUp := listVoters(group, func(vote *shardmap.Vote) bool { return vote.IsCaughtUp })
	if !isCandidate(own) || group.Election.WinnerIndex != nil || len(caughtUp) >= countQuorum(group) {
		return 0, false
	}
	sourceIndex = slices.IndexFunc(group.Election.Votes, func(vote *shardmap.Vote) bool {
		return vote != nil && isBlockedByReplay(group, vote) && vote.Position.Timeline == own.Position.Timeline
	})
	return sourceIndex, sourceIndex >= 0
}

// findLongestWAL returns the voter with the highest position that has finished its replay.
func findLongestWAL(group *shardmap.Group, voters []int) int {
	voters = slices.DeleteFunc(slices.Clone(voters), func(index int) bool { return group.Election.Votes[index].IsReplaying })
	best := voters[0]
	for _, index := range voters {
		order := group.Election.Votes[index].Position.Compare(group.Election.Votes[best].Position)
		if order > 0 || order == 0 && index == getPreferredIndex(group) {
			best = index
		}
	}
	return best
}

// findWinner returns the replica that has every acknowledged commit, if the votes identify one.
//
// A replica that has not caught up since it started may have an old disk, so its vote may omit commits that it
// acknowledged. With one such disk, these sets still have every commit: a quorum of replicas that have caught up, and
// all replicas. So has a quorum whose disks are proven, but it is chosen only after the missing replicas have timed out.
func findWinner(group *shardmap.Group, haveAbsenteesTimedOut bool) (int, bool) {
	quorum, haveAllVoted := countQuorum(group), countVotes(group) == len(group.Replicas)
	if caughtUp := listVoters(group, func(vote *shardmap.Vote) bool { return vote.IsCaughtUp }); len(caughtUp) >= quorum {
		return findLongestWAL(group, caughtUp), true
	}
	if proven := listVoters(group, hasProvenDisk); len(proven) >= quorum {
		return findLongestWAL(group, proven), haveAllVoted || haveAbsenteesTimedOut
	}
	withData := listVoters(group, func(vote *shardmap.Vote) bool { return vote.HasData() && !vote.HasForeignWAL })
	if len(withData) == 0 && haveAllVoted {
		withData = listVoters(group, (*shardmap.Vote).HasData) // The whole shard is being restored from a backup.
	}
	if len(withData) == 0 {
		return 0, false
	}
	winner := findLongestWAL(group, withData)
	if haveAllVoted {
		// The winner must reach the watermark, so it has every commit that a rewinding replica acknowledged.
		rewinding := listVoters(group, func(vote *shardmap.Vote) bool { return vote.IsRewinding })
		// The previous primary needs no quorum: its standbys may never have been created.
		return winner, len(withData)+len(rewinding) >= quorum || winner == group.PrimaryIndex
	}
	return winner, len(withData) >= quorum && haveAbsenteesTimedOut // The result fails toleratesOldDisk, which names the reason.
}

// isRestoredBackup reports whether the voter at replicaIndex has a recovered backup, and all other replicas have voted with empty disks.
// Its position is not comparable with the watermark, because the recovery reuses the number of a timeline that the archive lacks.
func isRestoredBackup(group *shardmap.Group, replicaIndex int) bool {
	election := group.Election
	for index, vote := range election.Votes {
		if vote == nil || vote.IsRewinding || vote.HasData() != (index == replicaIndex) {
			return false
		}
	}
	return group.IsRestored &&
		(election.Votes[replicaIndex].HasForeignWAL || election.BackupIndex != nil && *election.BackupIndex == replicaIndex)
}

// hasProvenDisk reports whether the voter is known to have every commit that it acknowledged.
// Those of a rewinding voter precede the watermark instead, which the winner must reach.
func hasProvenDisk(vote *shardmap.Vote) bool {
	return (vote.IsCaughtUp || vote.HasRecordedDisk) && !vote.HasForeignWAL
}

// toleratesOldDisk reports whether all replicas have voted, or a quorum with disks that cannot be old.
func toleratesOldDisk(group *shardmap.Group) bool {
	return len(listVoters(group, hasProvenDisk)) >= countQuorum(group) || countVotes(group) == len(group.Replicas)
}

func countVotes(group *shardmap.Group) int {
	return len(listVoters(group, func(*shardmap.Vote) bool { return true }))
}

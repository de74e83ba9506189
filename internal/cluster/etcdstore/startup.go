package etcdstore

import (
	"cmp"
	"slices"
)

// MemberStatusPath is the admin API path of Member.GetStatus.
const MemberStatusPath = "/v1/etcd/member"

// LogPosition is the position of a Raft log entry.
type LogPosition struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// isEmpty is also true for a log with only the initial membership, which etcd writes in term 1.
func (p LogPosition) isEmpty() bool { return p.Term <= 1 }

// MemberStatus is what a starting member asks the others for.
type MemberStatus struct {
	Name string `json:"name"`
	// LogEnd is the end of the log that the controller found on disk when it started.
	LogEnd LogPosition `json:"log_end"`
	// HasUnreadableLog is true if LogEnd is zero although the disk has a log, which may be the only copy.
	HasUnreadableLog bool `json:"has_unreadable_log"`
	// CanForceNewCluster is config.Node.CanForceNewCluster, of this start or of an interrupted one.
	CanForceNewCluster bool `json:"can_force_new_cluster"`
	// HasRecordedDisk is true if the member has not started yet, and its disk cannot be an old copy.
	HasRecordedDisk bool `json:"has_recorded_disk"`
	// IsInitialized is true if the member's store has the settings, which precede every shard.
	IsInitialized bool `json:"is_initialized"`
	// A running member is either voting or a learner.
	IsVoting     bool `json:"is_voting"`
	IsLearner    bool `json:"is_learner"`
	HasLeader    bool `json:"has_leader"`
	HasHadLeader bool `json:"has_had_leader"`
}

func (s *MemberStatus) hasData() bool { return !s.LogEnd.isEmpty() || s.HasHadLeader }

// StartMode is the way in which a member starts.
type StartMode string

// The values of StartMode.
const (
	// StartLater asks the other members again.
	StartLater StartMode = "later"
	// StartNewCluster starts from nothing, together with all the others.
	StartNewCluster StartMode = "new cluster"
	// StartAsLearner discards the disk, and votes only under a new member ID, as Raft requires.
	StartAsLearner StartMode = "learner"
	// StartFromDisk votes with the log on disk.
	StartFromDisk StartMode = "from disk"
	// StartAlone removes the other members from the log on disk. They then join as learners.
	StartAlone StartMode = "alone"
)

// ChooseStartMode decides how the member self starts. others has a nil entry for each member that did not answer.
//
// Raft assumes that a disk forgets nothing. So a member whose disk may be an old copy uses it only if
// all others answer and have no quorum without it; an absent member may have the only intact copy of an entry.
// After a reboot of all, the majority with the longest logs starts first; it then has every
// committed entry even if one disk is old. isDiskTrusted is the operator's override of that wait.
func ChooseStartMode(self MemberStatus, others []*MemberStatus, isDiskTrusted bool) StartMode {
	hasAllAnswers := !slices.Contains(others, nil)
	answers := slices.DeleteFunc(slices.Clone(others), func(other *MemberStatus) bool { return other == nil })
	switch {
	case hasEmptyCluster(self, answers):
		return StartLater
	case slices.ContainsFunc(answers, func(other *MemberStatus) bool { return other.HasLeader }):
		if self.HasRecordedDisk {
			return StartFromDisk
		}
		return StartAsLearner
	case self.LogEnd.isEmpty():
		mayHaveData := func(member *MemberStatus) bool { return member.hasData() || member.HasUnreadableLog }
		// New members start in the order of their names. Two that start at once wait 1 s for each other's peer port.
		isStartingFirst := func(other *MemberStatus) bool { return other.Name < self.Name && !other.IsVoting }
		if hasAllAnswers && !self.HasUnreadableLog && !slices.ContainsFunc(answers, mayHaveData) &&
			!slices.ContainsFunc(answers, isStartingFirst) {
			return StartNewCluster
		}
		return StartLater
	case self.CanForceNewCluster && !slices.ContainsFunc(answers, (*MemberStatus).hasData):
		// An absent member may have newer data, and two such members have a quorum.
		if hasAllAnswers {
			return StartAlone
		}
		return StartLater
	case self.HasRecordedDisk || isDiskTrusted || hasAllAnswers && isNeededForQuorum(self, answers):
		return StartFromDisk
	default:
		return StartLater
	}
}

// hasEmptyCluster reports whether the running members have begun a new, empty store, as after a start without their volumes.
// Joining it would discard the disk of self, and voting in it would mix two logs.
func hasEmptyCluster(self MemberStatus, others []*MemberStatus) bool {
	return self.IsInitialized && !slices.ContainsFunc(others, func(other *MemberStatus) bool { return other.HasLeader && other.IsInitialized }) &&
		slices.ContainsFunc(others, func(other *MemberStatus) bool {
			return other.IsVoting && other.HasHadLeader && !other.IsInitialized
		})
}

func isNeededForQuorum(self MemberStatus, others []*MemberStatus) bool {
	quorum := (len(others)+1)/2 + 1
	votingCount, precedingCount, hasLongestLog := 0, 0, true
	hasRunningCluster := false
	for _, other := range others {
		order := cmp.Or(cmp.Compare(other.LogEnd.Term, self.LogEnd.Term), cmp.Compare(other.LogEnd.Index, self.LogEnd.Index))
		hasRunningCluster = hasRunningCluster || other.HasHadLeader
		hasLongestLog = hasLongestLog && order <= 0
		// A member with a recorded disk is about to vote, whatever the length of its log.
		if other.IsVoting || other.HasRecordedDisk {
			votingCount++
		} else if !other.IsLearner && cmp.Or(order, cmp.Compare(self.Name, other.Name)) > 0 {
			precedingCount++
		}
	}
	return votingCount+precedingCount < quorum || hasLongestLog && !hasRunningCluster
}

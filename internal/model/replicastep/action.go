// Package replicastep decides what an agent does next with one managed instance. It does no I/O.
// Package failover has the controller's half of the protocol, and package replica executes these decisions.
package replicastep

import "github.com/pgrekey/pgrekey/internal/model/shardmap"

// Action is one reconciliation of an instance.
type Action string

// The actions.
const (
	Wait             Action = "wait"
	CreatePrimary    Action = "create-primary"
	ServePrimary     Action = "serve-primary"
	StartOnlyReplica Action = "start-only-replica"
	ReportLostData   Action = "report-lost-data"
	// StartElection and ConfirmStopped first kill the instance.
	StartElection  Action = "start-election"
	ConfirmStopped Action = "confirm-stopped"
	HandOver       Action = "hand-over"
	Vote           Action = "vote"
	VoteEmpty      Action = "vote-empty"
	Promote        Action = "promote"
	Follow         Action = "follow"
	FollowLearner  Action = "follow-as-learner"
	RestartStandby Action = "restart-standby"
)

// Observation is what the agent knows of the instance without a query.
type Observation struct {
	// Member is, or as a learner will be, at Index in Group.Replicas.
	Member shardmap.Replica
	Index  int
	// HasCompleteData is false without a data directory, and during a rewind.
	HasCompleteData bool
	// IsReplacingEmptyDisk is true for a base backup that replaced no complete data and has not yet replayed all its WAL.
	IsReplacingEmptyDisk bool
	// IsRunningAsPrimary is false for a standby, and for a postmaster that has exited or stays paused.
	IsRunningAsPrimary bool
	// FailedSwitchoverID keeps a late view from repeating a switchover after the routers have resumed.
	FailedSwitchoverID string
}

// ChooseAction returns what group requires of the observed instance.
func ChooseAction(observed Observation, group *shardmap.Group) Action {
	isPrimary, isNew := observed.Index == group.PrimaryIndex, group.TimelineStart.Timeline == 0
	switch isLearner := group.Replicas[observed.Index] != observed.Member; {
	case isLearner && group.HasPrimary():
		return FollowLearner
	case isLearner, isNew && !isPrimary:
		return Wait
	case isNew:
		return CreatePrimary
	case group.Election != nil:
		return chooseElectionAction(observed, group)
	case isPrimary:
		return choosePrimaryAction(observed, group)
	case group.RestartIndex != nil && *group.RestartIndex == observed.Index:
		return RestartStandby
	default:
		return Follow
	}
}

// choosePrimaryAction restarts a primary only if no other replica can have newer data.
func choosePrimaryAction(observed Observation, group *shardmap.Group) Action {
	switch switchoverID := group.GetSwitchoverID(); {
	case len(group.Replicas) == 1 && !observed.HasCompleteData:
		return ReportLostData
	case len(group.Replicas) == 1:
		return StartOnlyReplica
	case !observed.IsRunningAsPrimary:
		return StartElection
	case switchoverID != "" && switchoverID != observed.FailedSwitchoverID:
		return HandOver
	default:
		return ServePrimary
	}
}

func chooseElectionAction(observed Observation, group *shardmap.Group) Action {
	election := group.Election
	switch vote := election.Votes[observed.Index]; {
	case election.WinnerIndex != nil && *election.WinnerIndex == observed.Index:
		return Promote
	case vote == nil && observed.Index == group.PrimaryIndex && !election.IsPrimaryStopped && election.RestartCount == 0:
		return ConfirmStopped
	case (vote == nil || vote.IsReplaying) && (!observed.HasCompleteData || observed.IsReplacingEmptyDisk):
		// The replay of a base backup can take hours. It votes again afterwards.
		return VoteEmpty
	case observed.HasCompleteData:
		return Vote
	case vote.HasData():
		return VoteEmpty
	default:
		return Wait
	}
}

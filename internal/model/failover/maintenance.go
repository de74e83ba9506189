package failover

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A replica is replaced without a new term, because that would end every session of the shard:
//
//  1. BeginReplacement adds a learner, which copies the primary. The quorums are unchanged.
//  2. After ReportLearnerCaughtUp, the primary's agent stops counting the old replica's acknowledgements,
//     and waits until the learner has all WAL up to then. So the learner has every commit that the old replica acknowledged.
//  3. That agent's PromoteLearner gives it the old replica's index. An election treats it as an old disk until it has caught up again.
//  4. FinishReplacement releases the old replica's data.

// newStepWithPrimary is newStep for a change that an election makes obsolete, and that can refuse.
func newStepWithPrimary(term int64, change Step) Step {
	return func(group *shardmap.Group) error {
		if group.Term != term || group.Election != nil {
			return ErrObsolete
		}
		return change(group)
	}
}

// RequestSwitchover replaces any earlier request.
func RequestSwitchover(term int64, switchover shardmap.Switchover) Step {
	return newStepWithPrimary(term, func(group *shardmap.Group) error {
		group.Switchover = &switchover
		return nil
	})
}

// FailSwitchover ends the switchover with switchoverID, so that the routers resume.
func FailSwitchover(term int64, switchoverID, reason string) Step {
	return newStepWithPrimary(term, func(group *shardmap.Group) error {
		if group.GetSwitchoverID() != switchoverID {
			return ErrObsolete
		}
		group.Switchover.Failure = reason
		return nil
	})
}

// SetRestartIndex sets Group.RestartIndex, which the next election also clears.
func SetRestartIndex(term int64, replicaIndex *int) Step {
	return newStepWithPrimary(term, func(group *shardmap.Group) error {
		group.RestartIndex = replicaIndex
		return nil
	})
}

// BeginReplacement makes successor the learner for the replica at replicaIndex, in place of any earlier learner.
// A group that has no primary yet has no data, so there the replica is replaced at once.
func BeginReplacement(term int64, replicaIndex int, successor shardmap.Replica) Step {
	return newStepWithPrimary(term, func(group *shardmap.Group) error {
		next := shardmap.Replacement{Index: replicaIndex, Replica: successor}
		next.Replica.Generation = group.Replicas[replicaIndex].Generation + 1
		if previous := group.Replacement; previous != nil {
			if previous.Index != replicaIndex {
				return fmt.Errorf("its replica on host %s is still being built; finish that replacement first", previous.Replica.Host)
			}
			next.Replica.Generation, next.ObsoleteHosts = previous.Replica.Generation+1, previous.ObsoleteHosts
			if learner, exists := group.GetLearner(); exists {
				group.RemovedHosts = append(group.RemovedHosts, learner.Host)
			}
		}
		isSuccessor := func(host string) bool { return host == successor.Host }
		group.RemovedHosts, next.ObsoleteHosts =
			slices.DeleteFunc(group.RemovedHosts, isSuccessor), slices.DeleteFunc(next.ObsoleteHosts, isSuccessor)
		if group.HasPrimary() {
			group.Replacement = &next
			return nil
		}
		group.RemovedHosts = append(group.RemovedHosts, group.Replicas[replicaIndex].Host)
		group.Replicas[replicaIndex], group.Term = next.Replica, term+1
		return nil
	})
}

// ReportLearnerCaughtUp sets Replacement.HasCaughtUp.
func ReportLearnerCaughtUp(term int64, learner shardmap.Replica) Step {
	return newStepWithPrimary(term, func(group *shardmap.Group) error {
		if current, exists := group.GetLearner(); !exists || current != learner {
			return ErrObsolete
		}
		group.Replacement.HasCaughtUp = true
		return nil
	})
}

// FindPromotableLearner returns the learner, unless the replica that it replaces is the primary or is about to be.
func FindPromotableLearner(group *shardmap.Group) (shardmap.Replica, bool) {
	learner, exists := group.GetLearner()
	return learner, exists && group.Replacement.Index != group.PrimaryIndex && group.GetSwitchoverID() == ""
}

// PromoteLearner makes learner a voter, if FindPromotableLearner returns it.
func PromoteLearner(term int64, learner shardmap.Replica) Step {
	return newStepWithPrimary(term, func(group *shardmap.Group) error {
		if current, isPromotable := FindPromotableLearner(group); !isPromotable || current != learner {
			return ErrObsolete
		}
		replacement := group.Replacement
		replacement.ObsoleteHosts = append(replacement.ObsoleteHosts, group.Replicas[replacement.Index].Host)
		group.Replicas[replacement.Index] = learner
		delete(group.DiskIDs, replacement.Index)
		return nil
	})
}

// FinishReplacement requires that successor has caught up as a voter.
func FinishReplacement(term int64, successor shardmap.Replica) Step {
	return newStepWithPrimary(term, func(group *shardmap.Group) error {
		if group.Replacement == nil || group.Replacement.Replica != successor || group.Replicas[group.Replacement.Index] != successor {
			return ErrObsolete
		}
		group.RemovedHosts, group.Replacement = append(group.RemovedHosts, group.Replacement.ObsoleteHosts...), nil
		return nil
	})
}

// getPreferredIndex returns the replica that wins a tie: the target of a switchover,
// or else the previous primary, which keeps its logical slots and the spread of primaries.
func getPreferredIndex(group *shardmap.Group) int {
	if isPlanned(group) {
		return group.Switchover.TargetIndex
	}
	return group.PrimaryIndex
}

// findFailbackIndex returns Group.FailbackIndex for the winner of the election of group.
func findFailbackIndex(group *shardmap.Group) *int {
	index := cmp.Or(group.FailbackIndex, new(group.PrimaryIndex))
	if isPlanned(group) || *index == *group.Election.WinnerIndex {
		return nil
	}
	return index
}

// CancelFailback clears Group.FailbackIndex if that replica is on host.
func CancelFailback(host string) Step {
	return func(group *shardmap.Group) error {
		if group.GetFailbackHost() == host {
			group.FailbackIndex = nil
		}
		return nil
	}
}

func isPlanned(group *shardmap.Group) bool {
	return group.Switchover != nil && group.Switchover.Failure == ""
}

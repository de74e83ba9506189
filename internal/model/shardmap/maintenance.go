package shardmap

import (
	"slices"
	"time"
)

const (
	// SwitchoverDrainTimeout is how long a primary waits for its open transactions before the switchover fails.
	SwitchoverDrainTimeout = 800 * time.Millisecond
	// SwitchoverHoldTimeout is how long a router holds requests for a switchover that neither fails nor starts an election.
	SwitchoverHoldTimeout = 1500 * time.Millisecond
)

// Switchover is a request to replace a healthy primary. Routers finish their transactions on it, hold new
// ones and disconnect. Its agent then shuts it down and starts an ordinary election, so safety depends on neither.
type Switchover struct {
	// ID distinguishes the attempts.
	ID string `json:"id"`
	// TargetIndex is the replica that wins the election if no other has more WAL.
	TargetIndex int `json:"target_index"`
	// IsForced stops the primary after SwitchoverDrainTimeout even if transactions are open.
	IsForced bool `json:"is_forced,omitempty"`
	// Failure is empty until the primary's agent has given up, and then names the open sessions.
	Failure string `json:"failure,omitempty"`
}

// GetSwitchoverID returns the ID of the switchover that routers must hold requests for, or "".
func (g *Group) GetSwitchoverID() string {
	if g == nil || g.Switchover == nil || g.Switchover.Failure != "" || !g.HasPrimary() {
		return ""
	}
	return g.Switchover.ID
}

// Replacement moves the replica at Index to another host. Until Replica is in Group.Replicas, it is
// a learner: it follows the primary, but it neither votes nor acknowledges commits.
type Replacement struct {
	Index   int     `json:"index"`
	Replica Replica `json:"replica"`
	// HasCaughtUp asks the primary's agent to make the learner a voter.
	HasCaughtUp bool `json:"has_caught_up,omitempty"`
	// ObsoleteHosts keep their data until Replica has caught up as a voter.
	ObsoleteHosts []string `json:"obsolete_hosts,omitempty"`
}

// GetLearner returns the replica that is being built to replace another, if any.
func (g *Group) GetLearner() (Replica, bool) {
	if g.Replacement == nil || g.Replicas[g.Replacement.Index] == g.Replacement.Replica {
		return Replica{}, false
	}
	return g.Replacement.Replica, true
}

// FindReplicaIndex returns the index in Replicas of the replica on host, or -1.
func (g *Group) FindReplicaIndex(host string) int {
	return slices.IndexFunc(g.Replicas, func(replica Replica) bool { return replica.Host == host })
}

// FindMember returns the replica or the learner on host, and the index in Replicas that it has or will have. That is -1 if there is none.
func (g *Group) FindMember(host string) (Replica, int) {
	if index := g.FindReplicaIndex(host); index >= 0 {
		return g.Replicas[index], index
	}
	if learner, exists := g.GetLearner(); exists && learner.Host == host {
		return learner, g.Replacement.Index
	}
	return Replica{}, -1
}

// WasRemovedFrom reports whether the group no longer needs the data that host had of it.
func (g *Group) WasRemovedFrom(host string) bool {
	return g != nil && slices.Contains(g.RemovedHosts, host)
}

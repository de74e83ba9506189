// Package health describes whether a cluster's shards and nodes work, as the leading controller last observed it.
// No decision of the cluster depends on it.
package health

import (
	"fmt"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// ShardState is the condition of one shard.
type ShardState string

// The values of ShardState.
const (
	StateUnknown ShardState = "unknown"
	// StateStarting is that of a new shard until its move has provisioned all.
	StateStarting ShardState = "starting"
	StateHealthy  ShardState = "healthy"
	// StateDegraded means that the shard takes writes, but lacks a standby.
	StateDegraded ShardState = "degraded"
	// StateNoQuorum means that commits wait for a standby.
	StateNoQuorum  ShardState = "no_quorum"
	StateNoPrimary ShardState = "no_primary"
	// StateRepairing means that the shard can have lost commits, and serves only after its repair.
	StateRepairing ShardState = "repairing"
	// StateInconsistent means that the shard serves, but its restore has left partial transactions.
	StateInconsistent ShardState = "inconsistent"
)

// Observation is the result of one round of probes.
type Observation struct {
	Time time.Time `json:"time"`
	// Shards has those of the current layout, and then those of a move's target.
	Shards []Shard `json:"shards"`
	Nodes  []Node  `json:"nodes"`
}

// Shard is the health of one shard.
type Shard struct {
	Name     string     `json:"name"`
	IsTarget bool       `json:"is_target,omitempty"`
	State    ShardState `json:"state"`
	// StateTime is that of the first observation of State, or zero.
	StateTime time.Time `json:"state_time,omitzero"`
	// Primary is the result of FormatServerName for the present or the last primary, and Timeline is its timeline.
	Primary  string `json:"primary"`
	Timeline uint32 `json:"timeline"`
	// SilentStandbys has the FormatServerName of each standby that does not answer.
	SilentStandbys []string `json:"silent_standbys,omitempty"`
	// The remaining fields are those of the group. Only a Report has them.
	HasArchiveGap  bool                     `json:"has_archive_gap,omitempty"`
	RepairError    string                   `json:"repair_error,omitempty"`
	PartialCommits []shardmap.PartialCommit `json:"partial_transactions,omitempty"`
}

// Node is the health of one process.
type Node struct {
	// Role is "controller", "agent" or "router".
	Role        string `json:"role"`
	Name        string `json:"name"`
	IsReachable bool   `json:"is_reachable"`
}

// Event is the loss or the change of a shard's primary.
type Event struct {
	Time  time.Time `json:"time"`
	Shard string    `json:"shard"`
	// Change continues a sentence that begins with Shard.
	Change string `json:"change"`
}

// FormatServerName returns the host of the managed server at address, or the address of an attached one.
func FormatServerName(state *shardmap.State, group *shardmap.Group, address string) string {
	if group.Attachment != nil {
		return address
	}
	return state.FindServerHost(group, address)
}

// ListShards returns what state alone says of each shard of its map.
func ListShards(state *shardmap.State) (shards []Shard) {
	for index, name := range state.Map.ListShards() {
		shard, group := Shard{Name: name, IsTarget: index >= len(state.Map.Current.Shards), State: StateUnknown}, state.Groups[name]
		if group == nil || shard.IsTarget && state.Map.Move.Phase == shardmap.PhaseProvisioning {
			shard.State = StateStarting
			shards = append(shards, shard)
			continue
		}
		shard.Primary, shard.Timeline = FormatServerName(state, group, state.FormatPrimaryAddress(group)), group.TimelineStart.Timeline
		switch {
		case group.Attachment != nil:
			shard.Timeline = group.Attachment.Timeline
		case shard.Timeline == 0: // The move was aborted before it had created this shard.
			shard.State = StateStarting
		case !group.HasPrimary():
			shard.State = StateNoPrimary
		}
		shards = append(shards, shard)
	}
	return shards
}

// FindShard returns the shard called name, or nil.
func (o *Observation) FindShard(name string) *Shard {
	if index := slices.IndexFunc(o.Shards, func(shard Shard) bool { return shard.Name == name }); index >= 0 {
		return &o.Shards[index]
	}
	return nil
}

// CompareWith sets the StateTime of each shard of o, and returns the events since previous.
func (o *Observation) CompareWith(previous *Observation) (events []Event) {
	for index := range o.Shards {
		shard := &o.Shards[index]
		earlier := previous.FindShard(shard.Name)
		shard.StateTime = o.Time
		if earlier == nil || earlier.State == StateStarting {
			continue
		}
		if earlier.State == shard.State {
			shard.StateTime = earlier.StateTime
		}
		if change := describeChange(earlier, shard); change != "" {
			events = append(events, Event{Time: o.Time, Shard: shard.Name, Change: change})
		}
	}
	return events
}

func describeChange(earlier, present *Shard) string {
	switch hadPrimary, hasPrimary := earlier.State != StateNoPrimary, present.State != StateNoPrimary; {
	case present.Primary != earlier.Primary:
		return fmt.Sprintf("changed its primary from %s to %s", earlier.Primary, present.Primary)
	case hadPrimary && !hasPrimary:
		return "lost its primary on " + present.Primary
	case hasPrimary && (!hadPrimary || present.Timeline != earlier.Timeline):
		return "recovered its primary on " + present.Primary
	}
	return ""
}

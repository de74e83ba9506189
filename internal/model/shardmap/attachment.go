package shardmap

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/base/auth"
)

// IncarnationSQL is an expression whose text differs after each start of a server.
const IncarnationSQL = "EXTRACT(epoch FROM pg_catalog.pg_postmaster_start_time())"

// Attachment describes the servers of an attached shard, which have their own failover.
type Attachment struct {
	// Addresses has the host:port of every server that can be the primary. Group.PrimaryIndex indexes it.
	Addresses []string   `json:"addresses"`
	Login     auth.Login `json:"login"`
	// AllowsAsynchronousFailover is true if the operator has waived the promises that need synchronous standbys.
	AllowsAsynchronousFailover bool `json:"allows_asynchronous_failover,omitempty"`

	// SystemID is the system identifier of the servers.
	SystemID string `json:"system_id"`
	// Timeline is that of the primary. Only a server on a higher timeline replaces it.
	Timeline uint32 `json:"timeline"`
	// Incarnation is the IncarnationSQL of the primary whose WAL the leader has checked. Routers use no other, unless it is empty.
	Incarnation string `json:"incarnation,omitempty"`
	// ForkedTimelines has, by address, the timeline of each server that was promoted beside a primary that kept committing.
	// It lacks commits while it is on that timeline. Only the leader reads the field, so a change does not increase Group.Term.
	ForkedTimelines map[string]uint32 `json:"forked_timelines,omitempty"`
	// SynchronousStandbyCount is the number in the primary's synchronous_standby_names.
	SynchronousStandbyCount int `json:"synchronous_standby_count"`
	// UnlistedStandbyCount is the most synchronous standbys that the primary has had beyond those of Addresses.
	// It decreases once every listed standby has the commits that a removed one can have acknowledged.
	// Only the leader reads the field, so a change does not increase Group.Term.
	UnlistedStandbyCount int `json:"unlisted_standby_count,omitempty"`
	// UnlistedNames is also read only by the leader.
	UnlistedNames UnlistedNames `json:"unlisted_names,omitzero"`
	// RowSummary has the row count and the key bounds that the attachment found. It is empty for the target of a move.
	RowSummary string `json:"row_summary,omitempty"`
	// WasStandby is true if the primary has requested WAL from another server since its start. Only an inspection sets it.
	WasStandby bool `json:"-"`
	// AgentHost is the Host.Name of the agent that runs the shard's reader and applier.
	AgentHost string `json:"agent_host"`
}

// UnlistedNames describes the names in a primary's synchronous_standby_names that no server of Attachment.Addresses has.
type UnlistedNames struct {
	// SeenNames has those under which a standby has ever been connected.
	SeenNames []string `json:"seen_names,omitempty"`
	// SurplusCount is the number of names minus that of the addresses, or 0.
	SurplusCount int `json:"surplus_count,omitempty"`
}

// ServerSet is the operator's description of existing servers, one Attachment for each shard of a layout.
type ServerSet struct {
	Database    string       `json:"database"`
	Attachments []Attachment `json:"attachments"`
	Roles       []auth.Role  `json:"roles"`
}

// SharesAddress reports whether a and other list a common server.
func (a *Attachment) SharesAddress(other *Attachment) bool {
	return slices.ContainsFunc(a.Addresses, func(address string) bool { return slices.Contains(other.Addresses, address) })
}

// CanLoseCommits reports whether a successor of the primary can lack acknowledged commits. A successor that was no standby is a restored backup.
// Without AllowsAsynchronousFailover, the operator promotes only a standby that has them all.
func (a *Attachment) CanLoseCommits(wasSuccessorStandby bool) bool {
	return !wasSuccessorStandby || a.AllowsAsynchronousFailover && a.SynchronousStandbyCount < max(len(a.Addresses)-1, 1)
}

// GetLogin returns the administrator of an attached group, or nil for a managed one.
func (g *Group) GetLogin() *auth.Login {
	if g.Attachment == nil {
		return nil
	}
	return &g.Attachment.Login
}

// GetAgentHost returns the Host.Name of the agent that runs the group's reader and applier.
func (g *Group) GetAgentHost() string {
	if g.Attachment != nil {
		return g.Attachment.AgentHost
	}
	return g.GetPrimary().Host
}

// FormatPrimaryAddress returns the host:port of the primary of group.
func (s *State) FormatPrimaryAddress(group *Group) string {
	if group.Attachment != nil {
		return group.Attachment.Addresses[group.PrimaryIndex]
	}
	return s.FormatReplicaAddress(group.GetPrimary())
}

// IsAttached reports whether the shards of layout are attached. A layout never has both kinds.
func (s *State) IsAttached(layout *Layout) bool {
	group := s.Groups[layout.Shards[0]]
	return group != nil && group.Attachment != nil
}

// UsesAttachedShards reports whether the current layout or the target layout is attached.
func (s *State) UsesAttachedShards() bool {
	return s.IsAttached(s.Map.Current) || s.Map.Move != nil && s.IsAttached(s.Map.Move.Target)
}

// FindRole returns the element of Roles called name, or nil.
func (m *Map) FindRole(name string) *auth.Role {
	index := slices.IndexFunc(m.Roles, func(role auth.Role) bool { return role.Name == name })
	if index < 0 {
		return nil
	}
	return &m.Roles[index]
}

// DescribeAttachedRows returns lines with the RowSummary of each current shard, or "". Only the operator can tell whether a shard is missing.
func (s *State) DescribeAttachedRows() (text string) {
	for _, shard := range s.Map.Current.Shards {
		if group := s.Groups[shard]; group != nil && group.Attachment != nil && group.Attachment.RowSummary != "" {
			text += "  " + shard + " on " + s.FormatPrimaryAddress(group) + ": " + group.Attachment.RowSummary + "\n"
		}
	}
	if text == "" {
		return ""
	}
	return "The attachment found these rows. A move omits those of any other server:\n" + text
}

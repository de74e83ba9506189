package shardmap

import (
	"fmt"
	"net"
	"strconv"
	"time"
)

// ReadLeaseDuration is how long a router may use a primary after sending a
// heartbeat that the primary then committed through its quorum.
const ReadLeaseDuration = time.Second

// Settings are the properties that a cluster is initialized with.
type Settings struct {
	ReplicaCount int `json:"replica_count"`
	// Database is Map.Database. Agents need it before the map exists.
	Database string `json:"database"`
	// StoreID changes only if all controllers lose their disks. It is empty in a store of release 0.1.
	StoreID string `json:"store_id,omitempty"`
	// IsRestored is true if the store continues a lost one, with a higher epoch and higher terms.
	IsRestored bool `json:"is_restored,omitempty"`
}

// Host is one machine, or one loopback address of a local cluster. It runs one agent.
type Host struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Domain is the failure domain. The replicas of a shard never share one.
	Domain    string `json:"domain"`
	AgentPort int    `json:"agent_port"`
	// FirstPostgresPort is the lowest port of the host's PostgreSQL instances.
	FirstPostgresPort int `json:"first_postgres_port"`
}

// Replica is one PostgreSQL instance.
type Replica struct {
	// Host is a Host.Name.
	Host string `json:"host"`
	Port int    `json:"port"`
	// Generation is higher than that of every replica that had the same index in the group.
	Generation int `json:"generation,omitempty"`
}

// Group is the replica group of one shard.
type Group struct {
	Name string `json:"name"`
	// LayoutID is that of the layout for which the group was created. See State.FindLayoutID.
	LayoutID int       `json:"layout_id"`
	Replicas []Replica `json:"replicas"`
	// OriginStoreID is the Settings.StoreID at the creation of a managed group. It distinguishes the groups of two clusters with one name.
	OriginStoreID string `json:"origin_store_id,omitempty"`
	// Attachment is nil for a managed group. An attached group has no Replicas and no elections.
	Attachment *Attachment `json:"attachment,omitempty"`
	// PrimaryIndex is the index in Replicas, or in Attachment.Addresses, of the primary.
	PrimaryIndex int `json:"primary_index"`
	// Term increases whenever PrimaryIndex may change, and with every change of Attachment.
	Term int64 `json:"term"`
	// TimelineStart is the primary's WAL position when it became the primary.
	// It is zero until the first primary has been created.
	TimelineStart WALPosition `json:"timeline_start"`
	// ParentEnd is the end of the WAL that the primary had received before its promotion. It has no complete record after TimelineStart.
	ParentEnd WALPosition `json:"parent_end,omitzero"`
	// LastTimeline is the highest timeline that any replica was ever told to create.
	LastTimeline uint32 `json:"last_timeline"`
	Restore
	// HasArchiveGap is true from a failover to a replica that lacked unarchived WAL until the next base backup.
	HasArchiveGap bool `json:"has_archive_gap,omitempty"`
	// MinBaseTimeline is the last timeline that began on a replica that lacked unarchived WAL. No restore point uses an earlier base backup.
	MinBaseTimeline uint32 `json:"min_base_timeline,omitempty"`
	// MaxConnectionCount is the default max_connections of all replicas, whatever their machines. It is 0 in a group of release 0.1.
	MaxConnectionCount int64 `json:"max_connection_count,omitempty"`
	// Libraries has those that every replica preloads besides the ones in its host's settings.
	Libraries []string `json:"libraries,omitempty"`
	// DiskIDs identifies, by index in Replicas, the disk that last had every commit that the replica acknowledged.
	DiskIDs map[int]string `json:"disk_ids,omitempty"`
	// RewindingIndexes are the replicas that began a rewind of a proven disk and have not caught up since.
	// It only lets an election start without their probes. Their votes say whether they count.
	RewindingIndexes []int `json:"rewinding_indexes,omitempty"`
	// Election is set while the group has no primary. PrimaryIndex is then the previous primary.
	Election *Election `json:"election,omitempty"`
	// Switchover is the last request in this primary's term, or nil.
	Switchover *Switchover `json:"switchover,omitempty"`
	// FailbackIndex is the replica that was the primary before the failovers since the last switchover, or nil if that is the primary.
	FailbackIndex *int `json:"failback_index,omitempty"`
	// RestartIndex is the standby that its agent must restart, or nil.
	RestartIndex *int `json:"restart_index,omitempty"`
	// Replacement is set while a replica moves to another host.
	Replacement *Replacement `json:"replacement,omitempty"`
	// RemovedHosts have no replica any more. Their agents delete the group's data.
	RemovedHosts []string `json:"removed_hosts,omitempty"`
}

// GetPrimary returns the replica that is the primary of a managed group.
func (g *Group) GetPrimary() Replica { return g.Replicas[g.PrimaryIndex] }

// CountSynchronousStandbys returns how many standbys must flush a commit before it is acknowledged.
func (g *Group) CountSynchronousStandbys() int {
	if g.Attachment != nil {
		return g.Attachment.SynchronousStandbyCount
	}
	return len(g.Replicas) / 2
}

// FormatAgentAddress returns the host:port of the agent.
func (h *Host) FormatAgentAddress() string {
	return net.JoinHostPort(h.Address, strconv.Itoa(h.AgentPort))
}

// FormatReplicaAddress returns the host:port of replica.
func (s *State) FormatReplicaAddress(replica Replica) string {
	return net.JoinHostPort(s.Hosts[replica.Host].Address, strconv.Itoa(replica.Port))
}

// FindGroup returns the replica group of shard.
func (s *State) FindGroup(shard string) (*Group, error) {
	group := s.Groups[shard]
	if group == nil {
		return nil, fmt.Errorf("shard %s has no replica group", shard)
	}
	return group, nil
}

// FindPrimaryAddress returns the host:port of the primary of shard.
func (s *State) FindPrimaryAddress(shard string) (string, error) {
	group, err := s.FindGroup(shard)
	if err != nil {
		return "", err
	}
	return s.FormatPrimaryAddress(group), nil
}

package replica

import (
	"fmt"
	"maps"
	"net"
	"strings"
	"syscall"

	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

const (
	minSharedBufferBytes = 16 << 20
	maxSharedBufferBytes = 8 << 30
	// maxLocalSharedBufferBytes leaves the memory of a development machine to its other programs.
	maxLocalSharedBufferBytes = 1 << 30
	// memoryDivisor gives the instances an eighth of the memory, so that those of a move's target fit beside them.
	memoryDivisor      = 8
	manyInstancesCount = 100
)

// formatStandbyName returns the application_name and the slot name of a replica.
func formatStandbyName(shard string, replicaIndex, generation int) string {
	if generation == 0 {
		return fmt.Sprintf("%s_replica%d", shard, replicaIndex)
	}
	return fmt.Sprintf("%s_replica%d_%d", shard, replicaIndex, generation)
}

func (r *replica) formatOwnName() string {
	return formatStandbyName(r.shard, r.index, r.member.Generation)
}

// buildSettings returns the content of postgresql.conf. A non-empty primaryAddress makes a standby stream from there.
func (r *replica) buildSettings(group *shardmap.Group, primaryAddress string) map[string]string {
	installation := r.manager.Installation
	settings := installation.BuildDefaultSettings(r.manager.measureMachine().computeSharedBufferBytes())
	if primaryAddress != "" {
		settings["backend_flush_after"] = postgres.BulkFlushSize
	}
	for name, value := range r.manager.Node.Postgres.Settings {
		settings[strings.ToLower(name)] = value
	}
	// A standby has the setting too, so that no commit after its promotion is acknowledged without a quorum.
	if count := group.CountSynchronousStandbys(); count > 0 {
		var names []string
		for index, other := range group.Replicas {
			if index != r.index {
				names = append(names, formatStandbyName(r.shard, index, other.Generation))
			}
		}
		settings["synchronous_standby_names"] = fmt.Sprintf("ANY %d (%s)", count, strings.Join(names, ", "))
	}
	if primaryAddress != "" {
		name := r.formatOwnName()
		maps.Copy(settings, map[string]string{"primary_conninfo": r.instance.FormatPrimaryConnection(primaryAddress, r.database, name), "primary_slot_name": name})
		if installation.MajorVersion >= 17 {
			settings["sync_replication_slots"] = "on"
		}
	}
	return settings
}

// machine describes the machine of a host. The hosts of a local cluster share one.
type machine struct {
	isLocal       bool
	instanceCount int64
}

func (m *Manager) measureMachine() machine {
	state := m.View.GetState()
	measured := machine{isLocal: net.ParseIP(state.Hosts[m.Node.Name].Address).IsLoopback()}
	for _, group := range state.Groups {
		for _, candidate := range group.Replicas {
			if measured.isLocal || candidate.Host == m.Node.Name {
				measured.instanceCount++
			}
		}
	}
	return measured
}

// computeSharedBufferBytes divides the machine's memory among its instances.
func (m machine) computeSharedBufferBytes() int64 {
	var information syscall.Sysinfo_t
	_ = syscall.Sysinfo(&information)                                                                            // It fails only for an invalid pointer.
	byteCount := int64(information.Totalram) * int64(information.Unit) / memoryDivisor / max(m.instanceCount, 1) //nolint:gosec // Below 2^63 bytes.
	if m.isLocal {
		byteCount = min(byteCount, maxLocalSharedBufferBytes)
	}
	return min(max(byteCount, minSharedBufferBytes), maxSharedBufferBytes)
}

// chooseWALSegmentMegabytes trades the rate of file creation under load against failover time and disk space.
// A standby receives the current segment twice before it acknowledges a new primary's first commit,
// and the base backups of the standbys leave five segments in every new instance.
func (m machine) chooseWALSegmentMegabytes() int {
	if m.instanceCount > manyInstancesCount {
		return 1
	}
	return 4
}

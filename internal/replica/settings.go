package replica

import (
	"fmt"
	"maps"
	"net"
	"strings"
	"syscall"

	"github.com/pgrekey/pgrekey/internal/shardmap"
)

const (
	minSharedBufferBytes = 16 << 20
	maxSharedBufferBytes = 8 << 30
	// maxLocalSharedBufferBytes leaves the memory of a development machine to its other programs.
	maxLocalSharedBufferBytes = 256 << 20
	// memoryDivisor gives the instances an eighth of the memory, so that those of a move's target fit beside them.
	memoryDivisor = 8
)

// formatStandbyName returns the application_name and the slot name of a replica.
func formatStandbyName(shard string, replicaIndex int) string {
	return fmt.Sprintf("%s_replica%d", shard, replicaIndex)
}

// buildSettings returns the content of postgresql.conf. A non-empty primaryAddress makes a standby stream from there.
func (r *replica) buildSettings(group *shardmap.Group, primaryAddress string) map[string]string {
	installation := r.manager.Installation
	settings := installation.BuildDefaultSettings(computeSharedBufferBytes(r.manager.View.GetState(), r.manager.Node.Name))
	for name, value := range r.manager.Node.Postgres.Settings {
		settings[strings.ToLower(name)] = value
	}
	// A standby has the setting too, so that no commit after its promotion is acknowledged without a quorum.
	if count := group.CountSynchronousStandbys(); count > 0 {
		var names []string
		for index := range group.Replicas {
			if index != r.index {
				names = append(names, formatStandbyName(r.shard, index))
			}
		}
		settings["synchronous_standby_names"] = fmt.Sprintf("ANY %d (%s)", count, strings.Join(names, ", "))
	}
	if primaryAddress != "" {
		name := formatStandbyName(r.shard, r.index)
		maps.Copy(settings, map[string]string{"primary_conninfo": r.instance.FormatPrimaryConnection(primaryAddress, r.database, name), "primary_slot_name": name})
		if installation.MajorVersion >= 17 {
			settings["sync_replication_slots"] = "on"
		}
	}
	return settings
}

// computeSharedBufferBytes divides the machine's memory among its instances. The hosts of a local cluster share one machine.
func computeSharedBufferBytes(state *shardmap.State, hostName string) int64 {
	isLocal := net.ParseIP(state.Hosts[hostName].Address).IsLoopback()
	var instanceCount int64
	for _, group := range state.Groups {
		for _, candidate := range group.Replicas {
			if isLocal || candidate.Host == hostName {
				instanceCount++
			}
		}
	}
	var information syscall.Sysinfo_t
	_ = syscall.Sysinfo(&information)                                                                          // It fails only for an invalid pointer.
	byteCount := int64(information.Totalram) * int64(information.Unit) / memoryDivisor / max(instanceCount, 1) //nolint:gosec // Below 2^63 bytes.
	if isLocal {
		byteCount = min(byteCount, maxLocalSharedBufferBytes)
	}
	return min(max(byteCount, minSharedBufferBytes), maxSharedBufferBytes)
}

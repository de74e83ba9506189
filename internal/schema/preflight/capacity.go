package preflight

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/sizing"
)

// emptyInstanceBytes is the size of an instance without rows.
const emptyInstanceBytes = 64 << 20

// HostCapacity is what an agent reports of its machine.
type HostCapacity struct {
	// MachineID is equal for hosts that share cores, and DiskID for those that share a file system.
	MachineID, DiskID        string
	CoreCount                int
	BusyCoreCount            float64
	DiskBytes, FreeDiskBytes int64
}

// ParseMaxWALBytes returns the max_wal_size in settings, or 0 if there is no valid one.
func ParseMaxWALBytes(settings map[string]string) float64 {
	for name, value := range settings {
		if !strings.EqualFold(name, "max_wal_size") {
			continue
		}
		if !strings.HasSuffix(value, "B") {
			value += "MB"
		}
		// PostgreSQL's units are binary.
		byteCount, _ := humanize.ParseBytes(strings.NewReplacer("kB", "KiB", "MB", "MiB", "GB", "GiB", "TB", "TiB").Replace(value))
		return float64(byteCount)
	}
	return 0
}

// ComputeReplicaLimits returns, for each of hosts, how many replicas of the largest new shard its share of its disk has space for.
// groups is a preliminary placement, from which it estimates the duration.
func (p *Plan) ComputeReplicaLimits(groups []*shardmap.Group, hosts map[string]HostCapacity) map[string]float64 {
	largest := slices.MaxFunc(p.After, func(a, b ShardEstimate) int { return cmp.Compare(a.Bytes, b.Bytes) })
	replicaBytes := p.estimateReplicaBytes(largest, p.EstimateDurations(groups, hosts), p.estimateMaxWALBytes(groups, hosts))
	hostCounts := map[string]float64{}
	for _, host := range hosts {
		hostCounts[host.DiskID]++
	}
	limits := map[string]float64{}
	for name, host := range hosts {
		limits[name] = float64(host.FreeDiskBytes) / hostCounts[host.DiskID] / replicaBytes
	}
	return limits
}

// CheckCapacity sets the estimates of duration and disk. It returns a *refusal.Error if a disk is too small
// for the replicas that groups puts on it, or a retention for its WAL rate, unless ignoresDiskSpace.
// A host that is not in hosts is not checked.
func (p *Plan) CheckCapacity(groups []*shardmap.Group, hosts map[string]HostCapacity, ignoresDiskSpace bool) error {
	durations := p.EstimateDurations(groups, hosts)
	p.EstimatedSeconds, p.FloorSeconds = durations.TotalSeconds, durations.FloorSeconds
	p.Costs.Steps = p.estimateSteps(durations)
	p.UsableCoreCount = p.countUsableCores(groups, hosts)
	var findings report
	findings.checkRetention(p.Costs.Sources, ignoresDiskSpace)
	findings.checkSnapshotAges(p.Costs.Sources, p.Throttle.WithDefaults())
	p.Warnings = slices.Concat(p.Warnings, findings.warnings)
	neededBytes, hostsByDisk := map[string]float64{}, map[string][]string{}
	var uncheckedHosts []string
	maxWALBytes := p.estimateMaxWALBytes(groups, hosts)
	for _, group := range groups {
		replicaBytes := p.estimateReplicaBytes(p.After[slices.Index(p.Target.Shards, group.Name)], durations, maxWALBytes)
		for _, replica := range group.Replicas {
			p.EstimatedDiskBytes += int64(replicaBytes)
			if host, isKnown := hosts[replica.Host]; isKnown {
				neededBytes[host.DiskID] += replicaBytes
				hostsByDisk[host.DiskID] = append(hostsByDisk[host.DiskID], replica.Host)
			} else {
				uncheckedHosts = append(uncheckedHosts, replica.Host)
			}
		}
	}
	formatHosts := func(names []string) string {
		return strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), ", ")
	}
	for _, disk := range slices.Sorted(maps.Keys(neededBytes)) {
		if freeBytes := float64(hosts[hostsByDisk[disk][0]].FreeDiskBytes); freeBytes < neededBytes[disk] && !ignoresDiskSpace {
			findings.addProblem(fmt.Sprintf("the disk of %s has %s free above its reserve, and the new replicas there need about %s",
				formatHosts(hostsByDisk[disk]), formatBytes(freeBytes), formatBytes(neededBytes[disk])),
				"free space with `pgrekey reshard cleanup`, add hosts or, if the tables are bloated, pass --ignore-disk-space")
		}
	}
	if len(uncheckedHosts) > 0 {
		p.Warnings = append(p.Warnings, "free disk space was not checked on "+formatHosts(uncheckedHosts)+", whose agent did not answer")
	}
	return findings.getRefusal()
}

// estimateMaxWALBytes returns the highest max_wal_size of a replica of groups. A load fills it if it has that much data.
func (p *Plan) estimateMaxWALBytes(groups []*shardmap.Group, hosts map[string]HostCapacity) float64 {
	replicaCounts := map[string]int64{}
	for _, group := range groups {
		for _, replica := range group.Replicas {
			replicaCounts[hosts[replica.Host].DiskID]++
		}
	}
	var defaultBytes int64
	for _, host := range hosts {
		if replicaCount := replicaCounts[host.DiskID]; replicaCount > 0 {
			defaultBytes = max(defaultBytes, sizing.Machine{DiskBytes: host.DiskBytes, InstanceCount: replicaCount}.ComputeMaxWALBytes())
		}
	}
	return cmp.Or(p.MaxWALBytes, float64(defaultBytes))
}

// estimateReplicaBytes returns the peak size on disk of one replica of shard: its share of the tables,
// indexes, inbox and digests, the reference tables, and WAL. The inbox has at most the sources' WAL of the copy's duration.
func (p *Plan) estimateReplicaBytes(shard ShardEstimate, durations Durations, maxWALBytes float64) float64 {
	share := float64(shard.Bytes) / float64(max(p.EstimatedBytes, 1))
	dataBytes := share*(p.ShardedDiskBytes+p.WALBytesPerSecond*durations.CopySeconds) + p.ReferenceDiskBytes
	return emptyInstanceBytes + dataBytes + share*p.estimateDigestBytes() + min(dataBytes, maxWALBytes)
}

// addDiskUsage sets the inputs of estimateReplicaBytes.
func (p *Plan) addDiskUsage(sources []*source) {
	for _, source := range sources {
		p.WALBytesPerSecond += source.computeWALRate()
		for _, table := range source.tables {
			if diskBytes := source.tableSizes[table.FormatName()].DiskBytes; table.IsReference {
				p.ReferenceDiskBytes += diskBytes / float64(len(sources))
			} else {
				p.ShardedDiskBytes += diskBytes
			}
		}
	}
}

package preflight

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// The rates of the duration estimate, in bytes of COPY data. journal/plan-estimates.md has their source.
const (
	sourceBytesPerSecond = 100e6
	targetBytesPerSecond = 50e6
	// coreBytesPerSecond covers reading, loading, indexing, replaying and verifying.
	coreBytesPerSecond = 2e6
	// copyShare is the part of a move's time in which one source or target is the limit.
	copyShare = 0.5
	// fixedSeconds covers starting the servers and the cuts.
	fixedSeconds = 15

	// defaultMaxWALBytes is the max_wal_size of a managed instance. A load fills it if it has that much data.
	defaultMaxWALBytes = 4 << 30
	// emptyInstanceBytes is the size of an instance without rows.
	emptyInstanceBytes = 64 << 20
)

// HostCapacity is what an agent reports of its machine.
type HostCapacity struct {
	// MachineID is equal for hosts that share cores, and DiskID for those that share a file system.
	MachineID, DiskID string
	CoreCount         int
	FreeDiskBytes     int64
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
func (p *Plan) ComputeReplicaLimits(hosts map[string]HostCapacity) map[string]float64 {
	p.EstimatedSeconds = p.estimateSeconds(hosts)
	replicaBytes := p.estimateReplicaBytes(slices.MaxFunc(p.After, func(a, b ShardEstimate) int { return cmp.Compare(a.Bytes, b.Bytes) }))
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

// CheckCapacity sets the estimates of duration and disk. It returns a *RefusalError if a disk is too small
// for the replicas that groups puts on it, unless ignoresDiskSpace. A host that is not in hosts is not checked.
func (p *Plan) CheckCapacity(groups []*shardmap.Group, hosts map[string]HostCapacity, ignoresDiskSpace bool) error {
	p.EstimatedSeconds = p.estimateSeconds(hosts)
	var findings report
	neededBytes, hostsByDisk := map[string]float64{}, map[string][]string{}
	var uncheckedHosts []string
	for _, group := range groups {
		replicaBytes := p.estimateReplicaBytes(p.After[slices.Index(p.Target.Shards, group.Name)])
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
			findings.addProblem(fmt.Sprintf("the disk of %s has %s free, and the new replicas there need about %s", formatHosts(hostsByDisk[disk]), formatBytes(freeBytes), formatBytes(neededBytes[disk])),
				"free space with `pgrekey reshard cleanup`, add hosts or, if the tables are bloated, pass --ignore-disk-space")
		}
	}
	if len(uncheckedHosts) > 0 {
		p.Warnings = append(p.Warnings, "free disk space was not checked on "+formatHosts(uncheckedHosts)+", whose agent did not answer")
	}
	return findings.getRefusal()
}

// estimateSeconds returns the time that the slowest of the largest source, the largest target and all cores needs.
func (p *Plan) estimateSeconds(hosts map[string]HostCapacity) float64 {
	var seconds, coreCount float64
	for _, shard := range p.Before {
		seconds = max(seconds, float64(shard.Bytes)/sourceBytesPerSecond/copyShare)
	}
	for _, shard := range p.After {
		seconds = max(seconds, float64(shard.Bytes)/targetBytesPerSecond/copyShare)
	}
	isCounted := map[string]bool{}
	for _, host := range hosts {
		if !isCounted[host.MachineID] {
			isCounted[host.MachineID], coreCount = true, coreCount+float64(host.CoreCount)
		}
	}
	if coreCount > 0 {
		seconds = max(seconds, float64(p.EstimatedBytes)/coreBytesPerSecond/coreCount)
	}
	return fixedSeconds + seconds
}

// estimateReplicaBytes returns the peak size on disk of one replica of shard: its share of the tables,
// indexes and inbox, the reference tables, and WAL. The inbox has at most the sources' WAL of the copy's duration.
func (p *Plan) estimateReplicaBytes(shard ShardEstimate) float64 {
	share := float64(shard.Bytes) / float64(max(p.EstimatedBytes, 1))
	dataBytes := share*(p.ShardedDiskBytes+p.WALBytesPerSecond*p.EstimatedSeconds*copyShare) + p.ReferenceDiskBytes
	return emptyInstanceBytes + dataBytes + min(dataBytes, cmp.Or(p.MaxWALBytes, defaultMaxWALBytes))
}

// addDiskUsage sets the inputs of estimateReplicaBytes.
func (p *Plan) addDiskUsage(sources []*source) {
	for _, source := range sources {
		p.WALBytesPerSecond += float64(source.lastCounter.walBytes-source.firstCounter.walBytes) / source.lastCounter.readTime.Sub(source.firstCounter.readTime).Seconds()
		for _, table := range source.tables {
			if diskBytes := source.tableSizes[table.FormatName()].DiskBytes; table.IsReference {
				p.ReferenceDiskBytes += diskBytes / float64(len(sources))
			} else {
				p.ShardedDiskBytes += diskBytes
			}
		}
	}
}

package preflight

import (
	"slices"

	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// The model of a move's duration. docs/capacity.md describes it, and journal/plan-estimates.md has the runs that it was fitted to.
const (
	// The costs are seconds of a core per byte of COPY data.
	readCoreSeconds    = 12e-9
	replicaCoreSeconds = 24e-9
	verifyCoreSeconds  = 3.6e-9
	// A move gets maxCoreShare of a machine less the cores that are busy already, and at least minCoreShare.
	minCoreShare, maxCoreShare = 0.2, 0.85
	// The throttle's feedback leaves some of those cores idle, which lengthens their work by feedbackFactor.
	feedbackFactor = 1.6
	// The rates bound one shard, however many cores its machine has.
	sourceBytesPerSecond = 250e6
	targetBytesPerSecond = 50e6
	verifyBytesPerSecond = 1400e6
	// The fixed times cover planning, preparing, the reverse streams and the cuts.
	fixedSeconds         = 7
	fixedSecondsPerShard = 0.07
)

// countSpareCores returns the cores that a move gets.
func (h HostCapacity) countSpareCores() float64 {
	return max(maxCoreShare*float64(h.CoreCount)-h.BusyCoreCount, minCoreShare*float64(h.CoreCount))
}

// Durations is the estimated time of a move, after its new servers have started.
type Durations struct {
	// CopySeconds includes the indexes. TotalSeconds lasts until every range is verified and cut over.
	CopySeconds, TotalSeconds float64
	// FloorSeconds is TotalSeconds if slow commits keep every host at the throttle's minimum rate.
	FloorSeconds float64
}

// EstimateDurations takes the time of each stage from the machine, the shard or the throttled host that needs longest.
// groups has the new shards. A host that is not in hosts limits nothing.
func (p *Plan) EstimateDurations(groups []*shardmap.Group, hosts map[string]HostCapacity) Durations {
	var copySeconds, verifySeconds, floorSeconds, busiestCopySeconds float64
	copyWork, verifyWork, readBytes := map[string]float64{}, map[string]float64{}, map[string]float64{}
	addWork := func(work map[string]float64, hostName string, coreSeconds float64) float64 {
		host := hosts[hostName]
		if host.CoreCount == 0 {
			return 0
		}
		work[host.MachineID] += coreSeconds
		return work[host.MachineID] / host.countSpareCores()
	}
	throttle := p.Throttle.WithDefaults()
	for _, shard := range p.Before {
		byteCount, host := float64(shard.Bytes), p.SourceHosts[shard.Shard]
		readBytes[host] += byteCount
		copySeconds = max(copySeconds, byteCount/sourceBytesPerSecond, readBytes[host]/float64(throttle.MaxRate))
		busiestCopySeconds = max(busiestCopySeconds, addWork(copyWork, host, byteCount*readCoreSeconds))
		verifySeconds = max(verifySeconds, byteCount/verifyBytesPerSecond, addWork(verifyWork, host, byteCount*verifyCoreSeconds))
		floorSeconds = max(floorSeconds, readBytes[host]/float64(throttle.MinRate))
	}
	for _, shard := range p.After {
		byteCount := float64(shard.Bytes)
		copySeconds, verifySeconds = max(copySeconds, byteCount/targetBytesPerSecond), max(verifySeconds, byteCount/verifyBytesPerSecond)
		if index := slices.IndexFunc(groups, func(group *shardmap.Group) bool { return group.Name == shard.Shard }); index >= 0 {
			verifySeconds = max(verifySeconds, addWork(verifyWork, groups[index].GetPrimary().Host, byteCount*verifyCoreSeconds))
			for _, replica := range groups[index].Replicas {
				busiestCopySeconds = max(busiestCopySeconds, addWork(copyWork, replica.Host, byteCount*replicaCoreSeconds))
			}
		}
	}
	copySeconds = max(copySeconds, busiestCopySeconds, min(feedbackFactor*busiestCopySeconds, floorSeconds))
	otherSeconds := fixedSeconds + fixedSecondsPerShard*float64(len(p.Before)+len(p.After)) + verifySeconds
	return Durations{CopySeconds: copySeconds, TotalSeconds: copySeconds + otherSeconds, FloorSeconds: max(copySeconds, floorSeconds) + otherSeconds}
}

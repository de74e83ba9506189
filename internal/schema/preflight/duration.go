package preflight

import (
	"cmp"
	"math"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// The model of a move's duration. docs/performance.md describes it, and journal/decisions/plan-estimates.md has the runs that it was fitted to.
const (
	// The costs are seconds of a core per byte of COPY data, and a row costs as much as rowCostBytes more.
	rowCostBytes       = 300
	readCoreSeconds    = 12e-9
	replicaCoreSeconds = 24e-9
	verifyCoreSeconds  = 3.6e-9
	// A move gets maxCoreShare of a machine less the cores that are busy already, and at least minCoreShare.
	minCoreShare, maxCoreShare = 0.2, 0.85
	// The throttle's feedback leaves some of those cores idle, which lengthens their work by feedbackFactor.
	feedbackFactor = 1.6
	// The rates bound one shard, however many cores its machine has.
	sourceBytesPerSecond = 250e6
	targetBytesPerSecond = 28e6
	verifyBytesPerSecond = 250e6
	// A disk stores this much of tables and indexes, with their WAL.
	// On that of a serving primary, the feedback permits this much COPY data.
	diskBytesPerSecond, sharedDiskBytesPerSecond = 900e6, 170e6
	// A verification scans verifyRateFactor times the throttle's rate.
	verifyRateFactor = 16
	// The fixed times cover planning, preparing, the reverse streams and the cuts.
	fixedSeconds         = 5
	fixedSecondsPerShard = 0.07
	// The new primaries of one machine share its cores in those steps.
	fixedSecondsPerPrimary = 0.15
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
	// The parts of those two sums.
	PrepareSeconds, VerifySeconds, CutoverSeconds, CopyFloorSeconds, VerifyFloorSeconds float64
}

// EstimateDurations takes the time of each stage from the machine, the shard or the throttled host that needs longest.
// groups has the new shards. A host that is not in hosts limits nothing.
func (p *Plan) EstimateDurations(groups []*shardmap.Group, hosts map[string]HostCapacity) Durations {
	copySeconds, floorSeconds := p.estimateCopy(groups, hosts)
	verifySeconds, otherSeconds := p.estimateVerification(groups, hosts), p.estimateFixedSteps(groups, hosts)
	referenceCopyCount := math.Ceil(float64(len(p.After)) / float64(max(len(p.Before), 1))) // From each old shard.
	d := Durations{
		PrepareSeconds: otherSeconds/2 + p.ReferenceDiskBytes*max(referenceCopyCount/sourceBytesPerSecond, 1/targetBytesPerSecond),
		CopySeconds:    copySeconds, CopyFloorSeconds: max(copySeconds, floorSeconds),
		VerifySeconds: verifySeconds, VerifyFloorSeconds: max(verifySeconds, floorSeconds/verifyRateFactor),
		CutoverSeconds: otherSeconds / 2,
	}
	d.TotalSeconds = d.PrepareSeconds + d.CopySeconds + d.VerifySeconds + d.CutoverSeconds
	d.FloorSeconds = d.PrepareSeconds + d.CopyFloorSeconds + d.VerifyFloorSeconds + d.CutoverSeconds
	return d
}

// stageWork sums the work of one stage by machine or disk, and keeps the time of the one that needs longest.
type stageWork struct {
	secondsByID map[string]float64
	maxSeconds  float64
}

func (w *stageWork) addSeconds(id string, seconds float64) {
	if w.secondsByID == nil {
		w.secondsByID = map[string]float64{}
	}
	w.secondsByID[id] += seconds
	w.maxSeconds = max(w.maxSeconds, w.secondsByID[id])
}

func (w *stageWork) addCoreSeconds(host HostCapacity, coreSeconds float64) {
	if host.CoreCount > 0 {
		w.addSeconds(host.MachineID, coreSeconds/host.countSpareCores())
	}
}

// computeCostBytes returns the bytes of shard, with rowCostBytes for each of its rows.
func (p *Plan) computeCostBytes(shard ShardEstimate) float64 {
	return float64(shard.Bytes) * (1 + rowCostBytes*float64(p.EstimatedRows)/float64(max(p.EstimatedBytes, 1)))
}

func listReplicas(groups []*shardmap.Group, shard string) []shardmap.Replica {
	if index := slices.IndexFunc(groups, func(group *shardmap.Group) bool { return group.Name == shard }); index >= 0 {
		return groups[index].Replicas
	}
	return nil
}

// estimateCopy also returns the time in which the sources are read at the throttle's minimum rate.
func (p *Plan) estimateCopy(groups []*shardmap.Group, hosts map[string]HostCapacity) (seconds, floorSeconds float64) {
	var cores, disks, sharedDisks, atMinRate, atMaxRate stageWork
	throttle, isServingDisk := p.Throttle.WithDefaults(), map[string]bool{}
	for _, shard := range p.Before {
		reader := cmp.Or(p.StandbyHosts[shard.Shard], p.SourceHosts[shard.Shard])
		seconds = max(seconds, p.computeCostBytes(shard)/sourceBytesPerSecond)
		cores.addCoreSeconds(hosts[reader], p.computeCostBytes(shard)*readCoreSeconds)
		atMinRate.addSeconds(reader, float64(shard.Bytes)/float64(throttle.MinRate))
		atMaxRate.addSeconds(reader, float64(shard.Bytes)/float64(throttle.MaxRate))
		isServingDisk[hosts[p.SourceHosts[shard.Shard]].DiskID] = true
	}
	for _, shard := range p.After {
		seconds = max(seconds, float64(shard.Bytes)/targetBytesPerSecond)
		diskBytes := p.ShardedDiskBytes * float64(shard.Bytes) / float64(max(p.EstimatedBytes, 1))
		for _, replica := range listReplicas(groups, shard.Shard) {
			host := hosts[replica.Host]
			cores.addCoreSeconds(host, p.computeCostBytes(shard)*replicaCoreSeconds)
			if host.DiskID == "" {
				continue
			}
			if disks.addSeconds(host.DiskID, diskBytes/diskBytesPerSecond); isServingDisk[host.DiskID] {
				sharedDisks.addSeconds(host.DiskID, float64(shard.Bytes)/sharedDiskBytesPerSecond)
			}
		}
	}
	feedbackSeconds := min(max(feedbackFactor*cores.maxSeconds, sharedDisks.maxSeconds), atMinRate.maxSeconds)
	return max(seconds, cores.maxSeconds, disks.maxSeconds, atMaxRate.maxSeconds, feedbackSeconds), atMinRate.maxSeconds
}

// estimateVerification covers both layouts, which are scanned at the same time.
func (p *Plan) estimateVerification(groups []*shardmap.Group, hosts map[string]HostCapacity) (seconds float64) {
	var cores stageWork
	for _, shard := range p.Before {
		seconds = max(seconds, p.computeCostBytes(shard)/verifyBytesPerSecond)
		cores.addCoreSeconds(hosts[cmp.Or(p.StandbyHosts[shard.Shard], p.SourceHosts[shard.Shard])], p.computeCostBytes(shard)*verifyCoreSeconds)
	}
	for _, shard := range p.After {
		seconds = max(seconds, p.computeCostBytes(shard)/verifyBytesPerSecond)
		if replicas := listReplicas(groups, shard.Shard); len(replicas) > 0 {
			cores.addCoreSeconds(hosts[replicas[0].Host], p.computeCostBytes(shard)*verifyCoreSeconds)
		}
	}
	return max(seconds, cores.maxSeconds)
}

func (p *Plan) estimateFixedSteps(groups []*shardmap.Group, hosts map[string]HostCapacity) float64 {
	var machines stageWork
	for _, group := range groups {
		if host, isKnown := hosts[group.GetPrimary().Host]; isKnown {
			machines.addSeconds(host.MachineID, fixedSecondsPerPrimary)
		}
	}
	return fixedSeconds + fixedSecondsPerShard*float64(len(p.Before)+len(p.After)) + machines.maxSeconds
}

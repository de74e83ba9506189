package experiment

import (
	"context"

	"github.com/prometheus/procfs"

	"github.com/pgrekey/pgrekey/test/harness"
	"github.com/pgrekey/pgrekey/test/history"
)

// clockTicksPerSecond is USER_HZ, which is the same on every Linux architecture that Go supports.
const clockTicksPerSecond = 100

// usage is the cumulative resource use of a cluster's processes and their reaped children. The maps are by role.
type usage struct {
	time         history.Time
	cpuSeconds   map[string]float64
	writtenBytes float64
	// peakMemoryBytes is the highest resident set of one live process, with the shared buffers that it touched.
	peakMemoryBytes map[string]uint64
}

func (u *usage) sumCPUSeconds() (sum float64) {
	for _, seconds := range u.cpuSeconds {
		sum += seconds
	}
	return sum
}

// measureUsage attributes each process to its nearest ancestor that `cluster status` lists.
func measureUsage(ctx context.Context, cluster *harness.Cluster) (*usage, error) {
	status, err := cluster.GetClusterStatus(ctx)
	if err != nil {
		return nil, err
	}
	nodesByRole := map[string][]harness.Node{"router": status.Routers, "controller": status.Controllers, "agent": status.Agents}
	for _, shard := range status.Shards {
		nodesByRole["postgres"] = append(nodesByRole["postgres"], shard.Replicas...)
	}
	roles := map[int]string{}
	for role, nodes := range nodesByRole {
		for _, node := range nodes {
			roles[node.PID] = role
		}
	}
	processes, err := procfs.AllProcs()
	if err != nil {
		return nil, err
	}
	// A process may exit at any time. Its counters are then zero here, and part of its parent's.
	stats := make(map[int]procfs.ProcStat, len(processes))
	for _, process := range processes {
		stats[process.PID], _ = process.Stat()
	}
	result := &usage{time: history.GetTime(), cpuSeconds: map[string]float64{}, peakMemoryBytes: map[string]uint64{}}
	for _, process := range processes {
		ancestor := process.PID
		for ancestor != 0 && roles[ancestor] == "" {
			ancestor = stats[ancestor].PPID
		}
		if ancestor == 0 {
			continue
		}
		role, stat := roles[ancestor], stats[process.PID]
		counters, _ := process.IO()
		memory, _ := process.NewStatus()
		result.cpuSeconds[role] += (float64(stat.UTime+stat.STime) + float64(stat.CUTime+stat.CSTime)) / clockTicksPerSecond
		result.writtenBytes += float64(counters.WriteBytes)
		result.peakMemoryBytes[role] = max(result.peakMemoryBytes[role], memory.VmHWM)
	}
	return result, nil
}

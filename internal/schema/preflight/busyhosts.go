package preflight

import (
	"cmp"
	"maps"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// A source's host is a bottleneck if its part of the copy takes bottleneckFactor times that of the median host.
	bottleneckFactor = 1.5
	// At most one in limitedHostDivisor hosts is limited, because the others keep its share of the new layout after the move.
	limitedHostDivisor = 10
)

// LimitBusyHosts returns ReplicaLimits with lower limits for the hosts of the largest and busiest sources, so that
// they need no longer than the median host. They also serve the most requests, so their spare cores decide the latency.
// groups is the placement within ReplicaLimits.
func (p *Plan) LimitBusyHosts(groups []*shardmap.Group, hosts map[string]HostCapacity) map[string]float64 {
	limits, machineIDs := maps.Clone(p.ReplicaLimits), map[string]bool{}
	for _, host := range hosts {
		machineIDs[host.MachineID] = true
	}
	if len(machineIDs) < len(hosts) || len(hosts) < limitedHostDivisor {
		return limits
	}
	var replicaWork float64
	for _, shard := range p.After {
		replicaWork += float64(shard.Bytes) * replicaCoreSeconds / float64(len(p.After))
	}
	readWork := map[string]float64{}
	for _, shard := range p.Before {
		readWork[p.SourceHosts[shard.Shard]] += float64(shard.Bytes) * readCoreSeconds
	}
	work := maps.Clone(readWork)
	for _, group := range groups {
		for _, replica := range group.Replicas {
			work[replica.Host] += replicaWork
		}
	}
	computeSeconds := func(name string) float64 { return work[name] / hosts[name].countSpareCores() }
	names := slices.SortedFunc(maps.Keys(hosts), func(a, b string) int {
		return cmp.Or(cmp.Compare(computeSeconds(b), computeSeconds(a)), cmp.Compare(a, b))
	})
	medianSeconds := computeSeconds(names[len(names)/2])
	for _, name := range names[:len(names)/limitedHostDivisor] {
		if readWork[name] > 0 && medianSeconds > 0 && computeSeconds(name) > bottleneckFactor*medianSeconds {
			limits[name] = min(limits[name], max(medianSeconds*hosts[name].countSpareCores()-readWork[name], 0)/replicaWork)
		}
	}
	return limits
}

package preflight_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

func TestPlan_LimitBusyHosts(t *testing.T) {
	t.Parallel()
	const diskLimit = 100
	// Each host has one source of 1 GB, 4 cores and 4 new replicas. listLimited returns the limits that change lowers.
	listLimited := func(hostCount int, change func(*preflight.Plan, []preflight.HostCapacity)) map[string]int {
		plan := &preflight.Plan{SourceHosts: map[string]string{}, ReplicaLimits: map[string]float64{}}
		var groups []*shardmap.Group
		var capacities []preflight.HostCapacity
		for index := range hostCount {
			name := fmt.Sprint(index)
			plan.SourceHosts[name], plan.ReplicaLimits[name] = name, diskLimit
			plan.Before = append(plan.Before, preflight.ShardEstimate{Shard: name, Bytes: 1e9})
			capacities = append(capacities, preflight.HostCapacity{MachineID: name, CoreCount: 4, BusyCoreCount: 0.4})
			for range 4 {
				plan.After = append(plan.After, preflight.ShardEstimate{Bytes: 0.25e9})
				groups = append(groups, &shardmap.Group{Replicas: []shardmap.Replica{{Host: name}}})
			}
		}
		change(plan, capacities)
		hosts, limited := map[string]preflight.HostCapacity{}, map[string]int{}
		for index, capacity := range capacities {
			hosts[fmt.Sprint(index)] = capacity
		}
		for name, limit := range plan.LimitBusyHosts(groups, hosts) {
			if limit != diskLimit {
				limited[name] = int(limit)
			}
		}
		return limited
	}
	enlargeSource := func(plan *preflight.Plan, _ []preflight.HostCapacity) { plan.Before[3].Bytes = 5e9 }
	require.Equal(t, map[string]int{"3": 0}, listLimited(10, enlargeSource))
	require.Empty(t, listLimited(9, enlargeSource), "a small cluster needs every host")
	require.Empty(t, listLimited(20, func(_ *preflight.Plan, hosts []preflight.HostCapacity) {
		hosts[3].BusyCoreCount = 1.2
	}), "a small difference")
	require.Equal(t, map[string]int{"1": 0, "2": 1}, listLimited(20, func(_ *preflight.Plan, hosts []preflight.HostCapacity) {
		hosts[1].BusyCoreCount, hosts[2].BusyCoreCount, hosts[3].BusyCoreCount = 3, 1.7, 1.6
	}), "only the busiest tenth")
	require.Empty(t, listLimited(20, func(plan *preflight.Plan, hosts []preflight.HostCapacity) {
		enlargeSource(plan, hosts)
		hosts[4].MachineID = hosts[3].MachineID
	}), "hosts that share cores")
}

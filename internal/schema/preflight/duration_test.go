package preflight_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

// estimateDurations places both layouts on hostCount hosts.
// The first old shard has largestBytes, and the others share the rest of totalBytes.
func estimateDurations(t *testing.T, shardCount int, totalBytes, largestBytes int64, hostCount, coreCount int, busyCoreCount float64,
	throttle shardmap.Throttle,
) preflight.Durations {
	t.Helper()
	state := &shardmap.State{
		Settings: &shardmap.Settings{ReplicaCount: 3}, Hosts: map[string]*shardmap.Host{}, Groups: map[string]*shardmap.Group{},
	}
	hosts := map[string]preflight.HostCapacity{}
	for index := range hostCount {
		name := fmt.Sprint("host", index)
		state.Hosts[name], hosts[name] = &shardmap.Host{
			Name: name, Domain: fmt.Sprint(index % 3),
		}, preflight.HostCapacity{MachineID: name, CoreCount: coreCount, BusyCoreCount: busyCoreCount}
	}
	planGroups := func(layoutID, shardCount int) []*shardmap.Group {
		layout := &shardmap.Layout{ID: layoutID}
		for index := range shardCount {
			layout.Shards = append(layout.Shards, shardmap.FormatShardName(layoutID, index))
		}
		groups, err := state.PlanGroups(layout)
		require.NoError(t, err)
		return groups
	}
	plan := &preflight.Plan{SourceHosts: map[string]string{}, Throttle: throttle}
	for _, group := range planGroups(1, shardCount) {
		state.Groups[group.Name], plan.SourceHosts[group.Name] = group, group.GetPrimary().Host
		plan.Before = append(plan.Before, preflight.ShardEstimate{Shard: group.Name, Bytes: (totalBytes - largestBytes) / int64(shardCount-1)})
	}
	plan.Before[0].Bytes = largestBytes
	groups := planGroups(2, 4*shardCount)
	for _, group := range groups {
		plan.After = append(plan.After, preflight.ShardEstimate{Shard: group.Name, Bytes: totalBytes / int64(len(groups))})
	}
	return plan.EstimateDurations(groups, hosts)
}

func TestPlan_EstimateDurations(t *testing.T) {
	t.Parallel()
	const hour = 3600
	// The measured moves of journal/measurements/scale.md.
	unthrottled := shardmap.Throttle{MinRate: shardmap.UnlimitedRate}
	require.InEpsilon(t, 162, estimateDurations(t, 16, 28e9, 3.4e9, 12, 4, 1.6, unthrottled).TotalSeconds, 0.3)
	require.InEpsilon(t, 105, estimateDurations(t, 16, 28e9, 3.4e9, 24, 4, 1.8, unthrottled).TotalSeconds, 0.3)
	// Feedback lengthens the copy, but not beyond the time at the minimum rate.
	estimateCopy := func(minRate int64) float64 {
		return estimateDurations(t, 16, 200e9, 24e9, 48, 4, 0.5, shardmap.Throttle{MinRate: minRate}).CopySeconds
	}
	require.InEpsilon(t, 1.6*estimateCopy(shardmap.UnlimitedRate), estimateCopy(0), 0.001)
	require.InEpsilon(t, 24e9/100e6, estimateCopy(100e6), 0.001)
	// Its extrapolation.
	require.InDelta(t, 6.7, estimateDurations(t, 64, 40e12, 3e12, 192, 64, 40, shardmap.Throttle{}).TotalSeconds/hour, 0.1)
	throttled := estimateDurations(t, 64, 40e12, 3e12, 192, 64, 30, shardmap.Throttle{MinRate: 50e6, MaxRate: 100e6})
	require.InEpsilon(t, 3e12/100e6, throttled.CopySeconds, 0.001)
	require.InEpsilon(t, 3e12/100e6, throttled.FloorSeconds-throttled.TotalSeconds, 0.001)
}

// The expected values are measured moves of journal/decisions/plan-estimates.md.
func TestPlan_EstimateDurations_DependsOnSharedMachines(t *testing.T) {
	t.Parallel()
	estimateSeconds := func(totalBytes int64, targetCount int, getHost func(name string) preflight.HostCapacity) float64 {
		plan := &preflight.Plan{
			SourceHosts: map[string]string{}, StandbyHosts: map[string]string{},
			EstimatedBytes: totalBytes, EstimatedRows: totalBytes / 3300, ShardedDiskBytes: 1.2 * float64(totalBytes),
		}
		hosts := map[string]preflight.HostCapacity{}
		addHost := func(role string, index int) string {
			name := fmt.Sprint(role, index)
			hosts[name] = getHost(name)
			return name
		}
		for index, percent := range []int64{31, 23, 23, 23} {
			shard := shardmap.FormatShardName(1, index)
			plan.SourceHosts[shard], plan.StandbyHosts[shard] = addHost("primary", index), addHost("standby", index)
			plan.Before = append(plan.Before, preflight.ShardEstimate{Shard: shard, Bytes: totalBytes * percent / 100})
		}
		var groups []*shardmap.Group
		for index := range targetCount {
			group := &shardmap.Group{Name: shardmap.FormatShardName(2, index)}
			for replicaIndex := range 3 {
				group.Replicas = append(group.Replicas, shardmap.Replica{Host: addHost("new", (3*index+replicaIndex)%12)})
			}
			groups = append(groups, group)
			plan.After = append(plan.After, preflight.ShardEstimate{Shard: group.Name, Bytes: totalBytes / int64(targetCount)})
		}
		return plan.EstimateDurations(groups, hosts).TotalSeconds
	}
	require.InEpsilon(t, 44, estimateSeconds(2e9, 8, func(string) preflight.HostCapacity {
		return preflight.HostCapacity{MachineID: "one", DiskID: "one", CoreCount: 32, BusyCoreCount: 6}
	}), 0.3)
	require.InEpsilon(t, 68, estimateSeconds(20e9, 16, func(name string) preflight.HostCapacity {
		host := preflight.HostCapacity{MachineID: name, DiskID: name, CoreCount: 4, BusyCoreCount: 0.4}
		if strings.HasPrefix(name, "primary") {
			host.BusyCoreCount = 2.4
		} else if strings.HasPrefix(name, "new") {
			host.CoreCount = 8
		}
		return host
	}), 0.3)
}

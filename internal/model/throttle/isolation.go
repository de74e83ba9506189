package throttle

import (
	"cmp"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// ProbeTarget is the serving shard whose commits a host times. The host has its primary, or is its agent if it is attached.
// A probe from a scanning host would also measure that one's cores and link, which no request uses.
type ProbeTarget struct {
	Shard string
	// IsIsolated is true if the shard has its primary and a quorum on machines that neither scan nor store the move's rows.
	IsIsolated bool
}

// ChooseProbeTargets returns the target of each host name that has a serving shard, and prefers one that is not isolated.
// machineIDs is by host name, and scanningHosts has the hosts that run a backfill or a verification.
func ChooseProbeTargets(state *shardmap.State, machineIDs map[string]string, scanningHosts []string) map[string]ProbeTarget {
	serving, following := listServingAndFollowingShards(state.Map)
	isBusy, machinesByAddress := map[string]bool{}, map[string]string{}
	for name, host := range state.Hosts {
		machinesByAddress[shardmap.FindMachineAddress(host.FormatAgentAddress())] = machineIDs[name]
	}
	findMachine := func(server string) string {
		address := shardmap.FindMachineAddress(server)
		return cmp.Or(machinesByAddress[address], address)
	}
	for _, name := range scanningHosts {
		isBusy[machineIDs[name]] = true
	}
	for _, shard := range following {
		for _, server := range state.ListServerAddresses(state.Groups[shard]) {
			isBusy[findMachine(server)] = true
		}
	}
	isIdle := func(server string) bool { return !isBusy[findMachine(server)] }
	targets := map[string]ProbeTarget{}
	for _, shard := range serving {
		group := state.Groups[shard]
		if group == nil {
			continue
		}
		servers := state.ListServerAddresses(group)
		idleStandbyCount := len(slices.DeleteFunc(slices.Clone(servers[1:]), func(server string) bool { return !isIdle(server) }))
		next := ProbeTarget{Shard: shard, IsIsolated: isIdle(servers[0]) && idleStandbyCount >= group.CountSynchronousStandbys()}
		if previous, exists := targets[group.GetAgentHost()]; !exists || previous.IsIsolated && !next.IsIsolated {
			targets[group.GetAgentHost()] = next
		}
	}
	return targets
}

// listServingAndFollowingShards returns a shard in both results if it has both roles.
func listServingAndFollowingShards(shardMap *shardmap.Map) (serving, following []string) {
	move := shardMap.Move
	switch {
	case move.IsFullyMoved() && !move.IsPartial():
		return move.Target.Shards, shardMap.Current.Shards
	case move.HasMovedRanges():
		all := slices.Concat(shardMap.Current.Shards, move.Target.Shards)
		return all, all
	}
	return shardMap.Current.Shards, move.Target.Shards
}

package throttle

import (
	"cmp"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// IsIsolated reports whether every serving shard has its primary and a quorum on machines that neither scan nor
// store the move's rows. machineIDs is by host name, and scanningHosts has the hosts that run a backfill or a verification.
func IsIsolated(state *shardmap.State, machineIDs map[string]string, scanningHosts []string) bool {
	serving, following := state.Map.Current, state.Map.Move.Target
	if state.Map.Move.IsFullyMoved() && !state.Map.Move.IsPartial() {
		serving, following = following, serving
	} else if state.Map.Move.HasMovedRanges() {
		return false
	}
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
	for _, shard := range following.Shards {
		for _, server := range state.ListServerAddresses(state.Groups[shard]) {
			isBusy[findMachine(server)] = true
		}
	}
	for _, shard := range serving.Shards {
		idleCount := 0
		for serverIndex, server := range state.ListServerAddresses(state.Groups[shard]) {
			if !isBusy[findMachine(server)] {
				idleCount++
			} else if serverIndex == 0 {
				return false
			}
		}
		if idleCount == 0 || idleCount <= state.Groups[shard].CountSynchronousStandbys() {
			return false
		}
	}
	return true
}

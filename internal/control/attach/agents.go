package attach

import (
	"maps"
	"net"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// assignAgents sets the AgentHost of new groups. It prefers an agent on the machine of
// the primary, so that the streams of a new shard do not take the cores of a serving one.
func assignAgents(state *shardmap.State, groups []*shardmap.Group) {
	loads := countAttachedShards(listAttachedGroups(state))
	for _, group := range groups {
		machine, _, _ := net.SplitHostPort(group.Attachment.Addresses[group.PrimaryIndex]) // An invalid address matches no host.
		hosts := slices.Collect(maps.Keys(state.Hosts))
		isLocal := func(name string) bool { return strings.EqualFold(state.Hosts[name].Address, machine) }
		if slices.ContainsFunc(hosts, isLocal) {
			hosts = slices.DeleteFunc(hosts, func(name string) bool { return !isLocal(name) })
		}
		group.Attachment.AgentHost = chooseAgent(hosts, loads)
	}
}

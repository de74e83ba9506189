package shardmap

import (
	"fmt"
	"maps"
	"slices"
)

// PlanReplicasWithPrimary returns replicaCount replicas for a group of layoutID. The first is on primaryHost.
func (s *State) PlanReplicasWithPrimary(layoutID int, primaryHost string, replicaCount int) ([]Replica, error) {
	for _, group := range s.Groups {
		for _, replica := range group.Replicas {
			if s.Hosts[replica.Host] == nil {
				return nil, fmt.Errorf("host %s of shard %s is not in the configuration; add it", replica.Host, group.Name)
			}
		}
	}
	loads := s.measureLoads(layoutID, nil)
	primary := loads[primaryHost]
	candidates := slices.DeleteFunc(slices.Collect(maps.Values(loads)), func(load *hostLoad) bool { return load.host.Domain == primary.host.Domain })
	standbys, err := chooseReplicas(candidates, replicaCount-1)
	if err != nil {
		return nil, fmt.Errorf("its %d replicas need as many failure domains; add hosts", replicaCount)
	}
	return append([]Replica{{Host: primaryHost, Port: primary.nextPort}}, standbys...), nil
}

package shardmap

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
)

// hostLoad counts the instances of one host. The layout's own are balanced
// first, because the other layout's are deleted after the move.
type hostLoad struct {
	host                                   *Host
	layoutPrimaryCount, layoutReplicaCount int
	primaryCount, replicaCount             int
	nextPort                               int
	// replicaLimit is the number of the layout's replicas that the disk has space for.
	replicaLimit float64
	// linkCounts has, by host, the number of standbys there that stream from this host's primaries of the layout.
	linkCounts map[string]int
}

// computeOverflow returns by how much one more replica would exceed replicaLimit.
func (l *hostLoad) computeOverflow() float64 {
	return max(float64(l.layoutReplicaCount+1)-l.replicaLimit, 0)
}

// PlanGroups returns a new group for each shard of layout that has none. The
// replicas of a group are in different failure domains, and primaries are spread evenly over the hosts, and then over the domains.
func (s *State) PlanGroups(layout *Layout) ([]*Group, error) {
	if s.Map == nil || s.Map.Move == nil || s.Map.Move.Target.ID != layout.ID {
		return s.PlanLimitedGroups(layout, nil)
	}
	if s.Map.Move.AttachedGroups != nil {
		return slices.DeleteFunc(slices.Clone(s.Map.Move.AttachedGroups), func(group *Group) bool { return s.Groups[group.Name] != nil }), nil
	}
	return s.PlanLimitedGroups(layout, s.Map.Move.ReplicaLimits)
}

// PlanLimitedGroups is PlanGroups for managed groups. A host in replicaLimits gets more
// than that many replicas of layout only if every other candidate would exceed its own limit as much.
func (s *State) PlanLimitedGroups(layout *Layout, replicaLimits map[string]float64) ([]*Group, error) {
	if s.Settings == nil {
		return nil, errors.New("the cluster is not initialized; run `pgrekey cluster init`")
	}
	loads := s.measureLoads(layout.ID, replicaLimits)
	maps.DeleteFunc(loads, func(name string, _ *hostLoad) bool { return !layout.allowsHost(name) })
	var groups []*Group
	for _, shard := range layout.Shards {
		if s.Groups[shard] != nil {
			continue
		}
		replicas, err := chooseReplicas(slices.Collect(maps.Values(loads)), s.Settings.ReplicaCount)
		if err != nil {
			return nil, err
		}
		groups = append(groups, &Group{
			Name: shard, LayoutID: layout.ID, Replicas: replicas, OriginStoreID: s.Settings.StoreID, Term: 1, LastTimeline: 1,
			Libraries: layout.Libraries,
		})
		addLinks(loads, groups[len(groups)-1])
	}
	return groups, nil
}

func (s *State) measureLoads(layoutID int, replicaLimits map[string]float64) map[string]*hostLoad {
	loads := map[string]*hostLoad{}
	for name, host := range s.Hosts {
		loads[name] = &hostLoad{host: host, nextPort: host.FirstPostgresPort, replicaLimit: math.Inf(1), linkCounts: map[string]int{}}
		if limit, isLimited := replicaLimits[name]; isLimited {
			loads[name].replicaLimit = limit
		}
	}
	for _, group := range s.Groups {
		for index, replica := range group.Replicas {
			loads[replica.Host].addReplica(replica.Port, s.FindLayoutID(group) == layoutID, index == group.PrimaryIndex)
		}
		if learner, exists := group.GetLearner(); exists {
			loads[learner.Host].addReplica(learner.Port, s.FindLayoutID(group) == layoutID, false)
		}
		if s.FindLayoutID(group) == layoutID {
			addLinks(loads, group)
		}
	}
	return loads
}

// PlanSuccessor returns a replica to replace the one at replicaIndex, on the least loaded of
// candidateHosts that shares no failure domain with the group's other replicas. It prefers the Layout.Hosts of the group.
func (s *State) PlanSuccessor(group *Group, replicaIndex int, candidateHosts []string) (Replica, error) {
	var usedDomains []string
	for index, replica := range group.Replicas {
		if index != replicaIndex {
			usedDomains = append(usedDomains, s.Hosts[replica.Host].Domain)
		}
	}
	candidates := slices.DeleteFunc(slices.Collect(maps.Values(s.measureLoads(s.FindLayoutID(group), nil))), func(load *hostLoad) bool {
		return !slices.Contains(candidateHosts, load.host.Name) || slices.Contains(usedDomains, load.host.Domain) ||
			group.FindReplicaIndex(load.host.Name) >= 0
	})
	if len(candidates) == 0 {
		return Replica{}, fmt.Errorf("its other replicas are in the failure domains %v, and none of the hosts %v is in another; "+
			"add a host and start its agent", usedDomains, candidateHosts)
	}
	chosen := slices.MinFunc(s.preferLayoutHosts(group, candidates), compareReplicaCounts)
	return Replica{Host: chosen.host.Name, Port: chosen.nextPort}, nil
}

func compareReplicaCounts(a, b *hostLoad) int {
	return cmp.Or(cmp.Compare(a.layoutReplicaCount, b.layoutReplicaCount), cmp.Compare(a.replicaCount, b.replicaCount),
		cmp.Compare(a.host.Name, b.host.Name))
}

// chooseReplicas returns the replicas of one group, the primary first, and adds them to candidates' loads.
// Networks limit the rate between two hosts, so a primary's standbys prefer hosts that receive no WAL from its own yet.
// They then leave the hosts with the fewest primaries to the next groups.
func chooseReplicas(candidates []*hostLoad, replicaCount int) ([]Replica, error) {
	var replicas []Replica
	var linkCounts map[string]int
	domainPrimaryCounts := map[string]int{}
	for _, load := range candidates {
		domainPrimaryCounts[load.host.Domain] += load.layoutPrimaryCount
	}
	for index := range replicaCount {
		if len(candidates) == 0 {
			return nil, fmt.Errorf("%d replicas need %[1]d failure domains, but the hosts are in %d; add hosts or lower --replicas",
				replicaCount, index)
		}
		chosen := slices.MinFunc(candidates, func(a, b *hostLoad) int {
			order := cmp.Compare(a.computeOverflow(), b.computeOverflow())
			if index == 0 {
				order = cmp.Or(order, cmp.Compare(a.layoutPrimaryCount, b.layoutPrimaryCount),
					cmp.Compare(domainPrimaryCounts[a.host.Domain], domainPrimaryCounts[b.host.Domain]), cmp.Compare(a.primaryCount, b.primaryCount))
			} else {
				order = cmp.Or(order, cmp.Compare(a.layoutReplicaCount, b.layoutReplicaCount), cmp.Compare(a.replicaCount, b.replicaCount),
					cmp.Compare(linkCounts[a.host.Name], linkCounts[b.host.Name]), cmp.Compare(b.layoutPrimaryCount, a.layoutPrimaryCount))
			}
			return cmp.Or(order, compareReplicaCounts(a, b))
		})
		replicas = append(replicas, Replica{Host: chosen.host.Name, Port: chosen.nextPort})
		chosen.addReplica(chosen.nextPort, true, index == 0)
		if index == 0 {
			linkCounts = chosen.linkCounts
		}
		candidates = slices.DeleteFunc(candidates, func(load *hostLoad) bool { return load.host.Domain == chosen.host.Domain })
	}
	return replicas, nil
}

func addLinks(loads map[string]*hostLoad, group *Group) {
	for _, replica := range group.Replicas {
		loads[group.GetPrimary().Host].linkCounts[replica.Host]++
	}
}

func (l *hostLoad) addReplica(port int, isInLayout, isPrimary bool) {
	l.nextPort = max(l.nextPort, port+1)
	l.replicaCount++
	if isPrimary {
		l.primaryCount++
	}
	if isInLayout {
		l.layoutReplicaCount++
		if isPrimary {
			l.layoutPrimaryCount++
		}
	}
}

// WasGroupDeleted reports whether shard is of a layout that this cluster created, and has no
// group. It is false for the shards of a cluster whose state was lost, so that their data is kept.
// It is also false while the map has the shard or is stale: an old state can precede the creation of the group.
func (s *State) WasGroupDeleted(shard string) bool {
	layoutID, isValid := ParseLayoutID(shard)
	return isValid && s.Map != nil && layoutID <= s.Map.LastLayoutID && s.Groups[shard] == nil &&
		s.Map.StaleReason == "" && !slices.Contains(s.Map.ListShards(), shard)
}

// ParseLayoutID returns the first argument of the FormatShardName call that has returned shard.
func ParseLayoutID(shard string) (layoutID int, isValid bool) {
	layoutID, shardIndex := ParseShardName(shard)
	return layoutID, shard == FormatShardName(layoutID, shardIndex)
}

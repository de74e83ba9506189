package shardmap

import (
	"cmp"
	"maps"
	"slices"
)

// layoutHost is the key by which primaries are counted. Each layout is balanced by itself, because one of them is deleted after a move.
type layoutHost struct {
	layoutID int
	host     string
}

// primaryPlacement has the host of each managed group's primary.
type primaryPlacement struct {
	// groups is ordered by name.
	groups []*Group
	hosts  map[string]string
	counts map[layoutHost]int
	// findLayoutID is State.FindLayoutID.
	findLayoutID func(*Group) int
}

func (s *State) readPrimaryPlacement() *primaryPlacement {
	placement := &primaryPlacement{hosts: map[string]string{}, counts: map[layoutHost]int{}, findLayoutID: s.FindLayoutID}
	for _, name := range slices.Sorted(maps.Keys(s.Groups)) {
		if group := s.Groups[name]; group.Attachment == nil {
			placement.groups, placement.hosts[name] = append(placement.groups, group), group.GetPrimary().Host
			placement.counts[layoutHost{placement.findLayoutID(group), group.GetPrimary().Host}]++
		}
	}
	return placement
}

func (p *primaryPlacement) movePrimary(group *Group, host string) {
	p.counts[layoutHost{p.findLayoutID(group), p.hosts[group.Name]}]--
	p.counts[layoutHost{p.findLayoutID(group), host}]++
	p.hosts[group.Name] = host
}

// ChooseStandbys returns, for each of the managed shards that has a standby, the standby's host that has the fewest primaries by then.
func (s *State) ChooseStandbys(shards []string) map[string]string {
	placement, chosenHosts := s.readPrimaryPlacement(), map[string]string{}
	for _, group := range placement.groups {
		if len(group.Replicas) == 1 || !slices.Contains(shards, group.Name) {
			continue
		}
		standbys := slices.Delete(slices.Clone(group.Replicas), group.PrimaryIndex, group.PrimaryIndex+1)
		chosenHosts[group.Name] = slices.MinFunc(standbys, func(a, b Replica) int {
			return cmp.Compare(placement.counts[layoutHost{placement.findLayoutID(group), a.Host}], placement.counts[layoutHost{placement.findLayoutID(group), b.Host}])
		}).Host
		placement.movePrimary(group, chosenHosts[group.Name])
	}
	return chosenHosts
}

// GetFailbackHost returns the host of the replica at FailbackIndex, or "".
func (g *Group) GetFailbackHost() string {
	if g.FailbackIndex == nil {
		return ""
	}
	return g.Replicas[*g.FailbackIndex].Host
}

// ListFailbacks returns the groups of which any one would spread the primaries more evenly by a switchover to its failback host.
func (s *State) ListFailbacks() (groups []*Group) {
	placement := s.readPrimaryPlacement()
	for _, group := range placement.groups {
		host, primaryCount := group.GetFailbackHost(), placement.counts[layoutHost{s.FindLayoutID(group), group.GetPrimary().Host}]
		if host != "" && placement.counts[layoutHost{s.FindLayoutID(group), host}] <= primaryCount-2 {
			groups = append(groups, group)
		}
	}
	return groups
}

// PlanSpread returns, by shard, the new host of each primary that must move so that no host has more primaries of a layout than it has to.
func (s *State) PlanSpread() map[string]string {
	placement := s.readPrimaryPlacement()
	for isImproved := true; isImproved; {
		isImproved = false
		for _, group := range placement.groups {
			isImproved = placement.shedPrimary(layoutHost{placement.findLayoutID(group), placement.hosts[group.Name]}) || isImproved
		}
	}
	maps.DeleteFunc(placement.hosts, func(shard, host string) bool { return s.Groups[shard].GetPrimary().Host == host })
	return placement.hosts
}

// shedPrimary applies the shortest chain of switchovers that takes a primary from source and gives
// one to a host with at least two fewer, and reports whether there is one. Without any, the spread is optimal.
func (p *primaryPlacement) shedPrimary(source layoutHost) bool {
	// arrivals has, for each host that the search has reached, the group whose primary would move there.
	arrivals := map[string]*Group{source.host: nil}
	for queue := []string{source.host}; len(queue) > 0; queue = queue[1:] {
		if host := queue[0]; p.counts[layoutHost{source.layoutID, host}] <= p.counts[source]-2 {
			for group := arrivals[host]; group != nil; group = arrivals[host] {
				previousHost := p.hosts[group.Name]
				p.movePrimary(group, host)
				host = previousHost
			}
			return true
		}
		for _, group := range p.groups {
			if p.findLayoutID(group) != source.layoutID || p.hosts[group.Name] != queue[0] {
				continue
			}
			for _, replica := range group.Replicas {
				if _, isReached := arrivals[replica.Host]; !isReached {
					arrivals[replica.Host], queue = group, append(queue, replica.Host)
				}
			}
		}
	}
	return false
}

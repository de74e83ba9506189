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

// layoutDomain is layoutHost for a failure domain.
type layoutDomain struct {
	layoutID int
	domain   string
}

// primaryPlacement has the host of each managed group's primary.
type primaryPlacement struct {
	// groups is ordered by name.
	groups []*Group
	hosts  map[string]string
	counts map[layoutHost]int
	// domains has the failure domain of each host.
	domains      map[string]string
	domainCounts map[layoutDomain]int
	// findLayoutID is State.FindLayoutID.
	findLayoutID func(*Group) int
}

func (s *State) readPrimaryPlacement() *primaryPlacement {
	placement := &primaryPlacement{
		hosts: map[string]string{}, counts: map[layoutHost]int{}, domains: map[string]string{}, domainCounts: map[layoutDomain]int{},
		findLayoutID: s.FindLayoutID,
	}
	for name, host := range s.Hosts {
		placement.domains[name] = host.Domain
	}
	for _, name := range slices.Sorted(maps.Keys(s.Groups)) {
		if group := s.Groups[name]; group.Attachment == nil {
			placement.groups, placement.hosts[name] = append(placement.groups, group), group.GetPrimary().Host
			placement.addPrimaries(group, group.GetPrimary().Host, 1)
		}
	}
	return placement
}

func (p *primaryPlacement) addPrimaries(group *Group, host string, count int) {
	p.counts[layoutHost{p.findLayoutID(group), host}] += count
	p.domainCounts[layoutDomain{p.findLayoutID(group), p.domains[host]}] += count
}

func (p *primaryPlacement) movePrimary(group *Group, host string) {
	p.addPrimaries(group, p.hosts[group.Name], -1)
	p.addPrimaries(group, host, 1)
	p.hosts[group.Name] = host
}

// subtractCounts returns how many more primaries of a layout first has than second, and the same for their domains.
func (p *primaryPlacement) subtractCounts(layoutID int, first, second string) (hostDifference, domainDifference int) {
	return p.counts[layoutHost{layoutID, first}] - p.counts[layoutHost{layoutID, second}],
		p.domainCounts[layoutDomain{layoutID, p.domains[first]}] - p.domainCounts[layoutDomain{layoutID, p.domains[second]}]
}

// improvesSpread reports whether moving a primary from source to target makes the hosts' counts more even,
// or leaves them as even and makes those of the domains more even.
func (p *primaryPlacement) improvesSpread(layoutID int, source, target string) bool {
	hostDifference, domainDifference := p.subtractCounts(layoutID, source, target)
	return hostDifference >= 2 || hostDifference == 1 && domainDifference >= 2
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
			return cmp.Or(placement.subtractCounts(s.FindLayoutID(group), a.Host, b.Host))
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
		if host := group.GetFailbackHost(); host != "" && placement.improvesSpread(s.FindLayoutID(group), group.GetPrimary().Host, host) {
			groups = append(groups, group)
		}
	}
	return groups
}

// PlanSpread returns, by shard, the new host of each primary that must move so that no host has more primaries of a layout than it has to.
// Among such placements, it prefers those that are more even over the failure domains.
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
// one to a host for which improvesSpread holds, and reports whether there is one. Without any, the spread over the hosts is optimal.
func (p *primaryPlacement) shedPrimary(source layoutHost) bool {
	// arrivals has, for each host that the search has reached, the group whose primary would move there.
	arrivals := map[string]*Group{source.host: nil}
	for queue := []string{source.host}; len(queue) > 0; queue = queue[1:] {
		if host := queue[0]; p.improvesSpread(source.layoutID, source.host, host) {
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

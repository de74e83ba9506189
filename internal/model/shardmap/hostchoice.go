package shardmap

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// ValidateHosts returns an error unless names is a valid Layout.Hosts for shards of replicaCount replicas.
func (s *State) ValidateHosts(names []string, replicaCount int) error {
	domains := map[string]bool{}
	for index, name := range names {
		if s.Hosts[name] == nil {
			return fmt.Errorf("--hosts has the unknown host %q; use some of %s, or start its agent",
				name, strings.Join(slices.Sorted(maps.Keys(s.Hosts)), ", "))
		}
		if slices.Contains(names[:index], name) {
			return fmt.Errorf("--hosts has %q twice", name)
		}
		domains[s.Hosts[name].Domain] = true
	}
	if len(names) > 0 && len(domains) < replicaCount {
		return fmt.Errorf("%d replicas need %[1]d failure domains, but the hosts of --hosts are in %d; add hosts", replicaCount, len(domains))
	}
	return nil
}

// MatchesHosts reports whether names is empty, or is Hosts in any order.
func (l *Layout) MatchesHosts(names []string) bool {
	return len(names) == 0 || slices.Equal(slices.Sorted(slices.Values(names)), slices.Sorted(slices.Values(l.Hosts)))
}

func (l *Layout) allowsHost(name string) bool {
	return l == nil || len(l.Hosts) == 0 || slices.Contains(l.Hosts, name)
}

// preferLayoutHosts returns the candidates that the layout of group allows or, if there is none, all of them.
func (s *State) preferLayoutHosts(group *Group, candidates []*hostLoad) []*hostLoad {
	if s.Map == nil {
		return candidates
	}
	layout := s.Map.FindLayout(group.Name)
	allowed := slices.DeleteFunc(slices.Clone(candidates), func(load *hostLoad) bool { return !layout.allowsHost(load.host.Name) })
	if len(allowed) == 0 {
		return candidates
	}
	return allowed
}

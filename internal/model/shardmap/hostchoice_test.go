package shardmap_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// createStateWithDomains puts each host in the failure domain of its first letter.
func createStateWithDomains(names ...string) *shardmap.State {
	state := &shardmap.State{Hosts: map[string]*shardmap.Host{}, Settings: &shardmap.Settings{ReplicaCount: 2}}
	for _, name := range names {
		state.Hosts[name] = &shardmap.Host{Name: name, Domain: name[:1]}
	}
	return state
}

func TestState_ValidateHosts(t *testing.T) {
	t.Parallel()
	state := createStateWithDomains("a1", "a2", "b1")
	require.NoError(t, state.ValidateHosts(nil, 2))
	require.NoError(t, state.ValidateHosts([]string{"b1", "a2"}, 2))
	require.ErrorContains(t, state.ValidateHosts([]string{"a1", "B1"}, 2), `unknown host "B1"; use some of a1, a2, b1`)
	require.ErrorContains(t, state.ValidateHosts([]string{"a1", "b1", "a1"}, 2), `"a1" twice`)
	require.ErrorContains(t, state.ValidateHosts([]string{"a1", "a2"}, 2), "2 replicas need 2 failure domains")
}

func TestState_PlacesReplicasOnTheHostsOfTheLayout(t *testing.T) {
	t.Parallel()
	state := createStateWithDomains("a0", "a1", "a2", "b0", "b1", "b2")
	layout := &shardmap.Layout{ID: 1, Shards: []string{"first", "second"}, Hosts: []string{"a1", "a2", "b1", "b2"}}
	groups, err := state.PlanGroups(layout)
	require.NoError(t, err)
	state.Map, state.Groups = &shardmap.Map{Current: layout}, map[string]*shardmap.Group{}
	var usedHosts []string
	for _, group := range groups {
		state.Groups[group.Name] = group
		usedHosts = append(usedHosts, group.Replicas[0].Host, group.Replicas[1].Host)
	}
	require.ElementsMatch(t, layout.Hosts, usedHosts)

	for expected, candidates := range map[string][]string{"a2": {"a0", "a2"}, "a0": {"a0"}} {
		successor, err := state.PlanSuccessor(groups[0], groups[0].FindReplicaIndex("a1"), candidates)
		require.NoError(t, err)
		require.Equal(t, expected, successor.Host)
	}
}

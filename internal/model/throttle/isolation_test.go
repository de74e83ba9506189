package throttle_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/throttle"
)

func TestChooseProbeTargets(t *testing.T) {
	t.Parallel()
	// Each letter is a host. The old shard's replicas are on a, b and c, and host A is on the machine of a.
	for _, test := range []struct {
		newHosts, scanningHosts string
		movedRanges             []int
		expected                bool
	}{
		{"def", "b", nil, true},
		{"def", "bd", nil, true},
		{"bef", "b", nil, true},
		{"def", "a", nil, false},
		{"def", "bc", nil, false},
		{"cef", "b", nil, false},
		{"Aef", "b", nil, false},
		{"def", "b", []int{0}, false},
		{"def", "ae", []int{0, 1}, true},
		{"def", "ad", []int{0, 1}, false},
	} {
		target := &shardmap.Layout{Shards: []string{"new"}, LowerBounds: make([]keyspace.ID, 2), RangeShards: make([]int, 2)}
		state := &shardmap.State{Hosts: map[string]*shardmap.Host{}, Groups: map[string]*shardmap.Group{}, Map: &shardmap.Map{
			Current: &shardmap.Layout{Shards: []string{"old"}},
			Move:    &shardmap.Move{Target: target, Moved: shardmap.NewRangeSet(2, test.movedRanges...)},
		}}
		machineIDs := map[string]string{}
		for shard, hosts := range map[string]string{"old": "abc", "new": test.newHosts} {
			group := &shardmap.Group{}
			for name := range strings.SplitSeq(hosts, "") {
				state.Hosts[name], machineIDs[name] = &shardmap.Host{Name: name, Address: name}, strings.ToLower(name)
				group.Replicas = append(group.Replicas, shardmap.Replica{Host: name})
			}
			state.Groups[shard] = group
		}
		host, shard := "a", "old"
		if len(test.movedRanges) == 2 {
			host, shard = "d", "new"
		}
		require.Equal(t, throttle.ProbeTarget{Shard: shard, IsIsolated: test.expected},
			throttle.ChooseProbeTargets(state, machineIDs, strings.Split(test.scanningHosts, ""))[host], "%+v", test)
	}
}

func TestChooseProbeTargets_ScannedPrimary(t *testing.T) {
	t.Parallel()
	state := &shardmap.State{Hosts: map[string]*shardmap.Host{}, Groups: map[string]*shardmap.Group{}, Map: &shardmap.Map{
		Current: &shardmap.Layout{Shards: []string{"abc", "def", "gbc", "gdf"}},
		Move: &shardmap.Move{
			Target: &shardmap.Layout{Shards: []string{"xyz"}, LowerBounds: make([]keyspace.ID, 1), RangeShards: make([]int, 1)},
			Moved:  shardmap.NewRangeSet(1),
		},
	}}
	machineIDs := map[string]string{}
	for _, shard := range []string{"abc", "def", "gbc", "gdf", "xyz"} { // Each letter is the host of a replica.
		state.Groups[shard] = &shardmap.Group{}
		for name := range strings.SplitSeq(shard, "") {
			state.Hosts[name], machineIDs[name] = &shardmap.Host{Name: name, Address: name}, name
			state.Groups[shard].Replicas = append(state.Groups[shard].Replicas, shardmap.Replica{Host: name})
		}
	}
	require.Equal(t, map[string]throttle.ProbeTarget{"a": {Shard: "abc", IsIsolated: true}, "d": {Shard: "def"}, "g": {Shard: "gdf"}},
		throttle.ChooseProbeTargets(state, machineIDs, []string{"b", "d", "f"}))
}

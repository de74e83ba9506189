package shardmap_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestState_PlanGroups(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		domainCount := rapid.IntRange(1, 5).Draw(t, "domainCount")
		state := &shardmap.State{
			Settings: &shardmap.Settings{ReplicaCount: rapid.IntRange(1, domainCount).Draw(t, "replicaCount")},
			Groups:   map[string]*shardmap.Group{}, Hosts: map[string]*shardmap.Host{},
		}
		for index := range rapid.IntRange(domainCount, 12).Draw(t, "hostCount") {
			name := fmt.Sprint("host", index)
			state.Hosts[name] = &shardmap.Host{Name: name, Domain: fmt.Sprint(index % domainCount), FirstPostgresPort: 7500}
		}
		isEndpointUsed := map[shardmap.Replica]bool{}
		for layoutID := 1; layoutID <= 2; layoutID++ {
			layout := &shardmap.Layout{ID: layoutID}
			for shardIndex := range rapid.IntRange(1, 40).Draw(t, "shardCount") {
				layout.Shards = append(layout.Shards, shardmap.FormatShardName(layoutID, shardIndex))
			}
			groups, err := state.PlanGroups(layout)
			require.NoError(t, err)
			require.Len(t, groups, len(layout.Shards))
			primaryCounts := map[string]int{}
			for _, group := range groups {
				state.Groups[group.Name] = group
				primaryCounts[group.GetPrimary().Host]++
				domains := map[string]bool{}
				for _, replica := range group.Replicas {
					require.False(t, isEndpointUsed[replica])
					isEndpointUsed[replica], domains[state.Hosts[replica.Host].Domain] = true, true
				}
				require.Len(t, domains, state.Settings.ReplicaCount)
			}
			for name := range state.Hosts {
				require.InDelta(t, float64(len(groups))/float64(len(state.Hosts)), primaryCounts[name], 0.999)
			}
			groups, err = state.PlanGroups(layout)
			require.NoError(t, err)
			require.Empty(t, groups)
		}
	})
}

func TestState_PlanGroups_SpreadsReplicationConnections(t *testing.T) {
	t.Parallel()
	for shardCount, hostCount := range map[int]int{16: 12, 64: 48, 256: 192} {
		state := &shardmap.State{Settings: &shardmap.Settings{ReplicaCount: 3}, Hosts: map[string]*shardmap.Host{}}
		for index := range hostCount {
			name := fmt.Sprint("host", index)
			state.Hosts[name] = &shardmap.Host{Name: name, Domain: name}
		}
		layout := &shardmap.Layout{ID: 1}
		for index := range shardCount {
			layout.Shards = append(layout.Shards, shardmap.FormatShardName(layout.ID, index))
		}
		groups, err := state.PlanGroups(layout)
		require.NoError(t, err)
		replicaCounts, isConnected := map[string]int{}, map[[2]string]bool{}
		for _, group := range groups {
			for index, replica := range group.Replicas {
				replicaCounts[replica.Host]++
				link := [2]string{group.GetPrimary().Host, replica.Host}
				require.False(t, isConnected[link], "%d shards: %v", shardCount, link)
				isConnected[link] = index > 0
			}
		}
		for name := range state.Hosts {
			require.Equal(t, 3*shardCount/hostCount, replicaCounts[name], name)
		}
	}
}

func TestState_PlanLimitedGroups(t *testing.T) {
	t.Parallel()
	state := &shardmap.State{Settings: &shardmap.Settings{ReplicaCount: 3}, Hosts: map[string]*shardmap.Host{}}
	layout := &shardmap.Layout{ID: 2}
	for index := range 12 {
		name := fmt.Sprint("host", index)
		state.Hosts[name] = &shardmap.Host{Name: name, Domain: fmt.Sprint(index % 3)}
		layout.Shards = append(layout.Shards, shardmap.FormatShardName(layout.ID, index))
	}
	// The disks of domain 2 together have space for only 8 of its 12 replicas.
	limits := map[string]float64{"host0": 0.5, "host1": 1.9, "host2": 1, "host5": 1, "host8": 3, "host11": 3}
	state.Map = &shardmap.Map{Move: &shardmap.Move{Target: layout, ReplicaLimits: limits}}
	groups, err := state.PlanGroups(layout)
	require.NoError(t, err)
	counts := map[string]int{}
	for _, group := range groups {
		for _, replica := range group.Replicas {
			counts[replica.Host]++
		}
	}
	for name, expected := range map[string]int{
		"host0": 0, "host3": 4, "host6": 4, "host1": 1, "host2": 2, "host5": 2, "host8": 4, "host11": 4,
	} {
		require.Equal(t, expected, counts[name], name)
	}
}

func TestState_WasGroupDeleted(t *testing.T) {
	t.Parallel()
	state := &shardmap.State{Groups: map[string]*shardmap.Group{"shard2_000": {}}}
	require.False(t, state.WasGroupDeleted("shard1_000"), "the state may have been lost")
	state.Map = &shardmap.Map{LastLayoutID: 2, Current: &shardmap.Layout{Shards: []string{"shard2_001"}}}
	require.True(t, state.WasGroupDeleted("shard1_000"))
	require.False(t, state.WasGroupDeleted("shard2_001"), "its group may not be created yet")
	for _, name := range []string{"shard2_000", "shard3_000", "shard1_000.backup", "lost+found"} {
		require.False(t, state.WasGroupDeleted(name), name)
	}
}

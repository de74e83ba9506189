package maprestore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/maprestore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestRestoreBackupGroups_AssignsDistinctPortsAndHigherTerms(t *testing.T) {
	t.Parallel()
	state := &shardmap.State{Hosts: map[string]*shardmap.Host{}, Groups: map[string]*shardmap.Group{}}
	for _, name := range []string{"a", "b", "c"} {
		state.Hosts[name] = &shardmap.Host{Name: name, Domain: name, FirstPostgresPort: 100}
	}
	backups := func(shard string) *maprestore.Inventory {
		return &maprestore.Inventory{Backups: map[string]maprestore.Backup{shard: {ReplicaCount: 3, Timeline: 4}}}
	}
	inventories := map[string]*maprestore.Inventory{"b": backups("shard1_000"), "c": backups("shard1_001")}
	groups, err := maprestore.RestoreBackupGroups(state, inventories)
	require.NoError(t, err)
	require.Len(t, groups, 2)
	require.Equal(t, shardmap.Replica{Host: "b", Port: 100}, groups[0].GetPrimary())
	require.ElementsMatch(t, []shardmap.Replica{{Host: "a", Port: 101}, {Host: "b", Port: 101}, {Host: "c", Port: 101}}, groups[1].Replicas)

	stored := &maprestore.Copy{Groups: map[string]maprestore.GroupCopy{"shard1_000": {Term: 2 * maprestore.CounterIncrement}}}
	groups[0].Term = stored.ComputeBackupTerm(groups[0])
	require.EqualValues(t, 3*maprestore.CounterIncrement, groups[0].Term)
	require.Zero(t, stored.ComputeBackupTerm(groups[0]))

	state.Hosts["a"].Domain = "b"
	_, err = maprestore.RestoreBackupGroups(state, inventories)
	require.ErrorContains(t, err, "3 replicas need as many failure domains")
}

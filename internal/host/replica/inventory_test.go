package replica

import (
	"context"
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func buildState(storeID, originStoreID string, shards ...string) *shardmap.State {
	state := &shardmap.State{
		Map:      &shardmap.Map{LastLayoutID: 1, Current: &shardmap.Layout{Shards: shards}},
		Settings: &shardmap.Settings{StoreID: storeID}, Groups: map[string]*shardmap.Group{},
	}
	for _, shard := range shards {
		state.Groups[shard] = &shardmap.Group{Name: shard, OriginStoreID: originStoreID, Replicas: []shardmap.Replica{{Host: "host"}}}
	}
	return state
}

func TestManager_DeletesOnlyWhatItsOwnStoreHasDeleted(t *testing.T) {
	t.Parallel()
	const first, second = "shard1_000", "shard1_001"
	node := &config.Node{Cluster: &config.Cluster{DataDirectory: t.TempDir()}, Name: "host"}
	require.NoError(t, os.Mkdir(node.GetDirectory(), 0o700))
	stoppedCtx, cancel := context.WithCancel(t.Context())
	cancel()
	// Each call is a new process, which has only the file of its predecessor.
	runAgent := func(state *shardmap.State) *inventory {
		manager := NewManager(Options{Node: node, View: shardmap.NewView(state), Logger: slog.New(slog.DiscardHandler)})
		manager.inventory.recordGroups()
		require.NoError(t, manager.deleteUnusedInstances())
		manager.inventory.removeObsoleteRecords()
		manager.inventory.writeChanges(stoppedCtx)
		return manager.inventory
	}
	getPath := runAgent(buildState("lost", "lost", first, second)).getInstancePath
	for _, shard := range []string{first, second} {
		require.NoError(t, os.MkdirAll(getPath(shard), 0o700))
	}

	unrelated := buildState("unrelated", "unrelated", first)
	require.ErrorContains(t, runAgent(unrelated).checkOrigin(unrelated.Groups[first]), "has data of another cluster")
	runAgent(buildState("unrelated", "unrelated"))
	restored := buildState("restored", "lost", first)
	require.NoError(t, runAgent(restored).checkOrigin(restored.Groups[first]))
	require.DirExists(t, getPath(first))

	runAgent(buildState("restored", "lost"))
	require.NoDirExists(t, getPath(first))
	require.DirExists(t, getPath(second))
	require.NoError(t, runAgent(unrelated).checkOrigin(unrelated.Groups[first]))
}

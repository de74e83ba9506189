package etcdstore_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore/etcdstoretest"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// startEmptyMember starts the controller of node without data. Its peer port is new, because Member.Close does not wait for that listener.
func startEmptyMember(t *testing.T, node *config.Node) *etcdstore.Member {
	t.Helper()
	node.DataDirectory = t.TempDir()
	node.Controllers[0].EtcdPeerPort++
	member, err := etcdstore.NewMember(node, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, member.Start(t.Context()))
	return member
}

func initializeStore(t *testing.T, store *etcdstore.Store, updateCount int) {
	t.Helper()
	require.NoError(t, store.PutSettings(t.Context(), shardmap.Settings{ReplicaCount: 1, Database: "app"}))
	for _, name := range []string{"managed", "retired"} {
		require.NoError(t, store.PutGroup(t.Context(), &shardmap.Group{Name: name}))
	}
	for range updateCount {
		_, err := store.UpdateMap(t.Context(), incrementLayoutID)
		require.NoError(t, err)
	}
}

func TestStore_SurvivorFollowsOnlyARestoredStore(t *testing.T) {
	t.Parallel()
	node := etcdstoretest.CreateNode(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	member := startEmptyMember(t, node)
	initializeStore(t, member.GetStore(), 10)
	survivor := openStore(t, node)
	view, err := survivor.Watch(ctx)
	require.NoError(t, err)
	lost := view.GetState()
	requireLostState := func() {
		t.Helper()
		_, err := survivor.UpdateMap(ctx, incrementLayoutID)
		require.ErrorIs(t, err, etcdstore.ErrStateLost)
		_, err = survivor.LoadState(ctx)
		require.ErrorIs(t, err, etcdstore.ErrStateLost)
		require.Same(t, lost.Map, view.GetState().Map)
		require.Len(t, view.GetState().Groups, 2)
	}

	// Another cluster reaches the same revisions, and then higher ones.
	member.Close()
	member = startEmptyMember(t, node)
	requireLostState()
	for range 2 {
		initializeStore(t, member.GetStore(), 10)
		requireLostState()
	}

	member.Close()
	member = startEmptyMember(t, node)
	defer member.Close()
	require.NoError(t, member.GetStore().BeginRestore(ctx, *lost.Settings, []*shardmap.Group{{Name: "managed", Term: 100}}))
	_, err = view.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Groups["managed"].Term == 100 })
	require.NoError(t, err)
	requireLostState()
	_, err = survivor.UpdateGroup(ctx, "managed", func(*shardmap.Group) error { return nil })
	require.NoError(t, err, "an election precedes the map")

	require.NoError(t, member.GetStore().FinishRestore(ctx, &shardmap.Map{Epoch: 100}, nil))
	restored, err := view.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Map.Epoch == 100 })
	require.NoError(t, err)
	require.Len(t, restored.Groups, 1)
	written, err := survivor.UpdateMap(ctx, incrementLayoutID)
	require.NoError(t, err)
	require.EqualValues(t, 101, written.Epoch)
	require.ErrorContains(t, member.GetStore().FinishRestore(ctx, &shardmap.Map{Epoch: 100}, nil), "another command")
}

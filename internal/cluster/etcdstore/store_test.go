package etcdstore_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore/etcdstoretest"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	mapKey        = "/pgrekey/state/map"
	definitionKey = "/pgrekey/state/map-definition"
)

func openClient(t *testing.T, node *config.Node) *clientv3.Client {
	t.Helper()
	client, err := clientv3.New(clientv3.Config{
		Endpoints: []string{node.Controllers[0].FormatEtcdClientAddress()}, TLS: node.Credentials.BuildClientTLSConfig(), Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithAuthority(auth.ServerName)},
	})
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func openStore(t *testing.T, node *config.Node) *etcdstore.Store {
	t.Helper()
	store, err := etcdstore.Open(node, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func incrementLayoutID(shardMap *shardmap.Map) error {
	shardMap.LastLayoutID++
	return nil
}

func TestStore_UpdateMap(t *testing.T) {
	t.Parallel()
	store, node := etcdstoretest.StartStore(t)
	const writerCount, updateCount = 4, 20
	var group errgroup.Group
	for range writerCount {
		writer := openStore(t, node)
		for range updateCount {
			group.Go(func() error {
				_, err := writer.UpdateMap(t.Context(), incrementLayoutID)
				return err
			})
		}
	}
	require.NoError(t, group.Wait())

	// The store's cached map is stale, so the first call of the function fails.
	errUnexpected := errors.New("unexpected map")
	requireAllUpdates := func(shardMap *shardmap.Map) error {
		if shardMap.LastLayoutID != writerCount*updateCount || shardMap.Epoch != writerCount*updateCount+1 {
			return errUnexpected
		}
		return nil
	}
	_, err := store.UpdateMap(t.Context(), requireAllUpdates)
	require.NoError(t, err)
	_, err = store.UpdateMap(t.Context(), requireAllUpdates)
	require.ErrorIs(t, err, errUnexpected)
	state, err := store.LoadState(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, writerCount*updateCount+1, state.Map.Epoch)
}

func TestStore_Watch(t *testing.T) {
	t.Parallel()
	store, node := etcdstoretest.StartStore(t)
	ctx := t.Context()
	view, err := openStore(t, node).Watch(ctx)
	require.NoError(t, err)
	require.Nil(t, view.GetState().Map)

	require.NoError(t, store.PutSettings(ctx, shardmap.Settings{ReplicaCount: 1, Database: "app"}))
	require.NoError(t, store.PutHost(ctx, config.Host{Name: "host", FirstPostgresPort: 7500}))
	layout := &shardmap.Layout{ID: 1, Shards: []string{"a", "b"}}
	require.NoError(t, store.CreateGroups(ctx, layout))
	_, err = store.UpdateMap(ctx, incrementLayoutID)
	require.NoError(t, err)
	before, err := view.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Map != nil })
	require.NoError(t, err)
	require.Len(t, before.Groups, 2)

	require.NoError(t, store.CreateGroups(ctx, layout))
	require.NoError(t, store.DeleteGroup(ctx, "b"))
	after, err := view.WaitUntil(ctx, func(state *shardmap.State) bool { return len(state.Groups) == 1 })
	require.NoError(t, err)
	require.Same(t, before.Map, after.Map)
	require.Same(t, before.Groups["a"], after.Groups["a"])
	require.Len(t, before.Groups, 2)
	_, err = store.UpdateGroup(ctx, "b", func(*shardmap.Group) error { return nil })
	require.ErrorContains(t, err, "no replica group")
}

func TestStore_PutHost_WritesOnlyAChange(t *testing.T) {
	t.Parallel()
	store, node := etcdstoretest.StartStore(t)
	putHost := func(address string) *shardmap.Host {
		require.NoError(t, openStore(t, node).PutHost(t.Context(), config.Host{Name: "host", Address: address}))
		state, err := store.LoadState(t.Context())
		require.NoError(t, err)
		return state.Hosts["host"]
	}
	require.Same(t, putHost("10.0.0.1"), putHost("10.0.0.1"))
	require.Equal(t, "10.0.0.2", putHost("10.0.0.2").Address)
}

func TestStore_LoadState_RefusesOtherFormatVersion(t *testing.T) {
	t.Parallel()
	store, node := etcdstoretest.StartStore(t)
	_, err := openClient(t, node).Put(t.Context(), mapKey, `{"format_version": 99, "value": []}`)
	require.NoError(t, err)
	_, err = store.LoadState(t.Context())
	require.ErrorContains(t, err, "format version 99")
}

func TestStore_RaiseWatermarks(t *testing.T) {
	t.Parallel()
	store, _ := etcdstoretest.StartStore(t)
	low, high := shardmap.WALPosition{Timeline: 1, LSN: 9}, shardmap.WALPosition{Timeline: 2, LSN: 5}
	_, err := store.RaiseWatermarks(t.Context(), etcdstore.Watermarks{"a": high, "b": low, "deleted": low})
	require.NoError(t, err)
	merged, err := store.RaiseWatermarks(t.Context(), etcdstore.Watermarks{"a": low, "b": high})
	require.NoError(t, err)
	require.Equal(t, etcdstore.Watermarks{"a": high, "b": high}, merged)
}

func TestStore_RunAsLeader(t *testing.T) {
	t.Parallel()
	store, _ := etcdstoretest.StartStore(t)
	ctx, cancel := context.WithCancel(t.Context())
	callCount := 0
	store.RunAsLeader(ctx, func(leaderCtx context.Context) {
		callCount++
		cancel()
		<-leaderCtx.Done()
	})
	require.Equal(t, 1, callCount)
}

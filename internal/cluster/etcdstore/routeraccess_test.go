package etcdstore_test

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore/etcdstoretest"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func createRouterNode(t *testing.T, node *config.Node) *config.Node {
	t.Helper()
	credentials, err := node.Credentials.IssueRouterCredentials()
	require.NoError(t, err)
	return &config.Node{Cluster: node.Cluster, Credentials: credentials}
}

func getError[Result any](_ Result, err error) error { return err }

func TestRouterCredentials_ReadTheStateWithoutAdministratorPasswords(t *testing.T) {
	t.Parallel()
	const password = "administrator-password"
	store, node := etcdstoretest.StartStore(t)
	ctx, client, routerStore := t.Context(), openClient(t, node), openStore(t, createRouterNode(t, node))
	writeGroup := func(term int64) {
		login := auth.Login{Role: auth.Role{Name: "mover", Password: password}, SSLMode: auth.SSLModeRequire}
		group := &shardmap.Group{Name: "shard", Term: term, Attachment: &shardmap.Attachment{Login: login}}
		encoded, err := json.Marshal(map[string]any{"format_version": 1, "value": group})
		require.NoError(t, errors.Join(err, getError(client.Put(ctx, "/pgrekey/state/groups/shard", string(encoded)))))
		require.NoError(t, getError(store.UpdateMap(ctx, func(shardMap *shardmap.Map) error {
			shardMap.CommandEpoch = term
			shardMap.Move = &shardmap.Move{Target: &shardmap.Layout{}, AttachedGroups: []*shardmap.Group{group}}
			return nil
		})))
	}
	const readTerm, watchedTerm int64 = 1<<62 + 1, 1<<62 + 2 // A float64 would round them.
	writeGroup(readTerm)
	view, err := routerStore.Watch(ctx)
	require.NoError(t, err)
	readState := view.GetState()
	writeGroup(watchedTerm)
	watchedState, err := view.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Map.Epoch > readState.Map.Epoch })
	require.NoError(t, err)

	for term, state := range map[int64]*shardmap.State{readTerm: readState, watchedTerm: watchedState} {
		for _, group := range []*shardmap.Group{state.Groups["shard"], state.Map.Move.AttachedGroups[0]} {
			require.Equal(t, term, group.Term)
			require.Equal(t, auth.Login{Role: auth.Role{Name: "mover"}, SSLMode: auth.SSLModeRequire}, group.Attachment.Login)
		}
	}
	state, err := openStore(t, node).LoadState(ctx)
	require.NoError(t, err)
	require.Equal(t, password, state.Groups["shard"].Attachment.Login.Password)
}

func TestRouterCredentials_WriteOnlyTheRegistration(t *testing.T) {
	t.Parallel()
	const registrationKey = "/pgrekey/routers/other"
	store, node := etcdstoretest.StartStore(t)
	ctx, routerNode := t.Context(), createRouterNode(t, node)
	client := openClient(t, routerNode)
	lease, err := client.Grant(ctx, 30)
	require.NoError(t, err)
	snapshot, err := pb.NewMaintenanceClient(client.ActiveConnection()).Snapshot(ctx, &pb.SnapshotRequest{})
	require.NoError(t, err)
	watch, err := pb.NewWatchClient(client.ActiveConnection()).Watch(ctx)
	require.NoError(t, err)
	allKeys := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(mapKey), RangeEnd: []byte{0}}}
	require.NoError(t, watch.Send(&pb.WatchRequest{RequestUnion: allKeys}))
	commit := func(operation clientv3.Op) error { return getError(client.Txn(ctx).Then(operation).Commit()) }
	for name, err := range map[string]error{
		"put of the map":               getError(client.Put(ctx, mapKey, "{}", clientv3.WithLease(lease.ID))),
		"deletion of the map":          getError(client.Delete(ctx, mapKey)),
		"put in a transaction":         commit(clientv3.OpPut(mapKey, "{}")),
		"deletion in a transaction":    commit(clientv3.OpDelete(mapKey)),
		"deletion of all later keys":   commit(clientv3.OpDelete(registrationKey, clientv3.WithFromKey())),
		"nested transaction":           commit(clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpDelete(mapKey)}, nil)),
		"comparison of a value":        getError(client.Txn(ctx).If(clientv3.Compare(clientv3.Value(mapKey), ">", "")).Commit()),
		"read of the audit log":        getError(client.Get(ctx, "/pgrekey/records/", clientv3.WithPrefix())),
		"invalid registration":         getError(client.Put(ctx, registrationKey, "[", clientv3.WithLease(lease.ID))),
		"registration without a lease": getError(client.Put(ctx, registrationKey, `{"format_version": 1, "value": {}}`)),
		"revocation of a lease":        getError(client.Revoke(ctx, lease.ID)),
		"compaction":                   getError(client.Compact(ctx, 1)),
		"list of the members":          getError(client.MemberList(ctx)),
		"snapshot":                     getError(snapshot.Recv()),
		"watch of all later keys":      getError(watch.Recv()),
	} {
		require.ErrorContains(t, err, "a router's credentials do not allow this request", name)
	}

	registrationCtx, stopRegistration := context.WithCancel(ctx)
	result, routerStore := make(chan error), openStore(t, routerNode)
	go func() { result <- routerStore.RunRouterRegistration(registrationCtx, shardmap.Router{Name: "router"}) }()
	waitForRouterCount := func(expectedCount int) {
		require.Eventually(t, func() bool {
			routers, err := store.ListRouters(ctx)
			return err == nil && len(routers) == expectedCount
		}, time.Minute, 10*time.Millisecond)
	}
	waitForRouterCount(1)
	stopRegistration()
	require.NoError(t, <-result)
	waitForRouterCount(0)
}

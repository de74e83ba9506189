package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const watchRestartDelay = 200 * time.Millisecond

// LoadState returns a state that includes every write that completed before the call.
// etcd sends only the keys that are newer than the cache, unless a cached key was deleted.
func (s *Store) LoadState(ctx context.Context) (*shardmap.State, error) {
	err := errStoreReplaced
	for errors.Is(err, errStoreReplaced) {
		err = s.refreshCache(ctx)
	}
	if err != nil {
		return nil, err
	} else if s.cache.isMapLost() {
		return nil, ErrStateLost
	}
	state, _ := s.cache.getState()
	return state, nil
}

func (s *Store) refreshCache(ctx context.Context) error {
	position := s.cache.getPosition()
	readModified := clientv3.OpGet(statePrefix, clientv3.WithPrefix(), clientv3.WithMinModRev(position.revision+1))
	modified, err := callWithRetry(ctx, s, func(ctx context.Context, client *clientv3.Client) (*clientv3.TxnResponse, error) {
		return client.Txn(ctx).If(position.buildConditions()...).Then(readModified).Commit()
	})
	if err != nil {
		return err
	}
	if modified.Succeeded {
		response := (*clientv3.GetResponse)(modified.Responses[0].GetResponseRange())
		response.Header = modified.Header
		if isComplete, err := s.cache.applyModifiedKeys(position, response); isComplete {
			return err
		}
	}
	response, err := s.getKeys(ctx, statePrefix, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	return s.cache.applySnapshot(position, response)
}

// Watch returns a view that starts at LoadState and is kept current until ctx
// ends. It watches every member at once, so a paused or partitioned one adds no delay.
func (s *Store) Watch(ctx context.Context) (*shardmap.View, error) {
	if _, err := s.LoadState(ctx); err != nil {
		return nil, err
	}
	view := s.cache.addView()
	context.AfterFunc(ctx, func() { s.cache.removeView(view) })
	for index, client := range s.clients {
		go func() {
			for {
				err := s.watchMember(ctx, index)
				if timeutil.Sleep(ctx, watchRestartDelay) != nil || client.Ctx().Err() != nil {
					return
				}
				s.logger.Debug("restarting etcd watch", "endpoint", client.Endpoints()[0], "error", err)
			}
		}()
	}
	return view, nil
}

// watchMember applies one member's events until the connection fails. clientv3's watcher would resume on a new store.
func (s *Store) watchMember(ctx context.Context, clientIndex int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	position := s.cache.getPosition()
	stream, err := openWatch(ctx, s.clients[clientIndex], position.revision+1)
	if err == nil {
		err = s.refreshCache(ctx)
	}
	if s.cache.getPosition().replacementCount != position.replacementCount {
		return errStoreReplaced // The stream would wait for a revision of the earlier store.
	}
	for err == nil {
		var events []*mvccpb.Event
		if events, err = receiveEvents(stream); err != nil {
			return err
		}
		// A vote follows the event of its election, and should not first wait for a member that has failed with the primary.
		if _, revision := s.cache.getState(); len(events) > 0 && events[len(events)-1].Kv.ModRevision > revision {
			s.setPreferredIndex(clientIndex)
		}
		if err = s.cache.applyEvents(position, events); err != nil && !errors.Is(err, errStoreReplaced) {
			s.logger.Error("cannot apply a change of the cluster state", "error", err)
		}
	}
	return err
}

// openWatch waits until the member of client is connected.
func openWatch(ctx context.Context, client *clientv3.Client, startRevision int64) (etcdserverpb.Watch_WatchClient, error) {
	stream, err := etcdserverpb.NewWatchClient(client.ActiveConnection()).
		Watch(ctx, grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(math.MaxInt32))
	if err != nil {
		return nil, err
	}
	request := &etcdserverpb.WatchCreateRequest{
		Key: []byte(statePrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(statePrefix)), StartRevision: startRevision,
	}
	err = stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: request}})
	if err != nil {
		return nil, err
	}
	_, err = receiveEvents(stream) // Until this confirmation, gRPC can repeat the request on another connection.
	return stream, err
}

func receiveEvents(stream etcdserverpb.Watch_WatchClient) ([]*mvccpb.Event, error) {
	response, err := stream.Recv()
	if response.GetCanceled() {
		return nil, fmt.Errorf("etcd cancelled the watch at compaction revision %d: %s", response.CompactRevision, response.CancelReason)
	}
	return response.GetEvents(), err
}

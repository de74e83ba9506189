package etcdstore

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/timeutil"
)

const watchRestartDelay = 200 * time.Millisecond

// LoadState returns a state that includes every write that completed before the call.
// etcd sends only the keys that are newer than the cache, unless a cached key was deleted.
func (s *Store) LoadState(ctx context.Context) (*shardmap.State, error) {
	if err := s.refreshCache(ctx); err != nil {
		return nil, err
	}
	state, _ := s.cache.getState()
	return state, nil
}

func (s *Store) refreshCache(ctx context.Context) error {
	_, revision := s.cache.getState()
	response, err := s.get(ctx, statePrefix, clientv3.WithPrefix(), clientv3.WithMinModRev(revision+1))
	if err != nil {
		return err
	}
	if isComplete, err := s.cache.applyModifiedKeys(response); isComplete {
		return err
	}
	if response, err = s.get(ctx, statePrefix, clientv3.WithPrefix()); err != nil {
		return err
	}
	return s.cache.applySnapshot(response)
}

// Watch returns a view that starts at LoadState and is kept current until ctx
// ends. It watches every member at once, so a paused or partitioned one adds no delay.
func (s *Store) Watch(ctx context.Context) (*shardmap.View, error) {
	if _, err := s.LoadState(ctx); err != nil {
		return nil, err
	}
	view := s.cache.addView()
	context.AfterFunc(ctx, func() { s.cache.removeView(view) })
	for _, client := range s.clients {
		go func() {
			for {
				err := s.watchMember(ctx, client)
				if timeutil.Sleep(ctx, watchRestartDelay) != nil || client.Ctx().Err() != nil {
					return
				}
				s.logger.Debug("restarting etcd watch", "endpoint", client.Endpoints()[0], "error", err)
			}
		}()
	}
	return view, nil
}

// watchMember applies one member's events until the watch fails.
func (s *Store) watchMember(ctx context.Context, client *clientv3.Client) error {
	watchCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	_, revision := s.cache.getState()
	for response := range client.Watch(watchCtx, statePrefix, clientv3.WithPrefix(), clientv3.WithRev(revision+1)) {
		if response.CompactRevision != 0 {
			_, err := s.LoadState(ctx)
			return err
		}
		if err := response.Err(); err != nil {
			return err
		}
		if err := s.cache.applyEvents(response.Events); err != nil {
			s.logger.Error("cannot apply a change of the cluster state", "error", err)
			return err
		}
	}
	return ctx.Err()
}

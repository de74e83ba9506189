package etcdstore

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// routerPrefix is outside the watched prefix.
	routerPrefix = "/pgrekey/routers/"
	// registrationTTLSeconds is how long a router that has crashed stays listed.
	registrationTTLSeconds = 30
	registrationInterval   = 10 * time.Second
)

// RunRouterRegistration keeps router listed until ctx ends. A restarted router with the same name and address replaces its entry.
func (s *Store) RunRouterRegistration(ctx context.Context, router shardmap.Router) error {
	key := routerPrefix + router.Name + "/" + router.Address
	encoded, err := encodeValue(key, &router)
	if err != nil {
		return err
	}
	for ctx.Err() == nil {
		// Each renewal has its own lease, so there is no state to repair after an outage. An error is repeated by the next one.
		_, _ = callWithRetry(ctx, s, func(ctx context.Context, client *clientv3.Client) (*clientv3.PutResponse, error) {
			lease, err := client.Grant(ctx, registrationTTLSeconds)
			if err != nil {
				return nil, err
			}
			return client.Put(ctx, key, encoded, clientv3.WithLease(lease.ID))
		})
		_ = timeutil.Sleep(ctx, registrationInterval) // The loop's condition checks ctx.
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), minAttemptInterval)
	defer cancel()
	// A successor may have replaced the entry. After a failure the lease removes it.
	_, _ = s.clients[s.chooseClientIndex()].Txn(ctx).If(clientv3.Compare(clientv3.Value(key),
		"=", encoded)).Then(clientv3.OpDelete(key)).Commit()
	return nil
}

// ListRouters returns the registered routers, ordered by name.
func (s *Store) ListRouters(ctx context.Context) ([]shardmap.Router, error) {
	response, err := s.getKeys(ctx, routerPrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	routers := make([]shardmap.Router, len(response.Kvs))
	for index, pair := range response.Kvs {
		router, err := decodeValue[shardmap.Router](string(pair.Key), pair.Value)
		if err != nil {
			return nil, err
		}
		routers[index] = *router
	}
	return routers, nil
}

// Package etcdstore keeps the cluster's shared state in etcd, and runs the etcd member of a controller.
package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/tcputil"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
)

const (
	// maxValueSize limits each key of the map, which grows with the number of tables and ranges.
	maxValueSize = 32 << 20
	// maxRequestSize admits a transaction that writes both keys of the map.
	maxRequestSize = 2*maxValueSize + 1<<20
	// A request that is sent to a paused member, or forwarded to a dead leader, is never
	// answered. So another attempt follows after an interval that starts low and grows.
	minAttemptInterval = 250 * time.Millisecond
	maxAttemptInterval = 3 * time.Second
	attemptTimeout     = 15 * time.Second
	retryDelay         = 20 * time.Millisecond
)

// permanentErrors would be the answer of every member.
var permanentErrors = []error{
	rpctypes.ErrCompacted, rpctypes.ErrRequestTooLarge, rpctypes.ErrTooManyOps, rpctypes.ErrNoSpace, rpctypes.ErrMemberNotLearner,
}

// Store reads and writes the shared state. Its methods retry until their context ends.
type Store struct {
	// clients has one client for each member. etcd's own balancer would keep using a paused member.
	clients        []*clientv3.Client
	preferredIndex atomic.Int32
	cache          *stateCache
	logger         *slog.Logger
	// member is nil unless this process is a controller.
	member *Member
}

// Open returns a store for the cluster of node. It does not wait for a connection.
func Open(node *config.Node, logger *slog.Logger) (*Store, error) {
	store := &Store{cache: newStateCache(), logger: logger}
	for _, controller := range node.Controllers {
		client, err := clientv3.New(clientv3.Config{
			Endpoints: []string{"https://" + controller.FormatEtcdClientAddress()}, TLS: node.Credentials.BuildClientTLSConfig(),
			// gRPC also makes the timeout the socket's TCP_USER_TIMEOUT, so no watch waits for a late retransmission.
			DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: tcputil.PeerTimeout,
			MaxCallSendMsgSize: maxRequestSize, MaxUnaryRetries: 1, Logger: zap.NewNop(),
			DialOptions: []grpc.DialOption{
				grpc.WithConnectParams(rpc.ConnectParams), grpc.WithAuthority(auth.ServerName), grpc.WithContextDialer(rpc.DialTCP),
			},
		})
		if err != nil {
			store.Close()
			return nil, fmt.Errorf("create etcd client for controller %s: %w", controller.Name, err)
		}
		client.ActiveConnection().Connect()
		store.clients = append(store.clients, client)
	}
	return store, nil
}

// Close closes the connections.
func (s *Store) Close() {
	for _, client := range s.clients {
		_ = client.Close() // It reports only its own cancellation.
	}
}

// attemptResult is the outcome of one request to the member at clientIndex.
type attemptResult[T any] struct {
	clientIndex int
	response    T
	err         error
}

// callWithRetry calls request on one member after another until it succeeds. request must be idempotent, and safe for concurrent use:
// an unanswered attempt continues beside the next ones, because a slow disk would delay each of them as much.
func callWithRetry[T any](ctx context.Context, store *Store, request func(context.Context, *clientv3.Client) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan attemptResult[T])
	runAttempt := func(index int) {
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		response, err := request(attemptCtx, store.clients[index])
		select {
		case results <- attemptResult[T]{index, response, err}:
		case <-ctx.Done():
		}
	}
	index, interval, lastErr := store.chooseClientIndex(), minAttemptInterval, context.DeadlineExceeded
	go runAttempt(index)
	for timer, hasFailed := time.NewTimer(interval), false; ; {
		select {
		case result := <-results:
			if result.err == nil || slices.ContainsFunc(permanentErrors, func(permanent error) bool { return errors.Is(result.err, permanent) }) {
				store.setPreferredIndex(result.clientIndex)
				return result.response, result.err
			}
			if lastErr = result.err; result.clientIndex == index {
				hasFailed = true
				timer.Reset(retryDelay)
			}
		case <-timer.C:
			if !hasFailed {
				interval = min(interval*5/4, maxAttemptInterval)
			}
			store.setPreferredIndex(index + 1)
			index, hasFailed = store.chooseClientIndex(), false
			go runAttempt(index)
			timer.Reset(interval)
		case <-ctx.Done():
			//nolint:errorlint // The cause is the context's.
			return *new(T), fmt.Errorf("no majority of the controllers answered (%v): %w", lastErr, context.Cause(ctx))
		}
	}
}

func (s *Store) setPreferredIndex(index int) {
	s.preferredIndex.Store(int32(index % len(s.clients))) //nolint:gosec // An index of a short slice.
}

// chooseClientIndex returns the first connected client from the preferred one on.
func (s *Store) chooseClientIndex() int {
	preferredIndex := int(s.preferredIndex.Load())
	for offset := range s.clients {
		if index := (preferredIndex + offset) % len(s.clients); s.clients[index].ActiveConnection().GetState() == connectivity.Ready {
			return index
		}
	}
	return preferredIndex
}

// getKeys is a linearizable read.
func (s *Store) getKeys(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return callWithRetry(ctx, s, func(ctx context.Context, client *clientv3.Client) (*clientv3.GetResponse, error) {
		return client.Get(ctx, key, options...)
	})
}

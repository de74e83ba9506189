// Package lockwatch ends the two lock waits that no single server can: a deadlock across
// shards, and a wait for the reference lock of a router that has stopped responding.
//
// Routers do not talk to each other. Each publishes on the shards which backends belong to its slow
// transactions. That joins the shards' wait graphs, and shows that the router is running.
// Only progress depends on this package. See journal/decisions/write-time-limits.md.
package lockwatch

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/shard/adminquery"
	"github.com/pgrekey/pgrekey/internal/shard/lockprobe"
)

const (
	scanInterval = 100 * time.Millisecond
	// DeadlockDelay is the duration of a statement from which it has Backend.MayDeadlock. It is near PostgreSQL's deadlock_timeout.
	DeadlockDelay = 800 * time.Millisecond
	// PublicationDelay is the time from which a holder of the reference lock or the coordinator
	// of a commit is listed, and from which a waiter has Backend.WaitsForReferenceLock.
	PublicationDelay = 250 * time.Millisecond
	// maxEdgeAge excludes the waits of a shard that has stopped answering.
	maxEdgeAge = 5 * scanInterval
)

// Backend is one connection of a transaction.
type Backend struct {
	Shard     string
	ProcessID uint32
	// MayDeadlock is true if it may wait for a lock while the transaction has locks on another shard.
	MayDeadlock           bool
	WaitsForReferenceLock bool
	// IsStreaming publishes it only for lockprobe.StreamingQuery.
	IsStreaming bool
}

// Transaction is called by the Monitor's goroutine.
type Transaction interface {
	// ListSlowBackends returns the backends to publish. The Monitor forgets the transaction unless isActive.
	ListSlowBackends(now time.Time) (backends []Backend, isActive bool)
	// BreakDeadlock cancels the statements with Backend.MayDeadlock.
	BreakDeadlock(now time.Time)
	// ObserveLockWait follows each scan that has listed a Backend.MayDeadlock. isWaiting is true if a backend waits for a lock.
	ObserveLockWait(now time.Time, isWaiting bool)
}

// Monitor watches the transactions of one router. It is safe for concurrent use.
type Monitor struct {
	RunQuery adminquery.RunFunc
	Logger   *slog.Logger

	mutex sync.Mutex
	// labels has a random nonzero number for each transaction.
	labels map[Transaction]uint32
}

// AddTransaction is idempotent. The caller must hold no lock that the methods of transaction take.
func (m *Monitor) AddTransaction(transaction Transaction) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.labels == nil {
		m.labels = map[Transaction]uint32{}
	}
	if m.labels[transaction] == 0 {
		m.labels[transaction] = rand.Uint32() | 1
	}
}

// Run returns when ctx and its queries have ended.
func (m *Monitor) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	probes := map[string]*shardProbe{}
	for timeutil.Sleep(ctx, scanInterval) == nil {
		requests, waiters := m.collectRequests()
		for shard := range requests {
			if probes[shard] == nil {
				probe := &shardProbe{monitor: m, shard: shard, requests: make(chan lockprobe.Request, 1)}
				probes[shard] = probe
				tasks.Go(func() { probe.run(ctx) })
			}
		}
		graph := waitGraph{}
		for shard, probe := range probes {
			if !probe.submitRequest(requests[shard]) {
				delete(probes, shard)
			} else if result := probe.result.Load(); result != nil && time.Since(result.startTime) < maxEdgeAge {
				graph.addEdges(shard, result.edges)
			}
		}
		for label, transaction := range waiters {
			if graph.isVictim(label) {
				transaction.BreakDeadlock(time.Now())
			}
			transaction.ObserveLockWait(time.Now(), len(graph[node{label: label}]) > 0)
		}
	}
}

// collectRequests returns the requests by shard, and the transactions that may be in a deadlock by label.
func (m *Monitor) collectRequests() (requests map[string]lockprobe.Request, waiters map[uint32]Transaction) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	requests, waiters = map[string]lockprobe.Request{}, map[uint32]Transaction{}
	now := time.Now()
	for transaction, label := range m.labels {
		backends, isActive := transaction.ListSlowBackends(now)
		if !isActive {
			delete(m.labels, transaction)
		}
		for _, backend := range backends {
			request := requests[backend.Shard]
			key := int64(backend.ProcessID) << 32
			if !backend.IsStreaming {
				key |= int64(label)
			}
			if !backend.IsStreaming || !slices.Contains(request.Keys, key) { // A pooled backend can have served two streams in turn.
				request.Keys = append(request.Keys, key)
			}
			request.ChecksReferenceLock = request.ChecksReferenceLock || backend.WaitsForReferenceLock
			requests[backend.Shard] = request
			if backend.MayDeadlock {
				waiters[label] = transaction
			}
		}
	}
	for shard, request := range requests {
		request.ReadsEdges = len(waiters) > 0
		requests[shard] = request
	}
	return requests, waiters
}

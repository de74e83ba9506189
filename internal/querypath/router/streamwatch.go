package router

import (
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/querypath/lockwatch"
)

// streamPublicationDelay is the duration of a request from which its streamed reply is published.
const streamPublicationDelay = postgres.MaxBlockerIdleDuration / 2

// streamWatch publishes the backends of a reply that the client keeps reading. A shard cannot tell those from a silent client's.
type streamWatch struct {
	progress atomic.Pointer[streamProgress]
}

type streamProgress struct {
	time     time.Time
	backends []lockwatch.Backend
}

// recordProgress precedes each write of a part of the reply of e, so the client has accepted the previous part.
func (w *streamWatch) recordProgress(e *execution) {
	if len(e.participants) == 0 {
		return
	}
	shards := e.participants[0].shards
	if shards.router.readClock()-shards.request.startTime < streamPublicationDelay {
		return
	}
	progress := &streamProgress{time: time.Now()}
	for _, p := range e.participants {
		if p.connection != nil {
			progress.backends = append(progress.backends, lockwatch.Backend{Shard: p.shard, ProcessID: p.connection.GetProcessID(), IsStreaming: true})
		}
	}
	w.progress.Store(progress)
	shards.router.lockMonitor.AddTransaction(w)
}

// ListSlowBackends implements lockwatch.Transaction.
func (w *streamWatch) ListSlowBackends(now time.Time) (backends []lockwatch.Backend, isActive bool) {
	if progress := w.progress.Load(); now.Sub(progress.time) < postgres.MaxBlockerIdleDuration {
		return progress.backends, true
	}
	return nil, false
}

// BreakDeadlock implements lockwatch.Transaction. No backend has MayDeadlock.
func (*streamWatch) BreakDeadlock(time.Time) {}

// ObserveLockWait implements lockwatch.Transaction.
func (*streamWatch) ObserveLockWait(time.Time, bool) {}

package router

import (
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/querypath/lockwatch"
)

// streamPublicationDelay is the duration of a transaction from which its client's progress is published.
const streamPublicationDelay = postgres.MaxBlockerIdleDuration / 2

// streamWatch publishes the backends of a session whose client keeps sending or reading. A shard cannot tell those from a silent client's.
type streamWatch struct {
	router  *router
	request *requestControl
	// progressTime is a reading of the router's clock.
	progressTime atomic.Int64
}

// recordProgress follows a message of the client, or its acceptance of a part of a reply. Its transaction began at startTime.
// It is safe for concurrent use.
func (w *streamWatch) recordProgress(startTime, now time.Duration) {
	if startTime != 0 && now-startTime >= streamPublicationDelay {
		w.progressTime.Store(int64(now))
		w.router.lockMonitor.AddTransaction(w)
	}
}

// ListSlowBackends implements lockwatch.Transaction.
func (w *streamWatch) ListSlowBackends(time.Time) (backends []lockwatch.Backend, isActive bool) {
	if w.router.readClock()-time.Duration(w.progressTime.Load()) >= postgres.MaxBlockerIdleDuration {
		return nil, false
	}
	w.request.mutex.Lock()
	defer w.request.mutex.Unlock()
	for _, p := range w.request.participants {
		backends = append(backends, lockwatch.Backend{Shard: p.shard, ProcessID: p.connection.GetProcessID(), IsStreaming: true})
	}
	return backends, true
}

// BreakDeadlock implements lockwatch.Transaction. No backend has MayDeadlock.
func (*streamWatch) BreakDeadlock(time.Time) {}

// ObserveLockWait implements lockwatch.Transaction.
func (*streamWatch) ObserveLockWait(time.Time, bool) {}

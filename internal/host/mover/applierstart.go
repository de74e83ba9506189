package mover

import (
	"context"
	"sync"
	"time"
)

// applierStartTimeout is how long a call waits for an applier before it fails, which gives its source a reason to report.
// The readers and appliers of a phase start together, so without the wait every pair of shards would poll.
const applierStartTimeout = 2 * time.Second

// startSignals has, by shard, a channel that the next start of its applier closes. The zero value is ready.
type startSignals struct{ channels sync.Map }

func (s *startSignals) watchStart(shard string) <-chan struct{} {
	started, _ := s.channels.LoadOrStore(shard, make(chan struct{}))
	return started.(chan struct{}) //nolint:forcetypeassert // The map has no other type.
}

func (s *startSignals) announceStart(shard string) {
	if started, exists := s.channels.LoadAndDelete(shard); exists {
		close(started.(chan struct{})) //nolint:forcetypeassert // The map has no other type.
	}
}

// waitForApplier returns when the applier of shard is running, after applierStartTimeout, or when ctx ends.
func (m *Mover) waitForApplier(ctx context.Context, shard string) {
	started := m.applierStarts.watchStart(shard)
	if workers := m.findWorkers(shard); workers != nil && workers.applier.Load() != nil && workers.applier.Load().IsRunning() {
		return
	}
	select {
	case <-started:
	case <-time.After(applierStartTimeout):
	case <-ctx.Done():
	}
}

package workflow

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// failoverBacklogDuration is the time in which a new primary serves the requests that the routers held, on backends with cold caches.
const failoverBacklogDuration = 2 * time.Second

// failoverTracker keeps work that no client waits for from competing with those requests. It is safe for concurrent use.
type failoverTracker struct {
	// backlogEndTime is nil before the first failover.
	backlogEndTime atomic.Pointer[time.Time]
	// groups is that of the last call of recordState, to whose goroutine it belongs.
	groups map[string]*shardmap.Group
}

// watchFailovers records each state of view until ctx ends.
func (t *failoverTracker) watchFailovers(ctx context.Context, view *shardmap.View) {
	_, _ = view.WaitUntil(ctx, func(state *shardmap.State) bool { // It returns when ctx ends.
		t.recordState(state)
		return false
	})
}

// recordState takes the start of a term and the end of its election for a failover.
func (t *failoverTracker) recordState(state *shardmap.State) {
	for name, group := range state.Groups {
		if previous := t.groups[name]; previous != nil && (previous.Term != group.Term || previous.Election != nil && group.Election == nil) {
			t.backlogEndTime.Store(new(time.Now().Add(failoverBacklogDuration)))
		}
	}
	t.groups = state.Groups
}

// waitForBacklog waits for at most failoverBacklogDuration, so a shard whose elections keep failing blocks nothing.
func (t *failoverTracker) waitForBacklog(ctx context.Context) error {
	if endTime := t.backlogEndTime.Load(); endTime != nil {
		return timeutil.Sleep(ctx, time.Until(*endTime))
	}
	return nil
}

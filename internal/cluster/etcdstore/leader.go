package etcdstore

import (
	"context"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
)

const (
	leaderPollInterval = 10 * time.Millisecond
	leaderRestartDelay = 100 * time.Millisecond
)

// RunAsLeader calls lead whenever this controller's member is the etcd leader, and
// cancels leaderCtx when it no longer is. It returns when ctx has ended and lead has returned.
//
// Following etcd's own election replaces a dead leader faster than a lease can expire.
// A paused leader overlaps with its successor, so lead must write only by compare-and-set.
// The store must come from Member.GetStore.
func (s *Store) RunAsLeader(ctx context.Context, lead func(leaderCtx context.Context)) {
	for timeutil.Sleep(ctx, leaderPollInterval) == nil {
		if !s.member.IsLeader() {
			continue
		}
		leaderCtx, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			for s.member.IsLeader() && leaderCtx.Err() == nil {
				_ = timeutil.Sleep(leaderCtx, leaderPollInterval) // The loop's condition checks leaderCtx.
			}
		}()
		lead(leaderCtx)
		cancel()
		_ = timeutil.Sleep(ctx, leaderRestartDelay) // The loop's condition checks ctx.
	}
}

package etcdstore

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
)

const (
	leaderPollInterval = 10 * time.Millisecond
	leaderRestartDelay = 100 * time.Millisecond
	// successorCheckInterval is also the timeout of that check.
	successorCheckInterval = 500 * time.Millisecond
)

// RunAsLeader calls lead whenever this controller's member is the etcd leader, and
// cancels leaderCtx when it no longer is. It returns when ctx has ended and lead has returned.
//
// Following etcd's own election replaces a dead leader faster than a lease can expire.
// A paused leader overlaps with its successor, so lead must write only by compare-and-set.
// The store must come from Member.GetStore.
func (s *Store) RunAsLeader(ctx context.Context, lead func(leaderCtx context.Context)) {
	go s.detectSuccessor(ctx)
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

// detectSuccessor sets Member.deposedTerm when another member follows another leader in a later term.
// A member whose disk blocks cannot process that election, and would keep leading through the other members.
func (s *Store) detectSuccessor(ctx context.Context) {
	for index := 0; timeutil.Sleep(ctx, successorCheckInterval) == nil; index = (index + 1) % len(s.clients) {
		if !s.member.IsLeader() {
			continue
		}
		server := s.member.server.Load().Server
		term := server.Term()
		checkCtx, cancel := context.WithTimeout(ctx, successorCheckInterval)
		status, err := etcdserverpb.NewMaintenanceClient(s.clients[index].ActiveConnection()).Status(checkCtx, &etcdserverpb.StatusRequest{})
		cancel()
		if err == nil && status.Header.ClusterId == uint64(server.Cluster().ID()) && status.RaftTerm > term &&
			status.Leader != 0 && status.Leader != uint64(server.MemberID()) {
			s.member.deposedTerm.Store(term)
		}
	}
}

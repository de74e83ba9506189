package bulkread

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/blocker"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
)

// ErrSnapshotTooOld means that a Session was closed at postgres.MaxSnapshotAgeSQL.
var ErrSnapshotTooOld = errors.New("the snapshot of the tables without a primary key was released to prevent a transaction ID wraparound, " +
	"so they are read again; resume the move and raise its throttle, or abort it and give those tables primary keys")

// limitSnapshotAge closes the connection when the primary has run too many transactions, also while the scan is paused.
// It returns when the Session or its Shard is closed.
func (s *Session) limitSnapshotAge(wait *blocker.Wait) {
	defer wait.End()
	var firstID int64
	for conn := s.Conn.PgConn(); ; {
		if status, err := s.shard.readStatus(s.shard.ctx); err == nil && firstID == 0 {
			firstID = status.nextTransactionID
		} else if err == nil && status.nextTransactionID-firstID > status.maxSnapshotAge {
			s.isTooOld.Store(true)
			wait.RecordError(ErrSnapshotTooOld)
			_ = conn.Conn().Close() // Unlike the driver's connection, the socket is safe for concurrent use.
		}
		select {
		case <-time.After(statusInterval):
		case <-conn.CleanupDone():
			return
		case <-s.shard.ctx.Done():
			return
		}
	}
}

// watchProgress returns an error when a read of a standby has not set hasRows for timeout, and nil when ctx ends.
// No other server can continue a snapshot, so such a read goes on for as long as the standby answers.
func (s *Session) watchProgress(ctx context.Context, hasRows *atomic.Bool, timeout time.Duration) error {
	for progressTime := time.Now(); timeutil.Sleep(ctx, statusInterval) == nil; {
		isOverdue := time.Since(progressTime) >= timeout
		if hasRows.Swap(false) || isOverdue && s.hasSnapshot && s.shard.checkTimeline(ctx, s.Server) == nil {
			progressTime = time.Now()
		} else if isOverdue {
			return fmt.Errorf("standby %s has sent no row for %s: %w", s.Server.Address, timeout, context.DeadlineExceeded)
		}
	}
	return nil
}

// yieldToReplay precedes a chunk, because the scan competes with replay for the disk, and a replay backlog would delay a failover.
// A snapshot stays valid without replay, so its session waits for a limited time, and not again while replay has not advanced.
func (s *Session) yieldToReplay(ctx context.Context) error {
	if !s.hasSnapshot {
		return s.waitForReplay(ctx, s.lastBarrier)
	}
	position, err := s.pollReplay(ctx, func(position walpos.LSN) bool { return position >= s.lastBarrier || position == s.stalledLSN })
	if errors.Is(err, errReplayLags) {
		s.stalledLSN = position
		return nil
	}
	return err
}

package replica

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/failpoint"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/spareslot"
)

const (
	maxAcknowledgementDelay = 50 * time.Millisecond
	// minSpareRestartInterval limits the restarts of a standby that keeps losing its spare slot.
	minSpareRestartInterval = 10 * time.Second
	// restartLockQuery excludes the restarts of the other standbys until the session ends.
	restartLockQuery = "SELECT pg_try_advisory_lock(hashtextextended('" + spareslot.Name + "', 0))"
	// otherStandbysQuery counts the standbys besides $1 that acknowledge commits.
	otherStandbysQuery = `SELECT count(*) FROM pg_stat_replication WHERE application_name <> $1 AND sync_priority > 0
		AND state = 'streaming' AND flush_lsn - '0/0' >= $2::bigint`
)

// restarter restarts a healthy standby.
type restarter struct {
	manager    *Manager
	logger     *slog.Logger
	self       *groupMember
	health     *health
	spareSlot  *spareSlotFile
	supervisor *supervisor
	// spareRestartTime is the time of the last restart by restartForSpareSlot.
	spareRestartTime time.Time
}

// restartForSpareSlot restarts a ready standby that lacksSpareSlotFile, once commits do not need it.
func (r *restarter) restartForSpareSlot(ctx context.Context, group *shardmap.Group, standby *pgx.Conn) error {
	isDue := r.spareSlot.lacksSpareSlotFile(group) && time.Since(r.spareRestartTime) > minSpareRestartInterval
	if !isDue || group.RestartIndex != nil || group.GetSwitchoverID() != "" {
		return nil
	}
	// The restarted standby replays from this restart point.
	if _, err := standby.Exec(ctx, "CHECKPOINT"); err != nil {
		return err
	}
	primaryAddress := r.self.formatPrimaryAddress(group)
	primary, err := r.self.buildConnector().Connect(ctx, primaryAddress, r.self.database)
	if err != nil {
		return err
	}
	defer primary.Close(ctx)
	if isAllowed, err := r.acquireRestartLock(ctx, group, primary); err != nil || !isAllowed {
		return err
	}
	r.logger.Info("restarting the standby to create the spare slot")
	failpoint.Reach("spare-restart-allowed")
	r.health.recordResult(false, false, nil)
	previous := r.supervisor.server
	r.spareRestartTime = time.Now()
	if err := r.supervisor.killServer(); err != nil {
		return err
	}
	if err := r.supervisor.startStandby(group, primaryAddress); err != nil {
		return err
	}
	// The disk is the same, so an election meanwhile need not wait for a third vote.
	r.supervisor.server.isCaughtUp, r.supervisor.server.attachment = previous.isCaughtUp, previous.attachment
	r.supervisor.server.hasUnreportedWAL = true // The new postmaster reports no received position before it has replayed all of pg_wal.
	err = r.supervisor.waitUntilAccepting(ctx)
	r.supervisor.server.attachment.ProgressTime = time.Now()
	return err
}

// acquireRestartLock reports whether no other standby restarts, and a quorum of them acknowledges new WAL promptly.
func (r *restarter) acquireRestartLock(ctx context.Context, group *shardmap.Group, primary *pgx.Conn) (isAcquired bool, err error) {
	if err := primary.QueryRow(ctx, restartLockQuery).Scan(&isAcquired); err != nil || !isAcquired {
		return false, err
	}
	var messageLSN uint64
	err = primary.QueryRow(ctx, "SELECT (pg_logical_emit_message(true, 'pgrekey_padding', '') - '0/0')::bigint").Scan(&messageLSN)
	if err := errors.Join(err, timeutil.Sleep(ctx, maxAcknowledgementDelay)); err != nil {
		return false, err
	}
	var otherCount int
	err = primary.QueryRow(ctx, otherStandbysQuery, r.self.formatOwnApplicationName(), messageLSN).Scan(&otherCount)
	return err == nil && otherCount >= group.CountSynchronousStandbys(), err
}

// restartStandby stops the standby, which the next reconciliation starts again.
func (r *restarter) restartStandby(ctx context.Context, group *shardmap.Group) error {
	if err := r.supervisor.stopServer(ctx); err != nil {
		return err
	}
	r.health.recordResult(false, false, nil)
	r.logger.Info("stopped the standby for a restart")
	if err := r.self.updateGroup(ctx, failover.SetRestartIndex(group.Term, nil)); err != nil {
		return err
	}
	// Reconciling the same version again would repeat the restart.
	_, err := r.manager.View.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Groups[r.self.shard] != group })
	return err
}

package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pgrekey/pgrekey/internal/failover"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/timeutil"
)

// maxPauseDuration is how long a primary's postmaster may be stopped by a signal. Its
// sessions keep answering the controller's probes meanwhile, but no client can connect.
const maxPauseDuration = 1200 * time.Millisecond

// createPrimary creates and publishes the first primary of a new group.
func (r *replica) createPrimary(ctx context.Context, group *shardmap.Group) error {
	if r.instance.HasData() && !r.hasMarker(unpublishedMarker) {
		return fmt.Errorf("%s has data of another cluster; move it away, or use another data_directory", r.instance.Directory)
	}
	if !r.instance.HasData() {
		if err := r.copyTemplate(ctx); err != nil {
			return err
		}
	}
	if err := r.ensurePrimary(ctx, group); err != nil {
		return err
	}
	return r.updateGroup(ctx, failover.PublishFirstPrimary(group.Term))
}

// ensurePrimary starts the instance as a primary. That is safe only if no other replica can have newer data.
func (r *replica) ensurePrimary(ctx context.Context, group *shardmap.Group) error {
	if r.server.postmaster == nil {
		if err := r.killServer(); err != nil {
			return err
		}
		if err := r.startServer(group, ""); err != nil {
			return err
		}
	}
	return r.waitUntilAccepting(ctx)
}

// servePrimary keeps a running primary configured, and starts an election when it has failed.
func (r *replica) servePrimary(ctx context.Context, group *shardmap.Group) (bool, error) {
	switch {
	case len(group.Replicas) == 1 && !r.instance.HasData():
		return false, fmt.Errorf("%s has no data and the shard has no other replica; restore it from a backup", r.instance.GetDataPath())
	case len(group.Replicas) == 1:
		if err := r.ensurePrimary(ctx, group); err != nil {
			return false, err
		}
	case r.server.postmaster == nil || r.instance.IsStandby() || r.isPausedTooLong():
		if err := r.killServer(); err != nil {
			return false, err
		}
		r.logger.Info("the primary is not running; starting an election", "term", group.Term+1)
		return false, r.updateGroup(ctx, failover.StartElection(group.Term, true))
	case group.GetSwitchoverID() != "" && group.Switchover.ID != r.failedSwitchoverID:
		return false, r.handOverPrimary(ctx, group)
	}
	r.server.isAccepting = true
	if !r.server.isConfigured {
		return true, r.reloadConfiguration(group, "")
	}
	return true, nil
}

func (r *replica) isPausedTooLong() bool {
	if !r.server.postmaster.IsPaused() {
		r.server.pausedSince = time.Time{}
		return false
	}
	if r.server.pausedSince.IsZero() {
		r.server.pausedSince = time.Now()
	}
	return time.Since(r.server.pausedSince) > maxPauseDuration
}

// takePartInElection votes or, as the winner, promotes the instance.
func (r *replica) takePartInElection(ctx context.Context, group *shardmap.Group) error {
	election := group.Election
	if winner := election.WinnerIndex; winner != nil && *winner == r.index {
		return r.becomePrimary(ctx, group)
	}
	previousVote := election.Votes[r.index]
	if previousVote == nil && r.index == group.PrimaryIndex && !election.IsPrimaryStopped && election.RestartCount == 0 {
		if err := r.killServer(); err != nil {
			return err
		}
		return r.updateGroup(ctx, failover.ConfirmPrimaryStopped(group.Term))
	}
	var vote shardmap.Vote
	var err error
	if r.hasCompleteData() {
		vote.Position, err = r.detachStandby(ctx, group)
		vote.IsCaughtUp, vote.HasRecordedDisk = r.server.isCaughtUp, r.hasRecordedDisk(group)
	} else if previousVote == nil {
		vote.IsRewinding, err = r.hasMarker(rewindingMarker), r.killServer()
	}
	if err != nil || !election.AcceptsVote(r.index, vote) {
		return err
	}
	return r.updateGroup(ctx, failover.CastVote(group.Term, r.index, vote))
}

// becomePrimary promotes the winner and publishes it. If it no longer has the WAL that it voted with, the election restarts.
func (r *replica) becomePrimary(ctx context.Context, group *shardmap.Group) error {
	if r.server.promotedTerm != group.Term {
		err := r.promoteStandby(ctx, group)
		if err != nil {
			// A promotion may still be in progress.
			return errors.Join(fmt.Errorf("promote: %w", err), r.killServer(), r.updateGroup(ctx, failover.StartElection(group.Term, false)))
		}
		r.server.promotedTerm = group.Term
		r.logger.Info("promoted the instance", "term", group.Term, "timeline", group.LastTimeline)
	}
	return r.updateGroup(ctx, failover.PublishWinner(group.Term))
}

func (r *replica) promoteStandby(ctx context.Context, group *shardmap.Group) error {
	position, err := r.detachStandby(ctx, group)
	if err != nil {
		return err
	}
	if expected := group.Election.Votes[r.index].Position; position != expected {
		return fmt.Errorf("the WAL ends at %s, but the vote said %s", position, expected)
	}
	if err := errors.Join(r.setMarker(promotedMarker, true), r.writePlaceholders(position.Timeline, group.LastTimeline)); err != nil {
		return err
	}
	conn, err := r.getConnection(ctx)
	if err != nil {
		return err
	}
	r.server.detachedPosition, r.failureCount = nil, 0
	// pg_promote's own wait polls only every 100 ms.
	if _, err := conn.Exec(ctx, "SELECT pg_promote(wait => false)"); err != nil {
		return err
	}
	for isInRecovery := true; isInRecovery; {
		if err := errors.Join(timeutil.Sleep(ctx, pollInterval), conn.QueryRow(ctx, "SELECT pg_is_in_recovery()").Scan(&isInRecovery)); err != nil {
			return err
		}
	}
	_, err = readPrimaryLSN(ctx, conn, group.LastTimeline)
	return err
}

package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// voter is the instance's part in an election.
type voter struct {
	logger     *slog.Logger
	archive    *walArchive
	self       *groupMember
	files      *dataFiles
	timelines  *historyFiles
	supervisor *supervisor
	disk       *diskIdentity
	slots      *slotKeeper
	fetcher    *walFetcher
	detacher   *detacher
}

// voteWithoutData leaves a complete copy replaying, which receives no WAL during an election.
func (v *voter) voteWithoutData(ctx context.Context, group *shardmap.Group) error {
	if !v.files.hasCompleteData() {
		if err := v.supervisor.killServer(); err != nil {
			return err
		}
	}
	isRewinding := v.files.hasMarker(rewindingMarker)
	return v.self.castVote(ctx, group, shardmap.Vote{IsRewinding: isRewinding, HasRecordedDisk: isRewinding && v.supervisor.isRewindProven})
}

func (v *voter) voteWithData(ctx context.Context, group *shardmap.Group) error {
	vote, err := v.prepareVote(ctx, group)
	if err != nil && v.files.hasForeignWAL() && v.supervisor.failureCount >= maxFailureCount {
		// Such data counts as an empty disk anyway, and after pg_resetwal it cannot start as a standby.
		return errors.Join(err, v.self.castVote(ctx, group, shardmap.Vote{}))
	} else if err != nil {
		return err
	}
	if sourceIndex, isNeeded := failover.FindWALSource(group, v.self.index); isNeeded && vote.IsCaughtUp {
		if err := v.fetcher.fetchWAL(ctx, group, vote.Position, sourceIndex); err != nil {
			return errors.Join(err, v.self.castVote(ctx, group, vote))
		}
		if vote, err = v.prepareVote(ctx, group); err != nil {
			return err
		}
		vote.ReceivedLSN = max(vote.ReceivedLSN, group.Election.Votes[sourceIndex].ReceivedLSN)
	}
	return v.self.castVote(ctx, group, vote)
}

func (v *voter) prepareVote(ctx context.Context, group *shardmap.Group) (shardmap.Vote, error) {
	if _, err := v.detacher.detachStandby(ctx, group); err != nil {
		return shardmap.Vote{}, err
	}
	vote := *v.supervisor.server.detachedVote
	vote.IsCaughtUp, vote.HasRecordedDisk = v.supervisor.server.isCaughtUp, v.disk.hasRecordedDisk(group)
	vote.HasForeignWAL = v.files.hasForeignWAL()
	return vote, nil
}

// becomePrimary promotes the winner and publishes it. If it no longer has the WAL that it voted with, the election restarts.
func (v *voter) becomePrimary(ctx context.Context, group *shardmap.Group) error {
	if v.supervisor.server.promotedTerm != group.Term {
		if v.archive.lacksPendingSegment() || v.archive.isCopying {
			if err := v.self.updateGroup(ctx, failover.RecordMissingWAL(group.Term)); err != nil {
				return err
			}
		}
		err := v.promoteStandby(ctx, group)
		if err != nil {
			// A promotion may still be in progress.
			return errors.Join(fmt.Errorf("promote: %w", err), v.supervisor.killServer(),
				v.self.updateGroup(ctx, failover.StartElection(group.Term, false)))
		}
		v.supervisor.server.promotedTerm = group.Term
		// The standbys release every segment that the published primary does not list as unarchived.
		if err := v.archive.queueCopiedSegments(); err != nil || v.archive.isCopying {
			v.logger.Warn("the archive can lack WAL of an earlier primary; take a new base backup", "error", err)
		}
		v.logger.Info("promoted the instance", "term", group.Term, "timeline", group.LastTimeline)
	}
	return v.self.updateGroup(ctx, failover.PublishWinner(group.Term))
}

func (v *voter) promoteStandby(ctx context.Context, group *shardmap.Group) error {
	position, err := v.detacher.detachStandby(ctx, group)
	if err != nil {
		return err
	}
	if vote := group.Election.Votes[v.self.index]; position != vote.Position || v.files.hasForeignWAL() && !vote.HasForeignWAL {
		return fmt.Errorf("the WAL that ends at %s is not that of the vote, which ended at %s", position, vote.Position)
	}
	err = errors.Join(v.files.setMarker(promotedMarker, true), v.files.adoptWAL(),
		v.timelines.writePlaceholders(position.Timeline, group.LastTimeline))
	if err != nil {
		return err
	}
	// Without a snapshot, the slots are created after the promotion. No standby attaches before the primary is published.
	lacksSnapshot := v.supervisor.server.lacksSnapshot
	if lacksSnapshot {
		if err := v.supervisor.promoteWithoutSQL(ctx); err != nil {
			return err
		}
	}
	conn, err := v.supervisor.getConnection(ctx)
	if err != nil {
		return err
	}
	if err := v.slots.createPeerSlots(ctx, group, conn); err != nil {
		v.logger.Warn("cannot retain WAL for the other replicas", "error", err)
	}
	if lacksSnapshot {
		v.supervisor.server.detachedVote, v.supervisor.failureCount = nil, 0
		if v.archive.isEnabled {
			v.logger.Warn("the archive can lack WAL of the previous primary; take a new base backup")
		}
		_, err = readPrimaryLSN(ctx, conn, group.LastTimeline)
		return err
	}
	if err := v.archive.preparePromotion(ctx, conn, position); err != nil {
		v.logger.Warn("cannot archive the WAL of the previous primary; take a new base backup", "error", err)
	}
	v.supervisor.server.detachedVote, v.supervisor.failureCount = nil, 0
	// pg_promote's own wait polls only every 100 ms.
	if _, err := conn.Exec(ctx, "SELECT pg_promote(wait => false)"); err != nil {
		return err
	}
	for isInRecovery := true; isInRecovery; {
		err := errors.Join(timeutil.Sleep(ctx, pollInterval), conn.QueryRow(ctx, "SELECT pg_is_in_recovery()").Scan(&isInRecovery))
		if err != nil {
			return err
		}
	}
	_, err = readPrimaryLSN(ctx, conn, group.LastTimeline)
	return err
}

package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/replicastep"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const watermarkPollInterval = 100 * time.Millisecond

// segmentNamePattern captures the name of a WAL segment without its timeline.
var segmentNamePattern = regexp.MustCompile(`^[0-9A-F]{8}([0-9A-F]{16})$`)

// rewinder repairs a diverged standby with pg_rewind.
type rewinder struct {
	manager    *Manager
	logger     *slog.Logger
	instance   *postgres.Instance
	self       *groupMember
	files      *dataFiles
	timelines  *historyFiles
	supervisor *supervisor
	disk       *diskIdentity
}

// waitForWatermark reports whether the stored watermark is beyond position, which is the end of this replica's diverged WAL.
// A quorum of other replicas then has every commit that this one acknowledged, and so will every later primary.
// It returns false once the fastest quorum of the primary's standbys has replayed no WAL for replicastep.StallTimeout.
func (w *rewinder) waitForWatermark(ctx context.Context, group *shardmap.Group, primary *pgx.Conn, position shardmap.WALPosition,
) (bool, error) {
	var highestReplayLSN uint64
	for progressTime := time.Now(); time.Since(progressTime) < replicastep.StallTimeout; {
		watermark, err := w.manager.Store.LoadWatermark(ctx, w.self.shard)
		if err != nil || watermark.Compare(position) > 0 {
			return err == nil, err
		}
		var replayLSN uint64
		err = primary.QueryRow(ctx, `SELECT coalesce((array_agg(replay_lsn ORDER BY replay_lsn DESC NULLS LAST))[$1] - '0/0', 0)::bigint
			FROM pg_stat_replication WHERE sync_priority > 0`, group.CountSynchronousStandbys()).Scan(&replayLSN)
		if err := errors.Join(err, timeutil.Sleep(ctx, watermarkPollInterval)); err != nil {
			return false, err
		}
		if replayLSN > highestReplayLSN {
			highestReplayLSN, progressTime = replayLSN, time.Now()
		}
	}
	return false, nil
}

// rewindData undoes the WAL that the primary does not have, which begins in forkSegment. If it fails, the next attempt takes a base backup.
// It works in place, so it requires that waitForWatermark has returned true.
//
// The result replays from the redo position of the last common checkpoint, which under load is far before that checkpoint's record.
// pg_rewind deletes the segments between the two unless the primary has them too, so hard links preserve them.
func (w *rewinder) rewindData(ctx context.Context, group *shardmap.Group, primary *pgx.Conn, primaryAddress string) error {
	w.logger.Info("rewinding to the primary's history", "primary", primaryAddress)
	_, forkSegment, err := w.findFork(ctx, group, primary)
	if err != nil {
		return err
	}
	isProven := !w.self.isLearner(group) && (w.supervisor.server.isCaughtUp || w.disk.hasRecordedDisk(group))
	if isProven {
		// failover.ErrObsolete also prevents the rewind, because an election has begun.
		if _, err := w.manager.Store.UpdateGroup(ctx, w.self.shard, failover.RecordRewind(group.Term, w.self.index, true)); err != nil {
			return err
		}
	}
	if err := w.stopForRewind(ctx, group, primary); err != nil {
		return err
	}
	if err := w.files.setMarker(rewindingMarker, true); err != nil {
		return err
	}
	w.supervisor.isRewindProven = isProven
	walPath, stagingPath := w.instance.GetDataPath("pg_wal"), w.files.getStagingPath()
	err = errors.Join(w.files.removeStaging(), os.Mkdir(stagingPath, 0o700), linkSegments(walPath, stagingPath, forkSegment))
	if err != nil {
		return err
	}
	command, err := w.instance.CreateCommand(ctx, "pg_rewind")
	if err != nil {
		return err
	}
	w.manager.Connector.AddConnection(command.Cmd, primaryAddress, w.self.database)
	err = command.Execute("--target-pgdata", filepath.Join(command.Directory, postgres.DataDirectoryName),
		"--source-server", "application_name=pgrekey")
	if err != nil {
		return err
	}
	if err := errors.Join(linkSegments(stagingPath, walPath, forkSegment), fileutil.Sync(walPath), os.RemoveAll(stagingPath)); err != nil {
		return err
	}
	// The result becomes consistent at the end of the WAL that the primary had inserted, and only flushed WAL is streamed.
	if err := flushPrimaryWAL(ctx, primary); err != nil {
		w.logger.Debug("cannot flush the primary's WAL after the rewind", "error", err)
	}
	return w.startRewound(ctx, group, primaryAddress)
}

// recordRewindEnd requires that the replica is ready. The next reconciliation repeats it after a failure.
func (w *rewinder) recordRewindEnd(ctx context.Context, group *shardmap.Group) {
	if !slices.Contains(group.RewindingIndexes, w.self.index) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	if err := w.self.updateGroup(ctx, failover.RecordRewind(group.Term, w.self.index, false)); err != nil {
		w.logger.Debug("cannot record the end of the rewind", "error", err)
	}
}

// stopForRewind takes the checkpoints that pg_rewind needs, which have no timeout, and stops the standby cleanly.
func (w *rewinder) stopForRewind(ctx context.Context, group *shardmap.Group, primary *pgx.Conn) error {
	// Before version 16, pg_rewind reads the primary's timeline from its last checkpoint.
	var checkpointTimeline uint32
	err := primary.QueryRow(ctx, "SELECT timeline_id FROM pg_control_checkpoint()").Scan(&checkpointTimeline)
	if err == nil && checkpointTimeline != group.TimelineStart.Timeline {
		_, err = primary.Exec(ctx, "CHECKPOINT")
	}
	if err != nil {
		return err
	}
	if !w.supervisor.server.lacksSnapshot { // Its last restart has created the restart point.
		conn, err := w.supervisor.getConnection(ctx)
		if err == nil {
			_, err = conn.Exec(ctx, "CHECKPOINT")
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(w.supervisor.stopServer(ctx), ctx.Err())
}

// startRewound starts the result of a rewind, which may need the primary's WAL to become consistent.
func (w *rewinder) startRewound(ctx context.Context, group *shardmap.Group, primaryAddress string) error {
	w.supervisor.failureCount = 0
	if err := errors.Join(w.files.setMarker(promotedMarker, false), w.supervisor.startStandby(group, primaryAddress)); err != nil {
		return err
	}
	if err := w.supervisor.waitForConsistency(ctx, walRemovedMessage, func() error { return nil }); err != nil {
		return fmt.Errorf("start the rewound standby: %w", err)
	}
	if err := w.files.setMarker(rewindingMarker, false); err != nil {
		return err
	}
	// The standby reconnects under the name that acknowledges commits.
	return w.supervisor.reloadConfiguration(group, primaryAddress)
}

// linkSegments links the WAL segments before endSegment from sourcePath into destinationPath, unless that has them.
func linkSegments(sourcePath, destinationPath, endSegment string) error {
	entries, err := os.ReadDir(sourcePath)
	for _, entry := range entries {
		if match := segmentNamePattern.FindStringSubmatch(entry.Name()); match == nil || match[1] >= endSegment {
			continue
		}
		err := os.Link(filepath.Join(sourcePath, entry.Name()), filepath.Join(destinationPath, entry.Name()))
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return err
}

// findFork returns the end of the WAL that the detached standby shares with the primary, and the next byte's segment without its timeline.
func (w *rewinder) findFork(ctx context.Context, group *shardmap.Group, primary *pgx.Conn) (commonLSN uint64, segment string, err error) {
	commonLSN, err = w.timelines.findCommonLSN(ctx, primary, group.TimelineStart.Timeline, w.supervisor.server.detachedVote.Position)
	if err == nil {
		err = primary.QueryRow(ctx, "SELECT right(pg_walfile_name('0/0'::pg_lsn + $1::bigint::numeric + 1), 16)", commonLSN).Scan(&segment)
	}
	return commonLSN, segment, err
}

package replica

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/fileutil"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/timeutil"
)

const watermarkPollInterval = 100 * time.Millisecond

// segmentNamePattern captures the name of a WAL segment without its timeline.
var segmentNamePattern = regexp.MustCompile(`^[0-9A-F]{8}([0-9A-F]{16})$`)

// waitForWatermark reports whether the stored watermark is beyond position, which is the end of this replica's diverged WAL.
// A quorum of other replicas then has every commit that this one acknowledged, and so will every later primary.
// It returns false once the fastest quorum of the primary's standbys has replayed no WAL for stallTimeout.
func (r *replica) waitForWatermark(ctx context.Context, group *shardmap.Group, primary *pgx.Conn, position shardmap.WALPosition) (bool, error) {
	var highestReplayLSN uint64
	for progressTime := time.Now(); time.Since(progressTime) < stallTimeout; {
		watermark, err := r.manager.Store.LoadWatermark(ctx, r.shard)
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

// rewind undoes the WAL that the primary does not have, which begins in forkSegment. If it fails, the next attempt takes a base backup.
// It works in place, so it requires that waitForWatermark has returned true.
//
// The result replays from the redo position of the last common checkpoint, which under load is far before that checkpoint's record.
// pg_rewind deletes the segments between the two unless the primary has them too, so hard links preserve them.
func (r *replica) rewind(ctx context.Context, group *shardmap.Group, primaryAddress, forkSegment string) error {
	r.logger.Info("rewinding to the primary's history", "primary", primaryAddress)
	if err := errors.Join(r.stopServer(ctx), ctx.Err()); err != nil {
		return err
	}
	if err := r.setMarker(rewindingMarker, true); err != nil {
		return err
	}
	walPath, stagingPath := r.instance.GetDataPath("pg_wal"), r.getStagingPath()
	if err := errors.Join(os.RemoveAll(stagingPath), os.Mkdir(stagingPath, 0o700), linkSegments(walPath, stagingPath, forkSegment)); err != nil {
		return err
	}
	command, err := r.instance.CreateCommand(ctx, "pg_rewind")
	if err != nil {
		return err
	}
	r.manager.Connector.AddConnection(command.Cmd, primaryAddress, r.database)
	err = command.Execute("--target-pgdata", filepath.Join(command.Directory, postgres.DataDirectoryName), "--source-server", "application_name=pgrekey")
	if err != nil {
		return err
	}
	if err := errors.Join(linkSegments(stagingPath, walPath, forkSegment), fileutil.Sync(walPath), os.RemoveAll(stagingPath)); err != nil {
		return err
	}
	return r.startCopy(ctx, group, primaryAddress)
}

// linkSegments links the WAL segments before endSegment from sourcePath into destinationPath, unless that has them.
func linkSegments(sourcePath, destinationPath, endSegment string) error {
	entries, err := os.ReadDir(sourcePath)
	for _, entry := range entries {
		if match := segmentNamePattern.FindStringSubmatch(entry.Name()); match == nil || match[1] >= endSegment {
			continue
		}
		if err := os.Link(filepath.Join(sourcePath, entry.Name()), filepath.Join(destinationPath, entry.Name())); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return err
}

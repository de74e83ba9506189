package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/model/replicastep"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	// stagingDirectoryName receives a copy, which replaces the data directory only when it is complete.
	stagingDirectoryName = "staging"
	// syncedCopyDirectoryName has a complete and durable copy until installSyncedCopy has made it the data directory.
	syncedCopyDirectoryName = "synced_copy"

	backupBatchDuration = 2 * time.Second
	// assumedBackupBytesPerSecond is high, because the space check is repeated for every batch and a refusal stops the rebuild.
	assumedBackupBytesPerSecond = 250e6
	// backupStatusQuery returns the primary's bytes of WAL per second, and the standbys that can acknowledge its commits.
	backupStatusQuery = `SELECT ((pg_current_wal_lsn() - redo_lsn) / greatest(extract(epoch FROM now() - checkpoint_time), 10))::float8,
		ARRAY(SELECT application_name FROM pg_stat_replication
		      WHERE state = 'streaming' AND sync_priority > 0 AND pg_current_wal_flush_lsn() - flush_lsn < 64e6)
		FROM pg_control_checkpoint()`
)

// rebuilder replaces the data with a base backup.
type rebuilder struct {
	manager    *Manager
	logger     *slog.Logger
	instance   *postgres.Instance
	self       *groupMember
	files      *dataFiles
	supervisor *supervisor
	slots      *slotKeeper
	fetcher    *walFetcher
}

// replaceWithBaseBackup makes the instance a new, stopped copy of the primary. After an interruption, the next call continues.
// The copy includes the WAL that makes it consistent, so a replica that had complete data can vote after an interruption at any step.
func (b *rebuilder) replaceWithBaseBackup(ctx context.Context, group *shardmap.Group, primary *pgx.Conn) error {
	b.logger.Info("copying the primary", "primary", primary.Config().Host)
	b.fetcher.stopReceiver()
	// After a failed backup, the old data is tried once more, because a full disk can be the cause of both failures.
	b.supervisor.failureCount = min(b.supervisor.failureCount, maxFailureCount-1)
	// The connection does not outlive the primary, which could restart as a standby from an old disk.
	if _, err := readPrimaryLSN(ctx, primary, group.TimelineStart.Timeline); err != nil {
		return err
	}
	if err := errors.Join(b.prepareBackupDirectory(), b.slots.prepareSlot(ctx, primary, group.TimelineStart.Timeline)); err != nil {
		return err
	}
	if err := b.runBackup(ctx, group, primary); err != nil {
		return err
	}
	wasEmpty := !b.instance.HasData() || b.files.hasMarker(wasEmptyMarker)
	err := errors.Join(b.supervisor.killServer(), b.files.setMarker(wasEmptyMarker, wasEmpty),
		fileutil.Sync(filepath.Dir(b.instance.Directory)))
	if err != nil {
		return err
	}
	if err := fileutil.RenameDurably(b.files.getStagingPath(), b.files.getSyncedCopyPath()); err != nil {
		return err
	}
	b.supervisor.failureCount = 0
	return b.files.installSyncedCopy()
}

// prepareBackupDirectory deletes the data if it is marked incomplete.
func (b *rebuilder) prepareBackupDirectory() error {
	// A detached standby keeps running, because the controller needs its answers to detect a silent primary.
	if b.supervisor.server.detachedVote == nil && fileutil.IsPresent(b.instance.Directory) {
		if err := b.supervisor.killServer(); err != nil {
			return err
		}
	}
	if err := b.instance.CreateDirectory(); err != nil || !b.files.isMarkedIncomplete() {
		return err
	}
	return os.RemoveAll(b.instance.GetDataPath())
}

func (b *rebuilder) runBackup(ctx context.Context, group *shardmap.Group, primary *pgx.Conn) error {
	if err := b.manager.copySlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.manager.copySlots.Release(1)
	backup := &physical.Backup{
		Directory: physical.Directory(b.files.getStagingPath()), Primary: primary,
		WALSource: b.self.buildWALSource(primary.Config(), false),
		Timeline:  group.TimelineStart.Timeline, BatchDuration: backupBatchDuration,
		PrepareBatch: func(ctx context.Context, remainingBytes int64) (*pgx.ConnConfig, error) {
			return b.prepareBackupBatch(ctx, group, primary, remainingBytes)
		},
	}
	return backup.Run(ctx)
}

// prepareBackupBatch implements physical.Backup.PrepareBatch.
func (b *rebuilder) prepareBackupBatch(
	ctx context.Context, group *shardmap.Group, primary *pgx.Conn, remainingBytes int64,
) (standby *pgx.ConnConfig, err error) {
	var walBytesPerSecond float64
	var streamingNames []string
	if err := primary.QueryRow(ctx, backupStatusQuery).Scan(&walBytesPerSecond, &streamingNames); err != nil {
		return nil, err
	}
	var streamingIndexes []int
	for index, member := range group.Replicas {
		if slices.Contains(streamingNames, formatApplicationName(formatStandbyName(b.self.shard, index, member.Generation))) {
			streamingIndexes = append(streamingIndexes, index)
		}
	}
	if index := replicastep.ChooseBackupSource(streamingIndexes, group); index != group.PrimaryIndex {
		standby = b.self.buildConnConfig(group.Replicas[index])
	}
	return standby, b.checkFreeSpace(float64(remainingBytes), float64(remainingBytes)/assumedBackupBytesPerSecond*walBytesPerSecond)
}

// checkFreeSpace refuses a base backup that would fill the disk, which other shards share.
func (b *rebuilder) checkFreeSpace(fileBytes, walBytes float64) error {
	freeBytes, _, err := fileutil.MeasureFileSystem(b.instance.Directory)
	if err != nil || float64(freeBytes) >= fileBytes+walBytes {
		return err
	}
	formatBytes := func(byteCount float64) string { return humanize.SIWithDigits(byteCount, 1, "B") }
	return fmt.Errorf("a base backup needs %s more in %s, and %s for the WAL that is written meanwhile, but %s are free; "+
		"free some space, or replace the host",
		formatBytes(fileBytes), b.instance.Directory, formatBytes(walBytes), formatBytes(float64(freeBytes)))
}

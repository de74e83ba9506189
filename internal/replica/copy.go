package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/fileutil"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

const (
	// stagingDirectoryName receives a copy, which replaces the data directory only when it is complete.
	stagingDirectoryName = "staging"
	// syncedCopyDirectoryName has a complete and durable copy until installSyncedCopy has made it the data directory.
	syncedCopyDirectoryName = "synced_copy"
)

func (r *replica) getStagingPath() string {
	return filepath.Join(r.instance.Directory, stagingDirectoryName)
}

func (r *replica) getSyncedCopyPath() string {
	return filepath.Join(r.instance.Directory, syncedCopyDirectoryName)
}

// prepareTemplate returns the data directory that new primaries are copied from.
// It is created anew in each process, because it is never synced to disk.
func (m *Manager) prepareTemplate(ctx context.Context, database string) (string, error) {
	m.templateMutex.Lock()
	defer m.templateMutex.Unlock()
	template := m.newInstance(filepath.Join(m.Node.GetDirectory(), "template"), "")
	if m.hasTemplate && template.HasData() {
		return template.GetDataPath(), nil
	}
	if err := os.RemoveAll(template.Directory); err != nil {
		return "", err
	}
	// Without template0, the catalogs of an instance are a third smaller.
	if err := template.Initialize(ctx, database, "ALTER DATABASE template0 IS_TEMPLATE false", "DROP DATABASE template0"); err != nil {
		return "", err
	}
	// Every copy would otherwise include the 17 MB of WAL that initdb wrote.
	if err := resetWAL(ctx, template, postgres.DataDirectoryName, 1); err != nil {
		return "", err
	}
	m.hasTemplate = true
	return template.GetDataPath(), nil
}

// resetWAL replaces the WAL of a cleanly stopped data directory in instance.Directory with one empty segment.
func resetWAL(ctx context.Context, instance *postgres.Instance, dataDirectoryName string, segmentMegabytes int) error {
	command, err := instance.CreateCommand(ctx, "pg_resetwal")
	if err != nil {
		return err
	}
	return command.Execute("--wal-segsize", strconv.Itoa(segmentMegabytes), filepath.Join(command.Directory, dataDirectoryName))
}

// copyTemplate creates the data directory of a first primary.
func (r *replica) copyTemplate(ctx context.Context) error {
	templatePath, err := r.manager.prepareTemplate(ctx, r.database)
	if err != nil {
		return err
	}
	return r.replaceData(ctx, func(stagingPath string) error {
		if err := os.CopyFS(stagingPath, os.DirFS(templatePath)); err != nil {
			return err
		}
		err := filepath.WalkDir(stagingPath, func(path string, _ fs.DirEntry, err error) error { return errors.Join(err, postgres.SetOwner(path)) })
		if err := errors.Join(err, os.Chmod(stagingPath, 0o700)); err != nil { //nolint:gosec // A directory.
			return err
		}
		if err := resetWAL(ctx, r.instance, stagingDirectoryName, r.manager.measureMachine().chooseWALSegmentMegabytes()); err != nil {
			return err
		}
		return errors.Join(fileutil.SyncFileSystem(stagingPath), r.setMarker(unpublishedMarker, true), r.setMarker(promotedMarker, true))
	})
}

// replaceData replaces the data directory with what fill writes to stagingPath. The instance must not be running.
// Complete data is replaced only by a durable copy, and remains at stagingPath.
func (r *replica) replaceData(ctx context.Context, fill func(stagingPath string) error) error {
	if err := r.manager.copySlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.manager.copySlots.Release(1)
	stagingPath := r.getStagingPath()
	if err := errors.Join(r.instance.CreateDirectory(), os.RemoveAll(stagingPath)); err != nil {
		return err
	}
	if err := fill(stagingPath); err != nil {
		return errors.Join(err, os.RemoveAll(stagingPath))
	}
	if r.hasCompleteData() {
		if err := fileutil.SyncFileSystem(stagingPath); err != nil {
			return err
		}
		if err := fileutil.RenameDurably(stagingPath, r.getSyncedCopyPath()); err != nil {
			return err
		}
		return r.installSyncedCopy()
	}
	if err := errors.Join(fileutil.Sync(filepath.Dir(r.instance.Directory)), os.RemoveAll(r.instance.GetDataPath())); err != nil {
		return err
	}
	return fileutil.RenameDurably(stagingPath, r.instance.GetDataPath())
}

// installSyncedCopy makes the synced copy, if there is one, the data directory, and moves the old data to the staging directory.
// Every reconciliation begins with it, so after an interruption the replica neither starts its old data nor votes as an empty disk.
func (r *replica) installSyncedCopy() error {
	if !fileutil.IsPresent(r.getSyncedCopyPath()) {
		return nil
	}
	if err := fileutil.RenameDurably(r.instance.GetDataPath(), r.getStagingPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fileutil.RenameDurably(r.getSyncedCopyPath(), r.instance.GetDataPath())
}

// replaceWithBaseBackup makes the instance a new copy of the primary.
// The copy includes the WAL that makes it consistent, so a replica that had complete data can vote after an interruption at any step.
func (r *replica) replaceWithBaseBackup(ctx context.Context, group *shardmap.Group, primary *pgx.Conn, primaryAddress string) error {
	r.logger.Info("copying the primary", "primary", primaryAddress)
	// After a failed backup, the old data is tried once more, because a full disk can be the cause of both failures.
	r.failureCount = min(r.failureCount, maxFailureCount-1)
	// A detached standby keeps running, because the controller needs its answers to detect a silent primary.
	if r.server.detachedPosition == nil && fileutil.IsPresent(r.instance.Directory) {
		if err := r.killServer(); err != nil {
			return err
		}
	}
	if err := r.prepareSlot(ctx, primary); err != nil {
		return err
	}
	err := r.replaceData(ctx, func(string) error {
		if err := r.prepareFreeSpace(ctx, primary); err != nil {
			return err
		}
		command, err := r.instance.CreateCommand(ctx, "pg_basebackup")
		if err != nil {
			return err
		}
		r.manager.Connector.AddConnection(command.Cmd, primaryAddress, r.database)
		// On an idle primary, the WAL sender can sleep with the last segment unsent until a status message wakes it.
		err = command.Execute("--status-interval=1", "--pgdata", filepath.Join(command.Directory, stagingDirectoryName), "--slot", r.formatOwnName(),
			"--wal-method=stream", "--checkpoint=fast", "--no-manifest", "--no-sync", "--no-estimate-size", "--no-password")
		if err != nil {
			return err
		}
		if r.hasCompleteData() {
			err = r.checkStillPrimary(ctx, group, primaryAddress)
		} else {
			// The first start syncs every file, before the marker is removed.
			err = r.setMarker(unsyncedMarker, true)
		}
		if err != nil {
			return err
		}
		return r.killServer()
	})
	if err != nil {
		return err
	}
	return r.startCopy(ctx, group, primaryAddress)
}

// prepareFreeSpace deletes the data if it is marked incomplete. Beside complete
// data, it refuses a base backup that would fill the disk, which other shards share.
func (r *replica) prepareFreeSpace(ctx context.Context, primary *pgx.Conn) error {
	if r.isMarkedIncomplete() {
		return os.RemoveAll(r.instance.GetDataPath())
	}
	if !r.instance.HasData() {
		return nil
	}
	var backupBytes int64
	if err := primary.QueryRow(ctx, "SELECT sum(pg_database_size(oid))::bigint FROM pg_database").Scan(&backupBytes); err != nil {
		return err
	}
	freeBytes, _, err := fileutil.MeasureFileSystem(r.instance.Directory)
	if err == nil && freeBytes < backupBytes {
		return fmt.Errorf("a base backup needs %s beside the old data in %s, but %s are free; free some space, or replace the host",
			humanize.SIWithDigits(float64(backupBytes), 1, "B"), r.instance.Directory, humanize.SIWithDigits(float64(freeBytes), 1, "B"))
	}
	return err
}

// checkStillPrimary proves that a finished base backup is of the primary of group. pg_basebackup
// would also copy a server that has restarted at primaryAddress as a standby, perhaps from an old disk.
func (r *replica) checkStillPrimary(ctx context.Context, group *shardmap.Group, primaryAddress string) error {
	conn, err := r.manager.Connector.Connect(ctx, primaryAddress, r.database)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, err = readPrimaryLSN(ctx, conn, group.TimelineStart.Timeline)
	return err
}

// startCopy starts the result of a base backup or a rewind. The latter may need the primary's WAL to become consistent.
func (r *replica) startCopy(ctx context.Context, group *shardmap.Group, primaryAddress string) error {
	r.failureCount = 0
	if err := errors.Join(r.setMarker(promotedMarker, false), r.startStandby(group, primaryAddress)); err != nil {
		return err
	}
	if err := r.waitForConsistency(ctx, walRemovedMessage); err != nil {
		return fmt.Errorf("start the copy of the primary: %w", err)
	}
	if err := errors.Join(r.setMarker(unsyncedMarker, false), r.setMarker(rewindingMarker, false)); err != nil {
		return err
	}
	// The standby reconnects under the name that acknowledges commits.
	return r.reloadConfiguration(group, primaryAddress)
}

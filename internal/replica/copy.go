package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/fileutil"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// stagingDirectoryName receives a copy, which replaces the data directory only when it is complete.
const stagingDirectoryName = "staging"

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
func (r *replica) replaceData(ctx context.Context, fill func(stagingPath string) error) error {
	if err := r.manager.copySlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.manager.copySlots.Release(1)
	stagingPath := filepath.Join(r.instance.Directory, stagingDirectoryName)
	if err := errors.Join(r.instance.CreateDirectory(), os.RemoveAll(stagingPath)); err != nil {
		return err
	}
	if err := fill(stagingPath); err != nil {
		return errors.Join(err, os.RemoveAll(stagingPath))
	}
	if err := errors.Join(fileutil.Sync(filepath.Dir(r.instance.Directory)), os.RemoveAll(r.instance.GetDataPath())); err != nil {
		return err
	}
	return fileutil.RenameDurably(stagingPath, r.instance.GetDataPath())
}

// replaceWithBaseBackup makes the instance a new copy of the primary. The old data is kept until the copy is complete.
func (r *replica) replaceWithBaseBackup(ctx context.Context, group *shardmap.Group, primary *pgx.Conn, primaryAddress string) error {
	r.logger.Info("copying the primary", "primary", primaryAddress)
	if fileutil.IsPresent(r.instance.Directory) {
		if err := r.killServer(); err != nil {
			return err
		}
	}
	if err := r.prepareSlot(ctx, primary); err != nil {
		return err
	}
	err := r.replaceData(ctx, func(string) error {
		command, err := r.instance.CreateCommand(ctx, "pg_basebackup")
		if err != nil {
			return err
		}
		r.manager.Connector.AddConnection(command.Cmd, primaryAddress, r.database)
		// The first start syncs every file, before incompleteMarker is removed.
		// On an idle primary, the WAL sender can sleep with the last segment unsent until a status message wakes it.
		err = command.Execute("--status-interval=1", "--pgdata", filepath.Join(command.Directory, stagingDirectoryName), "--slot", r.formatOwnName(),
			"--wal-method=stream", "--checkpoint=fast", "--no-manifest", "--no-sync", "--no-estimate-size", "--no-password")
		if err != nil {
			return err
		}
		return r.setMarker(incompleteMarker, true)
	})
	if err != nil {
		return err
	}
	return r.startCopy(ctx, group, primaryAddress)
}

// startCopy starts the result of a base backup or a rewind. It may need the primary's WAL to become consistent.
func (r *replica) startCopy(ctx context.Context, group *shardmap.Group, primaryAddress string) error {
	r.failureCount = 0
	if err := errors.Join(r.setMarker(promotedMarker, false), r.startStandby(group, primaryAddress)); err != nil {
		return err
	}
	if err := r.waitForConsistency(ctx, walRemovedMessage); err != nil {
		return fmt.Errorf("start the copy of the primary: %w", err)
	}
	if err := r.setMarker(incompleteMarker, false); err != nil {
		return err
	}
	// The standby reconnects under the name that acknowledges commits.
	return r.reloadConfiguration(group, primaryAddress)
}

package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/model/replicastep"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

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
	if err := resetWAL(ctx, template, postgres.DataDirectoryName, 1, 1); err != nil {
		return "", err
	}
	m.hasTemplate = true
	return template.GetDataPath(), nil
}

// resetWAL replaces the WAL of a cleanly stopped data directory in instance.Directory with one empty segment on timeline.
func resetWAL(ctx context.Context, instance *postgres.Instance, dataDirectoryName string, segmentMegabytes int, timeline uint32) error {
	command, err := instance.CreateCommand(ctx, "pg_resetwal")
	if err != nil {
		return err
	}
	return command.Execute("--wal-segsize", strconv.Itoa(segmentMegabytes), "--next-wal-file", fmt.Sprintf("%08X%016X", timeline, 0),
		filepath.Join(command.Directory, dataDirectoryName))
}

// templateCopier creates the data of a new shard.
type templateCopier struct {
	manager  *Manager
	instance *postgres.Instance
	self     *groupMember
	files    *dataFiles
}

// copyTemplate creates the data directory of a first primary, on lastTimeline or a later one.
func (c *templateCopier) copyTemplate(ctx context.Context, lastTimeline uint32) error {
	templatePath, err := c.manager.prepareTemplate(ctx, c.self.database)
	if err != nil {
		return err
	}
	if err := c.manager.copySlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.manager.copySlots.Release(1)
	if err := errors.Join(c.instance.CreateDirectory(), c.files.removeStaging()); err != nil {
		return err
	}
	if err := c.stageTemplate(ctx, templatePath, lastTimeline); err != nil {
		return errors.Join(err, c.files.removeStaging())
	}
	if err := errors.Join(fileutil.Sync(filepath.Dir(c.instance.Directory)), os.RemoveAll(c.instance.GetDataPath())); err != nil {
		return err
	}
	return fileutil.RenameDurably(c.files.getStagingPath(), c.instance.GetDataPath())
}

func (c *templateCopier) stageTemplate(ctx context.Context, templatePath string, lastTimeline uint32) error {
	stagingPath := c.files.getStagingPath()
	if err := os.CopyFS(stagingPath, os.DirFS(templatePath)); err != nil {
		return err
	}
	setOwner := func(path string, _ fs.DirEntry, err error) error { return errors.Join(err, postgres.SetOwner(path)) }
	err := errors.Join(filepath.WalkDir(stagingPath, setOwner), os.Chmod(stagingPath, 0o700)) //nolint:gosec // A directory.
	if err != nil {
		return err
	}
	staged, timeline := physical.Directory(stagingPath), max(replicastep.ComputeFirstTimeline(c.self.shard), lastTimeline)
	if err := errors.Join(staged.AssignSystemID(), staged.WriteFirstHistory(timeline)); err != nil {
		return err
	}
	if err := resetWAL(ctx, c.instance, stagingDirectoryName, c.manager.Node.Postgres.WALSegmentMegabytes, timeline); err != nil {
		return err
	}
	return errors.Join(fileutil.SyncFileSystem(stagingPath),
		c.files.setMarker(unpublishedMarker, true), c.files.setMarker(promotedMarker, true))
}

package replica

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// The markers are empty files beside the data directory.
const (
	// unpublishedMarker means that the data is a copy of the template that no client has used.
	unpublishedMarker = "unpublished"
	// unsyncedMarker means that the data is a base backup of release 0.1 that may not be on disk yet, so it is incomplete.
	unsyncedMarker = "unsynced"
	// rewindingMarker means that the data has not been consistent since a rewind began, so it is incomplete.
	// It is shardmap.Vote.IsRewinding.
	rewindingMarker = "rewinding"
	// restoringMarker means that the data is a complete base backup that has not yet replayed all its WAL.
	restoringMarker = "restoring"
	// wasEmptyMarker is replicastep.Observation.IsReplacingEmptyDisk.
	wasEmptyMarker = "was_empty"
	// promotedMarker means that the data may have the replication slots of a primary.
	promotedMarker = "promoted"
)

// dataFiles has the markers of a data directory, and replaces it with a copy.
type dataFiles struct {
	shard    string
	instance *postgres.Instance
	view     *shardmap.View
}

func (d *dataFiles) getStagingPath() string {
	return filepath.Join(d.instance.Directory, stagingDirectoryName)
}

func (d *dataFiles) removeStaging() error { return physical.Directory(d.getStagingPath()).Remove() }

func (d *dataFiles) getSyncedCopyPath() string {
	return filepath.Join(d.instance.Directory, syncedCopyDirectoryName)
}

// installSyncedCopy makes the synced copy, if there is one, the data directory, and deletes the old data.
// Every reconciliation begins with it, so after an interruption the replica does not start its old data.
func (d *dataFiles) installSyncedCopy() error {
	if !fileutil.IsPresent(d.getSyncedCopyPath()) {
		return nil
	}
	if err := fileutil.RenameDurably(d.instance.GetDataPath(), d.getStagingPath()); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	err := errors.Join(removeIfPresent(d.getSystemIDPath()),
		d.setMarker(restoringMarker, true), d.setMarker(unsyncedMarker, false), d.setMarker(rewindingMarker, false))
	if err != nil {
		return err
	}
	if err := fileutil.RenameDurably(d.getSyncedCopyPath(), d.instance.GetDataPath()); err != nil {
		return err
	}
	return d.removeStaging()
}

func (d *dataFiles) getDataDirectory() physical.Directory {
	return physical.Directory(d.instance.GetDataPath())
}

func (d *dataFiles) hasMarker(name string) bool {
	return fileutil.IsPresent(filepath.Join(d.instance.Directory, name))
}

func (d *dataFiles) setMarker(name string, isPresent bool) error {
	path := filepath.Join(d.instance.Directory, name)
	switch {
	case isPresent == d.hasMarker(name):
		return nil
	case isPresent:
		return fileutil.WriteDurably(path, nil)
	default:
		return errors.Join(os.Remove(path), fileutil.Sync(d.instance.Directory))
	}
}

func (d *dataFiles) isMarkedIncomplete() bool {
	return d.hasMarker(unsyncedMarker) || d.hasMarker(rewindingMarker)
}

func (d *dataFiles) hasCompleteData() bool {
	return d.instance.HasData() && !d.isMarkedIncomplete() && d.checkShard() == nil
}

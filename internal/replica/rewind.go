package replica

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"github.com/pgrekey/pgrekey/internal/fileutil"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// segmentNamePattern captures the name of a WAL segment without its timeline.
var segmentNamePattern = regexp.MustCompile(`^[0-9A-F]{8}([0-9A-F]{16})$`)

// rewind undoes the WAL that the primary does not have, which begins in forkSegment. If it fails, the next attempt takes a base backup.
//
// The result replays from the redo position of the last common checkpoint, which under load is far before that checkpoint's record.
// pg_rewind deletes the segments between the two unless the primary has them too, so hard links preserve them.
func (r *replica) rewind(ctx context.Context, group *shardmap.Group, primaryAddress, forkSegment string) error {
	r.logger.Info("rewinding to the primary's history", "primary", primaryAddress)
	if err := errors.Join(r.stopServer(ctx), ctx.Err()); err != nil {
		return err
	}
	if err := r.setMarker(incompleteMarker, true); err != nil {
		return err
	}
	walPath, stagingPath := r.instance.GetDataPath("pg_wal"), filepath.Join(r.instance.Directory, stagingDirectoryName)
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

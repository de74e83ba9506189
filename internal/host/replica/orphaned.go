package replica

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// A new primary can lack segments that its predecessor has not archived: it can be newly rebuilt, or have lost its slot.
// So every replica keeps a hard link to each segment of an earlier timeline that it does not know to be archived, and its agent
// runs archive_command for those. The links need wal_recycle = off, because PostgreSQL overwrites a recycled segment in place.

const (
	// orphanDirectoryName is beside the data directory, so that the segments outlast a rewind and a base backup.
	orphanDirectoryName = "orphaned_wal"
	// orphanCopyDirectoryName has the copy that archive_command reads, and those that it has refused as duplicates.
	orphanCopyDirectoryName = "orphaned_wal_copy"
	orphanRetryInterval     = 2 * time.Second
	// A refused copy is offered again for duplicateRetention, at intervals of its age divided by duplicateRetryDivisor.
	duplicateRetention, duplicateRetryDivisor = time.Hour, 8
	// orphanRewriteTimeout is the time without a write after which a damaged segment is given up.
	orphanRewriteTimeout = time.Minute
	// The offsets of xlp_pageaddr and xlp_seg_size in the first page of a segment, and the end of the latter.
	pageAddressOffset, segmentSizeOffset, segmentHeaderSize = 8, 32, 36
)

func (a *walArchive) getOrphanPath(names ...string) string {
	return filepath.Join(a.instance.Directory, orphanDirectoryName, filepath.Join(names...))
}

// linkOrphans durably links the segments called names, whose paths in the data directory begin with prefix. It skips missing ones.
func (a *walArchive) linkOrphans(prefix string, names []string) error {
	if a.getCommand() == "" || len(names) == 0 {
		return nil
	}
	if err := os.MkdirAll(a.getOrphanPath(), 0o700); err != nil {
		return err
	}
	for _, name := range names {
		err := os.Link(a.instance.GetDataPath(prefix+name), a.getOrphanPath(name))
		if err != nil && !errors.Is(err, fs.ErrExist) && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(fileutil.Sync(a.getOrphanPath()), fileutil.Sync(a.instance.Directory))
}

// keepReadySegments precedes the start of a former primary as a standby, whose restart points delete unarchived segments.
func (a *walArchive) keepReadySegments() error {
	if a.getCommand() == "" {
		return nil
	}
	entries, err := os.ReadDir(a.instance.GetDataPath(archiveStatusPrefix))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // A base backup gets the directory at its first start.
	}
	var names []string
	for _, entry := range entries {
		if name, isReady := strings.CutSuffix(entry.Name(), ".ready"); isReady && segmentNamePattern.MatchString(name) {
			names, err = append(names, name), errors.Join(err, a.setStatus(name, true)) // The instance can win the election.
		}
	}
	if err != nil {
		return err
	}
	return a.linkOrphans("pg_wal/", names)
}

// hasUnarchivedSegments reports whether the replica has orphans, or segments that keepReadySegments has yet to link.
func (a *walArchive) hasUnarchivedSegments() bool {
	if a.getCommand() == "" {
		return false
	}
	// The links precede the signal file, so this order misses neither.
	if !a.instance.IsStandby() && a.hasFile(archiveStatusPrefix+"*.ready") {
		return true
	}
	entries, _ := os.ReadDir(a.getOrphanPath()) // Most replicas have no such directory.
	return len(entries) > 0
}

// keepReleasedSegments precedes an advance of the slot of standby to targetLSN, which primary has reported on timeline.
// It links each retained segment of an earlier timeline that primary has not queued, also after targetLSN: primary can lack
// those, and archives its own timeline without waiting for them. It returns the position to which the slot may advance.
func (a *walArchive) keepReleasedSegments(ctx context.Context, standby, primary *pgx.Conn, timeline uint32, targetLSN string) (string, error) {
	var startLSN, endLSN uint64
	err := standby.QueryRow(ctx, `SELECT (coalesce(min(restart_lsn), end_lsn) - '0/0')::bigint, (end_lsn - '0/0')::bigint, least($2::pg_lsn, end_lsn)::text
		FROM pg_last_wal_replay_lsn() AS end_lsn LEFT JOIN pg_replication_slots ON slot_name = $1 GROUP BY end_lsn`,
		a.slotName, targetLSN).Scan(&startLSN, &endLSN, &targetLSN)
	if err != nil || startLSN >= endLSN {
		return targetLSN, err
	}
	history, err := physical.ReadHistory(ctx, standby, timeline)
	if err != nil {
		return "", err
	}
	return targetLSN, a.linkUnqueuedSegments(ctx, primary, history.ListAncestorSegments(startLSN, endLSN))
}

// linkUnqueuedSegments links those of names that have no .ready file on primary, and are not in linkedNames.
func (a *walArchive) linkUnqueuedSegments(ctx context.Context, primary *pgx.Conn, names []string) error {
	if len(names) == 0 {
		return nil
	}
	var unqueuedNames, newNames []string
	err := primary.QueryRow(ctx, `WITH unqueued AS (
			SELECT unnest($1::text[]) EXCEPT SELECT replace(name, '.ready', '') FROM pg_ls_archive_statusdir())
		SELECT ARRAY(TABLE unqueued), ARRAY(TABLE unqueued EXCEPT SELECT unnest($2::text[]))`, names, a.linkedNames).Scan(&unqueuedNames, &newNames)
	if err != nil {
		return err
	}
	if err := a.linkOrphans("pg_wal/", newNames); err != nil {
		return err
	}
	a.linkedNames = unqueuedNames
	return nil
}

// archiveOrphans archives and deletes the orphaned segments until ctx ends.
func (a *walArchive) archiveOrphans(ctx context.Context, logger *slog.Logger) {
	retryTimes := map[string]time.Time{}
	for hasLoggedError := false; timeutil.Sleep(ctx, orphanRetryInterval) == nil; {
		entries, _ := os.ReadDir(a.getOrphanPath()) // Most replicas have no such directory.
		var err error
		for _, entry := range entries {
			if err = a.archiveOrphan(ctx, entry.Name(), logger); err != nil {
				break
			}
		}
		err = errors.Join(err, a.retryDuplicates(ctx, retryTimes))
		if err != nil && !hasLoggedError && ctx.Err() == nil {
			logger.Warn("cannot archive the WAL of an earlier primary; retrying", "directory", a.getOrphanPath(), "error", err)
		}
		hasLoggedError = err != nil
	}
}

func (a *walArchive) archiveOrphan(ctx context.Context, name string, logger *slog.Logger) error {
	if a.getCommand() == "" {
		if len(a.listOverrides()) > 0 {
			return errors.New("the archive_command of ALTER SYSTEM is not in effect")
		}
		return os.Remove(a.getOrphanPath(name)) // The operator has ended the archiving.
	}
	// pg_rewind truncates and rewrites the files of pg_wal in place, so the command gets a private copy.
	content, err := os.ReadFile(a.getOrphanPath(name))
	if err != nil {
		return err
	}
	if !isIntactSegment(name, content) {
		if information, err := os.Stat(a.getOrphanPath(name)); err != nil || time.Since(information.ModTime()) < orphanRewriteTimeout {
			return errors.Join(fmt.Errorf("segment %s is being rewritten", name), err)
		}
		logger.Warn("an unarchived WAL segment was overwritten, so the archive can lack it; take a new base backup", "segment", name)
		return os.Remove(a.getOrphanPath(name))
	}
	if err := a.writeOrphanCopy(name, content); err != nil {
		return errors.Join(err, a.removeOrphanCopy(name))
	}
	isRefused, err := a.runArchiveCommand(ctx, name)
	if isRefused {
		err = a.confirmDuplicate(ctx, name)
	}
	if err != nil || !isRefused {
		err = errors.Join(err, a.removeOrphanCopy(name))
	}
	if err != nil {
		return err
	}
	return os.Remove(a.getOrphanPath(name))
}

// retryDuplicates offers each refused copy again, because an intermittent outage can pass formatDuplicateScript.
// retryTimes has the time of the next attempt, by segment name.
func (a *walArchive) retryDuplicates(ctx context.Context, retryTimes map[string]time.Time) (err error) {
	entries, _ := os.ReadDir(filepath.Join(a.instance.Directory, orphanCopyDirectoryName)) // Most replicas have no such directory.
	for _, entry := range entries {
		name := entry.Name()
		information, statErr := entry.Info()
		// The copy of a present orphan can be incomplete.
		if statErr != nil || !segmentNamePattern.MatchString(name) || time.Now().Before(retryTimes[name]) || fileutil.IsPresent(a.getOrphanPath(name)) {
			continue
		}
		age := time.Since(information.ModTime())
		retryTimes[name] = time.Now().Add(age / duplicateRetryDivisor)
		isStored := false
		if a.getCommand() != "" {
			isRefused, commandErr := a.runArchiveCommand(ctx, name)
			isStored = commandErr == nil && !isRefused
		}
		if isStored || age > duplicateRetention {
			delete(retryTimes, name)
			err = errors.Join(err, a.removeOrphanCopy(name))
		}
	}
	return err
}

func (a *walArchive) removeOrphanCopy(name string) error {
	root, err := os.OpenRoot(a.instance.Directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return root.RemoveAll(filepath.Join(orphanCopyDirectoryName, name))
}

// writeOrphanCopy uses a root, which keeps a symbolic link of the OS user from redirecting the write.
func (a *walArchive) writeOrphanCopy(name string, content []byte) error {
	root, err := os.OpenRoot(a.instance.Directory)
	if err != nil {
		return err
	}
	defer root.Close()
	path := filepath.Join(orphanCopyDirectoryName, name)
	if err := errors.Join(root.MkdirAll(orphanCopyDirectoryName, 0o700), root.WriteFile(path, content, 0o600)); err != nil {
		return err
	}
	for _, ownedPath := range []string{path, orphanCopyDirectoryName} {
		file, err := root.Open(ownedPath)
		if err != nil {
			return err
		}
		if err := errors.Join(postgres.SetFileOwner(file), file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// runArchiveCommand does what PostgreSQL's archiver does for the copy of the segment called name. isRefused means status 1 without a message.
func (a *walArchive) runArchiveCommand(ctx context.Context, name string) (isRefused bool, err error) {
	script := strings.NewReplacer("%%", "%", "%f", name, "%p", formatCopyPath(name)).Replace(a.getCommand())
	errorOutput, err := a.instance.RunScript(ctx, a.shard, script)
	if exitError, isExitError := errors.AsType[*exec.ExitError](err); isExitError && exitError.ExitCode() == 1 && len(errorOutput) == 0 {
		return true, nil
	}
	return false, wrapCommandError(name, err, errorOutput)
}

// confirmDuplicate runs formatDuplicateScript for the copy of the segment called name.
func (a *walArchive) confirmDuplicate(ctx context.Context, name string) error {
	errorOutput, err := a.instance.RunScript(ctx, a.shard, formatDuplicateScript(a.getCommand()), formatCopyPath(name), name)
	return wrapCommandError(name, err, errorOutput)
}

// formatCopyPath returns a path relative to the data directory.
func formatCopyPath(name string) string { return filepath.Join("..", orphanCopyDirectoryName, name) }

func wrapCommandError(name string, err error, errorOutput []byte) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("archive_command for %s: %w: %s", name, err, bytes.TrimSpace(errorOutput))
}

// isIntactSegment reports whether content has the size of a segment, and begins at the position that name states.
func isIntactSegment(name string, content []byte) bool {
	if len(content) < segmentHeaderSize {
		return false
	}
	startLSN, segmentBytes := binary.NativeEndian.Uint64(content[pageAddressOffset:]), binary.NativeEndian.Uint32(content[segmentSizeOffset:])
	return len(content) == int(segmentBytes) &&
		strings.HasSuffix(name, fmt.Sprintf("%08X%08X", startLSN>>32, uint32(startLSN)/segmentBytes)) //nolint:gosec // The low half.
}

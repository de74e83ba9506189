package replica

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/model/replicastep"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// PostgreSQL's standby assumes that the primary archives every segment, so each failover could leave a gap in the archive.
// Here a standby retains what the primary has not archived, and archives it after a promotion. See journal/decisions/wal-archiving.md.

const (
	archiveCheckInterval = 5 * time.Second
	archiveCheckTimeout  = time.Second
	archiveSlotSuffix    = "_archive"
	archiveStatusPrefix  = "pg_wal/archive_status/"

	// firstPendingQuery returns the name and the start of the primary's first unarchived segment.
	// The position is read before the directory, so a segment that ends meanwhile is not missed.
	firstPendingQuery = `SELECT name, '0/0'::pg_lsn + ('x' || substr(name, 9, 8))::bit(32)::bigint * 4294967296.0
			+ ('x' || right(name, 8))::bit(32)::bigint * pg_size_bytes(current_setting('wal_segment_size'))
		FROM least(pg_walfile_name(pg_current_wal_flush_lsn()) COLLATE "C",
			(SELECT min(left(name, 24) COLLATE "C") FROM pg_ls_archive_statusdir() WHERE name ~ '^[0-9A-F]{24}\.ready$')) AS name`
	advanceSlotSQL = `SELECT CASE wal_status WHEN 'lost' THEN pg_drop_replication_slot(slot_name)::text
			ELSE pg_replication_slot_advance(slot_name, greatest(restart_lsn, $2::pg_lsn))::text END
		FROM pg_replication_slots WHERE slot_name = $1`
)

// walArchive keeps the archive of one instance complete across failovers.
type walArchive struct {
	instance  *postgres.Instance
	shard     string
	slotName  string
	isEnabled bool
	// isConfigured is true if the cluster's configuration enables the archive, and not only ALTER SYSTEM.
	isConfigured bool
	// command is the operator's archive_command, or "" if the instance does not archive by one.
	command   atomic.Value
	checkTime time.Time
	// firstPending is replicastep.ArchiveBounds.FirstPending.
	firstPending string
	// linkedNames has the segments that linkUnqueuedSegments has linked, so that it does not link them again once they are archived.
	linkedNames []string
	// completedTimeline is the last timeline whose earlier history files were queued.
	completedTimeline uint32
	// isCopying is true if the last check left unarchived segments to copy. The standby is then not ready.
	isCopying bool
	// checkedAttachment is the server.attachment of the last check. Another one can follow a base backup or a rewind.
	checkedAttachment *replicastep.Attachment
}

func newWALArchive(instance *postgres.Instance, shard string, settings map[string]string) *walArchive {
	archive := &walArchive{instance: instance, shard: shard, slotName: shard + archiveSlotSuffix}
	var command string
	for name, value := range settings {
		if strings.EqualFold(name, "archive_mode") {
			archive.isEnabled = !slices.Contains([]string{"off", "false", "no", "0"}, strings.ToLower(value))
		} else if strings.EqualFold(name, "archive_command") {
			command = value
		}
	}
	if archive.isConfigured = archive.isEnabled && command != ""; archive.isConfigured {
		archive.command.Store(command)
	}
	return archive
}

func (a *walArchive) getCommand() string {
	command, _ := a.command.Load().(string)
	return command
}

// isDue reports whether runCheck has work, at most once in archiveCheckInterval for each attachment, which is nil on a primary.
func (a *walArchive) isDue(attachment *replicastep.Attachment) bool {
	if time.Since(a.checkTime) < archiveCheckInterval && !a.isCopying && attachment == a.checkedAttachment {
		return false
	}
	a.checkTime, a.isCopying, a.checkedAttachment = time.Now(), false, attachment
	return a.isEnabled || fileutil.IsPresent(a.instance.GetDataPath("pg_replslot", a.slotName)) || len(a.listOverrides()) > 0
}

// retainPending advances the slot of standby to the first segment that its primary has not archived.
// It returns the start of the slot, or nil if that was lost.
func (a *walArchive) retainPending(ctx context.Context, standby, primary *pgx.Conn, timeline uint32) (retainedLSN *string, err error) {
	if _, err := standby.Exec(ctx, createSlotSQL, a.slotName); err != nil {
		return nil, err
	}
	var startLSN string
	if err := primary.QueryRow(ctx, firstPendingQuery).Scan(&a.firstPending, &startLSN); err != nil {
		return nil, err
	}
	if standby != primary {
		if startLSN, err = a.keepReleasedSegments(ctx, standby, primary, timeline, startLSN); err != nil {
			return nil, err
		}
	}
	if _, err := standby.Exec(ctx, advanceSlotSQL, a.slotName, startLSN); err != nil {
		return nil, err
	}
	err = standby.QueryRow(ctx, "SELECT min(restart_lsn)::text FROM pg_replication_slots WHERE slot_name = $1", a.slotName).Scan(&retainedLSN)
	return retainedLSN, err
}

func (a *walArchive) dropSlot(ctx context.Context, conn *pgx.Conn) error {
	_, err := conn.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1", a.slotName)
	return err
}

// preparePromotion sets the archive status of every file of the standby, whose WAL ends at position.
// It syncs nothing, because a primary that has crashed is promoted again.
func (a *walArchive) preparePromotion(ctx context.Context, standby *pgx.Conn, position shardmap.WALPosition) error {
	if !a.isEnabled {
		return nil
	}
	history, err := physical.ReadHistory(ctx, standby, position.Timeline)
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(a.instance.GetDataPath("pg_wal"))
	var fileNames []string
	for _, entry := range slices.DeleteFunc(entries, os.DirEntry.IsDir) {
		fileNames = append(fileNames, entry.Name())
	}
	bounds := replicastep.ArchiveBounds{FirstPending: a.firstPending, Fork: history.FormatSegmentName(physical.Position(position))}
	isInherited := replicastep.ChooseInheritedSegments(fileNames, bounds)
	for _, name := range fileNames {
		err = errors.Join(err, a.setStatus(name, isInherited[name]))
	}
	return err
}

// setStatus marks the file of pg_wal called name as archived or, with isInherited, as one that the archive may already have.
func (a *walArchive) setStatus(name string, isInherited bool) error {
	created, removed, content := archiveStatusPrefix+name+".done", archiveStatusPrefix+name+".ready", ""
	if isInherited {
		created, removed, content = removed, created, "inherited\n"
	}
	return errors.Join(a.instance.WriteDataFile(created, content), removeIfPresent(a.instance.GetDataPath(removed)))
}

// markReadyFilesInherited precedes the start of a single replica, which can have crashed between archive_command and the rename to .done.
func (a *walArchive) markReadyFilesInherited() error {
	directory := a.instance.GetDataPath(archiveStatusPrefix)
	if a.getCommand() == "" || !fileutil.IsPresent(directory) {
		return nil
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if name, isReady := strings.CutSuffix(entry.Name(), ".ready"); isReady {
			err = errors.Join(err, a.setStatus(name, true))
		}
	}
	return err
}

// finishPromotion queues the history files before timeline once its own is archived.
// A recovery stops its search for the latest timeline at the first missing one, which may be a placeholder.
func (a *walArchive) finishPromotion(timeline uint32) error {
	if a.completedTimeline == timeline ||
		!fileutil.IsPresent(a.instance.GetDataPath(archiveStatusPrefix+physical.FormatHistoryName(timeline)+".done")) {
		return nil
	}
	var err error
	timelines, listErr := physical.Directory(a.instance.GetDataPath()).ListTimelines()
	for _, earlier := range slices.DeleteFunc(timelines, func(other uint32) bool { return other >= timeline }) {
		err = errors.Join(err, a.setStatus(physical.FormatHistoryName(earlier), true))
	}
	if err = errors.Join(err, listErr); err == nil {
		a.completedTimeline = timeline
	}
	return err
}

// runCheck is the periodic work of a ready instance. primaryConfig is nil on the primary of timeline.
func (a *walArchive) runCheck(ctx context.Context, ownConfig, primaryConfig *pgx.ConnConfig, timeline uint32) error {
	checkCtx, cancel := context.WithTimeout(ctx, archiveCheckTimeout)
	defer cancel()
	conn, err := pgx.ConnectConfig(checkCtx, ownConfig)
	if err != nil {
		return err
	}
	defer conn.Close(checkCtx)
	if err := a.resolveOverrides(checkCtx, conn); err != nil {
		return err
	}
	if !a.isEnabled {
		return a.dropSlot(checkCtx, conn)
	}
	if err := a.instance.WriteDataFile(duplicateScriptFileName, formatDuplicateScript(a.getCommand())); err != nil {
		return err
	}
	if primaryConfig == nil {
		// A primary keeps the slot too, because as a standby it would delete its unarchived segments before it could create one.
		queueErr := a.queueCopiedSegments()
		_, err := a.retainPending(checkCtx, conn, conn, timeline)
		return errors.Join(queueErr, err, a.finishPromotion(timeline))
	}
	primary, err := pgx.ConnectConfig(checkCtx, primaryConfig)
	if err != nil {
		return err
	}
	defer primary.Close(checkCtx)
	retainedLSN, err := a.retainPending(checkCtx, conn, primary, timeline)
	if err != nil || retainedLSN == nil {
		return err
	}
	return a.copyUnretained(ctx, checkCtx, primary, *retainedLSN, timeline)
}

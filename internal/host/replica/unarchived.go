package replica

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
)

// The slot of a standby that was rebuilt or rewound starts at its last restart point, and no slot can move back.
// So the standby copies the primary's earlier unarchived segments to files that no restart point deletes.

const (
	// unarchivedPrefix precedes the name of such a segment in the data directory. Base backups and pg_rewind omit those files.
	unarchivedPrefix = "pgsql_tmp.unarchived_"
	// unarchivedCopyDuration is the time after which one reconciliation starts no further copy.
	unarchivedCopyDuration = 2 * time.Second
	// unretainedQuery lists the unarchived segments before the position $1, unless they exceed the limit of a slot.
	unretainedQuery = `WITH pending AS (SELECT left(name, 24) AS name FROM pg_ls_archive_statusdir() WHERE name ~ '^[0-9A-F]{24}\.ready$'),
			retention AS (SELECT pg_size_bytes(current_setting('max_slot_wal_keep_size')) AS limit_bytes)
		SELECT ARRAY(SELECT name FROM pending WHERE right(name, 16) < right(pg_walfile_name($1::text::pg_lsn + 1), 16) COLLATE "C"),
			limit_bytes >= 0 AND (SELECT count(*) FROM pending) * pg_size_bytes(current_setting('wal_segment_size')) > limit_bytes
		FROM retention`
)

var errExceedsRetention = errors.New("the primary's unarchived WAL exceeds max_slot_wal_keep_size, so the loss of its disk leaves a gap in the archive; " +
	"repair the archive, and take a new base backup after such a loss")

// listCopiedSegments returns the names without unarchivedPrefix.
func (a *walArchive) listCopiedSegments() (names []string, err error) {
	entries, err := os.ReadDir(a.instance.GetDataPath())
	for _, entry := range entries {
		if name, isCopy := strings.CutPrefix(entry.Name(), unarchivedPrefix); isCopy {
			names = append(names, name)
		}
	}
	return names, err
}

// copyUnretained leaves a copy of exactly those unarchived segments of primary that end before retainedLSN, or sets isCopying.
// checkCtx limits the query, and ctx the copies.
func (a *walArchive) copyUnretained(ctx, checkCtx context.Context, primary *pgx.Conn, retainedLSN string, timeline uint32) error {
	var names []string
	var exceedsLimit bool
	if err := primary.QueryRow(checkCtx, unretainedQuery, retainedLSN).Scan(&names, &exceedsLimit); err != nil {
		return err
	}
	slices.Sort(names)
	copiedNames, err := a.listCopiedSegments()
	for _, name := range copiedNames {
		if _, isPending := slices.BinarySearch(names, name); !isPending {
			if !strings.HasPrefix(name, fmt.Sprintf("%08X", timeline)) { // This primary may never have had it.
				if err := a.linkOrphans(unarchivedPrefix, []string{name}); err != nil {
					return err
				}
			}
			err = errors.Join(err, os.Remove(a.instance.GetDataPath(unarchivedPrefix+name)))
		}
	}
	if err != nil {
		return err
	}
	deadline := time.Now().Add(unarchivedCopyDuration)
	for _, name := range names {
		switch {
		case fileutil.IsPresent(a.instance.GetDataPath(unarchivedPrefix + name)):
			continue
		case exceedsLimit:
			return errExceedsRetention
		case time.Now().After(deadline):
			a.isCopying = true
			return nil
		}
		if err := physical.Directory(a.instance.GetDataPath()).CopyUnarchivedSegment(ctx, primary, name, unarchivedPrefix+name); err != nil {
			return err
		}
	}
	return nil
}

// queueCopiedSegments gives the copies to the archiver. The instance must be a primary, whose checkpoints keep unarchived segments.
func (a *walArchive) queueCopiedSegments() error {
	names, err := a.listCopiedSegments()
	if err != nil || len(names) == 0 {
		return err
	}
	for _, name := range names {
		// A checkpoint deletes a segment that is marked as archived, and the archiver deletes a status without a segment.
		err = errors.Join(err, removeIfPresent(a.instance.GetDataPath(archiveStatusPrefix+name+".done")),
			os.Rename(a.instance.GetDataPath(unarchivedPrefix+name), a.instance.GetDataPath("pg_wal", name)), a.setStatus(name, true))
	}
	return errors.Join(err, fileutil.Sync(a.instance.GetDataPath("pg_wal")))
}

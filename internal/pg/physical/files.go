package physical

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
	"golang.org/x/sys/unix"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
)

const (
	chunkBytes = 1 << 20
	// readTimeout applies to one chunk.
	readTimeout = time.Minute
)

// listQuery omits what basebackup.c omits, the WAL, the control file, and the signal files. A directory precedes its entries.
const listQuery = `
WITH RECURSIVE entry (path, size, is_directory) AS (
    SELECT '.', 0::bigint, true
    UNION ALL
    SELECT path || '/' || name, status.size, status.isdir
    FROM (SELECT path FROM entry
          WHERE is_directory AND path !~ '^\./pg_(wal|stat_tmp|replslot|dynshmem|notify|serial|snapshots|subtrans|logical/snapshots)$'
          OFFSET 0) AS parent,
        pg_ls_dir(path, true, false) AS name, pg_stat_file(path || '/' || name, true) AS status
    WHERE status.isdir IS NOT NULL AND name !~ '^(pgsql_tmp|pg_internal\.init|postmaster\.|backup_label|t\d+_\d)|\.(signal|tmp)$'
        AND name NOT IN ('pg_control', 'promote', 'tablespace_map', 'backup_manifest', 'lost+found'))
SELECT substr(path, 3), size, is_directory FROM entry WHERE path <> '.' ORDER BY path COLLATE "C"`

// walEndQuery returns a position after every change in the server's files, and its full_page_writes.
const walEndQuery = `
SELECT received_tli, (greatest(flushed_lsn, pg_last_wal_replay_lsn()) - '0/0')::bigint, true FROM pg_stat_wal_receiver
UNION ALL
SELECT ('x' || left(pg_walfile_name(pg_current_wal_insert_lsn()), 8))::bit(32)::integer, (pg_current_wal_insert_lsn() - '0/0')::bigint,
    current_setting('full_page_writes')::boolean
WHERE NOT pg_is_in_recovery()`

// pendingFile is a file of which the bytes from offset on are not copied yet.
type pendingFile struct {
	name         string
	offset, size int64
}

func (b *Backup) copyFiles(ctx context.Context) error {
	if err := b.requireCheckpoint(ctx, b.Primary); err != nil {
		return err
	}
	files, err := b.listPendingFiles(ctx)
	for err == nil && len(files) > 0 {
		var remainingBytes int64
		for _, file := range files {
			remainingBytes += max(file.size-file.offset, 0)
		}
		var standby *pgx.ConnConfig
		if standby, err = b.PrepareBatch(ctx, remainingBytes); err == nil {
			files, err = b.copyBatch(ctx, standby, files)
		}
	}
	return err
}

// requireCheckpoint returns nil if the files of source have every change before the backup's checkpoint.
func (b *Backup) requireCheckpoint(ctx context.Context, source *pgx.Conn) error {
	for hasTried := false; ; hasTried = true {
		var redoLSN uint64
		err := source.QueryRow(ctx, "SELECT (redo_lsn - '0/0')::bigint FROM pg_control_checkpoint()").Scan(&redoLSN)
		if err != nil || redoLSN >= b.progress.Redo.LSN {
			return err
		}
		if hasTried {
			return errors.New("the source has not replayed the checkpoint of the backup")
		}
		if _, err := source.Exec(ctx, "CHECKPOINT"); err != nil {
			return err
		}
	}
}

// listPendingFiles also creates the directories. The WAL creates every file that is missing in this list.
func (b *Backup) listPendingFiles(ctx context.Context) (files []pendingFile, err error) {
	var file pendingFile
	var isDirectory bool
	copiedBytes := b.progress.listCopiedBytes()
	rows, _ := b.Primary.Query(ctx, listQuery) // ForEachRow returns the error.
	_, err = pgx.ForEachRow(rows, []any{&file.name, &file.size, &isDirectory}, func() error {
		if isDirectory {
			return b.Directory.createSubdirectory(file.name)
		}
		file.offset = copiedBytes[file.name]
		if file.offset != wholeFile {
			files = append(files, file)
		}
		return nil
	})
	return files, err
}

// connectToSource returns Primary unless standby is usable.
func (b *Backup) connectToSource(ctx context.Context, standby *pgx.ConnConfig) *pgx.Conn {
	if standby == nil {
		return b.Primary
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	conn, err := pgx.ConnectConfig(ctx, standby)
	if err != nil {
		return b.Primary
	}
	if b.requireCheckpoint(ctx, conn) != nil {
		_ = conn.Close(ctx) // It has read nothing.
		return b.Primary
	}
	return conn
}

// copyBatch copies from the start of files for BatchDuration, and returns the rest.
func (b *Backup) copyBatch(ctx context.Context, standby *pgx.ConnConfig, files []pendingFile) ([]pendingFile, error) {
	source := b.connectToSource(ctx, standby)
	if source != b.Primary {
		defer source.Close(ctx)
	}
	copied, buffer := batch{CopiedBytes: map[string]int64{}}, make([]byte, chunkBytes)
	for deadline := time.Now().Add(b.BatchDuration); len(files) > 0 && time.Now().Before(deadline); {
		file := &files[0]
		if err := b.copyChunk(ctx, source, file, buffer); err != nil {
			return nil, fmt.Errorf("copy %s at offset %d: %w", file.name, file.offset, err)
		}
		copied.CopiedBytes[file.name] = file.offset
		if file.offset == wholeFile {
			files = files[1:]
		}
	}
	var hasFullPageWrites bool
	switch err := source.QueryRow(ctx, walEndQuery).Scan(&copied.End.Timeline, &copied.End.LSN, &hasFullPageWrites); {
	case err != nil:
		return nil, fmt.Errorf("read the WAL position of the source: %w", err)
	case !b.history.Contains(copied.End):
		return nil, fmt.Errorf("the source is on timeline %d, not on %d", copied.End.Timeline, b.Timeline)
	case b.progress.HasFullPageWrites && !hasFullPageWrites:
		return nil, errors.Join(errors.New("full_page_writes was turned off"), b.Directory.removeProgress())
	case len(files) == 0:
		return nil, nil
	}
	b.progress.Batches = append(b.progress.Batches, copied)
	if err := fileutil.SyncFileSystem(string(b.Directory)); err != nil {
		return nil, err
	}
	return files, b.Directory.saveProgress(b.progress)
}

// copyChunk advances file.offset. It ignores file.size, because a small file may have been replaced since the listing.
func (b *Backup) copyChunk(ctx context.Context, source *pgx.Conn, file *pendingFile, buffer []byte) error {
	readCtx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	startTime, content := time.Now(), pgtype.PreallocBytes(buffer)
	err := source.QueryRow(readCtx, "SELECT pg_read_binary_file($1, $2, $3, true)", file.name, file.offset, chunkBytes).Scan(&content)
	readDuration := time.Since(startTime)
	if err == nil && content != nil {
		err = b.Directory.writeChunk(file.name, file.offset, content)
	}
	if err != nil {
		return err
	}
	if len(content) < chunkBytes {
		file.offset = wholeFile
		return nil
	}
	file.offset += chunkBytes
	if source == b.Primary { // A busier disk or network makes the pause longer.
		return timeutil.Sleep(ctx, 2*readDuration-time.Since(startTime))
	}
	return nil
}

func (d Directory) writeChunk(name string, offset int64, content []byte) error {
	file, err := d.openFile(name, os.O_CREATE)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(content, offset); err == nil && len(content) == chunkBytes {
		// The commits of other shards share the disk, so the writeback must not collect into bursts.
		err = unix.SyncFileRange(int(file.Fd()), offset, chunkBytes, unix.SYNC_FILE_RANGE_WRITE) //nolint:gosec // A descriptor is small.
	}
	return errors.Join(err, file.Close())
}

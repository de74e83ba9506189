package physical

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
)

// undefinedFileState is the SQLSTATE for a WAL segment that the source has removed.
const undefinedFileState = "58P01"

// Backup copies a server, with the WAL that makes the copy consistent.
//
// The WAL has an image of every page that changed after a checkpoint. So each page may be read at any time and from any replica, if
//
//  1. that replica had written out the checkpoint before,
//  2. its WAL at that time is a prefix of the final primary's, and
//  3. the copy replays all WAL from the checkpoint to a position after the last read.
type Backup struct {
	// Directory keeps the progress between the calls of Run.
	Directory Directory
	// Primary and WALSource are of the primary of Timeline.
	Primary   *pgx.Conn
	WALSource Source
	Timeline  uint32
	// BatchDuration is the most work that an interruption repeats.
	BatchDuration time.Duration
	// PrepareBatch can refuse the next batch. It returns the standby to read, or nil to read Primary for half of the time.
	PrepareBatch func(ctx context.Context, remainingBytes int64) (*pgx.ConnConfig, error)

	history  *History
	progress *progress
}

// Run returns nil when Directory is a durable data directory, which can start as a standby without a primary.
func (b *Backup) Run(ctx context.Context) (err error) {
	b.history, err = ReadHistory(ctx, b.Primary, b.Timeline)
	if err != nil {
		return err
	}
	walEnd, err := b.prepareDirectory(ctx)
	if err != nil {
		return err
	}
	receiver := NewReceiver(b.WALSource, b.Directory, b.history, walEnd)
	tasks, taskCtx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return receiver.Receive(taskCtx) })
	tasks.Go(func() error {
		if err := b.copyFiles(taskCtx); err != nil {
			return err
		}
		return b.writeRecoveryFiles(taskCtx, receiver)
	})
	err = tasks.Wait()
	if serverErr, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && serverErr.Code == undefinedFileState {
		return errors.Join(err, b.Directory.Remove())
	} else if err != nil {
		return err
	}
	if err := fileutil.SyncFileSystem(string(b.Directory)); err != nil {
		return err
	}
	return b.Directory.removeProgress()
}

// prepareDirectory sets progress, and returns the end of the WAL in Directory.
func (b *Backup) prepareDirectory(ctx context.Context) (walEnd Position, err error) {
	b.progress, walEnd = b.Directory.loadProgress(), b.Directory.FindLastSegment()
	if b.progress != nil && b.progress.restrictToHistory(b.history, walEnd) {
		if err := b.Directory.saveProgress(b.progress); err != nil {
			return walEnd, err
		}
		return walEnd, b.Directory.removeUnrecordedData(b.progress.listCopiedBytes())
	}
	if err := b.chooseCheckpoint(ctx); err != nil {
		return walEnd, err
	}
	if err := b.Directory.Remove(); err != nil {
		return walEnd, err
	}
	walEnd = Position{Timeline: b.progress.Redo.Timeline, LSN: b.history.getSegmentStart(b.progress.Redo.LSN)}
	return walEnd, errors.Join(b.Directory.createSubdirectory("."), b.Directory.createSubdirectory(walDirectoryName))
}

// chooseCheckpoint takes the primary's last one, because a new one would write all its dirty pages in a burst.
func (b *Backup) chooseCheckpoint(ctx context.Context) error {
	b.progress = &progress{}
	err := b.Primary.QueryRow(ctx, "SELECT full_page_writes AND current_setting('full_page_writes')::boolean FROM pg_control_checkpoint()").
		Scan(&b.progress.HasFullPageWrites)
	if err == nil && !b.progress.HasFullPageWrites {
		_, err = b.Primary.Exec(ctx, "SELECT pg_backup_start('pgrekey', fast => true)")
	}
	if err != nil {
		return err
	}
	const query = "SELECT timeline_id, (redo_lsn - '0/0')::bigint, (checkpoint_lsn - '0/0')::bigint FROM pg_control_checkpoint()"
	return b.Primary.QueryRow(ctx, query).Scan(&b.progress.Redo.Timeline, &b.progress.Redo.LSN, &b.progress.CheckpointLSN)
}

// writeRecoveryFiles tells the copy where its replay starts and where it is consistent, and makes receiver end there.
func (b *Backup) writeRecoveryFiles(ctx context.Context, receiver *Receiver) error {
	var control []byte
	end := Position{Timeline: b.Timeline}
	const endQuery = "SELECT pg_read_binary_file($1), (pg_create_restore_point('pgrekey_backup') - '0/0')::bigint"
	if err := b.Primary.QueryRow(ctx, endQuery, controlFileName).Scan(&control, &end.LSN); err != nil {
		return err
	}
	receiver.EndLSN.Store(end.LSN)
	// This commit flushes that record. It must not wait for standbys, of which there may be none.
	_, err := b.Primary.Exec(ctx,
		"SELECT set_config('synchronous_commit', 'local', true), pg_current_xact_id(), pg_create_restore_point('pgrekey_flush')")
	if err := errors.Join(err, setRecoveryPoint(control, end)); err != nil {
		return err
	}
	label := fmt.Sprintf("START WAL LOCATION: %s (file %s)\nCHECKPOINT LOCATION: %s\nBACKUP METHOD: streamed\nBACKUP FROM: standby\n",
		walpos.LSN(b.progress.Redo.LSN), b.history.FormatSegmentName(b.progress.Redo), walpos.LSN(b.progress.CheckpointLSN))
	return errors.Join(b.Directory.createFile("backup_label", []byte(label), 0), b.Directory.createFile(controlFileName, control, 0))
}

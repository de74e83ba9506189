package physical

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
)

const (
	// flushInterval applies while no commit waits for the receiver.
	flushInterval = 250 * time.Millisecond
	// silenceTimeout is the wal_receiver_timeout of a managed standby.
	silenceTimeout = 15 * time.Second
)

// Receiver appends WAL to a pg_wal, while no other process does.
type Receiver struct {
	source    Source
	directory Directory
	history   *History
	// ReplayLSN is reported to the source, unless it is 0. Receive returns once it has flushed EndLSN. Both may change at any time.
	ReplayLSN, EndLSN atomic.Uint64

	// All WAL before writtenLSN is in pg_wal. Only that in segment can be unflushed.
	writtenLSN, flushedLSN uint64
	segment                *os.File
	flushTime              time.Time
	hasHistoryFiles        bool
}

// NewReceiver returns a receiver for a directory whose WAL ends at end, which must be on a timeline of history.
func NewReceiver(source Source, directory Directory, history *History, end Position) *Receiver {
	receiver := &Receiver{source: source, directory: directory, history: history, flushedLSN: history.findResumeLSN(end)}
	receiver.EndLSN.Store(1 << 63)
	return receiver
}

// Receive returns nil at EndLSN. After an error, another call continues.
func (r *Receiver) Receive(ctx context.Context) error {
	defer r.closeSegment()
	for r.writtenLSN = r.flushedLSN; r.writtenLSN < r.EndLSN.Load(); {
		timeline, endLSN := r.history.findSegmentTimeline(r.writtenLSN)
		if err := r.receiveTimeline(ctx, timeline, endLSN); err != nil {
			return fmt.Errorf("receive WAL at %s of timeline %d: %w", walpos.LSN(r.writtenLSN), timeline, err)
		}
	}
	return r.writeHistoryFiles()
}

func (r *Receiver) receiveTimeline(ctx context.Context, timeline uint32, endLSN uint64) error {
	conn, err := r.source.startStream(ctx, Position{Timeline: timeline, LSN: r.writtenLSN})
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for messageTime := time.Now(); r.writtenLSN < min(endLSN, r.EndLSN.Load()); {
		message, err := receiveCopyData(ctx, conn)
		isFlushDue := time.Since(r.flushTime) >= flushInterval
		switch {
		case err != nil:
		case message == nil && time.Since(messageTime) > silenceTimeout:
			err = fmt.Errorf("the source sent nothing for %s", silenceTimeout)
		case message != nil:
			var isCaughtUp bool
			isCaughtUp, err = r.writeMessage(timeline, endLSN, message)
			messageTime, isFlushDue = time.Now(), isFlushDue || isCaughtUp && r.source.IsSynchronous
		}
		if err == nil && isFlushDue {
			err = r.flushAndReport(conn, message == nil)
		}
		if err != nil {
			return err
		}
	}
	return r.flushAndReport(conn, false)
}

// writeMessage stores the WAL of message that is before endLSN, and reports whether the source had no more.
func (r *Receiver) writeMessage(timeline uint32, endLSN uint64, message []byte) (isCaughtUp bool, err error) {
	if len(message) == 0 || message[0] != pglogrepl.XLogDataByteID {
		return true, nil
	}
	data, err := pglogrepl.ParseXLogData(message[1:])
	if err == nil && uint64(data.WALStart) != r.writtenLSN {
		err = fmt.Errorf("the source sent WAL from %s", data.WALStart)
	}
	for rest := data.WALData; err == nil && len(rest) > 0 && r.writtenLSN < endLSN; {
		byteCount := min(uint64(len(rest)), r.history.segmentBytes-r.writtenLSN%r.history.segmentBytes)
		err, rest = r.writeToSegment(timeline, rest[:byteCount]), rest[byteCount:]
	}
	return r.writtenLSN >= uint64(data.ServerWALEnd), err
}

func (r *Receiver) writeToSegment(timeline uint32, data []byte) (err error) {
	if r.segment == nil {
		if err := r.openSegment(timeline); err != nil {
			return err
		}
	}
	if _, err := r.segment.WriteAt(data, int64(r.writtenLSN%r.history.segmentBytes)); err != nil { //nolint:gosec // Below 1 GB.
		return err
	}
	r.writtenLSN += uint64(len(data))
	if r.writtenLSN%r.history.segmentBytes == 0 {
		defer r.closeSegment()
		return r.segment.Sync()
	}
	return nil
}

func (r *Receiver) openSegment(timeline uint32) (err error) {
	name := filepath.Join(walDirectoryName, r.history.FormatSegmentName(Position{Timeline: timeline, LSN: r.writtenLSN}))
	r.segment, err = r.directory.openFile(name, 0)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := r.directory.createFile(name, nil, r.history.segmentBytes); err != nil {
		return err
	}
	r.segment, err = r.directory.openFile(name, 0)
	return err
}

func (r *Receiver) closeSegment() {
	if r.segment != nil {
		_ = r.segment.Close() // Only Sync makes its content count.
		r.segment = nil
	}
}

func (r *Receiver) flushAndReport(conn *pgconn.PgConn, isReplyRequested bool) error {
	if r.segment != nil && r.flushedLSN < r.writtenLSN {
		if err := r.segment.Sync(); err != nil {
			return err
		}
	}
	r.flushedLSN, r.flushTime = r.writtenLSN, time.Now()
	if err := r.writeHistoryFiles(); err != nil {
		return err
	}
	// pglogrepl would report a ReplayLSN of 0 as the flushed position.
	status := []byte{pglogrepl.StandbyStatusUpdateByteID}
	for _, field := range []uint64{r.flushedLSN, r.flushedLSN, r.ReplayLSN.Load(), 0} {
		status = binary.BigEndian.AppendUint64(status, field)
	}
	if isReplyRequested {
		return sendCopyData(conn, append(status, 1))
	}
	return sendCopyData(conn, append(status, 0))
}

// writeHistoryFiles makes recovery follow the timeline. It waits for the WAL up to the fork,
// because the timeline's first segment then hides its parent's. The first file written is never an empty placeholder.
func (r *Receiver) writeHistoryFiles() error {
	if r.hasHistoryFiles || r.flushedLSN < r.history.GetStartLSN() {
		return nil
	}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(r.history.files))) {
		path := filepath.Join(walDirectoryName, name)
		if fileutil.IsPresent(r.directory.getPath(path)) {
			continue
		}
		if err := r.directory.createFile(path, []byte(r.history.files[name]), 0); err != nil {
			return err
		}
	}
	r.hasHistoryFiles = true
	return nil
}

package router

import (
	"bufio"
	"encoding/binary"
	"io"
	"os"
	"sync/atomic"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
)

const (
	// cursorDiskFactor times Options.MemoryBudgetBytes limits the files of all cursors.
	cursorDiskFactor = 4
	// cursorBaseBytes is charged for each file, which limits the number of file descriptors.
	cursorBaseBytes    = 1 << 20
	messageHeaderBytes = 5

	codeConfigurationLimit = "53400"
	codeIOError            = "58030"
)

// cursorFile is a queue of messages in an unlinked temporary file.
type cursorFile struct {
	file                    *os.File
	readOffset, writeOffset int64
	// usedBytes is shared by the router's files, and must not exceed limitBytes.
	usedBytes  *atomic.Int64
	limitBytes int64
}

func createCursorFile(usedBytes *atomic.Int64, limitBytes int64) (*cursorFile, error) {
	file, err := os.CreateTemp("", "pgrekey-cursor-")
	if err != nil {
		return nil, convertFileError(err)
	}
	usedBytes.Add(cursorBaseBytes)
	created := &cursorFile{file: file, usedBytes: usedBytes, limitBytes: limitBytes}
	if err := os.Remove(file.Name()); err != nil {
		created.close()
		return nil, convertFileError(err)
	}
	return created, nil
}

func convertFileError(err error) error {
	if err == nil {
		return nil
	}
	return pgwire.NewError(codeIOError, "the router cannot use the temporary file of a cursor: %v", err).
		AddHint("Give the router a writable TMPDIR with free space.")
}

func (f *cursorFile) appendMessages(messages []byte) error {
	f.writeOffset += int64(len(messages))
	if f.usedBytes.Add(int64(len(messages))) > f.limitBytes {
		return pgwire.NewError(codeConfigurationLimit, "the rows of the router's cursors exceed %d bytes", f.limitBytes).
			AddHint("Close unused cursors, paginate with ORDER BY and LIMIT, or raise the router's --memory-budget.")
	}
	_, err := f.file.Write(messages)
	return convertFileError(err)
}

// readMessages passes the next maxCount messages, or all that remain, to visit. admit precedes the allocation of each.
func (f *cursorFile) readMessages(
	maxCount int64, admit func(byteCount int) error, visit func(pgwire.Message) error,
) (count int64, _ error) {
	reader := bufio.NewReaderSize(io.NewSectionReader(f.file, f.readOffset, f.writeOffset-f.readOffset), flushThresholdBytes/4)
	for ; count < maxCount && f.readOffset < f.writeOffset; count++ {
		header, err := reader.Peek(messageHeaderBytes)
		if err != nil {
			return count, convertFileError(err)
		}
		byteCount := 1 + int(binary.BigEndian.Uint32(header[1:]))
		if err := admit(byteCount); err != nil {
			return count, err
		}
		message := make(pgwire.Message, byteCount)
		if _, err := io.ReadFull(reader, message); err != nil {
			return count, convertFileError(err)
		}
		f.readOffset += int64(byteCount)
		if err := visit(message); err != nil {
			return count, err
		}
	}
	return count, nil
}

func (f *cursorFile) close() {
	_ = f.file.Close() // Its content is no longer needed.
	f.usedBytes.Add(-cursorBaseBytes - f.writeOffset)
}

package physical

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// WALPageBytes is XLOG_BLCKSZ.
const WALPageBytes = 8192

const (
	// checkpointOffset locates ControlFileData.checkPoint, and remainingLengthOffset XLogPageHeaderData.xlp_rem_len.
	checkpointOffset, remainingLengthOffset = 32, 16
	// The first page of a segment has the long header.
	shortPageHeaderBytes, longPageHeaderBytes = 24, 40
	recordAlignmentBytes                      = 8
)

// LacksWAL reports whether a stopped primary's WAL ends before end, which is the end of a record and not that of a page.
func (d Directory) LacksWAL(end Position) (bool, error) {
	content, err := d.readControlFile()
	if err != nil || binary.NativeEndian.Uint64(content[checkpointOffset:]) >= end.LSN || d.FindLastTimeline() > end.Timeline {
		return false, nil //nolint:nilerr // PostgreSQL does not start without its control file, and logs the reason.
	}
	// The page follows the last checkpoint, so PostgreSQL has not removed its segment.
	pageStart := end.LSN - end.LSN%WALPageBytes
	page, headerBytes, err := d.readWALPage(Position{Timeline: end.Timeline, LSN: pageStart})
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	if binary.NativeEndian.Uint64(page[pageAddressOffset:]) != pageStart {
		return true, nil
	}
	// Each record begins with its length, and the unused rest of a page is zero.
	offset := headerBytes + alignRecordLength(binary.NativeEndian.Uint32(page[remainingLengthOffset:]))
	for pageStart+offset < end.LSN {
		length := binary.NativeEndian.Uint32(page[offset:])
		if length == 0 {
			return true, nil
		}
		offset += alignRecordLength(length)
	}
	return false, nil
}

func alignRecordLength(length uint32) uint64 {
	return (uint64(length) + recordAlignmentBytes - 1) / recordAlignmentBytes * recordAlignmentBytes
}

// readWALPage returns fs.ErrNotExist if the segment of start is missing.
func (d Directory) readWALPage(start Position) (page []byte, headerBytes uint64, err error) {
	// The pattern is valid. All segments have the same size.
	paths, _ := filepath.Glob(filepath.Join(d.getPath(walDirectoryName), fmt.Sprintf("%08X????????????????", start.Timeline)))
	if len(paths) == 0 {
		return nil, 0, fs.ErrNotExist
	}
	information, err := os.Stat(paths[len(paths)-1])
	if err != nil {
		return nil, 0, err
	} else if information.Size() == 0 {
		return nil, 0, fmt.Errorf("the WAL segment %s is empty", paths[len(paths)-1])
	}
	history := History{segmentBytes: uint64(information.Size())} //nolint:gosec // A size is not negative.
	file, err := os.Open(filepath.Join(d.getPath(walDirectoryName), history.FormatSegmentName(start)))
	if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	page, headerBytes = make([]byte, WALPageBytes), shortPageHeaderBytes
	offset := start.LSN % history.segmentBytes
	if offset == 0 {
		headerBytes = longPageHeaderBytes
	}
	_, err = file.ReadAt(page, int64(offset)) //nolint:gosec // It is below the size of a segment.
	return page, headerBytes, err
}

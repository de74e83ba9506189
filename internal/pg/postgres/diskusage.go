package postgres

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

const (
	// MaxLogBytes is the size at which RotateLog acts.
	MaxLogBytes       = 64 << 20
	segmentNameLength = 24
)

// MeasureWALBytes returns the size of the segments in pg_wal, or 0 if it cannot be read.
func (i *Instance) MeasureWALBytes() int64 {
	entries, _ := os.ReadDir(i.GetDataPath("pg_wal")) // A missing directory has no segments.
	var segmentCount, segmentBytes int64
	for _, entry := range entries {
		if len(entry.Name()) != segmentNameLength {
			continue
		}
		segmentCount++
		if segmentBytes != 0 {
			continue
		}
		if information, err := entry.Info(); err == nil {
			segmentBytes = information.Size()
		}
	}
	return segmentCount * segmentBytes
}

// RotateLog moves the last MaxLogBytes of a log of that size to LogFileName + ".1", and empties the log.
// It truncates in place, because every process of the server has the file open. A line between the copy and the truncation is lost.
func (i *Instance) RotateLog() error {
	path := filepath.Join(i.Directory, LogFileName)
	log, err := os.OpenFile(path, os.O_RDWR|syscall.O_NOFOLLOW, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer log.Close()
	information, err := log.Stat()
	if err != nil || information.Size() < MaxLogBytes {
		return err
	}
	if _, err := log.Seek(-MaxLogBytes, io.SeekEnd); err != nil {
		return err
	}
	rotated, err := os.OpenFile(path+".1", os.O_WRONLY|os.O_CREATE|os.O_TRUNC|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(rotated, log)
	// The truncation also follows a failed copy, because the log may have filled the disk.
	return errors.Join(err, log.Truncate(0), rotated.Close())
}

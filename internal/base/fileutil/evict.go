package fileutil

import (
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// EvictModifiedFiles drops the clean pages of files under directory from the page cache, and starts to write their dirty ones.
// It selects the files of at least minBytes that were last modified from startTime on and, unless endTime is zero, before that.
// The eviction is only advice to the kernel, so errors are ignored.
func EvictModifiedFiles(directory string, startTime, endTime time.Time, minBytes int64) {
	isSelected := func(entry fs.DirEntry) bool {
		info, err := entry.Info()
		return err == nil && info.Size() >= minBytes && !info.ModTime().Before(startTime) && (endTime.IsZero() || info.ModTime().Before(endTime))
	}
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && isSelected(entry) {
			evictFile(path)
		}
		return nil
	})
}

func evictFile(path string) {
	if file, err := os.Open(path); err == nil {
		defer file.Close()
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
}

// Package fileutil has file operations that survive a power loss.
package fileutil

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// WriteDurably atomically replaces the file at path. The file has mode 0600.
func WriteDurably(path string, content []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return RenameDurably(file.Name(), path)
}

// RenameDurably renames oldPath to newPath, which must be in the same directory.
func RenameDurably(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return Sync(filepath.Dir(newPath))
}

// Sync flushes the file or directory at path.
func Sync(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// SyncFileSystem flushes the file system that contains path. For a tree of a thousand files it
// takes one cache flush of the disk, where a flush per file delays every commit on that disk.
func SyncFileSystem(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(file.Fd())), file.Close()) //nolint:gosec // A descriptor is small.
}

// MeasureFileSystem returns the free space and the size of the file system that contains path.
func MeasureFileSystem(path string) (freeBytes, diskBytes int64, err error) {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(path, &fileSystem); err != nil {
		return 0, 0, fmt.Errorf("read the file system of %q: %w", path, err)
	}
	//nolint:gosec // Both are far below the limit.
	return int64(fileSystem.Bavail) * fileSystem.Bsize, int64(fileSystem.Blocks) * fileSystem.Bsize, nil
}

// IsPresent returns false only if path is known not to exist.
func IsPresent(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

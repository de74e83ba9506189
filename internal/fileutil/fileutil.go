// Package fileutil has file operations that survive a power loss.
package fileutil

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

// syncConcurrency lets the file system commit many fsync calls with one journal write.
const syncConcurrency = 16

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

// SyncTree flushes directory and everything below it.
func SyncTree(directory string) error {
	var group errgroup.Group
	group.SetLimit(syncConcurrency)
	err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err == nil {
			group.Go(func() error { return Sync(path) })
		}
		return err
	})
	return errors.Join(err, group.Wait())
}

// IsPresent returns false only if path is known not to exist.
func IsPresent(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

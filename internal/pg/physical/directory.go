package physical

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	walDirectoryName  = "pg_wal"
	segmentNameLength = 24
	// pageAddressOffset locates XLogPageHeaderData.xlp_pageaddr.
	pageAddressOffset = 8
)

// Directory is the path of a data directory, or of an unfinished copy of one.
type Directory string

func (d Directory) getPath(name string) string { return filepath.Join(string(d), name) }

// openFile opens name for writing. It follows no symbolic link out of the directory, which belongs to another OS user.
func (d Directory) openFile(name string, flags int) (*os.File, error) {
	root, err := os.OpenRoot(filepath.Dir(string(d)))
	if err != nil {
		return nil, err
	}
	defer root.Close()
	file, err := root.OpenFile(filepath.Join(filepath.Base(string(d)), name), os.O_WRONLY|flags, 0o600)
	if err == nil && flags&os.O_CREATE != 0 {
		if err := postgres.SetFileOwner(file); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return file, err
}

// createFile atomically and durably creates name with content, followed by zeros up to size.
func (d Directory) createFile(name string, content []byte, size uint64) error {
	temporaryName := filepath.Join(filepath.Dir(name), "pgrekey.tmp")
	file, err := d.openFile(temporaryName, os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	err = file.Truncate(int64(size)) //nolint:gosec // At most the size of a segment.
	_, writeErr := file.Write(content)
	if err := errors.Join(err, writeErr, file.Sync(), file.Close()); err != nil {
		return err
	}
	return fileutil.RenameDurably(d.getPath(temporaryName), d.getPath(name))
}

func (d Directory) createSubdirectory(name string) error {
	if err := os.Mkdir(d.getPath(name), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return postgres.SetOwner(d.getPath(name))
}

// FindLastSegment returns the start of the last WAL segment that has been written under its present name, or the zero value.
func (d Directory) FindLastSegment() Position {
	entries, _ := os.ReadDir(d.getPath(walDirectoryName)) // A missing directory has no segments.
	for _, entry := range slices.Backward(entries) {
		if start, isWritten := readSegmentStart(filepath.Join(d.getPath(walDirectoryName), entry.Name())); isWritten {
			return start
		}
	}
	return Position{}
}

// readSegmentStart returns false for a new or recycled segment, and for any other file.
func readSegmentStart(path string) (start Position, isWritten bool) {
	var high, index uint64
	name := filepath.Base(path)
	if _, err := fmt.Sscanf(name, "%08X%08X%08X", &start.Timeline, &high, &index); err != nil || len(name) != segmentNameLength {
		return start, false
	}
	file, err := os.Open(path)
	if err != nil {
		return start, false
	}
	defer file.Close()
	var address [8]byte
	information, err := file.Stat()
	if _, readErr := file.ReadAt(address[:], pageAddressOffset); err != nil || readErr != nil {
		return start, false
	}
	start.LSN = high<<32 + index*uint64(information.Size()) //nolint:gosec // A size is not negative.
	return start, binary.NativeEndian.Uint64(address[:]) == start.LSN
}

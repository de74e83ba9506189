package physical

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
)

const (
	progressFileName = "pgrekey_backup.json"
	// wholeFile is the value of batch.CopiedBytes for a file that was read to its end, or did not exist.
	wholeFile = -1
)

// progress is the durable state of an unfinished Backup.
type progress struct {
	// Redo and CheckpointLSN locate the checkpoint from which the copy replays.
	Redo          Position `json:"redo"`
	CheckpointLSN uint64   `json:"checkpoint_lsn"`
	// HasFullPageWrites is false if only pg_backup_start, and so one session, makes the primary log whole pages.
	HasFullPageWrites bool    `json:"has_full_page_writes"`
	Batches           []batch `json:"batches"`
}

// batch is what was read from one server in a few seconds.
type batch struct {
	// End is the end of that server's WAL afterwards. A failover that loses it invalidates the batch.
	End Position `json:"end"`
	// CopiedBytes has the length of the copied prefix of each file, or wholeFile.
	CopiedBytes map[string]int64 `json:"copied_bytes"`
}

// listCopiedBytes merges the CopiedBytes of all batches.
func (p *progress) listCopiedBytes() map[string]int64 {
	copiedBytes := map[string]int64{}
	for _, stored := range p.Batches {
		maps.Copy(copiedBytes, stored.CopiedBytes)
	}
	return copiedBytes
}

// restrictToHistory removes the batches that may have changes outside history. It
// returns false if the rest, whose WAL ends in lastSegment, cannot be continued.
func (p *progress) restrictToHistory(history *History, lastSegment Position) bool {
	if index := slices.IndexFunc(p.Batches, func(stored batch) bool { return !history.Contains(stored.End) }); index >= 0 {
		p.Batches = p.Batches[:index]
	}
	// A batch ends after the checkpoint.
	return p.HasFullPageWrites && len(p.Batches) > 0 && history.Contains(Position{Timeline: lastSegment.Timeline})
}

// loadProgress returns nil if there is no valid progress.
func (d Directory) loadProgress() *progress {
	content, err := os.ReadFile(d.getPath(progressFileName))
	stored := &progress{}
	if err != nil || json.Unmarshal(content, stored) != nil {
		return nil
	}
	return stored
}

func (d Directory) saveProgress(current *progress) error {
	content, err := json.Marshal(current)
	if err != nil {
		return err
	}
	return d.createFile(progressFileName, content, 0)
}

// removeUnrecordedData leaves the WAL, the progress and what copiedBytes describes.
func (d Directory) removeUnrecordedData(copiedBytes map[string]int64) error {
	root, err := os.OpenRoot(string(d))
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		byteCount, isRecorded := copiedBytes[name]
		switch {
		case name == walDirectoryName:
			return fs.SkipDir
		case err != nil || entry.IsDir() || name == progressFileName || byteCount == wholeFile:
			return err
		case !isRecorded:
			return root.Remove(name)
		}
		file, err := d.openFile(name, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		return file.Truncate(byteCount)
	})
}

func (d Directory) removeProgress() error {
	if !fileutil.IsPresent(d.getPath(progressFileName)) {
		return nil
	}
	return errors.Join(os.Remove(d.getPath(progressFileName)), fileutil.Sync(string(d)))
}

// Remove deletes the directory. No Backup continues from what an interrupted call leaves.
func (d Directory) Remove() error {
	if err := d.removeProgress(); err != nil {
		return err
	}
	return os.RemoveAll(string(d))
}

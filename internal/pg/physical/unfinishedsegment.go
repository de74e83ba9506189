package physical

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// RemoveUnfinishedSegment removes the first segment of the last timeline if it has only a prefix of its parent's segment, and then zeros.
// A power loss while a standby receives that segment leaves it so, and recovery then reads it instead of the parent's complete one.
// The file has no WAL that the other lacks. The server must be stopped.
func (d Directory) RemoveUnfinishedSegment() (isRemoved bool, err error) {
	timeline := d.FindLastTimeline()
	history, _ := os.ReadFile(d.getPath(filepath.Join(walDirectoryName, FormatHistoryName(timeline)))) // Without it, there is no parent.
	var parentTimeline uint32
	for ancestor := range postgres.ParseTimelineHistory(string(history)) {
		parentTimeline = max(parentTimeline, ancestor)
	}
	if parentTimeline == 0 || parentTimeline >= timeline {
		return false, nil
	}
	entries, err := os.ReadDir(d.getPath(walDirectoryName))
	for _, entry := range entries {
		number, isOfTimeline := strings.CutPrefix(entry.Name(), fmt.Sprintf("%08X", timeline))
		if !isOfTimeline || len(entry.Name()) != segmentNameLength {
			continue
		}
		path := d.getPath(filepath.Join(walDirectoryName, entry.Name()))
		content, err := os.ReadFile(path)
		parentContent, parentErr := os.ReadFile(d.getPath(filepath.Join(walDirectoryName, fmt.Sprintf("%08X%s", parentTimeline, number))))
		if errors.Join(err, parentErr) != nil || !bytes.HasPrefix(parentContent, bytes.TrimRight(content, "\x00")) {
			return false, err
		}
		return true, os.Remove(path)
	}
	return false, err
}

package physical

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const walPageBytes = 8192

// RemoveUnfinishedSegment removes the first segment of the last timeline if it has only a prefix of the nearest ancestor's segment.
// A power loss while a standby receives that segment leaves it so, and recovery then reads it instead of the ancestor's complete one.
//
// The server must be stopped, after it has failed to reach consistency for lack of WAL. The valid WAL of the file then ends
// before the consistent position, so a server that reaches that position without the file has lost nothing.
func (d Directory) RemoveUnfinishedSegment() (isRemoved bool, err error) {
	lastTimeline := d.FindLastTimeline()
	history, _ := os.ReadFile(d.getPath(filepath.Join(walDirectoryName, FormatHistoryName(lastTimeline)))) // Without it, there is no ancestor.
	timelines := append(slices.Sorted(maps.Keys(postgres.ParseTimelineHistory(string(history)))), lastTimeline)
	entries, err := os.ReadDir(d.getPath(walDirectoryName))
	var paths []string // The first segment of the last timeline that has one, and then that segment of its ancestors.
	segmentNumber := ""
	for _, timeline := range slices.Backward(slices.Compact(timelines)) {
		for _, entry := range entries {
			number, isOfTimeline := strings.CutPrefix(entry.Name(), fmt.Sprintf("%08X", timeline))
			if isOfTimeline && len(entry.Name()) == segmentNameLength && (segmentNumber == "" || number == segmentNumber) {
				segmentNumber, paths = number, append(paths, d.getPath(filepath.Join(walDirectoryName, entry.Name())))
				break
			}
		}
	}
	if len(paths) < 2 {
		return false, err
	}
	content, err := os.ReadFile(paths[0])
	ancestorContent, ancestorErr := os.ReadFile(paths[1])
	if err = errors.Join(err, ancestorErr); err != nil || !isUnfinishedCopy(content, ancestorContent) {
		return false, err
	}
	return true, os.Remove(paths[0])
}

// isUnfinishedCopy reports whether content has no WAL after the first page that differs from ancestorContent.
// An unwritten page has zeros or, in a recycled file, the address of an earlier segment.
func isUnfinishedCopy(content, ancestorContent []byte) bool {
	if len(content) > len(ancestorContent) || len(ancestorContent) < walPageBytes {
		return false
	}
	segmentAddress, hasDiffered := binary.NativeEndian.Uint64(ancestorContent[pageAddressOffset:]), false
	for offset := uint64(0); offset+walPageBytes <= uint64(len(content)); offset += walPageBytes {
		page := content[offset : offset+walPageBytes]
		if hasDiffered && binary.NativeEndian.Uint64(page[pageAddressOffset:]) >= segmentAddress+offset {
			return false
		}
		hasDiffered = hasDiffered || !bytes.Equal(page, ancestorContent[offset:offset+walPageBytes])
	}
	return true
}

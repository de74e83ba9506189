package physical

import (
	"bytes"
	"errors"
	"fmt"
	"os"
)

// ListTimelines returns the timelines that have a history file in pg_wal, in ascending order.
func (d Directory) ListTimelines() (timelines []uint32, err error) {
	entries, err := os.ReadDir(d.getPath("pg_wal"))
	for _, entry := range entries {
		var timeline uint32
		if _, err := fmt.Sscanf(entry.Name(), "%08X.history", &timeline); err == nil && entry.Name() == FormatHistoryName(timeline) {
			timelines = append(timelines, timeline)
		}
	}
	return timelines, err
}

// FindLastTimeline returns the last of ListTimelines, or 0.
func (d Directory) FindLastTimeline() uint32 {
	timelines, _ := d.ListTimelines() // A missing directory has none.
	if len(timelines) == 0 {
		return 0
	}
	return timelines[len(timelines)-1]
}

// HasReadArchive reports whether the last start of the directory had the option restore_command, which no agent sets.
func (d Directory) HasReadArchive() bool {
	options, _ := os.ReadFile(d.getPath("postmaster.opts")) // A copy has no such file.
	return bytes.Contains(options, []byte("restore_command="))
}

// WriteFirstHistory creates the history file of a timeline without a parent, and queues it for archiving. Standbys and backups request it.
func (d Directory) WriteFirstHistory(timeline uint32) error {
	if timeline == 1 {
		return nil
	}
	name := FormatHistoryName(timeline)
	return errors.Join(d.writeFile("pg_wal/"+name, fmt.Appendf(nil, "# Timeline %d has no parent.\n", timeline)),
		d.writeFile("pg_wal/archive_status/"+name+".ready", nil))
}

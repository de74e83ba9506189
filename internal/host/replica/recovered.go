package replica

import (
	"errors"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/pg/physical"
)

// queueRecoveredHistory queues each history file without an archive status, as a recovery with archive_mode=off leaves it.
// Without that file, the next recovery ignores the timeline. In a group with standbys, finishPromotion queues it after the election.
func (a *walArchive) queueRecoveredHistory() error {
	if !a.isEnabled || !a.instance.HasData() {
		return nil
	}
	timelines, err := physical.Directory(a.instance.GetDataPath()).ListTimelines()
	for _, timeline := range timelines {
		name := physical.FormatHistoryName(timeline)
		// The archiver renames .ready to .done, so that one is read last.
		statusPath := a.instance.GetDataPath(archiveStatusPrefix + name)
		if !fileutil.IsPresent(statusPath+".ready") && !fileutil.IsPresent(statusPath+".done") {
			err = errors.Join(err, a.setStatus(name, true))
		}
	}
	return err
}

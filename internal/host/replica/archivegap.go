package replica

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// lacksPendingSegment reports whether a standby has deleted the first segment that its primary had not archived at the last check.
func (a *walArchive) lacksPendingSegment() bool {
	if !a.isEnabled || a.firstPending == "" {
		return false
	}
	pattern := "????????" + a.firstPending[8:] // It matches any timeline.
	return !slices.ContainsFunc([]string{"pg_wal/" + pattern, unarchivedPrefix + pattern}, a.hasFile)
}

func (a *walArchive) hasFile(pattern string) bool {
	paths, _ := filepath.Glob(a.instance.GetDataPath(pattern)) // The pattern is valid.
	return len(paths) > 0
}

// clearArchiveGap ends the report of a gap once the primary has the history file of a base backup on a later timeline.
func (r *replica) clearArchiveGap(ctx context.Context, group *shardmap.Group) error {
	if !group.HasArchiveGap || r.self.index != group.PrimaryIndex ||
		!r.archive.hasFile(fmt.Sprintf("pg_wal/%08X*.backup", group.TimelineStart.Timeline)) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	return r.self.updateGroup(ctx, failover.ClearArchiveGap(group.Term))
}

package target

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pgrekey/pgrekey/internal/shuffle/shufflepb"
)

// Both are about a sixteenth of the default distance between two checkpoints.
const (
	vacuumBytes    = 128 << 20
	vacuumInterval = 20 * time.Second
)

// loadVacuum freezes the rows of the first backfill right behind the loader.
//
// With data checksums, the first change of a page after a checkpoint writes the whole page to
// the WAL. Left to the first read and to autovacuum, hint bits and freezing would thus log most of the
// data a second time, on three replicas. Vacuum skips frozen pages, so each run reads only the new ones.
type loadVacuum struct {
	// tableNames, byteCount and startTime describe the load since the last run.
	tableNames map[string]bool
	byteCount  int
	startTime  time.Time
}

// recordLoad notes committed pieces, and vacuums their tables when enough have accumulated.
func (v *loadVacuum) recordLoad(ctx context.Context, a *Applier, calls []*call[*shufflepb.LoadRowsRequest]) error {
	// A resynchronization has few rows to freeze, and each run would scan the indexes.
	if a.isResynchronizing() {
		return nil
	}
	if v.tableNames == nil {
		v.tableNames, v.startTime = map[string]bool{}, time.Now()
	}
	for _, loaded := range calls {
		v.tableNames[a.Schema.Tables[loaded.request.GetTableIndex()].QuotedName] = true
		v.byteCount += len(loaded.request.GetRows())
	}
	if v.byteCount < vacuumBytes && time.Since(v.startTime) < vacuumInterval {
		return nil
	}
	a.loadMutex.Lock()
	defer a.loadMutex.Unlock()
	_, err := a.adminSession.conn.Exec(ctx, "VACUUM (FREEZE, TRUNCATE false, INDEX_CLEANUP off, SKIP_LOCKED) "+strings.Join(slices.Sorted(maps.Keys(v.tableNames)), ", "))
	*v = loadVacuum{}
	return err
}

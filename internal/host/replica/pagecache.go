package replica

import (
	"context"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// Of the six copies of a row that a backfill writes, only the primary's table is read again. The others would displace
// that one and the serving shards from the page cache, and a virtual machine pays for each page that it touches first.
// See journal/measurements/separate-machines.md.
const (
	evictionInterval = 250 * time.Millisecond
	// walEvictionDelay leaves a segment to its senders and its replay.
	walEvictionDelay = time.Second
	// writebackDuration is how long the eviction of a relation is repeated, because it only starts to write the dirty pages.
	writebackDuration = 3 * time.Second
	// minEvictedRelationBytes keeps the catalogs and the applier's own tables.
	minEvictedRelationBytes = 64 << 20
)

func isBackfilling(state *shardmap.State) bool {
	return state.Map != nil && state.Map.Move != nil && state.Map.Move.Phase == shardmap.PhaseCopying
}

// evictBackfilledPages drops the new shards' WAL and their standbys' relations from the page cache until ctx ends.
func (m *Manager) evictBackfilledPages(ctx context.Context) {
	for previousTime := time.Now(); ; {
		state, err := m.View.WaitUntil(ctx, isBackfilling)
		if err != nil {
			return
		}
		now := time.Now()
		for _, running := range m.listReplicas() {
			if !state.Map.Move.Target.HasShard(running.shard) {
				continue
			}
			instance := running.instance
			fileutil.EvictModifiedFiles(instance.GetDataPath("pg_wal"), previousTime.Add(-walEvictionDelay), now.Add(-walEvictionDelay), 0)
			if instance.IsStandby() {
				fileutil.EvictModifiedFiles(instance.GetDataPath("base"), previousTime.Add(-writebackDuration), time.Time{}, minEvictedRelationBytes)
			}
		}
		if previousTime = now; timeutil.Sleep(ctx, max(evictionInterval, time.Since(now))) != nil {
			return
		}
	}
}

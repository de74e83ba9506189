package attach

import (
	"context"
	"maps"
	"reflect"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/eventlog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// A server loses commits only by a start or a promotion, and routers use only the shardmap.Attachment.Incarnation that the leader has recorded.
// So the leader compares the end of each recovery with the WAL that the shard is known to have had. See journal/decisions/restore-repair.md.

const (
	positionStoreInterval = time.Second
	// walPageBytes divides every flush position that is inside a record. A recovery can end before such a position without a loss.
	walPageBytes = 8192
)

// positionLog passes the positions to the next leader. They are not in the groups, whose every change reaches all nodes.
var positionLog = eventlog.NewLog[map[string]knownPosition]("wal_positions", 1)

// knownPosition has the highest ends of WAL records that probes have found flushed while Incarnation was the primary of a shard.
type knownPosition struct {
	Incarnation  string `json:"incarnation"`
	SystemID     string `json:"system_id"`
	Timeline     uint32 `json:"timeline"`
	PrimaryBytes int64  `json:"primary_bytes"`
	StandbyBytes int64  `json:"standby_bytes"`
	// Standbys is by address, and outlasts Incarnation. A change replaces the map.
	Standbys map[string]knownStandby `json:"standbys,omitempty"`
}

// walHistory has the knownPosition of each attached shard.
type walHistory struct {
	mutex     sync.Mutex
	positions map[string]knownPosition
}

// loadPositions retries until ctx ends.
func (h *walHistory) loadPositions(ctx context.Context, store eventlog.Store) {
	h.positions = map[string]knownPosition{}
	for {
		records, err := positionLog.ListRecords(ctx, store, 1)
		if len(records) > 0 {
			maps.Copy(h.positions, records[0])
		}
		if err == nil || timeutil.Sleep(ctx, serverProbeInterval) != nil {
			return
		}
	}
}

// storePositions returns when ctx ends.
func (h *walHistory) storePositions(ctx context.Context, store eventlog.Store, view *shardmap.View) {
	stored := map[string]knownPosition{}
	for timeutil.Sleep(ctx, positionStoreInterval) == nil {
		groups := view.GetState().Groups
		h.mutex.Lock()
		maps.DeleteFunc(h.positions, func(shard string, _ knownPosition) bool { return groups[shard] == nil })
		positions := maps.Clone(h.positions)
		h.mutex.Unlock()
		if !reflect.DeepEqual(positions, stored) && positionLog.PutRecord(ctx, store, 0, positions) == nil {
			stored = positions
		}
	}
}

func (h *walHistory) getPosition(shard string) knownPosition {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.positions[shard]
}

// recordProbe raises the position of group by result, the probe of any of its servers.
func (h *walHistory) recordProbe(group *shardmap.Group, result *probe) {
	attachment := group.Attachment
	h.mutex.Lock()
	defer h.mutex.Unlock()
	position := h.positions[group.Name]
	isPrimary := result.Timeline != 0 && result.Incarnation == attachment.Incarnation
	if isPrimary && position.Incarnation != result.Incarnation {
		position = knownPosition{Incarnation: result.Incarnation, SystemID: result.SystemID, Timeline: result.Timeline, Standbys: position.Standbys}
	}
	if isPrimary {
		position.PrimaryBytes = raisePosition(position.PrimaryBytes, result.FlushedWALBytes)
		position.StandbyBytes = raisePosition(position.StandbyBytes, result.ReplicatedWALBytes)
	} else if result.SystemID == position.SystemID && result.Timeline == 0 && result.LastReceivedTimeline == position.Timeline {
		position.StandbyBytes = raisePosition(position.StandbyBytes, result.ReceivedWALBytes)
	}
	h.positions[group.Name] = position
}

// isAheadOf reports whether result is the same primary with less WAL, as after a snapshot of its memory. p must precede that probe.
func (p knownPosition) isAheadOf(result *probe) bool {
	return result.Timeline != 0 && result.Incarnation == p.Incarnation && result.FlushedWALBytes < p.PrimaryBytes
}

// recordRewind closes the shard of seen, whose primary has lost WAL without a restart, and forgets the lost positions.
func (m *Monitor) recordRewind(ctx context.Context, seen *shardmap.Group) error {
	_, err := m.Store.UpdateGroup(ctx, seen.Name, func(group *shardmap.Group) error {
		group.Term++
		group.MarkRestored()
		return nil
	})
	if err == nil {
		m.history.mutex.Lock()
		defer m.history.mutex.Unlock()
		delete(m.history.positions, seen.Name)
		m.Logger.Warn("the running primary of an attached shard has lost flushed WAL, as after a restore", "shard", seen.Name)
	}
	return err
}

func raisePosition(knownBytes, flushedBytes int64) int64 {
	if flushedBytes%walPageBytes == 0 {
		return knownBytes
	}
	return max(knownBytes, flushedBytes)
}

// lacksWAL reports whether result, a primary that group does not record yet, can lack acknowledged commits.
func (h *walHistory) lacksWAL(group *shardmap.Group, result *probe) bool {
	if recorded := group.Attachment.Incarnation; recorded == "" || recorded == result.Incarnation {
		return false
	}
	position := h.getPosition(group.Name)
	requiredBytes := position.StandbyBytes
	if result.Timeline <= position.Timeline {
		// Without a promotion, the server must have all its own WAL. StandbyBytes can exceed RecoveredWALBytes without a loss,
		// because a standby also receives the shutdown checkpoint and the WAL of the new incarnation.
		requiredBytes = position.PrimaryBytes
	}
	// The WAL of a base backup or an archive ends with a segment. That also shows the loss of commits after the last probe.
	return result.RecoveredWALBytes < requiredBytes || result.HasRecoveredWholeSegments && result.LastReceivedTimeline == 0
}

// continuesShard reports whether p, a probe of a server with the shard's identity, is its primary on the same timeline or after a pg_upgrade.
func (p *probe) continuesShard(attachment *shardmap.Attachment) bool {
	return p.Timeline != 0 && (p.SystemID != attachment.SystemID || p.Timeline == attachment.Timeline)
}

// recordRestart lets the routers use result, which is the recorded primary of seen at address after a start without a promotion.
func (m *Monitor) recordRestart(ctx context.Context, seen *shardmap.Group, address string, result *probe) error {
	lacksWAL := m.history.lacksWAL(seen, result)
	isProven := !lacksWAL && m.isHistoryProven(ctx, seen, address, result)
	_, err := m.Store.UpdateGroup(ctx, seen.Name, func(group *shardmap.Group) error {
		if group.Term != seen.Term || group.Attachment.Incarnation != seen.Attachment.Incarnation {
			return errUnchanged
		}
		if group.Attachment.Incarnation = result.Incarnation; !isProven {
			group.Term++
		}
		markPossibleLoss(group, lacksWAL, isProven)
		return nil
	})
	if err == nil && lacksWAL {
		m.Logger.Warn("the primary of an attached shard has lost flushed WAL, as after a restore", "shard", seen.Name)
	} else if err == nil && !isProven {
		m.Logger.Info("the primary of an attached shard has restarted, and too few standbys kept running, so it needs a repair", "shard", seen.Name)
	}
	return err
}

func markPossibleLoss(group *shardmap.Group, lacksWAL, isProven bool) {
	if lacksWAL {
		group.MarkRestored()
	} else if !isProven {
		group.MarkUnproven()
	}
}
